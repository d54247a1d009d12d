package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.feed.own.OwnFeedHandler;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What strategies hear of a feed that a firm's own adapter decodes. */
@ResourceLock(FeedsCluster.HEAP)
class OwnFeedTest {
  private static FeedsCluster trading(FeedsCluster.Kind way) {
    FeedsCluster cluster = new FeedsCluster(1, 1, List.of(way));
    cluster.open();
    cluster.runMs(300);
    return cluster;
  }

  @ParameterizedTest
  @EnumSource
  void theServingSitesLossCostsOneGapAndQuotesComeBack(TextVendor.Way way) {
    FeedsCluster cluster = trading(way);
    TrueFeed feed = cluster.feeds.get(0);
    assertThat(cluster.of(feed).gaps).isZero();

    cluster.world.node(Names.logNode(servingSite(cluster))).powerLoss();
    cluster.runMs(480);
    assertThat(cluster.of(feed).lastTrade(feed)).isGreaterThan(feed.events.size() - 30);
    cluster.settleAndJudge();
    assertThat(cluster.of(feed).gaps).isEqualTo(1);
    assertThat(cluster.of(feed).silences).isZero();
  }

  @Test
  void theOtherSitesLossAndReturnCostNothing() {
    FeedsCluster cluster = trading(TextVendor.Way.TCP);
    FakeNode other = cluster.world.node(Names.logNode(servingSite(cluster).other()));
    other.powerLoss();
    cluster.runMs(500);
    other.restart();
    cluster.runMs(2000);
    cluster.settleAndJudge();
    assertThat(cluster.ofAll().gaps).isZero();
  }

  @Test
  void aSiteThatLosesItsWayToTheSourceGivesUpItsTurn() {
    FeedsCluster cluster = trading(TextVendor.Way.TCP);
    TrueFeed feed = cluster.feeds.get(0);
    cluster.world.network().cut(FeedsCluster.SOURCES, Names.logNode(servingSite(cluster)));
    cluster.runMs(450);
    assertThat(cluster.of(feed).lastTrade(feed)).isGreaterThan(feed.events.size() - 30);
    cluster.settleAndJudge();
    assertThat(cluster.of(feed).gaps).isEqualTo(1);
  }

  @Test
  void quotesAloneShowThatASiteHasLostItsWay() {
    FeedsCluster cluster = trading(TextVendor.Way.TCP.allowingSilence(10_000 * MILLISECOND_NS));
    TrueFeed feed = cluster.feeds.get(0);
    feed.trades = false;
    cluster.runMs(500);
    feed.muted = servingSite(cluster);
    cluster.runMs(450);
    assertThat(cluster.of(feed).gaps).isEqualTo(1);
    cluster.settleAndJudge();
  }

  @Test
  void theOtherSitesSnapshotIsNoNewsInAQuietFeed() {
    FeedsCluster cluster = trading(TextVendor.Way.TCP.allowingSilence(10_000 * MILLISECOND_NS));
    TrueFeed feed = cluster.feeds.get(0);
    feed.busy = false;
    cluster.runMs(50);
    feed.heartbeats = false;
    FakeNode other = cluster.world.node(Names.logNode(servingSite(cluster).other()));
    cluster.runMs(500);
    other.crash();
    other.restart();
    cluster.runMs(2000);
    assertThat(cluster.of(feed).gaps).isZero();
  }

  @Test
  void withOneConnectionAServerThatHasHungGivesWayToTheOtherSites() {
    FeedsCluster cluster = trading(TextVendor.Way.ONE_CONNECTION);
    TrueFeed feed = cluster.feeds.get(0);
    cluster.runMs(3500);
    feed.muted = servingSite(cluster);
    cluster.runMs(1500);
    assertThat(cluster.of(feed).lastTrade(feed)).isGreaterThan(feed.events.size() - 30);
    cluster.settleAndJudge();
  }

  @Test
  void datagramsAreTakenAtOnceAfterALongSilence() {
    FeedsCluster cluster = trading(TextVendor.Way.TWO_LINES);
    TrueFeed feed = cluster.feeds.get(0);
    feed.busy = false;
    feed.heard = false;
    // A handler that waited twice as long after each silence would now be in its longest wait.
    cluster.runMs(22_500);
    feed.busy = true;
    feed.heard = true;
    cluster.runMs(200);
    assertThat(cluster.of(feed).lastTrade(feed)).isGreaterThan(feed.events.size() - 30);
  }

  @Test
  void twoLinesThatLoseAndReorderDatagramsGiveEveryTickAndEachDayBeginsWithAllQuotes() {
    FeedsCluster cluster = trading(TextVendor.Way.TWO_LINES);
    cluster.world.datagrams().disturb(0.005, 0.1, 5 * MILLISECOND_NS);
    cluster.runMs(1000);
    cluster.close();
    cluster.runMs(300);
    cluster.open();
    cluster.runMs(300);
    cluster.settleAndJudge();
    assertThat(cluster.ofAll().gaps).isZero();
    assertThat(cluster.ofAll().closes).isEqualTo(1);
  }

  @Test
  void quotesThatFollowALossInABacklogKeepTheirOwnTimes() {
    FeedsCluster cluster = trading(TextVendor.Way.TCP);
    TrueFeed feed = cluster.feeds.get(0);
    feed.heard = false;
    feed.skips = true;
    cluster.runMs(250);
    feed.heard = true;
    cluster.runMs(300);
    assertThat(cluster.of(feed).gaps).isEqualTo(1);
    assertThat(cluster.of(feed).worstRedatingNs).isZero();
  }

  @Test
  void theQuotesOfALateFeedAreNotDatedByAnotherFeed() {
    FeedsCluster cluster = new FeedsCluster(1, 1, List.of(TextVendor.Way.TCP, TextVendor.Way.TCP));
    TrueFeed late = cluster.feeds.get(0);
    late.lateNs = 150 * MILLISECOND_NS;
    cluster.open();
    cluster.runMs(500);
    cluster.world.network().cut(FeedsCluster.SOURCES, Names.logNode(servingSite(cluster)));
    cluster.runMs(800);
    assertThat(cluster.of(late).lastTrade(late)).isGreaterThan(late.events.size() - 30);
    assertThat(cluster.of(late).gaps).isEqualTo(1);
    assertThat(cluster.of(late).mostAheadNs).isLessThan(10 * MILLISECOND_NS);
  }

  private static Site servingSite(FeedsCluster cluster) {
    return Stream.of(Site.values())
        .filter(
            site ->
                ((OwnFeedHandler) cluster.handlers.get(site.ordinal()).agent()).status().serving())
        .reduce((one, both) -> fail("both sites serve"))
        .orElseThrow();
  }
}
