package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.MajorityReach;
import dev.twinlane.evidence.Replayed;
import dev.twinlane.evidence.Span;
import dev.twinlane.io.Site;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * When a site's lanes had to stand still, in a split in which neither site could lead them all. No
 * fault's record says which site the witness shut out, so it is taken to be the one that lost more
 * intents. The other's are still owed.
 */
final class Stranding {
  private final Map<Site, List<Span>> spans = new EnumMap<>(Site.class);

  Stranding(Conditions run, Replayed log) {
    MajorityReach reach = new MajorityReach(run.faults(), run.logNodes());
    for (Site site : Site.values()) {
      spans.put(
          site,
          reach.strandingSpans().stream().filter(span -> shutOut(site, span, reach, log)).toList());
    }
  }

  boolean stops(Site site, long timeNs) {
    return spans.getOrDefault(site, List.of()).stream().anyMatch(span -> holds(span, timeNs));
  }

  /** If neither lost any, nothing tells them apart. */
  private static boolean shutOut(Site site, Span span, MajorityReach reach, Replayed log) {
    long lost = lost(site, span, reach, log);
    long otherLost = lost(site.other(), span, reach, log);
    return lost == otherLost ? lost == 0 || site == Site.SOUTH : lost > otherLost;
  }

  private static long lost(Site site, Span span, MajorityReach reach, Replayed log) {
    return log.intents.stream()
        .filter(intent -> holds(span, intent.causeTimeNs()))
        .filter(intent -> intent.outcome().equals("cancelled-unsent"))
        .filter(intent -> !reach.reachesWitness(site.other(), intent.strategy().lane(), span))
        .count();
  }

  private static boolean holds(Span span, long timeNs) {
    return span.fromNs() <= timeNs && timeNs < span.toNs();
  }
}
