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

  /** With one request at a time, a busy feed would run away from the repair of a long gap. */
  private static final int REQUESTS_UNDER_WAY = 64;

  /** It asks for as much as came in the last period, up to this. */
  private static final int MOST_UNDER_WAY = 2048;

  private static final long PERIOD_NS = 250_000_000;

  /** A repair that has lost ground at so many looks in a row will not catch up. */
  private static final int HOPELESS_LOOKS = 6;

  /** Each message that must wait beyond so many is lost ground too. */
  private static final int MOST_KEPT_WAITING = 1 << 19;

  private static final long LOOK_NS = 5_000_000_000L;

  /** Attempts are counted, and not time, so that a pause of this process gives nothing up. */
  private static final int MOST_ATTEMPTS = 100;

  private final Environment environment;
  private final Lines lines;
  private final MoldReceiver receiver;
  private final TickNumberer numberer;
  private final Twin twin;
  private final Lag lag;
  private final Snapshots snapshots;
  private long askAtNs = Long.MAX_VALUE;
  private long stuckAt;
  private int attempts;
  private long askedUntil;

  /** How many messages came in the last period of a repair, and where the present one began. */
  private long pace;

  private long periodFrom;
  private long periodEndNs;

  private long lookAtNs;
  private long lackingAtLook;
  private int losingLooks;

  private long requests;
  private long lost;

  Repairs(Environment environment, Parts parts, Snapshots snapshots) {
    this.environment = environment;
    this.snapshots = snapshots;
    lines = parts.lines();
    receiver = parts.receiver();
    numberer = parts.numberer();
    twin = parts.twin();
    lag = parts.lag();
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
      stuckAt = 0;
      askedUntil = 0;
      losingLooks = 0;
      return Long.MAX_VALUE;
    }
    watchProgress(nowNs);
    if (receiver.isHeld()) {
      return nowNs + RETRY_NS;
    } else if (receiver.hasBacklog()) {
      return nowNs;
    }
    boolean overtaken = receiver.gapEnd() < askedUntil;
    if (receiver.next() != stuckAt || overtaken) {
      stuckAt = receiver.next();
      attempts = 0;
      askedUntil = overtaken ? 0 : askedUntil;
      // A handler that is only late has the messages in its sockets, and asking would slow it more.
      askAtNs = nowNs + PATIENCE_NS;
    }
    if (nowNs < askAtNs && (attempts > 0 || !lines.havePassed(stuckAt, nowNs))) {
      return askAtNs;
    } else if ((attempts >= MOST_ATTEMPTS || losingLooks >= HOPELESS_LOOKS)
        && !twin.isAhead(nowNs)
        && !snapshots.mayHelp(nowNs)
        && lines.areAlive(nowNs)
        && lines.confirm(receiver.gapEnd())) {
      // If each gap had a wait of its own, steady loss would put it ever further behind.
      giveUp(receiver.lastGapEnd());
      return nowNs;
    }
    ask(nowNs);
    attempts++;
    askAtNs = nowNs + RETRY_NS;
    return askAtNs;
  }

  private void watchProgress(long nowNs) {
    if (stuckAt == 0 || nowNs >= periodEndNs) {
      pace = stuckAt == 0 ? 0 : receiver.next() - periodFrom;
      periodFrom = receiver.next();
      periodEndNs = nowNs + PERIOD_NS;
    }
    if (nowNs >= lookAtNs) {
      long lacking = Math.max(receiver.lacking(), receiver.missing() - MOST_KEPT_WAITING);
      losingLooks =
          lacking < lackingAtLook ? 0 : losingLooks + (lag.behindNs(nowNs) >= LOOK_NS ? 1 : 0);
      lackingAtLook = lacking;
      lookAtNs = nowNs + LOOK_NS;
    }
  }

  private void ask(long nowNs) {
    long end = receiver.gapEnd();
    int stride = lines.leastInAnswer();
    boolean again = attempts > 0;
    long underWay = Math.min(MOST_UNDER_WAY, Math.max(REQUESTS_UNDER_WAY, pace / stride));
    long until = Math.min(end, stuckAt + stride * (again ? 1 : underWay));
    askedUntil = again ? stuckAt : Math.max(stuckAt, askedUntil);
    for (; askedUntil < until; askedUntil = Math.min(end, askedUntil + stride)) {
      // Asking for more than is sure to fit shows whether the server has longer packets.
      lines.request(askedUntil, (int) Math.min(end - askedUntil, 2L * stride), again);
      requests++;
    }
    if (twin.isHeard(nowNs)) {
      twin.ask(stuckAt, (int) Math.min(end - stuckAt, MoldPacket.END_OF_SESSION - 1));
    }
  }

  private void giveUp(long end) {
    environment.alarm(
        "messages %d to %d of the feed are lost, so the books start empty"
            .formatted(stuckAt, end - 1));
    losingLooks = 0;
    lost += end - stuckAt;
    numberer.onLoss(end);
    receiver.moveTo(receiver.session(), end);
  }
}
