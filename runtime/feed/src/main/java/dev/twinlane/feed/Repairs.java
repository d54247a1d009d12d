package dev.twinlane.feed;

import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.feed.mold.MoldReceiver;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;

/** Asks the re-request servers and the twin for missing messages, and in the end gives them up. */
final class Repairs implements Agent {
  /** The other line usually brings a packet within this. */
  private static final long PATIENCE_NS = 1_000_000;

  private static final long RETRY_NS = 10_000_000;

  /** Attempts are counted, and not time, so that a pause of this process gives nothing up. */
  private static final int MOST_ATTEMPTS = 100;

  private final Environment environment;
  private final Lines lines;
  private final MoldReceiver receiver;
  private final Ticker ticker;
  private final Twin twin;
  private long askAtNs = Long.MAX_VALUE;
  private long stuckAt;
  private int attempts;

  /** Since {@link #behindSinceNs} it has known of the messages below this. */
  private long owed;

  private long behindSinceNs;
  private long requests;
  private long lost;

  Repairs(Environment environment, Lines lines, MoldReceiver receiver, Ticker ticker, Twin twin) {
    this.environment = environment;
    this.lines = lines;
    this.receiver = receiver;
    this.ticker = ticker;
    this.twin = twin;
  }

  /** Returns for how long it has known of a message that it still lacks. */
  long behindNs(long nowNs) {
    return owed == 0 ? 0 : nowNs - behindSinceNs;
  }

  long requests() {
    return requests;
  }

  long lost() {
    return lost;
  }

  @Override
  public long poll(long nowNs) {
    if (receiver.missing() == 0) {
      owed = 0;
      stuckAt = 0;
      return Long.MAX_VALUE;
    }
    if (receiver.next() >= owed) {
      owed = receiver.next() + receiver.missing();
      behindSinceNs = nowNs;
    }
    if (receiver.next() != stuckAt) {
      stuckAt = receiver.next();
      attempts = 0;
      askAtNs = behindSinceNs + PATIENCE_NS;
    }
    if (nowNs < askAtNs) {
      return askAtNs;
    } else if (attempts >= MOST_ATTEMPTS && !twin.isAhead(nowNs) && lines.areAlive(nowNs)) {
      // If each gap had a wait of its own, steady loss would put it ever further behind.
      giveUp(receiver.lastGapEnd());
      return nowNs;
    }
    int count = (int) Math.min(receiver.gapEnd() - stuckAt, MoldPacket.END_OF_SESSION - 1);
    lines.request(stuckAt, count, attempts > 0);
    if (twin.isHeard(nowNs)) {
      twin.ask(stuckAt, count);
    }
    attempts++;
    requests++;
    askAtNs = nowNs + RETRY_NS;
    return askAtNs;
  }

  private void giveUp(long end) {
    environment.alarm(
        "messages %d to %d of the feed are lost, so the books start empty"
            .formatted(stuckAt, end - 1));
    lost += end - stuckAt;
    ticker.onLoss(end);
    receiver.moveTo(receiver.session(), end);
  }
}
