package dev.twinlane.log;

import dev.twinlane.log.frame.Flags;
import dev.twinlane.log.timing.LeaderChoice;

/** Decides, at a site that leads, when to hand the lane to the other site. */
final class Handover {
  /** A disk that takes longer over one batch is given up, though commits do not need it. */
  private static final long DEAD_DISK_NS = 3_000_000_000L;

  private final Member member;
  private final Limits limits;
  private final Peer other;
  private final Peer witness;
  private final LeaderChoice choice;

  Handover(Member member) {
    this.member = member;
    this.limits = member.limits;
    this.other = member.peers[0];
    this.witness = member.peers[1];
    this.choice = new LeaderChoice(limits.timeoutNs, member.site == member.preferred);
  }

  void onElected(boolean otherWasSlower) {
    choice.onElected(otherWasSlower, member.nowNs);
  }

  void onPause(long pauseNs) {
    choice.onPause(pauseNs, member.nowNs);
  }

  /**
   * Returns why the lane should go now, or an empty string.
   *
   * @param lagNs how far the other site's acknowledgements are behind
   */
  String reason(long lagNs) {
    long nowNs = member.nowNs;
    long otherNs = otherDeliveryNs(lagNs);
    long ownNs = member.seat.inputDelayNs() + member.timings.commitNs();
    choice.weigh(Math.min(ownNs, Timings.NEVER_NS), otherNs, nowNs);
    // The other site's vote for itself takes two syncs.
    long voteNs = 2 * other.diskNs;
    if (lagNs > limits.timeoutNs || limits.slowerDisk(other.diskNs, member.timings.diskNs())) {
      choice.onOtherWorse(nowNs);
    }
    if (otherNs >= Timings.NEVER_NS) {
      choice.onOtherWorse(nowNs);
      return "";
    } else if (!member.willing()) {
      return "this site is unfit to lead";
    } else if (member.timings.diskNs() > DEAD_DISK_NS
        || member.store.writer.unwrittenBytes() > 2L * limits.windowBytes) {
      return "the disk here is stalled";
    } else if (choice.otherIsFaster(voteNs + 2 * otherNs)) {
      return "ticks would commit sooner there";
    }
    return choice.homeIsWell(nowNs) ? "it is the lane's preferred site and is well again" : "";
  }

  /** Takes the fresher of the other site's own word and the witness's report of it. */
  private long otherDeliveryNs(long lagNs) {
    if (witness.active() && witness.has(Flags.CHOSEN)) {
      return Timings.NEVER_NS;
    }
    long directNs = lagNs < 10 * limits.timeoutNs ? other.deliveryNs() : Timings.NEVER_NS;
    boolean detour = witness.active() && other.roundTripNs() > 2 * witness.roundTripNs();
    return detour ? witness.thirdDeliveryNs() : directNs;
  }
}
