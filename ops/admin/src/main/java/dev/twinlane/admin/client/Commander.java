package dev.twinlane.admin.client;

import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.lane.state.Decision;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.ManualEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Sends one command's entries to the lanes' leaders. They log it once, and refuse it if it would
 * undo something that its operator had not seen.
 *
 * @param idInAllLanes the ID of a command that lanes must know to be the same one
 */
public record Commander(Operator operator, Duration timeout, long idInAllLanes) {
  private static final int ENTRIES_A_COMMAND = 128;
  private static final int BYTES_A_COMMAND = 1 << 20;

  public Commander(Operator operator, Duration timeout) {
    this(operator, timeout, drawId());
  }

  private static long drawId() {
    return UUID.randomUUID().getLeastSignificantBits();
  }

  /**
   * Logs entries for which the caller names no {@link LogSeen}: they apply whatever the present
   * state is, or the leader checks them in another way.
   */
  void log(int lane, List<Entry> entries) throws IOException {
    if (entries.stream().allMatch(entry -> Decision.of(entry, 0).isEmpty())) {
      send(lane, entries, 0, false);
      return;
    }
    LogEndQuery query = new LogEndQuery(operator, lane);
    try {
      send(lane, entries, query.position(), false);
    } catch (BadInputException refused) {
      if (query.led()) {
        throw refused;
      }
      // With no leader, what the refusal calls newer may be older than the command.
      send(lane, entries, new LogEndQuery(operator, lane).position(), false);
    }
  }

  /** Logs entries in some lanes, unless any of those holds something newer on their subjects. */
  void log(Map<Integer, List<Entry>> byLane, LogSeen seen) throws IOException {
    // Declaring a site gone skips the trial. A trial waits for a commit, and nothing commits while
    // the witness is at its quota.
    boolean tried =
        byLane.size() > 1
            && byLane.values().stream()
                .flatMap(List::stream)
                .noneMatch(Entry.SiteGone.class::isInstance);
    if (tried) {
      tryOut(byLane, seen);
    }
    inLanes(byLane, (lane, entries) -> send(lane, entries, seen, false));
  }

  /**
   * Logs an order in some lanes, the lowest first, so that of two conflicting orders one is
   * refused. If a later lane refuses, the earlier ones get {@code undo}.
   */
  void logInTurn(Map<Integer, List<Entry>> byLane, LogSeen seen, List<Entry> undo)
      throws IOException {
    tryOut(byLane, seen);
    Effects.excuse(() -> sendInTurn(new TreeMap<>(byLane), seen, undo)).requireWhole();
  }

  /** Returns what takes a handover back, but leaves the {@code earlier} workers handed over. */
  static List<Entry> undoing(Entry.Handover order, int workers, Set<Integer> earlier) {
    IntStream scopes =
        order.worker() != 0 || earlier.isEmpty()
            ? IntStream.of(order.worker())
            : IntStream.rangeClosed(1, workers);
    return scopes
        .filter(one -> !earlier.contains(one))
        .<Entry>mapToObj(one -> new Entry.Handover(order.site(), one, false, order.operator()))
        .toList();
  }

  private Progress<Integer> sendInTurn(
      Map<Integer, List<Entry>> byLane, LogSeen seen, List<Entry> undo) {
    Progress<Integer> progress = new Progress<>("lanes", byLane.keySet());
    byLane.forEach(
        (lane, entries) -> {
          if (!progress.hasStopped()) {
            progress.attempt(List.of(lane), () -> send(lane, entries, seen, false));
          }
        });
    if (progress.wasRefused()) {
      for (int lane : progress.done()) {
        if (progress.attempt(List.of(lane), () -> send(lane, undo, Long.MAX_VALUE, false))) {
          progress.undone(List.of(lane));
        }
      }
    }
    return progress;
  }

  /** Throws what a leader would refuse the entries with, and logs nothing. */
  public void tryOut(Map<Integer, List<Entry>> byLane, LogSeen seen) throws IOException {
    Parallel.map(
        byLane.entrySet(),
        byLane.size(),
        lane -> {
          send(lane.getKey(), lane.getValue(), seen, true);
          return lane;
        });
  }

  void log(Map<Integer, List<Entry>> byLane) throws IOException {
    inLanes(byLane, this::log);
  }

  private interface LaneCall {
    void make(int lane, List<Entry> entries) throws IOException;
  }

  /**
   * All are asked at once: the lanes share the witness's quota, so one may be unable to commit
   * until another has heard that a site is gone.
   */
  private static void inLanes(Map<Integer, List<Entry>> byLane, LaneCall call) throws IOException {
    Progress<Integer> progress = new Progress<>("lanes", new TreeSet<>(byLane.keySet()));
    Parallel.map(
        byLane.entrySet(),
        Math.max(1, byLane.size()),
        lane ->
            progress.attempt(
                List.of(lane.getKey()), () -> call.make(lane.getKey(), lane.getValue())));
    progress.requireWhole();
  }

  /** A leader takes a lane that was silent for one of which nothing was seen. */
  private void send(int lane, List<Entry> entries, LogSeen seen, boolean trial) throws IOException {
    try {
      send(lane, entries, seen.position(lane), trial);
    } catch (BadInputException refused) {
      if (Failures.reason(refused).endsWith(AdminMessage.Command.LOOK_AGAIN)) {
        seen.requireHeard(lane);
      }
      throw refused;
    }
  }

  void send(int lane, List<Entry> entries, long seen, boolean trial) throws IOException {
    for (List<Entry> part : inCommands(entries, entry -> entry)) {
      long id =
          entries.size() == 1 && entries.get(0) instanceof Entry.ReduceOnly
              ? idInAllLanes
              : drawId();
      List<byte[]> encoded = part.stream().map(Entry.CODEC::toBytes).toList();
      boolean changes = !trial && !part.stream().allMatch(Commander::mayComeToNothing);
      try {
        operator.askLeader(lane, new AdminMessage.Command(encoded, id, seen, trial), timeout);
      } catch (BadInputException refused) {
        changes = false;
        throw refused;
      } finally {
        if (changes) {
          Effects.note();
        }
      }
    }
  }

  /** A claim only reserves a name, a manual request can be denied, and a leave be called off. */
  private static boolean mayComeToNothing(Entry entry) {
    return entry instanceof Entry.Claim
        || entry instanceof ManualEntry
        || entry instanceof LaneChange.Leave;
  }

  /** Splits what is to be logged in one lane into parts that each fit one command. */
  public static <T> List<List<T>> inCommands(List<T> all, Function<T, Entry> entry) {
    List<List<T>> parts = new ArrayList<>();
    int from = 0;
    int bytes = 0;
    for (int to = 1; to <= all.size(); to++) {
      bytes += Entry.CODEC.toBytes(entry.apply(all.get(to - 1))).length;
      if (to - from == ENTRIES_A_COMMAND || bytes >= BYTES_A_COMMAND || to == all.size()) {
        parts.add(all.subList(from, to));
        from = to;
        bytes = 0;
      }
    }
    return parts;
  }
}
