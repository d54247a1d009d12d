package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Aged;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.node.admin.AdminMessage;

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

  @Seeds
  void promptReportsLeaveNoDoubt(long seed) {
    Survey survey = survey(new Script(Setting.northTrades(seed)));

    assertThat(ageNs(survey)).isLessThan(200 * MILLISECOND_NS);
    assertThat(survey.doubt(0)).isEmpty();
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
