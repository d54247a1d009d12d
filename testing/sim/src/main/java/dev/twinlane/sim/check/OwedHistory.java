package dev.twinlane.sim.check;

import dev.twinlane.io.Site;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** How much of a lane's history the two sites' files must still hold, after the harm so far. */
final class OwedHistory {
  private final Map<Site, Long> lostThrough = new EnumMap<>(Site.class);
  private final Set<Site> ailing = EnumSet.noneOf(Site.class);
  private boolean archiveHarmed;

  /** The site's log up to a position may be gone or damaged. Its archive may be gone too. */
  void onLoss(Site site, long position, boolean withArchive) {
    lostThrough.merge(site, position, Math::max);
    archiveHarmed |= withArchive;
  }

  /** Only a site that has suffered a loss may begin again from the other's summary. */
  void onSkip(Site site, long through) {
    lostThrough.computeIfPresent(site, (any, lost) -> Math.max(lost, through));
  }

  /** From now on the site's archive may give up or spoil any segment. */
  void onArchiveAils(Site site) {
    ailing.add(site);
    archiveHarmed = true;
  }

  /** Returns the position after which all is owed. Two sound archives cover each other's losses. */
  long after() {
    return archiveHarmed
        ? Stream.of(Site.values())
            .filter(site -> !ailing.contains(site))
            .mapToLong(site -> lostThrough.getOrDefault(site, 0L))
            .min()
            .orElse(Long.MAX_VALUE)
        : 0;
  }
}
