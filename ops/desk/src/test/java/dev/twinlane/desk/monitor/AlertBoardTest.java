package dev.twinlane.desk.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.desk.monitor.AlertBoard.Raised;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AlertBoardTest {
  private static final Alert DOWN = Alert.of(AlertKind.NODE_UNREACHABLE, "witness", "refused");
  private static final Alert FULL = Alert.of(AlertKind.WITNESS_FULL, "witness", "full");

  private final List<String> told = new ArrayList<>();
  private final AlertBoard board =
      new AlertBoard((alert, raised, timeMs) -> told.add((raised ? "+" : "-") + alert.subject()));

  @Test
  void conditionThatComesAndGoesIsNeverRaised() {
    for (int second = 0; second < 10; second += 3) {
      at(second);
      at(second + 1, DOWN);
      at(second + 2, DOWN);
    }
    assertThat(told).isEmpty();
  }

  @Test
  void alertDatesFromItsConditionAndIsToldOnce() {
    at(0);
    for (int second = 1; second < 9; second++) {
      at(second, DOWN);
    }
    at(9, Alert.of(DOWN.name(), DOWN.subject(), "silent"), FULL);
    assertThat(board.raised())
        .extracting(Raised::text, Raised::sinceMs)
        .containsExactly(tuple("full", 9000L), tuple("silent", 1000L));
    at(10);
    assertThat(board.raised()).isEmpty();
    assertThat(told).containsExactly("+witness", "+witness", "-witness", "-witness");
  }

  @Test
  void firstLookDoesNotWait() {
    at(0, DOWN);
    assertThat(board.raised()).hasSize(1);
  }

  @Test
  void floodIsOneAlertAndLeavesNoSilenceEitherWay() {
    at(0, DOWN);
    at(
        1,
        IntStream.range(0, 4000)
            .mapToObj(i -> Alert.of(DOWN.name(), "node" + i, "refused"))
            .toArray(Alert[]::new));
    assertThat(board.raised())
        .extracting(Raised::subject, Raised::text)
        .containsExactly(tuple("many", "node0, node1, node10 and 3997 more; node0: refused"));
    at(2, DOWN);
    assertThat(board.raised()).extracting(Raised::subject).containsExactly("witness");
  }

  @Test
  void outageThatOutlastsALanesElectionLeavesNoSilence() {
    Alert stopped = Alert.of(AlertKind.STRATEGY_NOT_TRADING, "worker 1", "no login is open");
    at(0, Alert.of(AlertKind.LANE_WITHOUT_LEADER, "lane 0", "north.log is recovering"));
    at(1, stopped, DOWN);
    assertThat(board.raised()).extracting(Raised::name).containsExactly(stopped.name());
  }

  @Test
  void electionThatRaisedNothingSparesNoHold() {
    at(0);
    at(1, Alert.of(AlertKind.LANE_WITHOUT_LEADER, "lane 0", "north.log is a candidate"));
    at(2, Alert.of(AlertKind.STRATEGY_NOT_TRADING, "worker 1", "it has no lease"));
    assertThat(told).isEmpty();
  }

  private void at(long second, Alert... conditions) {
    board.update(Alert.tidy(List.of(conditions)), second * 1000, second * 1_000_000_000);
  }
}
