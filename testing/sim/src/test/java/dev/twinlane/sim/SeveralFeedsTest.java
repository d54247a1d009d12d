package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.TickKind;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.StatusMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What strategies hear of several feeds, through handlers, lanes, the witness and workers. */
@ResourceLock(FeedsCluster.HEAP)
class SeveralFeedsTest {
  private static final List<FeedsCluster.Kind> THREE = Collections.nCopies(3, FeedsCluster.ITCH);

  private static FeedsCluster trading(int logNodes) {
    FeedsCluster cluster = new FeedsCluster(1, logNodes, THREE);
    cluster.open();
    cluster.runMs(500);
    return cluster;
  }

  @Test
  void aSilentFeedTouchesOnlyItsOwnStrategiesAndComesBackWithItsQuotes() {
    FeedsCluster cluster = trading(1);
    TrueFeed silent = cluster.feeds.get(1);
    silent.heard = false;
    cluster.runMs(2000);
    assertThat(cluster.of(silent).gaps).isEqualTo(1);
    assertThat(cluster.ofAll().gaps).isEqualTo(1);
    for (TrueFeed sound : List.of(cluster.feeds.get(0), cluster.feeds.get(2))) {
      assertThat(cluster.of(sound).lastTrade(sound)).isGreaterThan(sound.events.size() - 30);
      assertThat(cluster.ofAll().lastTrade(sound)).isGreaterThan(sound.events.size() - 30);
    }
    assertThat(cluster.lostFeeds())
        .isEqualTo(Map.of("all", List.of(silent.name), silent.name, List.of(silent.name)));

    silent.heard = true;
    cluster.runMs(1000);
    assertThat(cluster.lostFeeds()).isEmpty();
    cluster.settleAndJudge();
    assertThat(cluster.feeds).extracting(feed -> cluster.of(feed).gaps).containsExactly(0, 1, 0);
    assertThat(cluster.ofAll().silences).isZero();
  }

  /** A strategy may keep its own quotes through a gap, so a side that has emptied must be told. */
  @Test
  void aFeedThatComesBackRestatesItsEmptySidesToo() {
    FeedsCluster cluster = new FeedsCluster(1, 1, THREE);
    cluster.open();
    TrueFeed empty = cluster.feeds.get(0);
    empty.busy = false;
    empty.heard = false;
    cluster.runMs(2000);
    empty.heard = true;
    cluster.runMs(500);
    assertThat(cluster.of(empty).gaps).isEqualTo(1);
    assertThat(cluster.of(empty).emptySides()).isEqualTo(2L * empty.symbols.length);
  }

  @Test
  void whenAllFeedsAreSilentSoIsTheLane() {
    FeedsCluster cluster = trading(1);
    cluster.feeds.forEach(feed -> feed.heard = false);
    cluster.runMs(2000);
    assertThat(cluster.ofAll().silences).isEqualTo(1);
    cluster.feeds.forEach(feed -> feed.heard = true);
    cluster.runMs(1000);
    cluster.settleAndJudge();
  }

  @Test
  void soundFixDataKeepsBothSitesFitBesideADeadFeed() {
    FeedsCluster cluster = new FeedsCluster(1, 1, List.of(FixDataVendor.KIND, TextVendor.Way.TCP));
    cluster.open();
    cluster.runMs(500);
    cluster.feeds.get(1).heard = false;
    cluster.runMs(2000);
    assertThat(cluster.statuses()).hasSize(4).allMatch(StatusMessage.LaneStatus::hasInputs);
  }

  @Test
  void feedsThatAreHeardAtOppositeSitesLoseNothing() {
    FeedsCluster cluster = trading(2);
    for (Site site : Site.values()) {
      String handler = cluster.topology.feedEndpoint(site, 1 + site.ordinal());
      cluster.world.network().cut(FeedsCluster.SOURCES, Names.nodeOf(handler));
    }
    cluster.runMs(4000);
    cluster.settleAndJudge();
    assertThat(cluster.ofAll().gaps + cluster.ofAll().silences).isZero();
  }

  @Test
  void aSitesLossCostsNoTick() {
    FeedsCluster cluster = trading(2);
    for (Site site : Site.values()) {
      List<FakeNode> nodes = cluster.logNodes(site).stream().map(cluster.world::node).toList();
      nodes.forEach(FakeNode::powerLoss);
      cluster.runMs(1000);
      nodes.forEach(FakeNode::restart);
      cluster.runMs(2500);
    }
    cluster.settleAndJudge();
    assertThat(cluster.ofAll().gaps).isZero();
  }

