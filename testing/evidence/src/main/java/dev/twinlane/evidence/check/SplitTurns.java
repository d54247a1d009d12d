package dev.twinlane.evidence.check;

import dev.twinlane.io.Site;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows which site trades in one split. Each start or end of another fault may pass trading on
 * once, and the first site must then stop within a lease.
 */
final class SplitTurns {
  /** Slow commits lengthen a lease up to 1.35 s. */
  private static final long LEASE_NS = 1_350_000_000 + Holds.ALLOWANCE_NS;

  /** A site that takes over has sent nothing for this long. */
  private static final long SILENCE_NS = 1_000_000_000;

  private static final long LONG_AGO_NS = Long.MIN_VALUE / 2;

  private final Deque<Long> upsetsNs;
  private final Map<Site, Long> lastNs = new EnumMap<>(Site.class);
  private @Nullable Site trading;
  private long sinceNs = LONG_AGO_NS;

  SplitTurns(List<Long> upsetsNs) {
    this.upsetsNs = new ArrayDeque<>(upsetsNs);
  }

  /** Takes the next order, and returns whether its site was allowed to send it. */
  boolean allows(Site site, long sentNs) {
    boolean upset = !upsetsNs.isEmpty() && upsetsNs.getFirst() < sentNs;
    boolean wasSilent = lastNs.getOrDefault(site, LONG_AGO_NS) < sentNs - SILENCE_NS;
    lastNs.put(site, sentNs);
    if (trading == null) {
      // Trading may be passing on just now.
      sinceNs = upset ? sentNs : LONG_AGO_NS;
    } else if (site != trading && upset && wasSilent) {
      upsetsNs.removeFirst();
      sinceNs = sentNs;
    } else if (site == trading || sentNs <= sinceNs + LEASE_NS) {
      return true;
    } else if (lastNs.getOrDefault(site.other(), LONG_AGO_NS) > sinceNs + LEASE_NS) {
      return false;
    }
    trading = site;
    return true;
  }
}
