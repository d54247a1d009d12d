package dev.twinlane.log;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.log.timing.Delay;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One slow disk, link or input, in the fake world's time. South leads; the witness is 10 ms off.
 */
class SlowPartsTest {
  private final Cluster cluster = Cluster.running(1);

  @ParameterizedTest
  @EnumSource
  void bothSitesCommitWithoutOneSitesDisk(Site slow) {
    cluster.node(slow).slowSyncs(100 * MILLISECOND_NS);

    assertThat(commitMs()).isLessThan(18);
    cluster.runMs(1_000);
    assertThat(commitMs()).isLessThan(13);
    assertThat(terms()).isEqualTo(1);
    assertThat(slowParts(slow)).contains(Delay.Part.DISK).doesNotContain(Delay.Part.LINK);
    assertThat(slowParts(slow.other())).doesNotContain(Delay.Part.DISK);
  }

  @ParameterizedTest
  @EnumSource
  void whatASiteReadAheadOfItsDiskOutlivesItsPowerCut(Site slow) {
    cluster.node(slow).stallDisk(true);
    cluster.runMs(100);
    long read = cluster.endpoint(slow, 0).agent().position;

    cluster.node(slow).powerLoss();
    cluster.node(slow).stallDisk(false);
    cluster.node(slow).restart();

    assertThat(cluster.log(slow).lastPosition()).isLessThan(read);
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  @Test
  void siteWhoseDiskCannotKeepUpDoesNotHoldUpTheOther() {
    cluster.appendGapNs = MILLISECOND_NS / 5;
    cluster.node(NORTH).slowSyncs(100 * MILLISECOND_NS);

    for (int i = 0; i < 300; i++) {
      long last = cluster.log(SOUTH).lastPosition();
      assertThat(cluster.await(() -> cluster.log(SOUTH).commitPosition() > last)).isLessThan(20);
    }

    assertThat(cluster.log(NORTH).lastPosition()).isLessThan(cluster.committed() / 2);
  }

  @Test
  void witnessRelaysBatchesPastASlowLink() {
    cluster.runMs(1_000);
    cluster.network.delay(Cluster.NORTH, Cluster.SOUTH, 60 * MILLISECOND_NS, 0);

    assertThat(commitMs()).isLessThan(18);
    cluster.runMs(2_000);
    assertThat(commitMs()).isLessThan(13);
    assertThat(terms()).isEqualTo(1);
    assertThat(slowParts(NORTH)).contains(Delay.Part.LINK).doesNotContain(Delay.Part.DISK);
  }

  @Test
  void lostPacketMovesNothingAndLosesNoForwardOnceItIsNoticed() {
    cluster.network.hiccup(Cluster.NORTH, Cluster.SOUTH, 200 * MILLISECOND_NS);
    cluster.network.hiccup(Cluster.SOUTH, Cluster.NORTH, 200 * MILLISECOND_NS);
    cluster.runMs(40);
    List<String> texts = IntStream.range(0, 20).mapToObj(i -> "lease " + i).toList();

    for (String text : texts) {
      UnsafeBuffer bytes = new UnsafeBuffer(text.getBytes(StandardCharsets.US_ASCII));
      cluster.endpoint(NORTH, 0).call(driver -> driver.log.forward(bytes, 0, bytes.capacity()));
      assertThat(commitMs()).isLessThan(13);
      assertThat(cluster.await(() -> forwardedToSouth().contains(text))).isLessThan(1);
    }

    cluster.runMs(500);
    assertThat(forwardedToSouth()).isEqualTo(texts);
    assertThat(terms()).isEqualTo(1);
    assertThat(cluster.world.node(Cluster.WITNESS).alarms()).isEmpty();
  }

  @Test
  void linkThatSplitsAgainAndAgainIsTieBrokenOnlyTwice() {
    for (int i = 0; i < 6; i++) {
      cluster.network.hiccup(Cluster.NORTH, Cluster.SOUTH, 1_000 * MILLISECOND_NS);
      cluster.runMs(2_500);
    }

    assertThat(cluster.world.node(Cluster.WITNESS).alarms()).hasSize(2);
    cluster.await(() -> cluster.witnessStatus().troubles().isEmpty());
  }

  @Test
  void laneMovesToTheSiteWhoseInputsComeSoonerAndReturnsLaterEachTime() {
    double lastStayMs = 0;
    for (int round = 0; round < 2; round++) {
      setInputDelayMs(SOUTH, 30);
      assertThat(cluster.await(() -> cluster.leads(NORTH, 0))).isLessThan(100);
      setInputDelayMs(SOUTH, 0);

      double stayMs = cluster.await(() -> cluster.leads(SOUTH, 0));

      assertThat(stayMs).isGreaterThan(lastStayMs + 1_000);
      lastStayMs = stayMs;
    }
  }

  @ParameterizedTest
  @CsvSource({"15, 300, NORTH, 2", "25, 800, NORTH, 2", "100, 30, SOUTH, 1", "600, 300, SOUTH, 1"})
  void lateLaneMovesToASlowDiskOnceAndOnlyIfThatCostsLess(
      int syncMs, int lateMs, Site leader, int terms) {
    cluster.node(NORTH).slowSyncs(syncMs * MILLISECOND_NS);
    cluster.runMs(2_000);
    setInputDelayMs(SOUTH, lateMs);
    cluster.runMs(5_000);

    assertThat(terms()).isEqualTo(terms);
    assertThat(cluster.leads(leader, 0)).isTrue();
  }

  @Test
  void laneThatIsLateWhereverItIsLedStopsMoving() {
    for (int i = 0; i < 1_000; i++) {
      for (Site site : Site.values()) {
        setInputDelayMs(site, cluster.leads(site, 0) ? 200 : 0);
      }
      cluster.runMs(5);
    }

    assertThat(terms()).isEqualTo(4);
  }

  @Test
  void inputsThatAreLateAtBothSitesMoveNothing() {
    for (int i = 0; i < 500; i++) {
      setInputDelayMs(Site.values()[i % 2], 195 + 10 * (i % 3));
      setInputDelayMs(Site.values()[1 - i % 2], 202);
      cluster.runMs(10);
    }

    assertThat(terms()).isEqualTo(1);
  }

  @Test
  void onePauseOfTheLeaderMovesNothingButAStutterDoes() {
    cluster.node(SOUTH).pauseFor(60 * MILLISECOND_NS);
    cluster.runMs(2_000);
    assertThat(terms()).isEqualTo(1);

    cluster.node(SOUTH).slowRounds(40 * MILLISECOND_NS);

    assertThat(cluster.await(() -> cluster.leads(NORTH, 0))).isLessThan(500);
    cluster.runMs(5_000);
    assertThat(terms()).isEqualTo(2);
  }

  @Test
  void leaderThatDriftsAwayFromBothOthersLosesTheLaneForAsLongAsThatLasts() {
    for (int ms = 5; ms <= 400; ms += 5) {
      cluster.network.delay(Cluster.SOUTH, Cluster.NORTH, ms * MILLISECOND_NS, 0);
      cluster.network.delay(Cluster.SOUTH, Cluster.WITNESS, (ms + 5) * MILLISECOND_NS, 0);
      cluster.runMs(50);
    }
    cluster.runMs(10_000);

    assertThat(cluster.leads(NORTH, 0)).isTrue();
    assertThat(terms()).isEqualTo(2);
  }

  @Test
  void laneIsHandedOverByWayOfTheWitness() {
    cluster.network.delay(Cluster.NORTH, Cluster.SOUTH, 90 * MILLISECOND_NS, 0);
    cluster.runMs(1_000);

    setInputDelayMs(SOUTH, 400);

    assertThat(cluster.await(() -> cluster.leads(NORTH, 0))).isLessThan(80);
  }

  @Test
  void survivorKeepsTheLaneThroughAStallOfAFarWitness() {
    cluster.network.delay(Cluster.SOUTH, Cluster.WITNESS, 75 * MILLISECOND_NS, 0);
    cluster.runMs(500);
    cluster.node(NORTH).crashSilently();
    cluster.runMs(500);

    cluster.network.hiccup(Cluster.WITNESS, Cluster.SOUTH, 400 * MILLISECOND_NS);
    cluster.runMs(1_000);

    cluster.awaitProgress();
    assertThat(terms()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"500, 100", "0, 800"})
  void laneThatHasBouncedStillLeavesASiteThatAloneIsLate(int wellMs, int lateMs) {
    for (Site late : List.of(SOUTH, NORTH, SOUTH)) {
      setInputDelayMs(late, 200);
      cluster.await(() -> cluster.leads(late.other(), 0));
      setInputDelayMs(late, 0);
    }
    cluster.runMs(wellMs);
    setInputDelayMs(NORTH, lateMs);

    assertThat(cluster.await(() -> cluster.leads(SOUTH, 0))).isLessThan(500);
  }

  /** Returns how long a new batch takes until both sites know that it is committed. */
  private double commitMs() {
    cluster.endpoint(SOUTH, 0).call(driver -> driver.append(100));
    long last = cluster.log(SOUTH).lastPosition();
    return cluster.await(
        () ->
            cluster.log(NORTH).commitPosition() >= last
                && cluster.log(SOUTH).commitPosition() >= last);
  }

  private void setInputDelayMs(Site site, long delayMs) {
    cluster.endpoint(site, 0).call(driver -> driver.log.setInputDelayNs(delayMs * MILLISECOND_NS));
  }

  private List<String> forwardedToSouth() {
    return cluster.endpoint(SOUTH, 0).agent().forwarded;
  }

  private List<Delay.Part> slowParts(Site site) {
    return cluster.log(site).status().delays().stream()
        .filter(Delay::slow)
        .map(Delay::part)
        .toList();
  }

  private long terms() {
    return cluster.ledgers.get(0).terms();
  }
}
