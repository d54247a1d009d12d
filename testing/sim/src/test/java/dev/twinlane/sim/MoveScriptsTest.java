package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Strategies move from worker 1 to worker 2, which the log nodes did not start with. */
class MoveScriptsTest {
  private static final String NORTH_NEW = "north.worker2";
  private static final String SOUTH_NEW = "south.worker2";
  private static final int ALL = Setting.KINDS.size();

  @Seeds
  void workerIsEmptiedAndSwitchedOffWithNoOrderCancelledOrLate(long seed) {
    Script script = script(seed);
    IntStream.range(0, ALL).forEach(strategy -> script.command(new Entry.Move(strategy, 2)));
    script.runUntil(() -> script.count("entry Moved") == ALL);
    script.runMs(500);
    for (String old : List.of(NORTH_WORKER, SOUTH_WORKER)) {
      assertThat(script.worker(old).replicas()).isEmpty();
      assertThat(script.firstLane(old).disk().sizes()).isEmpty();
    }
    script.powerOff(2000, NORTH_WORKER, SOUTH_WORKER);
    script.awaitTradingFrom(Site.NORTH);
    script.finish();
    assertThat(script.count("cancelled")).isZero();
    assertThat(script.count("grant")).isEqualTo(2L * ALL);
    assertThat(script.tap.sent)
        .allMatch(seen -> seen.site() == Site.NORTH)
        .allMatch(seen -> ageNs(script, seen) < 100 * MILLISECOND_NS);
  }

  @Seeds
  void strategySurvivesABlackoutAtTheInstantThatItMoves(long seed) {
    Script script = script(seed);
    script.runUntil(() -> script.count("log trimmed") > 0);
    script.command(new Entry.Move(0, 2));
    script.runUntil(() -> script.count("entry Moved") == 1);
    script.powerOff(300, NORTH_LOG, SOUTH_LOG, NORTH_WORKER, SOUTH_WORKER, NORTH_NEW, SOUTH_NEW);
    script.finish();
    assertThat(first(script).worker()).isEqualTo(2);
  }

  @Test
  void daysPeakLoadOutlastsANightsMoveAndBlackout() {
    Script script = script(1);
    assertThat(first(script).peakLoadNs()).isZero();
    script.finish();
    script.runMs(1000);
    long peakNs = first(script).peakLoadNs();
    assertThat(peakNs).isPositive();

    script.command(new Entry.Move(0, 2));
    script.runUntil(() -> script.count("entry Moved") == 1);
    script.powerOff(300, NORTH_LOG, SOUTH_LOG, NORTH_WORKER, SOUTH_WORKER, NORTH_NEW, SOUTH_NEW);
    script.runMs(3000);
    assertThat(first(script).peakLoadNs()).isEqualTo(peakNs);
  }

  @Seeds
  void moveWaitsForBothNewWorkersAndCanBeCalledOff(long seed) {
    Script script = script(seed);
    script.powerOff(4000, SOUTH_NEW);
    script.command(new Entry.Move(0, 2));
    script.command(new Entry.Move(0, 2));
    script.runMs(2500);
    assertThat(script.worker(NORTH_NEW).replicas()).singleElement().matches(r -> !r.emitting());
    assertThat(first(script))
        .matches(s -> s.worker() == 1 && s.movingTo() == 2 && s.trading() && s.standbyReady());

    script.command(new Entry.Move(0, 1));
    script.finish();
    assertThat(script.count("grant")).isEqualTo(ALL);
    assertThat(script.firstLane(NORTH_NEW).disk().sizes()).isEmpty();
  }

  @Seeds
  void strategyMovesWhileASiteIsGoneAndThatSiteFollows(long seed) {
    Script script = script(seed);
    script.powerOff(5000, NORTH_LOG, NORTH_WORKER, NORTH_NEW);
    script.command(new Entry.SiteGone(Site.NORTH));
    script.command(new Entry.Move(0, 2));
    script.runUntil(() -> script.count("entry Moved") == 1);
    assertThat(script.node(NORTH_LOG).up()).isFalse();
    script.awaitTradingFrom(Site.SOUTH);
    script.finish();
    assertThat(script.firstLane(NORTH_WORKER).disk().sizes().keySet())
        .noneMatch(file -> file.startsWith("strategy-0-"));
  }

  @Test
  void retiredAndUnknownWorkersTakeNoStrategy() {
    Script script = script(1);
    script.command(new Entry.DrainWorker(2, true));
    assertThat(refusal(script, new Entry.Move(0, 2))).isEqualTo("worker 2 is retired");
    assertThat(refusal(script, new Entry.Move(0, 3))).contains("there is no worker 3");
    assertThat(refusal(script, new Entry.Move(9, 1))).contains("no such strategy");
    assertThat(refusal(script, new Entry.Moved(0, 1))).contains("not a command");
    script.command(new Entry.DrainWorker(2, false));
    assertThat(refusal(script, new Entry.Move(0, 2))).isEmpty();
  }

  /** Returns the time from an order's cause to its sending, taking the first's to be nothing. */
  private static long ageNs(Script script, Tap.Seen seen) {
    Tap.Seen first = script.tap.sent.get(0);
    return (seen.timeNs() - seen.order().causeTimeNs)
        - (first.timeNs() - first.order().causeTimeNs);
  }

  private static StatusMessage.StrategyStatus first(Script script) {
    return script.lane(SOUTH_LOG).strategies().stream()
        .filter(s -> s.strategy() == 0)
        .findAny()
        .orElseThrow();
  }

  private static String refusal(Script script, Entry entry) {
    var command = new AdminMessage.Command(List.of(Entry.CODEC.toBytes(entry)));
    return ((AdminMessage.Answer) script.ask(script.firstLane(SOUTH_LOG).name(), command))
        .refusal();
  }

  private static Script script(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.workers = 2;
    setting.marketNs = 12 * SECOND_NS;
    return new Script(setting);
  }
}
