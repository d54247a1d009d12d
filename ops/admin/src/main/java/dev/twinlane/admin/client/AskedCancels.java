package dev.twinlane.admin.client;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.HaltMessage.Latched;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.wire.Entry.Halt;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the strategies of a halt for which no worker has asked the exchange to cancel. */
final class AskedCancels {
  /** By endpoint. More may come in. */
  private final Map<String, Latched> answers;

  private final Map<String, BooleanSupplier> askedByOwner = new TreeMap<>();

  AskedCancels(Map<String, Latched> answers) {
    this.answers = answers;
  }

  /** Learns whose orders are to go. A worker that has not asked may host nothing. */
  void survey(Halt halt, List<Integer> lanes, int workers, Calls calls, Duration wait) {
    if (!halt.strategy().equals(Halt.ALL)) {
      askedByOwner.put(halt.strategy(), this::any);
      return;
    }
    byte[] question = AdminMessage.CODEC.toBytes(new StatusMessage.GetStatus(false));
    Map<Integer, Optional<Calls.Call>> statuses = new LinkedHashMap<>();
    for (int lane : lanes) {
      if (!allAsked(lane, workers)) {
        statuses.put(
            lane, logOf(lane).map(log -> calls.start(log, AdminMessage.SERVICE, question, wait)));
      }
    }
    statuses.forEach(
        (lane, call) ->
            call.flatMap(AskedCancels::read)
                .ifPresentOrElse(
                    status -> expect(lane, status),
                    () -> askedByOwner.put("lane " + lane, () -> allAsked(lane, workers))));
  }

  boolean any() {
    return answers.values().stream().anyMatch(Latched::cancelAsked);
  }

  List<String> missing() {
    return askedByOwner.entrySet().stream()
        .filter(owner -> !owner.getValue().getAsBoolean())
        .map(owner -> "any orders of " + owner.getKey() + ", as no worker could ask the exchange")
        .toList();
  }

  private void expect(int lane, StatusMessage.LaneStatus status) {
    status.strategies().stream()
        .filter(one -> !one.stopped().equals("retired"))
        .forEach(one -> askedByOwner.put(one.name(), () -> asked(lane, one.worker())));
  }

  private Optional<String> logOf(int lane) {
    return answers.entrySet().stream()
        .filter(one -> Names.laneOf(one.getKey()) == lane)
        .filter(one -> Names.isLogNode(Names.nodeOf(one.getKey())))
        .max(Comparator.comparing(one -> one.getValue().leads()))
        .map(Map.Entry::getKey);
  }

  private static Optional<StatusMessage.LaneStatus> read(Calls.Call call) {
    try {
      return call.await(AdminMessage.CODEC) instanceof StatusMessage.LaneStatus status
          ? Optional.of(status)
          : Optional.empty();
    } catch (IOException silent) {
      return Optional.empty();
    }
  }

  private boolean allAsked(int lane, int workers) {
    return IntStream.rangeClosed(1, workers).allMatch(worker -> asked(lane, worker));
  }

  private boolean asked(int lane, int worker) {
    return Stream.of(Site.values())
        .map(site -> answers.get(Names.endpoint(Names.worker(site, worker), lane)))
        .anyMatch(answer -> answer != null && answer.cancelAsked());
  }
}
