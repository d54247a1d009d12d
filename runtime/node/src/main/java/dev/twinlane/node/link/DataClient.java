package dev.twinlane.node.link;

import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/** Pulls data sets from a log node into an intake, and asks again until it has them. */
public final class DataClient implements ArtifactClient, LinkHandler {
  private static final long AFTER_FAILURE_NS = 5_000_000_000L;

  private final Environment environment;
  private final Dialer dialer;
  private final DataIntake intake;
  private final ArrayDeque<String> wanted = new ArrayDeque<>();

  /** The data sets that could not be taken in, which wait while the others are fetched. */
  private final Map<String, Refusal> refused = new HashMap<>();

  private record Refusal(DataIntake.Result result, long retryAtNs) {}

  private long askAtNs;
  private boolean answered;

  public DataClient(Environment environment, Supplier<String> endpoint, DataIntake intake) {
    this.environment = environment;
    this.dialer = new Dialer(environment, endpoint, DataMessage.SERVICE, this);
    this.intake = intake;
  }

  @Override
  public void want(String hash) {
    if (!wanted.contains(hash)) {
      wanted.add(hash);
    }
  }

  @Override
  public void forget(String hash) {
    wanted.remove(hash);
    refused.remove(hash);
  }

  /** Returns why a data set could not be taken in, if that was less than a pause ago, or empty. */
  public String refusal(String hash) {
    return lastResult(hash).refusal();
  }

  /** Returns whether that refusal was for a lack of room. */
  public boolean lackedRoomFor(String hash) {
    DataIntake.Result last = lastResult(hash);
    return !last.refusal().isEmpty() && !last.spoiled();
  }

  private DataIntake.Result lastResult(String hash) {
    Refusal last = refused.get(hash);
    return last != null && environment.nowNs() < last.retryAtNs
        ? last.result
        : DataIntake.Result.TAKEN;
  }

  @Override
  public boolean wantsAny() {
    return !wanted.isEmpty();
  }

  /** Polls the intake too. */
  @Override
  public long poll(long nowNs) {
    long deadlineNs = intake.poll(nowNs);
    if (wanted.isEmpty()) {
      return deadlineNs;
    }
    if (nowNs >= askAtNs) {
      if (!answered) {
        // The other end may lack this one and have the next.
        wanted.add(wanted.remove());
      }
      answered = false;
      askAtNs = nowNs + ASK_INTERVAL_NS;
      for (int i = 1; i < wanted.size() && !refusal(wanted.element()).isEmpty(); i++) {
        wanted.add(wanted.remove());
      }
      String hash = wanted.element();
      if (refusal(hash).isEmpty()) {
        DataMessage.CODEC.send(dialer.link(), new DataMessage.Get(hash, intake.received(hash)));
      }
    }
    return Math.min(deadlineNs, Math.min(askAtNs, dialer.poll(nowNs)));
  }

  @Override
  public void onOpen(Link link) {
    askAtNs = 0;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    PieceFrame piece = PieceFrame.read(buffer, offset, length);
    String hash = piece.hash();
    if (wanted.contains(hash) && intake.accept(piece, result -> onTaken(hash, result))) {
      answered = true;
      askAtNs = Long.MAX_VALUE;
    }
  }

  private void onTaken(String hash, DataIntake.Result result) {
    askAtNs = 0;
    if (!result.refusal().isEmpty() && wanted.contains(hash)) {
      refused.put(hash, new Refusal(result, environment.nowNs() + AFTER_FAILURE_NS));
    }
    if (result.spoiled()) {
      DataMessage.CODEC.send(dialer.link(), new DataMessage.Spoiled(hash));
    }
  }
}
