package dev.twinlane.admin.audit;

import dev.twinlane.trail.DayIndex;
import dev.twinlane.trail.StrategyHistory;
import dev.twinlane.trail.Trail;
import dev.twinlane.trail.Trail.Kept;
import dev.twinlane.trail.Trail.Span;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** All that a lane's sites hold about one intent and its root order, each thing once. */
final class IntentFacts {
  /** A report and its position. */
  record Logged(long position, Report report) {}

  final StrategyHistory history = new StrategyHistory();
  SettingsInForce settings = new SettingsInForce();
  final DayIndex dayIndex = new DayIndex();
  final Set<String> silentSites = new TreeSet<>();
  private final Set<Logged> reports =
      new TreeSet<>(
          Comparator.comparingLong(Logged::position).thenComparingLong(at -> at.report.order.id));
  private final List<Span> covered = new ArrayList<>();
  @Nullable Kept cause;
  long endTimeNs;
  boolean overtaken;
  boolean cut;

  static IntentFacts gather(List<Trail> trails, OrderIds.Parts order) throws IOException {
    IntentFacts known = new IntentFacts();
    var answers = known.ask(trails, order, order.id());
    for (Trail.Facts facts : answers.given().values()) {
      facts.cause().forEach(entry -> known.cause = entry);
      known.overtaken |= facts.overtaken();
      known.settings.add(facts);
    }
    List<Trail> heard = List.copyOf(answers.given().keySet());
    known.passFailedChanges(heard, order);
    long root =
        known.reports.stream().mapToLong(at -> at.report.order.rootId).min().orElse(order.id());
    if (root != order.id()) {
      known.ask(heard, order, root);
    }
    return known;
  }

  /** Returns the reports in log order, less the cancellations that are void or repeat another. */
  List<Logged> reports() {
    Set<Long> cancelled = new HashSet<>();
    List<Logged> counting = new ArrayList<>();
    for (Logged at : reports) {
      if (at.report.type != Report.Type.CANCELLED_UNSENT
          || (!history.isVoid(at.position, at.report) && cancelled.add(at.report.order.id))) {
        counting.add(at);
      }
    }
    return counting;
  }

  /** Returns the last position that was searched, or 0. */
  long end() {
    return covered.stream().mapToLong(Span::last).max().orElse(0);
  }

  /** Returns what no site holds, short of the end. */
  List<Span> gaps() {
    covered.sort(Comparator.comparingLong(Span::first));
    List<Span> gaps = new ArrayList<>();
    long reached = 0;
    for (Span span : covered) {
      if (span.first() > reached + 1) {
        gaps.add(new Span(reached + 1, span.first() - 1));
      }
      reached = Math.max(reached, span.last());
    }
    return gaps;
  }

  /** Goes back over the versions that the intent says had failed. */
  private void passFailedChanges(List<Trail> trails, OrderIds.Parts order) throws IOException {
    int failed =
        reports.stream()
            .filter(at -> at.report.order.id == order.id())
            .mapToInt(at -> at.report.order.failedChanges)
            .max()
            .orElse(0);
    for (int i = 0; i < failed && settings.position() > 0; i++) {
      long before = OrderIds.of(settings.position() - 1, 0);
      settings = new SettingsInForce();
      if (failed < Order.MANY_FAILED_CHANGES) {
        Answers.gatherCurrent(
                trails, trail -> trail.about(order.strategy(), before), IntentFacts::endOf, 0)
            .given()
            .values()
            .forEach(settings::add);
      }
    }
  }

  private Answers<Trail.Facts> ask(List<Trail> trails, OrderIds.Parts order, long id)
      throws IOException {
    var answers =
        Answers.gatherCurrent(
            trails, trail -> trail.about(order.strategy(), id), IntentFacts::endOf, 0);
    if (answers.end(IntentFacts::endOf) < answers.due(trails)) {
      throw new IOException("INCOMPLETE: " + answers.behind(order.lane()));
    }
    silentSites.addAll(answers.missing());
    for (Trail.Facts facts : answers.given().values()) {
      for (Kept kept : facts.entries()) {
        Entry entry = Entry.CODEC.fromBytes(kept.body());
        history.add(kept.position(), kept.timeNs(), entry);
        dayIndex.add(kept.position(), kept.timeNs(), entry);
      }
      for (Kept kept : facts.reports()) {
        Report report = new Report();
        report.readWithDetails(new UnsafeBuffer(kept.body()), 0, kept.body().length);
        reports.add(new Logged(kept.position(), report));
      }
      covered.addAll(facts.covered());
      endTimeNs = Math.max(endTimeNs, facts.endTimeNs());
      cut |= facts.cut();
    }
    return answers;
  }

  private static long endOf(Trail.Facts facts) {
    return facts.covered().stream().mapToLong(Span::last).max().orElse(0);
  }
}
