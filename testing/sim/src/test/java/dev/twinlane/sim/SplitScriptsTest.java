package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sites cannot hear each other, and something else is wrong too. The timeout is 100 ms. */
class SplitScriptsTest {
  @ParameterizedTest
  @CsvSource({
    "both, 55, 100, false",
    "both, 55, 110, true",
    "both, 130, 200, false",
    "north, 55, 100, false",
    "south, 55, 100, false",
    "north, 130, 200, true",
    "south, 130, 200, true"
  })
  void onlyOneSiteTradesThoughLinksToTheWitnessKeepStalling(
      String muted, long stallMs, long everyMs, boolean bothLinks) {
    Script script = script(1);
    stallAgainAndAgain(script, NORTH_LOG, stallMs, everyMs);
    script.runMs(everyMs / 2);
    if (bothLinks) {
      stallAgainAndAgain(script, SOUTH_LOG, 55, everyMs);
    }
    script.runMs(1000);

    if (!muted.equals("south")) {
      script.network.cutOneWay(NORTH_LOG, SOUTH_LOG);
    }
    if (!muted.equals("north")) {
      script.network.cutOneWay(SOUTH_LOG, NORTH_LOG);
    }
    long cutNs = script.nowNs();
    script.runMs(8000);

    assertThat(tradersSince(script, cutNs + 3 * SECOND_NS)).hasSize(1);
  }

  @Seeds
  void onlyOneSiteTradesWhenTheWitnessStartsInAnOldSplit(long seed) {
    Script script = script(seed);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.network.cut(NORTH_LOG, Names.WITNESS);
    script.network.cut(SOUTH_LOG, Names.WITNESS);
    script.runMs(4000);

    long healedNs = script.nowNs();
    for (String log : List.of(NORTH_LOG, SOUTH_LOG)) {
      script.network.healOneWay(log, Names.WITNESS);
      script.network.healOneWay(Names.WITNESS, log);
    }
    script.runMs(3000);

    assertThat(tradersSince(script, healedNs)).hasSize(1);
  }

  @Seeds
  void onlyOneSiteTradesWhenTheWitnessWakesInAnOldSplit(long seed) {
    Script script = script(seed);
    script.node(Names.WITNESS).pauseFor(4 * SECOND_NS);
    script.runMs(500);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    long cutNs = script.nowNs();
    script.runMs(7000);

    assertThat(tradersSince(script, cutNs + 3 * SECOND_NS)).hasSize(1);
  }

  @Seeds
  void resetOfTheChosenSitesLinkToTheWitnessNeverLetsBothTrade(long seed) {
    Script script = script(seed);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(2000);
    long fromNs = script.nowNs() - SECOND_NS;
    Site chosen = tradersSince(script, fromNs).get(0);
    int expired = script.stage.checks.orders().waits().cancelled();

    script.network.reset(Names.logNode(chosen), Names.WITNESS);
    script.runMs(3000);

    assertThat(script.tap.sentSince(fromNs).stream().map(Tap.Seen::site).dropWhile(chosen::equals))
        .as("senders from the other site's first order on")
        .doesNotContain(chosen);
    assertThat(tradersSince(script, script.nowNs() - SECOND_NS)).hasSize(1);
    assertThat(script.stage.checks.orders().waits().cancelled()).isEqualTo(expired);
  }

  @Seeds
  void shortPauseOfTheChosenLogNodeMovesNothing(long seed) {
    Script script = script(seed);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(1500);
    long fromNs = script.nowNs() - SECOND_NS / 2;
    Site chosen = tradersSince(script, fromNs).get(0);

    script.node(Names.logNode(chosen)).pauseFor(170 * MILLISECOND_NS);
    script.runMs(2000);

    assertThat(tradersSince(script, fromNs)).containsExactly(chosen);
  }

  @Seeds
  void choiceComesBackAfterALapseIfTheOtherSiteIsFarBehind(long seed) {
    Script script = longSplitOnNarrowLinks(seed, true);
    Site chosen = tradersSince(script, script.nowNs() - SECOND_NS).get(0);

    script.network.hiccup(Names.logNode(chosen), Names.WITNESS, 260 * MILLISECOND_NS);
    long fromNs = script.nowNs();
    int expired = script.stage.checks.orders().waits().cancelled();
    script.runMs(3000);

    assertThat(tradersSince(script, fromNs)).containsExactly(chosen);
    assertThat(script.stage.checks.orders().waits().cancelled()).isEqualTo(expired);
  }

  @Seeds
  void lapseOfTheChosenSiteCostsNoIntentIfTheOtherHasKeptUp(long seed) {
    Script script = longSplitOnNarrowLinks(seed, false);
    Site chosen = tradersSince(script, script.nowNs() - SECOND_NS).get(0);

    script.network.hiccup(Names.logNode(chosen), Names.WITNESS, 260 * MILLISECOND_NS);
    int expired = script.stage.checks.orders().waits().cancelled();
    script.runMs(3000);

    assertThat(tradersSince(script, script.nowNs() - SECOND_NS)).hasSize(1);
    assertThat(script.stage.checks.orders().waits().cancelled()).isEqualTo(expired);
  }

  @Seeds
  void siteThatMustCatchUpOverANarrowLinkKeepsTheChoiceMeanwhile(long seed) {
    Script script = longSplitOnNarrowLinks(seed, true);
    Site chosen = tradersSince(script, script.nowNs() - SECOND_NS).get(0);
    int choices = script.node(Names.WITNESS).alarms().size();

    script.powerOff(60_000, Names.worker(chosen, 1));
    script.runMs(3500);
    assertThat(script.node(Names.WITNESS).alarms()).as("choices so far").hasSize(choices + 1);
    script.runMs(4500);

    assertThat(tradersSince(script, script.nowNs() - SECOND_NS)).containsExactly(chosen.other());
  }

