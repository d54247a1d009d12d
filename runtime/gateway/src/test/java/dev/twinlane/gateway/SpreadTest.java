package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sixteen strategies, of which the even ones emit at South, keep orders resting on four logins. */
class SpreadTest {
  private static final int STRATEGIES = 16;

  private final Rig rig = Rig.scripted("A", "B", "C", "D");

  @Test
  void everyLoginGetsOrdersOfItsOwnSite() {
    grantAtHome();
    List<String> logins = placeForAll();
    assertThat(logins).contains("A", "B", "C", "D");
    assertAtHome(logins);
  }

  @Test
  void strategiesReturnFromTheLoginsThatALateHolderDroveThemTo() {
    grantAtHome();
    IntStream.range(0, STRATEGIES).forEach(strategy -> rig.grant(strategy, Site.NORTH));
    rig.node(Site.SOUTH).pause();
    rig.world.runFor(120 * MS);
    assertThat(placeForAll()).doesNotContain("A", "C");
    rig.node(Site.SOUTH).resume();
    grantAtHome();
    rig.world.runFor(1200 * MS);
    assertAtHome(placeForAll());
  }

  @Test
  void aSiteThatReturnsGetsItsShareAtOnceThoughOrdersRest() {
    rig.node(Site.SOUTH).crash();
    rig.await(() -> openLogins().equals(Map.of("north", 4L)));
    IntStream.range(0, STRATEGIES).forEach(strategy -> rig.grant(strategy, Site.NORTH));
    assertThat(placeForAll()).as("the spare logins stay empty").containsOnly("B", "D");
    rig.node(Site.SOUTH).restart();
    rig.world.runFor(2 * SECOND);
    assertThat(openLogins()).isEqualTo(Map.of("north", 2L, "south", 2L));
    assertThat(rig.session("B").heard("A")).hasSize(1);
    assertThat(rig.session("D").heard("A")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "B"})
  void aLoginThatAnOperatorRestartsGoesToTheSiteThatHasTooFew(String login) {
    rig.node(Site.SOUTH).crash();
    rig.await(() -> openLogins().equals(Map.of("north", 4L)));
    rig.node(Site.SOUTH).restart();
    rig.await(() -> rig.status(Site.SOUTH).current());
    rig.command(new GatewayControl.Restart(login, 0, 0));
    rig.world.runFor(100 * MS);
    assertThat(rig.login(login).holder()).isEqualTo("south");
  }

  private void grantAtHome() {
    IntStream.range(0, STRATEGIES).forEach(strategy -> rig.grant(strategy, home(strategy)));
    rig.world.runFor(50 * MS);
  }

  private static Site home(int strategy) {
    return strategy % 2 == 0 ? Site.SOUTH : Site.NORTH;
  }

  private void assertAtHome(List<String> logins) {
    assertThat(logins.stream().map(login -> rig.login(login).holder()))
        .isEqualTo(IntStream.range(0, STRATEGIES).mapToObj(one -> home(one).label()).toList());
  }

  /** Returns by strategy the login on which its order came to rest. */
  private List<String> placeForAll() {
    rig.market().answering = true;
    rig.market().fillRatio = 0;
    List<String> ids =
        IntStream.range(0, STRATEGIES)
            .mapToObj(
                one ->
                    rig.lane.save(one, Order.Kind.NEW, 0, 100, rig.timeNs(), Order.NEVER_EXPIRES))
            .map(FakeLane::text)
            .toList();
    rig.await(() -> rig.lane.outcomes.keySet().containsAll(ids));
    return ids.stream().map(id -> rig.market().order(id).orElseThrow().first.get(49)).toList();
  }

  private Map<String, Long> openLogins() {
    return rig.status(Site.NORTH).logins().stream()
        .filter(login -> !login.forData() && login.stage() == LoginStage.OPEN)
        .collect(Collectors.groupingBy(GatewayControl.LoginStatus::holder, Collectors.counting()));
  }
}
