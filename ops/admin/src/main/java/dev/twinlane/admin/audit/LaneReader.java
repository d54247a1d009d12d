package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.node.admin.Reported;
import dev.twinlane.trail.Trail;
import dev.twinlane.trail.TrailMessage;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Goes through one lane's trail, taking each part from whichever site has it. */
final class LaneReader {
  static final Trail.Query REGISTERS = new Trail.Query(1, new int[0], 0, 0, 0, false);

  final int lane;
  final LaneIndex index;

  /** What no site held, in any pass so far. */
  final Set<Trail.Span> gaps = new LinkedHashSet<>();

  private Optional<String> doubt;

  private final List<Trail> trails;
  private final Map<Trail, ReadAhead> ahead = new HashMap<>();
  final long end;
  final Reported reported;

  /** Fixes where the record ends, and reads the almanac and the registers up to there. */
  LaneReader(LaneIndex index, List<Trail> sites, Coverage coverage) throws IOException {
    this.index = index;
    lane = index.lane;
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
          index.add(position, timeNs, entry);
          if (entry instanceof Entry.HistoryLost lost) {
            this.doubt = Optional.of(Survey.halted(lane, lost.reason()));
          }
        });
  }

  Optional<String> doubt() {
    return doubt;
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
    Trail.Visitor bounded =
        (timeNs, buffer, record) -> {
          if (Records.position(buffer, record) <= end) {
            visitor.visit(timeNs, buffer, record);
          }
        };
    for (long next = query.position(); next <= end; ) {
      TrailMessage.Part part = part(query.at(next));
      part.replay(bounded);
      next = steps.onStep(next, part.step().tallied()) ? part.step().next() : Trail.END;
    }
  }

  private TrailMessage.Part part(Trail.Query query) throws IOException {
    long resume = end + 1;
    for (Trail trail : List.copyOf(trails)) {
      try {
        TrailMessage.Part part =
            trail instanceof RemoteTrail node
                ? ahead.computeIfAbsent(node, any -> new ReadAhead(node::partLater)).take(query)
                : trail.part(query);
        if (part.step().held()) {
          return part;
        }
        resume = Math.min(resume, part.step().next());
      } catch (IOException e) {
        trails.remove(trail);
        if (trails.isEmpty()) {
          throw e;
        }
      }
    }
    gaps.add(new Trail.Span(query.position(), resume - 1));
    return new TrailMessage.Part(new Trail.Step(false, resume, end, 0), new byte[0]);
  }
}
