package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.Trouble;
import dev.twinlane.node.admin.StatusMessage.WitnessStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Surveys whose calls never time out, so that one which waited for a silent node would not end. */
@Timeout(120)
class SurveyorTest extends ScriptedNodes {
  @Test
  void aSiteThatTheWitnessMissesIsNotWaitedFor() throws Exception {
    serve("north.log/0", request -> null);
    serve("north.worker1/0", request -> null);
    serve("witness", request -> witness(Trouble.outOfTouch("north.log")));

    Survey survey = new Surveyor(operator, false, Duration.ofDays(1)).next();

    assertThat(survey.witness()).isNotNull();
    assertThat(survey.unreachable())
        .containsEntry("north.log/0", "no answer in time")
        .containsEntry("north.worker1/0", "no answer in time");
  }

  @Test
  void aNodeThatFallsSilentIsGivenUpOnThoughNobodyIsLeftToMissIt() throws Exception {
    serve("witness", request -> heard.size() == 1 ? witness() : null);
    Surveyor surveyor = new Surveyor(operator, false, Duration.ofDays(1));

    assertThat(surveyor.next().witness()).isNotNull();
    assertThat(surveyor.next().unreachable()).containsEntry("witness", "no answer in time");
  }

  private static WitnessStatus witness(Trouble... troubles) {
    var growth = new MemberStatus.Growth(0, 0, 0, 0, 0);
    return new WitnessStatus(
        List.of(
            new MemberStatus(
                0,
                "follower",
                1,
                1,
                9,
                9,
                0,
                "",
                List.of(troubles),
                false,
                0,
                0,
                growth,
                List.of())));
  }
}
