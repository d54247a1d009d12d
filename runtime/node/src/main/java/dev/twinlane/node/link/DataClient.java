package dev.twinlane.node.link;

import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;

/** Pulls data sets from a log node into an intake, and asks again until it has them. */
public final class DataClient implements ArtifactClient, LinkHandler {
  private static final long AFTER_FAILURE_NS = 5_000_000_000L;

  private final Environment environment;
  private final Dialer dialer;
  private final DataIntake intake;
  private final ArrayDeque<String> wanted = new ArrayDeque<>();
  private long askAtNs;
  private boolean answered;

  public DataClient(Environment environment, String endpoint, DataIntake intake) {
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
      String hash = wanted.element();
      DataMessage.CODEC.send(dialer.link(), new DataMessage.Get(hash, intake.received(hash)));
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
    if (wanted.contains(hash) && intake.accept(piece, refusal -> onTaken(hash, refusal))) {
      answered = true;
      askAtNs = Long.MAX_VALUE;
    }
  }

  private void onTaken(String hash, String refusal) {
    askAtNs = refusal.isEmpty() ? 0 : environment.nowNs() + AFTER_FAILURE_NS;
    if (refusal.equals(DataIntake.MISMATCH)) {
      DataMessage.CODEC.send(dialer.link(), new DataMessage.Spoiled(hash));
    }
  }
}
