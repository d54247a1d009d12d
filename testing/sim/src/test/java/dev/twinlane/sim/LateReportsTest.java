package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.AgedAnswer;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.engine.orders.Outbox;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.wire.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lane knows how late the exchange's reports are, though its feed and its log time keep up. */
class LateReportsTest {
  @Seeds
  void booksAreAsOldAsTheReportsThatTheExchangeHoldsBack(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.reportDelayNs = 3 * SECOND_NS;
    Script script = new Script(setting);
    script.runMs(3000);

    Survey survey = survey(script);
    assertThat(ageNs(script, survey)).isGreaterThan(2 * SECOND_NS);
    assertThat(survey.doubt(0)).isPresent();
  }

  /** Log time leaps when the exchange is back, ahead of its reports, so a replica looks current. */
  @Seeds
  void surveyFromAnOutageOfTheExchangeVouchesForNothingSince(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.reportDelayNs = 3 * SECOND_NS;
    Script script = new Script(setting);
    script.runMs(2900);
    long takenId =
        script.tap.sent.stream()
            .filter(seen -> seen.order().strategy == 0)
            .mapToLong(seen -> seen.order().id)
            .max()
            .orElseThrow();
    script.runMs(100);
    script.powerOff(1000, Names.EXCHANGE);
    script.runMs(500);

    Survey survey = survey(script);
    assertThat(survey.doubt(0)).isPresent();
    String worker = script.firstLane(Script.NORTH_WORKER).name();
    Outbox outbox = script.stage.checks.replicas().running(worker, 0).orElseThrow().outbox();
    assertThat(outbox.lastTakenId()).isLessThan(takenId);
    for (int look = 0; look < 80; look++) {
      // A restarted exchange publishes all that it held back, and only that makes books young.
      if (ageNs(script, survey) <= 2 * SECOND_NS) {
        assertThat(outbox.lastTakenId()).isGreaterThanOrEqualTo(takenId);
      }
      script.runMs(25);
    }
    assertThat(outbox.lastTakenId()).isGreaterThanOrEqualTo(takenId);
  }

  @Seeds
  void promptReportsLeaveNoDoubt(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    Survey survey = survey(script);

    assertThat(ageNs(script, survey)).isLessThan(200 * MILLISECOND_NS);
    assertThat(survey.doubt(0)).isEmpty();
  }

  @Seeds
  void workerThatStartsInACutOffSiteKnowsThatItsBooksAreOld(long seed) {
    restartInACutOffSite(seed, 0);
  }

  @Test
  void soDoesOneWhoseWallClockIsBehind() {
    restartInACutOffSite(1, -60_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsLogNodeTellsItTheWholeAge(boolean logNodeRestartsToo) {
    Script script = new Script(Setting.northTrades(1));
    script.network.isolate(Names.EXCHANGE);
    long cutNs = script.nowNs();
    script.runMs(10_000);
    if (logNodeRestartsToo) {
      script.powerOff(100, Script.SOUTH_LOG);
    }
    script.powerOff(100, Script.SOUTH_WORKER);
    script.node(Script.SOUTH_WORKER).jumpWallClock(-60_000);
    script.runMs(3000);

    long ageNs = script.nowNs() - cutNs;
    assertAgesInSouth(script, ageNs - SECOND_NS / 4, ageNs + SECOND_NS / 4);
  }

  private static void restartInACutOffSite(long seed, long wallClockAheadMs) {
    Script script = new Script(Setting.northTrades(seed));
    for (String inside : List.of(Script.SOUTH_LOG, Script.SOUTH_WORKER)) {
      for (String outside :
          List.of(Script.NORTH_LOG, Script.NORTH_WORKER, Names.WITNESS, Names.EXCHANGE)) {
        script.network.cut(inside, outside);
      }
    }
    script.runMs(2000);
    script.powerOff(100, Script.SOUTH_WORKER);
    script.node(Script.SOUTH_WORKER).jumpWallClock(wallClockAheadMs);
    script.runMs(3000);

    assertAgesInSouth(script, 4 * SECOND_NS, 7 * SECOND_NS);
  }

  private static void assertAgesInSouth(Script script, long leastNs, long mostNs) {
    long laneTimeNs = script.lane(Script.SOUTH_LOG).timeNs();
    var page =
        (BooksMessage.Inventories)
            script.ask(
                script.firstLane(Script.SOUTH_WORKER).name(), new BooksMessage.GetInventories(0));
    assertThat(page.ages())
        .isNotEmpty()
        .allSatisfy(age -> assertThat(age.ns(laneTimeNs)).isBetween(leastNs, mostNs));
  }

  @Seeds
  void replicaThatLostItsLogStillCountsHowLateItsReportsWere(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.reportDelayNs = 3 * SECOND_NS;
    Script script = new Script(setting);
    script.runMs(3000);
    script.powerOff(10_000, Script.NORTH_LOG, Script.SOUTH_LOG);
    script.runMs(500);

    assertThat(ageNs(script, survey(script))).isGreaterThan(3 * SECOND_NS);
  }

  @Seeds
  void replicaThatIsRebuiltFromItsDeploymentIsNotCurrentBeforeItHasReplayed(long seed) {
    Survey survey = survey(new Script(Setting.northTrades(seed)));
    long timeNs = survey.lane(0).orElseThrow().timeNs();
    var age = new AdminMessage.Age(0, 0, timeNs);

    assertThat(age.hasReached(timeNs)).isFalse();
    assertThat(AgedAnswer.of("books", age, survey, 0).gaps(Settings.DEFAULTS, "one"))
        .containsExactly("no replica in reach has caught up with one");
  }

  @Seeds
  void noCancellationIsLoggedUnderATimeThatTheLaneHasCalledComplete(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.maxAgeNs = 100 * MILLISECOND_NS;
    Script script = new Script(setting);
    script.network.delay(Script.NORTH_WORKER, Script.NORTH_LOG, 150 * MILLISECOND_NS, 0);
    script.network.delay(Script.SOUTH_WORKER, Script.SOUTH_LOG, 150 * MILLISECOND_NS, 0);
    List<Long> times = script.stage.checks.facts().cancellationTimesNs;

    for (int poll = 0; poll < 100; poll++) {
      long completeNs = script.lane(Script.SOUTH_LOG).reported().beforeNs();
      int seen = times.size();
      script.runMs(50);
      assertThat(times.subList(seen, times.size())).allMatch(timeNs -> timeNs >= completeNs);
    }
    assertThat(times).isNotEmpty();
  }

  private static long ageNs(Script script, Survey survey) {
    var page =
        (BooksMessage.Inventories)
            script.ask(
                script.firstLane(Script.NORTH_WORKER).name(), new BooksMessage.GetInventories(0));
    return AgedAnswer.of("books", page.ages().get(0), survey, 0).ageNs();
  }

  private static Survey survey(Script script) {
    script.health();
    return script.stage.operator.survey();
  }
}
