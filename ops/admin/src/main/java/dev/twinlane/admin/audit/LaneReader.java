package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.node.admin.Reported;
import dev.twinlane.trail.DayIndex;
import dev.twinlane.trail.StrategyHistory;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Goes through one lane's trail, taking each part from whichever site has it. */
final class LaneReader {
  private static final Trail.Query REGISTERS = new Trail.Query(1, new int[0], 0, 0, 0, false);

  final int lane;
  final DayIndex almanac = new DayIndex();
  final Map<Integer, StrategyHistory> registers = new TreeMap<>();

  /** What no site held, in any pass so far. */
  final Set<Trail.Span> gaps = new LinkedHashSet<>();

  private Optional<String> doubt;

  private final List<Trail> trails;
  final long end;
  final Reported reported;

  /** Fixes where the record ends, and reads the almanac and the registers up to there. */
  LaneReader(int lane, List<Trail> sites, Coverage coverage) throws IOException {
    this.lane = lane;
    doubt = coverage.doubt();
    reported = coverage.reported();
    Answers<Long> ends =
        Answers.gatherCurrent(
            sites,
            trail -> trail.read(REGISTERS, (time, buffer, at) -> {}).end(),
            last -> last,
            // With no leader, the files may never show that their last batch is committed.
            doubt.isPresent() ? 0 : reported.position());
    trails = new ArrayList<>(ends.given().keySet());
    end = ends.end(last -> last);
    if (end < ends.due(sites)) {
      gaps.add(new Trail.Span(end + 1, ends.due(sites)));
      doubt = Optional.of(ends.behind(lane));
    } else if (end < reported.position() && doubt.isEmpty()) {
      doubt = Optional.of("the files of lane " + lane + " lack its latest reports so far");
    }
    read(
        REGISTERS,
        (timeNs, buffer, record) -> {
          Entry entry = Records.entry(buffer, record);
          long position = Records.position(buffer, record);
          almanac.add(position, timeNs, entry);
          if (entry instanceof Entry.HistoryLost lost) {
            this.doubt = Optional.of(Survey.halted(lane, lost.reason()));
          }
          if (StrategyHistory.strategyOf(entry) >= 0) {
            register(StrategyHistory.strategyOf(entry)).add(position, timeNs, entry);
          }
        });
  }

  Optional<String> doubt() {
    return doubt;
  }

  StrategyHistory register(int strategy) {
    return registers.computeIfAbsent(strategy, unseen -> new StrategyHistory());
  }

  /** Hears of each step, after its records. */
  interface Steps {
    /** Returns whether to go on. */
    boolean onStep(long from, long tallied);
  }

  void read(Trail.Query query, Trail.Visitor visitor) throws IOException {
    read(query, visitor, (from, tallied) -> true);
  }

  void read(Trail.Query query, Trail.Visitor visitor, Steps steps) throws IOException {
    // The visitor's own failure must not pass for a site's.
    Trail.Visitor bounded =
        (timeNs, buffer, record) -> {
          try {
            if (Records.position(buffer, record) <= end) {
              visitor.visit(timeNs, buffer, record);
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    try {
      for (long next = query.position(); next <= end; ) {
        Trail.Step step = step(query.at(next), bounded);
        next = steps.onStep(next, step.tallied()) ? step.next() : Trail.END;
      }
    } catch (UncheckedIOException e) {
      throw e.getCause() == null ? new IOException(e) : e.getCause();
    }
  }

  /** A site that fails has visited nothing of the step, so the other can take over. */
  private Trail.Step step(Trail.Query query, Trail.Visitor visitor) throws IOException {
    long resume = end + 1;
    for (Trail trail : List.copyOf(trails)) {
      try {
        Trail.Step step = trail.read(query, visitor);
        if (step.held()) {
          return step;
        }
        resume = Math.min(resume, step.next());
      } catch (IOException e) {
        trails.remove(trail);
        if (trails.isEmpty()) {
          throw e;
        }
      }
    }
    gaps.add(new Trail.Span(query.position(), resume - 1));
    return new Trail.Step(false, resume, end, 0);
  }
}
