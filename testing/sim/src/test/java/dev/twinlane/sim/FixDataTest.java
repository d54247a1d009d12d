package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.GatewayControl;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;

/** What strategies hear of FIX market data that handlers read. */
@ResourceLock(FeedsCluster.HEAP)
class FixDataTest {
  private static FeedsCluster trading(FeedsCluster.Kind... kinds) {
    FeedsCluster cluster = new FeedsCluster(1, 1, List.of(kinds));
    cluster.open();
    cluster.runMs(600);
    return cluster;
  }

  @Test
  void twoDaysHaveNoGapAndNoTickIsInTheGatewaysLog() {
    FeedsCluster cluster = trading(FixDataVendor.KIND, FeedsCluster.ITCH);
    cluster.runMs(1000);
    cluster.close();
    cluster.runMs(300);
    cluster.open();
    cluster.runMs(1500);
    cluster.settleAndJudge();
    assertThat(cluster.ofAll().closes).isEqualTo(1);
    assertThat(cluster.ofAll().gaps + cluster.ofAll().silences).isZero();
    assertThat(status(cluster).ticks()).isZero();
    assertThat(dataLogin(cluster).stage()).isEqualTo(GatewayControl.LoginStage.OPEN);
  }

  @Test
  void theHoldingSitesLossCostsOneGapAndQuotesComeBack() {
    FeedsCluster cluster = trading(FixDataVendor.KIND);
    TrueFeed feed = cluster.feeds.get(0);
    cluster.world.node(dataLogin(cluster).holder() + ".log").powerLoss();
    cluster.runMs(800);
    assertThat(cluster.of(feed).lastTrade(feed)).isGreaterThan(feed.events.size() - 30);
    cluster.settleAndJudge();
    assertThat(cluster.of(feed).gaps).isEqualTo(1);
  }

  @Test
  void aVenueThatFallsSilentTouchesNoOtherFeed() {
    FeedsCluster cluster = trading(FixDataVendor.KIND, TextVendor.Way.TCP);
    cluster.feeds.get(0).heard = false;
    cluster.runMs(1500);
    assertThat(cluster.feeds).extracting(feed -> cluster.of(feed).gaps).containsExactly(1, 0);
    cluster.feeds.get(0).heard = true;
    cluster.runMs(1500);
    cluster.settleAndJudge();
    assertThat(cluster.of(cluster.feeds.get(1)).gaps + cluster.ofAll().silences).isZero();
  }

  private static GatewayControl.Status status(FeedsCluster cluster) {
    return cluster.gateways.get(0).agent().status();
  }

  private static GatewayControl.LoginStatus dataLogin(FeedsCluster cluster) {
    return status(cluster).logins().stream()
        .filter(GatewayControl.LoginStatus::forData)
        .findAny()
        .orElseThrow();
  }
}
