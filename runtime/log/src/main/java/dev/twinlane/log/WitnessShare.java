package dev.twinlane.log;

import dev.twinlane.log.PeerMessage.Share;
import java.util.Arrays;

/**
 * How much of one lane's log the witness can hold. A new term commits nothing until a second member
 * holds all that the last left uncommitted, and the witness can drop none of that first. So a
 * leader must leave no more than fits there. The witness says how much that is, if it is little.
 */
final class WitnessShare {
  private final Member member;
  private final int lanes;
  private final long configuredBytes;

  /** At the witness, what each site has been told on its present link. */
  private final Share[] told = new Share[2];

  /** At a site, the witness's last word. It stands while the witness is away. */
  private Share heard = Share.AMPLE;

  WitnessShare(Member member, LogConfig config) {
    this.member = member;
    lanes = config.preferredLeaders().size();
    configuredBytes = config.witnessQuotaBytes() / lanes;
    Arrays.fill(told, Share.AMPLE);
  }

  /**
   * Returns how much a leader may leave uncommitted. What other programs take of the witness's disk
   * must not slow two sound sites, so it counts only while the other site stores nothing.
   */
  long mostUncommittedBytes() {
    long bytes = member.peers[0].stores() ? heard.mostBytes() : heard.presentBytes();
    return Math.min(configuredBytes / 2, Math.max(member.limits.chunkBytes, bytes / 2));
  }

  /** Has the witness tell both sites of a change. */
  void tell(long mostQuotaBytes, long presentQuotaBytes) {
    long mostBytes = roughShareOf(mostQuotaBytes);
    long presentBytes = roughShareOf(presentQuotaBytes);
    for (int i = 0; i < told.length; i++) {
      if ((mostBytes != told[i].mostBytes() || presentBytes != told[i].presentBytes())
          && member.peers[i].session.link() != null) {
        told[i] = new Share(mostBytes, presentBytes);
        member.peers[i].send(told[i]);
      }
    }
  }

  void onTold(Share share) {
    heard = share;
  }

  /** Starts again on a peer's new link. */
  void onOpen(Peer peer) {
    told[peer == member.peers[0] ? 0 : 1] = Share.AMPLE;
    heard = peer.site == null ? Share.AMPLE : heard;
  }

  /** A power of two seldom changes. */
  private long roughShareOf(long quotaBytes) {
    return Long.highestOneBit(Math.min(quotaBytes / lanes, Share.AMPLE.mostBytes()));
  }
}
