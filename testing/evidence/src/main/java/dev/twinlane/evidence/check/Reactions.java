package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.HealthLog;
import dev.twinlane.evidence.Span;
import dev.twinlane.io.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** How long the gateway has for what it does at once, beyond what faults and the machine take. */
public final class Reactions {
  private static final long LIMIT_NS = 1_000_000_000;

  /** The gateway calls a login lost once its holder has been silent for twice this. */
  private static final long LOST_NS = 50_000_000;

  /** A request and its answer each cross a slow part twice. */
  private static final int CROSSINGS = 4;

  private final Conditions run;
  private final Optional<HealthLog> health;
  private final Takeovers takeovers;
  private final List<Span> upsets;

  public Reactions(Conditions run, Optional<HealthLog> health, Takeovers takeovers) {
    this.run = run;
    this.health = health;
    this.takeovers = takeovers;
    List<Span> spans = new ArrayList<>(takeovers.all());
    run.faults().stream()
        .flatMapToLong(fault -> LongStream.of(fault.startNs(), fault.endNs()))
        .filter(timeNs -> timeNs != Fault.NEVER)
        .forEach(timeNs -> spans.add(new Span(timeNs, timeNs + KeepsTradingCheck.failoverNs(run))));
    upsets = Span.union(spans);
  }

  long closeNs() {
    return run.durationNs();
  }

  /** Returns whether a fault, or a wait for a core, may have left a login unserved in a span. */
  boolean mayHaveLostALogin(Span span) {
    return takeovers.lostALogin(span) || starvedNs(span) > LOST_NS;
  }

  /** Returns whether it took too long over something that it had to do a pause after a time. */
  boolean isLate(long sinceNs, long pauseNs, long doneNs) {
    if (doneNs <= sinceNs + LIMIT_NS) {
      return false;
    }
    long limitNs = pauseNs + LIMIT_NS + 2 * run.reportDelayNs();
    for (Fault fault : run.faults()) {
      if (fault.startNs() < doneNs && sinceNs - fault.addNs() < fault.endNs()) {
        limitNs += CROSSINGS * fault.addNs();
      }
    }
    Span time = new Span(sinceNs, sinceNs + limitNs);
    for (Span upset : upsets) {
      time = upset.overlaps(time) ? new Span(upset.toNs(), upset.toNs() + limitNs) : time;
    }
    return doneNs > time.toNs() + starvedNs(time);
  }

  private long starvedNs(Span span) {
    return health
        .map(
            looks ->
                looks.statusStarvedNs(span)
                    + looks.starvedNs(Names.EXCHANGE, span)
                    + looks.starvedNs(HealthLog.SHAPER, span))
        .orElse(0L);
  }
}