  @Test
  void sitesThatNumberTheFeedsDifferentlyGiveEachTickOnce() {
    FeedsCluster cluster = new FeedsCluster(1, 1, Collections.nCopies(2, TextVendor.Way.TCP));
    renumberSiteBySite(cluster);
  }

  @Test
  void aFeedKeepsItsPlaceInTheLogUnderAnotherNumber() {
    FeedsCluster cluster = new FeedsCluster(1, 1, Collections.nCopies(2, FeedsCluster.ITCH));
    renumberSiteBySite(cluster);
    assertThat(cluster.ofAll().gaps).isZero();
  }

  private static void renumberSiteBySite(FeedsCluster cluster) {
    cluster.open();
    cluster.runMs(500);
    for (Site site : Site.values()) {
      cluster.reversed.add(site);
      FakeNode node = cluster.world.node(Names.logNode(site));
      node.crash();
      node.restart();
      cluster.runMs(2000);
      // One of a firm's feeds changes sites, so that each site serves one number.
      cluster.feeds.get(0).muted = site.other();
      cluster.runMs(1000);
      cluster.feeds.get(0).muted = null;
      cluster.runMs(2000);
      cluster.judge();
      for (TrueFeed feed : cluster.feeds) {
        assertThat(cluster.of(feed).lastTrade(feed)).isGreaterThan(feed.events.size() - 30);
      }
    }
    cluster.settleAndJudge();
  }

  @Test
  void backlogsAreMergedByTheirTimes() {
    // The first log nodes then have lane 0, and nothing else.
    FeedsCluster cluster = new FeedsCluster(1, 2, THREE, (shape, feed) -> 2);
    cluster.open();
    cluster.runMs(500);
    cluster.feeds.get(0).busy = false;
    FeedListener all = cluster.ofAll();
    Stream.of(Site.values())
        .forEach(site -> cluster.world.node(Names.logNode(site)).pauseFor(SECOND_NS));
    cluster.runMs(3000);
    cluster.settleAndJudge();
    assertThat(all.gaps).isZero();
    assertThat(all.worstDisorderNs).isLessThan(150 * MILLISECOND_NS);
  }

  @Test
  void theCloseWaitsForEachFeedThatLivesAndEachDayBeginsWithAllQuotes() {
    FeedsCluster cluster = trading(1);
    TrueFeed late = cluster.feeds.get(0);
    late.heard = false;
    cluster.feeds.get(1).heard = false;
    cluster.runMs(100);
    int lastTrade =
        late.events.stream()
            .filter(event -> event.kind() == TickKind.TRADE)
            .mapToInt(TrueFeed.Event::serial)
            .max()
            .orElseThrow();
    cluster.close();
    cluster.runMs(200);
    assertThat(cluster.ofAll().closes).isZero();

    late.heard = true;
    cluster.runMs(4000);
    assertThat(cluster.ofAll().closes).isEqualTo(1);
    assertThat(cluster.of(late).lastTrade(late)).isGreaterThanOrEqualTo(lastTrade);
    assertThat(cluster.feeds).extracting(feed -> cluster.of(feed).gaps).containsExactly(0, 1, 0);

    cluster.feeds.get(1).heard = true;
    cluster.runMs(500);
    cluster.open();
    cluster.runMs(500);
    cluster.settleAndJudge();
  }

  /** {@code -Dfeeds.seeds=500} draws more. */
  static LongStream seeds() {
    return LongStream.rangeClosed(Long.getLong("feeds.from", 1), Long.getLong("feeds.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underAnyFaultsAStrategyHearsWhatTheSourceSaidOrIsToldOfAGap(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<FeedsCluster.Kind> all = new ArrayList<>(List.of(TextVendor.Way.values()));
    all.addAll(List.of(FeedsCluster.ITCH, FeedsCluster.ITCH));
    List<FeedsCluster.Kind> kinds =
        new ArrayList<>(
            random.ints(1 + random.nextInt(4), 0, all.size()).mapToObj(all::get).toList());
    if (seed % 2 == 0) {
      kinds.set(0, FixDataVendor.KIND);
    }
    new FeedFaults(new FeedsCluster(seed, 1 + random.nextInt(2), kinds), random).play();
  }
}
