package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Link;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.sim.Tap.Heard;
import dev.twinlane.sim.Tap.Seen;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Links between the sites, and from the exchange, fail at a bad time. */
class LinkHazardsTest {
  @Seeds
  void h14SouthFinishesIntentsThatOnlyTheWitnessStillHolds(long seed) {
    Setting setting = new Setting(seed);
    setting.leaders = List.of(Site.NORTH);
    setting.marketNs = 12 * SECOND_NS;
    Script script = new Script(setting);
    script.network.cut(SOUTH_LOG, NORTH_LOG);
    script.network.cut(SOUTH_LOG, Names.WITNESS);
    script.awaitTradingFrom(Site.NORTH);
    script.network.cutOneWay(NORTH_WORKER, Names.EXCHANGE);
    long cutNs = script.nowNs();
    script.runMs(100);
    long southHas = script.lane(SOUTH_LOG).member().lastPosition();
    assertThat(script.tap.sentSince(cutNs))
        .as("saved intents that neither South nor the exchange has")
        .isNotEmpty()
        .allMatch(seen -> OrderIds.position(seen.order().id) > southHas);

    script.powerOff(4000, NORTH_LOG, NORTH_WORKER);
    script.node(NORTH_LOG).data().wipe();
    script.node(NORTH_WORKER).data().wipe();
    script.network.heal(SOUTH_LOG, Names.WITNESS);
    script.awaitTradingFrom(Site.SOUTH);
    script.runMs(500);
    List<String> concluded = new ArrayList<>(script.tap.intents(Report.Type.CANCELLED_UNSENT));
    script.tap.arrived.forEach(seen -> concluded.add(seen.intent()));
    assertThat(script.node(NORTH_LOG).up()).isFalse();
    assertThat(script.tap.sentSince(cutNs))
        .filteredOn(seen -> seen.site() == Site.NORTH && !seen.order().linked)
        .allMatch(seen -> concluded.contains(seen.intent()));
    script.network.healAll();
    script.finish();
  }

  @ParameterizedTest
  @CsvSource({"1, true, true", "2, true, true", "3, true, false", "4, false, true"})
  void h15OneSiteTradesEverythingWhileOnlyTheSitesAreCutApart(
      long seed, boolean northToSouth, boolean southToNorth) {
    Setting setting = new Setting(seed);
    setting.marketNs = 20 * SECOND_NS;
    Script script = new Script(setting);
    assertThat(script.tap.sent).extracting(Seen::site).contains(Site.NORTH, Site.SOUTH);
    if (northToSouth) {
      script.network.cutOneWay(NORTH_LOG, SOUTH_LOG);
    }
    if (southToNorth) {
      script.network.cutOneWay(SOUTH_LOG, NORTH_LOG);
    }
    script.runMs(1500);
    long settledNs = script.nowNs();
    long changes = script.count("election") + script.count("grant");
    script.runMs(Link.SILENCE_LIMIT_NS / MILLISECOND_NS + 2000);

    List<Seen> during = script.tap.sentSince(settledNs);
    assertThat(during.stream().map(Seen::site).distinct()).hasSize(1);
    assertThat(script.count("election") + script.count("grant")).isEqualTo(changes);
    script.awaitTradingFrom(during.get(0).site());
    script.network.healAll();
    script.finish();
  }

  @Seeds
  void h17OrdersWithNoReplyStayOpenUntilTheExchangeAnswers(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    List<String> listeners = List.of(NORTH_LOG, SOUTH_LOG, NORTH_WORKER, SOUTH_WORKER);
    script.tap.strikeAt(
        frame -> frame.isOrder() && !frame.arriving(),
        frame -> listeners.forEach(node -> script.network.cutOneWay(Names.EXCHANGE, node)));
    script.runMs(2000);
    List<String> unanswered = new ArrayList<>();
    script.tap.arrived.forEach(seen -> unanswered.add(seen.intent()));
    unanswered.removeAll(script.tap.intents(Report.Type.ACCEPTED));
    unanswered.removeAll(script.tap.intents(Report.Type.REJECTED));
    assertThat(unanswered).isNotEmpty();
    assertThat(script.worker(NORTH_WORKER).replicas().stream().mapToInt(r -> r.outbox()).sum())
        .isGreaterThanOrEqualTo(unanswered.size());

    // The replies that were held are lost too.
    listeners.forEach(node -> script.network.reset(node, Names.EXCHANGE));
    script.network.healAll();
    script.finish();
    assertThat(script.tap.intents(Report.Type.CANCELLED_UNSENT))
        .doesNotContainAnyElementsOf(unanswered);
    assertThat(script.tap.sent.stream().map(Seen::intent).filter(unanswered::contains))
        .doesNotHaveDuplicates();
  }

  @Seeds
  void h18FillThatIsDeliveredAgainAfterRestartsCountsOnce(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    List<Long> sequences = new ArrayList<>();
    script.tap.strikeAt(
        frame -> frame.isReport(Report.Type.FILL) && frame.arriving(),
        frame -> {
          sequences.add(script.tap.reports.get(script.tap.reports.size() - 1).report().sequence);
          script.world.after(0, () -> script.node(SOUTH_LOG).crash());
          script.network.cutOneWay(SOUTH_LOG, NORTH_LOG);
          script.network.cutOneWay(SOUTH_LOG, Names.WITNESS);
        });
    script.runMs(1000);
    script.network.healAll();
    script.awaitHealth();
    script.powerOff(1, NORTH_WORKER, SOUTH_WORKER);
    script.finish();

    assertThat(script.tap.reports(Report.Type.FILL))
        .filteredOn(heard -> sequences.contains(heard.report().sequence))
        .extracting(Heard::endpoint)
        .containsExactly("south.log/0", "north.log/0");
  }

  @Seeds
  void h19FillsMadeWhileNobodyListensAreFetchedLater(long seed) {
    Script script = new Script(new Setting(seed));
    script.tap.strikeAt(
        frame -> frame.isReport(Report.Type.FILL) && frame.arriving(),
        frame -> {
          for (String log : List.of(NORTH_LOG, SOUTH_LOG)) {
            script.network.reset(log, Names.EXCHANGE);
            script.network.cut(log, Names.EXCHANGE);
          }
        });
    long fills = script.count("fill");
    int heard = script.tap.reports(Report.Type.FILL).size();
    script.runMs(2500);
    assertThat(script.count("fill")).isGreaterThan(fills);
    assertThat(script.tap.reports(Report.Type.FILL)).hasSize(heard);

    script.network.healAll();
    script.finish();
    assertThat(
            script.tap.reports(Report.Type.FILL).stream().map(h -> h.report().sequence).distinct())
        .hasSize((int) script.count("fill"));
  }
}
