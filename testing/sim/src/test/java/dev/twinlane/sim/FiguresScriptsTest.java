package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.engine.orders.Holding;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.BooksMessage.Valuations;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.admin.StatusMessage.Hashes;
import dev.twinlane.node.admin.StatusMessage.Twins;
import java.util.ArrayList;
import java.util.List;

/** What an operator is told of each strategy: its standby, its hashes and its profit. */
class FiguresScriptsTest {
  @Seeds
  void hashesAgreeOnlyWhileThereIsAStandbyToCompareWith(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    script.runMs(500);
    assertThat(twins(script))
        .hasSameSizeAs(Setting.KINDS)
        .allMatch(twins -> twins.hashes() == Hashes.AGREE && twins.agreedPosition() > 0)
        .allMatch(twins -> twins.standbyLagNs() >= 0)
        .allMatch(twins -> twins.standbyLagNs() < 100 * MILLISECOND_NS);

    script.powerOff(2000, NORTH_LOG, NORTH_WORKER);
    script.awaitTradingFrom(Site.SOUTH);
    assertThat(twins(script))
        .allMatch(twins -> twins.hashes() == Hashes.UNCHECKED && twins.standbyLagNs() == -1);

    script.awaitHealth();
    script.runMs(1500);
    assertThat(twins(script)).allMatch(twins -> twins.hashes() == Hashes.AGREE);
    script.finish();
  }

  @Seeds
  void replicaThatHasYetToReadTheLogsClockIsGivenNoLag(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    script.stage.checks.replicas().slow(Site.SOUTH, 1, 20 * MILLISECOND_NS);
    long fromNs = script.nowNs();
    script.powerOff(300, SOUTH_WORKER);
    while (script.nowNs() - fromNs < 2000 * MILLISECOND_NS) {
      assertThat(script.lane(SOUTH_LOG).toString()).doesNotContainPattern("\\d{6} ms");
      assertThat(twins(script)).allMatch(one -> one.standbyLagNs() < 60_000 * MILLISECOND_NS);
      script.runMs(1);
    }
  }

  @Seeds
  void bothSitesValueEveryStrategyAlikeSlowOnesIncluded(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    script.stage.checks.replicas().slow(Site.SOUTH, 1, MILLISECOND_NS / 2);
    script.runMs(500);
    assertThat(valuations(script, SOUTH_WORKER)).hasSameSizeAs(Setting.KINDS);
    script.finish();

    List<Valuation> north = valuations(script, NORTH_WORKER);
    assertThat(north).isEqualTo(valuations(script, SOUTH_WORKER));
    assertThat(north).allMatch(one -> one.unpriced() == 0).anyMatch(v -> v.unrealizedPnl() != 0);
    for (Valuation one : north) {
      AdminMessage request = new DeployMessage.Describe(one.strategy());
      List<Holding> held =
          ((BooksMessage.Books) script.ask(script.firstLane(NORTH_WORKER).name(), request))
              .holdings();
      assertThat(one.netShares()).isEqualTo(held.stream().mapToLong(Holding::quantity).sum());
      assertThat(one.longValue() - one.shortValue() - one.unrealizedPnl())
          .isEqualTo((double) held.stream().mapToLong(Holding::cost).sum());
    }
  }

  private static List<Twins> twins(Script script) {
    return script.lane(SOUTH_LOG).strategies().stream()
        .map(StatusMessage.StrategyStatus::twins)
        .toList();
  }

  private static List<Valuation> valuations(Script script, String worker) {
    List<Valuation> all = new ArrayList<>();
    for (int from = 0; from != Valuations.END; ) {
      AdminMessage request = new BooksMessage.GetValuations(from);
      Valuations page = (Valuations) script.ask(script.firstLane(worker).name(), request);
      all.addAll(page.valuations());
      from = page.next();
    }
    return all;
  }
}
