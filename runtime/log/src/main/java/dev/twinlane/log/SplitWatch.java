package dev.twinlane.log;

import dev.twinlane.log.frame.Flags;
import java.util.Arrays;
import java.util.List;

/**
 * What the witness knows of a split, in one lane or between whole sites. It is timed from when the
 * sites last heard each other, and no lapse of a link to the witness restarts it.
 */
final class SplitWatch {
  /** A site that has been silent for this long holds no lease. */
  private static final long GONE_NS = 3_000_000_000L;

  /** P5's 3 s, less the longest that a worker goes on sending under its last lease. */
  private static final long SUSPECTED_WITHIN_NS = 1_650_000_000L;

  private static final long NEVER_NS = Long.MIN_VALUE / 2;

  /** In rising order. */
  enum Stage {
    /** The sites hear each other, or did until a moment ago, or one is gone. */
    NONE,
    /** They have long been apart, and both are here. One may have only just come back. */
    SUSPECTED,
    /** Both have been here for long enough to find each other. */
    PROVEN
  }

  /** One lane, or all. */
  private final List<Member> lanes;

  private final long timeoutNs;
  private final long patienceNs;

  /** The patience with sites that have only just lost each other. A long timeout leaves little. */
  private final long suspicionNs;

  /** By site, when it was last alive and in touch while the two were apart. */
  private final long[] seenNs = {NEVER_NS, NEVER_NS};

  private long joinedNs = NEVER_NS;
  private long bothSeenNs = NEVER_NS;
  private long watchedNs;

  /** After a pause of the witness, what the sites say may be as old as the pause. */
  private long trustFromNs;

  SplitWatch(List<Member> lanes, long patienceNs) {
    this.lanes = lanes;
    this.timeoutNs = lanes.get(0).limits.timeoutNs;
    this.patienceNs = patienceNs;
    long leftNs = SUSPECTED_WITHIN_NS - timeoutNs - lanes.get(0).limits.heartbeatNs;
    suspicionNs = Math.max(1, Math.min(patienceNs, leftNs));
    watchedNs = lanes.get(0).nowNs;
    trustFromNs = watchedNs;
  }

  /** Returns whether each site's last word was that it hears the other. */
  static boolean joined(Member lane) {
    return lane.peers[0].has(Flags.HEARS_THIRD) && lane.peers[1].has(Flags.HEARS_THIRD);
  }

  Stage watch(long nowNs) {
    if (nowNs - watchedNs > timeoutNs + patienceNs) {
      trustFromNs = nowNs + patienceNs;
    }
    watchedNs = nowNs;
    if (lanes.size() == 1 ? joined(lanes.get(0)) : hearsOtherSite(0) && hearsOtherSite(1)) {
      if (nowNs >= trustFromNs && here(0) && here(1)) {
        joinedNs = nowNs;
      }
      forgetSites();
      return Stage.NONE;
    }
    for (int i = 0; i < seenNs.length; i++) {
      seenNs[i] = here(i) ? nowNs : seenNs[i];
    }
    long bothNs = Math.min(seenNs[0], seenNs[1]);
    if (nowNs - bothNs > GONE_NS) {
      bothSeenNs = NEVER_NS;
      return Stage.NONE;
    }
    bothSeenNs = bothSeenNs == NEVER_NS ? nowNs : bothSeenNs;
    if (bothNs - bothSeenNs >= patienceNs) {
      return Stage.PROVEN;
    }
    return bothNs - joinedNs >= suspicionNs ? Stage.SUSPECTED : Stage.NONE;
  }

  /** Makes both sites show anew that they are here. */
  void forgetSites() {
    Arrays.fill(seenNs, NEVER_NS);
    bothSeenNs = NEVER_NS;
  }

  /** A site that has just died is missed by the other a moment before it is missed here. */
  private boolean here(int site) {
    for (int i = 0; i < lanes.size(); i++) {
      Peer peer = lanes.get(i).peers[site];
      if (peer.active() && peer.heardWithin(timeoutNs / 2)) {
        return true;
      }
    }
    return false;
  }

  /** A dead log node's last word does not speak for its site. */
  private boolean hearsOtherSite(int site) {
    for (int i = 0; i < lanes.size(); i++) {
      Peer peer = lanes.get(i).peers[site];
      if (peer.has(Flags.HEARS_SITE) && peer.heardWithin(timeoutNs)) {
        return true;
      }
    }
    return false;
  }
}
