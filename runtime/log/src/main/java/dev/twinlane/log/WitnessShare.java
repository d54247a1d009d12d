package dev.twinlane.log;

import dev.twinlane.io.Background;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.log.PeerMessage.Share;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * How much of one lane's log the witness can hold. A new term commits nothing until a second member
 * holds all that the last left uncommitted, and the witness can drop none of that first. So a
 * leader must leave no more than fits there. The witness says how much that is, and a site keeps
 * its last word on disk, since it may start while the witness is down.
 */
final class WitnessShare {
  private final Member member;
  private final String file;
  private final Background background;
  private final int lanes;
  private final long configuredBytes;

  /** At the witness, what each site has been told on its present link. */
  private final @Nullable Share[] told = new Share[2];

  /** At a site, the witness's last word. It stands while the witness is away. */
  private Share heard;

  WitnessShare(Member member, LogConfig config) throws IOException {
    this.member = member;
    lanes = config.preferredLeaders().size();
    configuredBytes = config.witnessQuotaBytes() / lanes;
    file = member.store.prefix + ".witness";
    background = member.store.upkeep;
    heard =
        SmallFiles.read(member.store.disk, file)
            .map(bytes -> (Share) PeerMessage.CODEC.fromBytes(bytes))
            .orElse(Share.AMPLE);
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
      Share last = told[i];
      if ((last == null || mostBytes != last.mostBytes() || presentBytes != last.presentBytes())
          && member.peers[i].session.link() != null) {
        Share next = new Share(mostBytes, presentBytes);
        told[i] = next;
        member.peers[i].send(next);
      }
    }
  }

  void onTold(Share share) {
    if (!share.equals(heard)) {
      heard = share;
      background.submit(() -> save(share), saved -> {});
    }
  }

  /** A disk that refuses it has worse troubles, which the log's own writes report. */
  private boolean save(Share share) {
    try {
      SmallFiles.write(member.store.disk, file, PeerMessage.CODEC.toBytes(share));
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  /** Starts again on a peer's new link. */
  void onOpen(Peer peer) {
    told[peer == member.peers[0] ? 0 : 1] = null;
  }

  /** A power of two seldom changes. */
  private long roughShareOf(long quotaBytes) {
    return Long.highestOneBit(Math.min(quotaBytes / lanes, Share.AMPLE.mostBytes()));
  }
}
