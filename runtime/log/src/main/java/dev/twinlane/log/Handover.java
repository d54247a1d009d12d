package dev.twinlane.log;

import dev.twinlane.io.MoveReason;
import dev.twinlane.log.frame.Flags;
import dev.twinlane.log.timing.Judge;
import dev.twinlane.log.timing.ShortStalls;
import dev.twinlane.log.timing.Surge;

/**
 * Gives a {@link Judge} both sites' times from tick to commit, and so decides when a leader hands
 * the lane over. A follower weighs them too, so that it knows as a leader what went before.
 */
final class Handover {
  /** A disk that takes longer over one batch is given up, though commits do not need it. */
  private static final long DEAD_DISK_NS = 3_000_000_000L;

  /** No handover waits for the failure timeout, so a longer one than this makes none dearer. */
  private static final long TIMEOUT_NS = 40_000_000;

  /** For so long after a start, workers that cannot trade yet are taken to be starting too. */
  private static final long STARTING_NS = 30_000_000_000L;

  /** A vote waits for the batch before it, and then syncs a file and a folder. One is to spare. */
  private static final int SYNCS_TO_STAND = 4;

  private final Member member;
  private final Limits limits;
  private final Peer other;
  private final Peer witness;
  private final Judge judge = new Judge(TIMEOUT_NS);
  private final Surge surge = new Surge();
  private final long startedNs;
  private long weighAtNs;
  private long otherUnwellNs;
  private MoveReason reason = MoveReason.NONE;

  Handover(Member member) {
    this.member = member;
    this.limits = member.limits;
    this.other = member.peers[0];
    this.witness = member.peers[1];
    startedNs = member.nowNs;
  }

  /** Returns why the lane should go to the other site now, or {@code NONE}. */
  MoveReason reason() {
    return reason;
  }

  /** Returns how long the other site may take to save its vote. */
  long standingNs() {
    return SYNCS_TO_STAND * other.diskNs;
  }

  void poll() {
    long nowNs = member.nowNs;
    Leader leader = member.leader;
    if (nowNs < weighAtNs && reason == MoveReason.NONE) {
      return;
    }
    weighAtNs = nowNs + TIMEOUT_NS / 40;
    long lagNs = leader == null ? 0 : leader.measureLagNs();
    long ownNs =
        member.willing() && !member.recovering() ? member.timings.leadNs() : Judge.NEVER_NS;
    long otherNs = otherDeliveryNs(lagNs);
    boolean slowDisk = limits.slowerDisk(other.diskNs, member.timings.diskNs());
    if (leader != null && slowDisk) {
      otherNs += standingNs();
    }
    boolean home = member.site == member.preferred;
    if (leader != null || (other.has(Flags.LEADER) && other.term == member.ballot.term())) {
      judge.onHeld(home == (leader != null), false, nowNs);
    }
    boolean surging = surge.watch(member.store.last(), nowNs);
    judge.weigh(home ? ownNs : otherNs, home ? otherNs : ownNs, surging, nowNs);
    // A new leader asks for its inputs anew, so a move between two late sites stalls for as long.
    if (leader == null
        || starting()
        || otherNs > ShortStalls.LONGEST_NS
        || lagNs > limits.timeoutNs
        || slowDisk) {
      otherUnwellNs = nowNs;
    }
    reason = leader == null || otherNs >= Judge.NEVER_NS ? MoveReason.NONE : verdict();
  }

  private MoveReason verdict() {
    if (!member.willing()) {
      return MoveReason.UNFIT;
    } else if (member.timings.diskNs() > DEAD_DISK_NS
        || member.store.writer.unwrittenBytes() > 2L * limits.windowBytes) {
      return MoveReason.DISK_STALLED;
    }
    return starting() ? MoveReason.NONE : judge.verdict(member.nowNs - otherUnwellNs);
  }

  /** Cold processes are slow by turns, and each new term would delay the first grants. */
  private boolean starting() {
    return member.nowNs - startedNs < STARTING_NS
        && !member.role.useful()
        && !other.has(Flags.USEFUL);
  }

  /** Takes the fresher of the other site's own word and the witness's report of it. */
  private long otherDeliveryNs(long lagNs) {
    if (witness.active() && witness.has(Flags.CHOSEN)) {
      return Judge.NEVER_NS;
    }
    long directNs = lagNs < 10 * limits.timeoutNs ? other.deliveryNs() : Judge.NEVER_NS;
    boolean detour = witness.active() && other.roundTripNs() > 2 * witness.roundTripNs();
    return detour ? witness.thirdDeliveryNs() : directNs;
  }
}
