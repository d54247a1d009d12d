package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A log node that is cut off does not know what the other site sends. */
class CutOffViewTest {
  @Seeds
  void leaderThatHasBeenReplacedSaysNothingOfTrading(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    script.network.cut(Script.NORTH_LOG, Script.SOUTH_LOG);
    script.network.cut(Script.SOUTH_LOG, Names.WITNESS);
    script.runMs(700);
    assertThat(script.tap.sentSince(script.nowNs() - 300 * MILLISECOND_NS))
        .isNotEmpty()
        .allMatch(seen -> seen.site() == Site.NORTH);
    Survey all = survey(script);
    String south = script.firstLane(Script.SOUTH_LOG).name();
    Map<String, LaneStatus> own = Map.of(south, all.lanes().get(south));
    assertThat(own.get(south).member().role()).isEqualTo("leader");

    for (Survey seen :
        List.of(
            new Survey(own, Map.of(), null, Map.of()),
            new Survey(own, Map.of(), all.witness(), Map.of()))) {
      assertThat(states(script, seen)).containsOnly(StrategyState.UNKNOWN);
      assertThat(seen.doubt(0)).hasValueSatisfying(why -> assertThat(why).contains("no leader"));
    }
    assertThat(states(script, all)).containsOnly(StrategyState.TRADING);
  }

  @Seeds
  void followerThatAnswersLaterThanItsLeaderDoesNotOverruleIt(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    script.network.cut(Script.NORTH_LOG, Script.SOUTH_LOG);
    script.runMs(2000);
    Map<String, LaneStatus> lanes = new TreeMap<>(survey(script).lanes());
    script.runMs(300);
    Survey later = survey(script);
    later
        .lanes()
        .forEach(
            (name, view) -> {
              if (!view.member().role().equals("leader")) {
                lanes.put(name, view);
              }
            });

    assertThat(states(script, later)).containsOnly(StrategyState.TRADING);
    assertThat(states(script, new Survey(lanes, later.workers(), later.witness(), Map.of())))
        .containsOnly(StrategyState.TRADING);
  }

  private static Survey survey(Script script) {
    script.health();
    return script.stage.operator.survey();
  }

  private static List<StrategyState> states(Script script, Survey survey) {
    return Health.of(script.stage.plan.topology(), survey).strategies().stream()
        .map(Health.StrategyHealth::state)
        .toList();
  }
}
