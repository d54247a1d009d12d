package dev.twinlane.log;

import dev.twinlane.log.frame.Flags;
import java.util.List;

/**
 * The moments in which a witness that was in touch with neither site gets its links back.
 *
 * <p>They come one by one, so at first each lane seems to have lost a site. If the sites are in
 * fact apart, each would win the lanes in which it was heard first, and both would trade.
 */
final class ReconnectGrace {
  private final List<Member> lanes;
  private final long spanNs;
  private boolean heard;
  private long endsNs;

  /** After the first link, the others are given {@code spanNs}. */
  ReconnectGrace(List<Member> lanes, long spanNs) {
    this.lanes = lanes;
    this.spanNs = spanNs;
  }

  /** Returns whether it is under way, with no sign yet that the sites hear each other. */
  boolean watch(long nowNs) {
    endsNs = heard ? endsNs : nowNs + spanNs;
    heard = false;
    boolean joined = false;
    for (int i = 0; i < lanes.size(); i++) {
      for (Peer peer : lanes.get(i).peers) {
        heard |= peer.active();
        joined |= peer.active() && peer.has(Flags.HEARS_THIRD);
      }
    }
    return heard && !joined && nowNs < endsNs;
  }
}