  @Seeds
  void siteThatWasNotChosenHasKeptUpAndTakesOverAtOnce(long seed) {
    Script script = longSplitOnNarrowLinks(seed, false);
    Site chosen = tradersSince(script, script.nowNs() - SECOND_NS).get(0);
    int choices = script.node(Names.WITNESS).alarms().size();

    script.powerOff(60_000, Names.worker(chosen, 1));
    script.runMs(1500);
    assertThat(tradersSince(script, script.nowNs() - SECOND_NS / 2))
        .containsExactly(chosen.other());
    script.runMs(6500);

    assertThat(script.node(Names.WITNESS).alarms()).as("choices").hasSize(choices + 1);
  }

  /**
   * With {@code behind}, the site that is not chosen lacks about 11 s of log. It has been away for
   * longer than that, since it fetches some in the last second.
   */
  private static Script longSplitOnNarrowLinks(long seed, boolean behind) {
    Setting setting = new Setting(seed);
    setting.marketNs = 60 * SECOND_NS;
    setting.logMemoryBytes = 4 << 20;
    setting.maxAgeNs = 500 * MILLISECOND_NS;
    Script script = new Script(setting);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(1000);
    Site other = tradersSince(script, script.nowNs() - SECOND_NS / 2).get(0).other();
    long before = lastPosition(script, other.other());
    if (behind) {
      script.node(Names.logNode(other)).pause();
    }
    script.runMs(behind ? 13_000 : 9000);
    for (String log : List.of(NORTH_LOG, SOUTH_LOG)) {
      script.network.throttle(Names.WITNESS, log, 400_000);
    }
    script.node(Names.logNode(other)).resume();
    script.runMs(1000);
    if (behind) {
      long last = lastPosition(script, other.other());
      double backlogSeconds = 14.0 * (last - lastPosition(script, other)) / (last - before);
      assertThat(backlogSeconds).isBetween(10.0, 12.0);
    }
    return script;
  }

  private static long lastPosition(Script script, Site site) {
    return script.lane(Names.logNode(site)).member().lastPosition();
  }

  /** Each of its silences is too short to end the choice, and too long for it to be elected. */
  @ParameterizedTest(name = "every {0} ms, healed: {1}")
  @CsvSource({"160, false", "160, true", "200, false", "200, true"})
  void chosenSiteThatKeepsLapsingAndLeadsNothingLosesTheChoice(long everyMs, boolean healed) {
    Script script = script(1);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(1500);
    Site chosen = tradersSince(script, script.nowNs() - SECOND_NS / 2).get(0);
    FakeNode log = script.node(Names.logNode(chosen));

    script.stage.cluster.endpoints(log).forEach(lane -> lane.slow(everyMs * MILLISECOND_NS));
    script.runMs(1000);
    if (healed) {
      script.network.heal(NORTH_LOG, SOUTH_LOG);
    }
    script.runMs(5000);

    long sinceNs = script.nowNs() - SECOND_NS;
    assertThat(script.tap.sentSince(sinceNs).stream().map(seen -> seen.order().strategy).distinct())
        .hasSameSizeAs(Setting.KINDS);
  }

  @Test
  void splitIsJudgedThoughTheScriptRunsInShortSteps() {
    Script script = script(1);
    script.network.cutOneWay(NORTH_LOG, SOUTH_LOG);
    for (int step = 0; step < 100; step++) {
      script.runMs(50);
    }

    assertThat(script.count("order sent in a lasting split")).isPositive();
  }

  /** A link that has split before must hold for 4 s before the witness helps both sites again. */
  @Seeds
  void siteThatWasChosenForAHealedSplitIsLeftOnceItCannotTrade(long seed) {
    Script script = script(seed);
    Site chosen = Site.NORTH;
    for (int split = 0; split < 2; split++) {
      script.runMs(2000);
      script.network.cut(NORTH_LOG, SOUTH_LOG);
      script.runMs(3000);
      chosen = script.lane(NORTH_LOG).member().role().equals("leader") ? Site.NORTH : Site.SOUTH;
      script.network.heal(NORTH_LOG, SOUTH_LOG);
    }
    script.runMs(800);
    script.network.cut(chosen == Site.NORTH ? NORTH_LOG : SOUTH_LOG, Names.EXCHANGE);
    script.runMs(2000);

    assertThat(tradersSince(script, script.nowNs() - SECOND_NS)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 1100", "2, 1250", "3, 1400", "4, 1500", "5, 1500"})
  void onlyOneSiteTradesAfterThreeSecondsWithALongTimeout(long seed, long timeoutMs) {
    Setting setting = new Setting(seed);
    setting.marketNs = 40 * SECOND_NS;
    setting.timeoutMs = timeoutMs;
    Script script = new Script(setting);
    script.runMs(3000);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    long cutNs = script.nowNs();
    script.runMs(8000);

    assertThat(tradersSince(script, cutNs + 3 * SECOND_NS)).hasSize(1);
  }

  private static Script script(long seed) {
    Setting setting = new Setting(seed);
    setting.marketNs = 40 * SECOND_NS;
    return new Script(setting);
  }

  private static List<Site> tradersSince(Script script, long timeNs) {
    return script.tap.sentSince(timeNs).stream().map(Tap.Seen::site).distinct().toList();
  }

  private static void stallAgainAndAgain(Script script, String log, long stallMs, long everyMs) {
    script.network.hiccup(log, Names.WITNESS, stallMs * MILLISECOND_NS);
    script.world.after(
        everyMs * MILLISECOND_NS, () -> stallAgainAndAgain(script, log, stallMs, everyMs));
  }
}
