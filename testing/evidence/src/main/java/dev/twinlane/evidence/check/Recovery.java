package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.HealthLog;
import dev.twinlane.evidence.Span;
import java.util.List;

/**
 * How long nodes get to catch up: until they say that they have, within a limit that they cannot
 * stretch.
 *
 * @param stateBytes of all strategies at one site
 */
record Recovery(HealthLog health, long stateBytes) {
  /** What a way gets, after its nodes say that they have caught up, before it must serve. */
  private static final long SETTLE_NS = 1_000_000_000;

  /** The limit is this, and as long again as they were out. */
  private static final long BASE_NS = 3_000_000_000L;

  /** A process that was killed also has to start, and to load its state at 50 MB a second. */
  private static final long START_NS = 8_000_000_000L;

  private static final long LOAD_NS_PER_BYTE = 20;

  Span after(Span outage, List<String> nodes, List<Fault> faults) {
    long fromNs = outage.toNs();
    long startUpNs = START_NS + LOAD_NS_PER_BYTE * stateBytes;
    Span lately = new Span(outage.fromNs() - startUpNs, fromNs);
    boolean killed =
        faults.stream()
            .filter(fault -> fault.kills() && fault.inForce().overlaps(lately))
            .anyMatch(fault -> nodes.stream().anyMatch(fault::hits));
    long dueNs = fromNs + BASE_NS + (fromNs - outage.fromNs()) + (killed ? startUpNs : 0);
    dueNs += health.statusStarvedNs(new Span(fromNs, dueNs));
    return new Span(fromNs, Math.min(health.caughtUpNs(nodes, fromNs), dueNs) + SETTLE_NS);
  }
}
