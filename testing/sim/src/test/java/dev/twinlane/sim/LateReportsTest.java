package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Aged;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.AdminMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lane knows how late the exchange's reports are, though its feed and its log time keep up. */
class LateReportsTest {
  @Seeds
  void booksAreAsOldAsTheReportsThatTheExchangeHoldsBack(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.reportDelayNs = 3 * SECOND_NS;
    Script script = new Script(setting);
    script.runMs(3000);

    Survey survey = survey(script);
    assertThat(ageNs(survey)).isGreaterThan(2 * SECOND_NS);
    assertThat(survey.doubt(0)).isPresent();
  }

  /** Log time leaps when the exchange is back, ahead of its reports, so a replica looks current. */
  @Seeds
  void surveyFromAnOutageOfTheExchangeVouchesForNothingSince(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    script.powerOff(5000, Names.EXCHANGE);
    script.runMs(3000);

    Survey survey = survey(script);
    assertThat(survey.reportsLateNs(0)).isLessThan(SECOND_NS);
    assertThat(survey.behindNs(0)).isGreaterThan(2 * SECOND_NS);
  }

  @Seeds
  void promptReportsLeaveNoDoubt(long seed) {
    Survey survey = survey(new Script(Setting.northTrades(seed)));

    assertThat(ageNs(survey)).isLessThan(200 * MILLISECOND_NS);
    assertThat(survey.doubt(0)).isEmpty();
  }

  @Seeds
  void workerThatStartsInACutOffSiteKnowsThatItsBooksAreOld(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    for (String inside : List.of(Script.SOUTH_LOG, Script.SOUTH_WORKER)) {
      for (String outside :
          List.of(Script.NORTH_LOG, Script.NORTH_WORKER, Names.WITNESS, Names.EXCHANGE)) {
        script.network.cut(inside, outside);
      }
    }
    script.runMs(2000);
    script.powerOff(100, Script.SOUTH_WORKER);
    script.runMs(3000);

    long laneTimeNs = script.lane(Script.SOUTH_LOG).timeNs();
    var page =
        (AdminMessage.Inventories)
            script.ask(
                script.firstLane(Script.SOUTH_WORKER).name(), new AdminMessage.GetInventories(0));
    assertThat(page.ages())
        .isNotEmpty()
        .allSatisfy(age -> assertThat(age.ns(laneTimeNs)).isBetween(4 * SECOND_NS, 7 * SECOND_NS));
  }

  @Test
  @ExpectedToFail("AGE: only a live log node knows how late reports are, and only at its end")
  void replicaThatLostItsLogStillCountsHowLateItsReportsWere() {
    Setting setting = Setting.northTrades(1);
    setting.reportDelayNs = 3 * SECOND_NS;
    Script script = new Script(setting);
    script.runMs(3000);
    script.powerOff(10_000, Script.NORTH_LOG, Script.SOUTH_LOG);
    script.runMs(500);

    Survey survey = survey(script);
    var page =
        (AdminMessage.Inventories)
            script.ask(
                script.firstLane(Script.NORTH_WORKER).name(), new AdminMessage.GetInventories(0));
    assertThat(Aged.of("books", page.ages().get(0), survey, 0).ageNs())
        .isGreaterThan(3 * SECOND_NS);
  }

  /** Returns the age of a replica that is level with its log. */
  private static long ageNs(Survey survey) {
    long timeNs = survey.lane(0).orElseThrow().timeNs();
    return Aged.of("books", new AdminMessage.Age(timeNs, timeNs), survey, 0).ageNs();
  }

  private static Survey survey(Script script) {
    script.health();
    return script.stage.operator.survey();
  }
}
