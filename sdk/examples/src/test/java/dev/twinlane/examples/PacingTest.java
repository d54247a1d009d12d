package dev.twinlane.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What all four examples promise about their order rate and their bounds. */
@ParameterizedClass
@ValueSource(strings = {"MarketMaker", "Momentum", "PairsHedger", "Twap"})
class PacingTest {
  private final String kind;

  PacingTest(String kind) {
    this.kind = kind;
  }

  @ParameterizedTest
  @CsvSource({
    "0.5, 3, 1, 400",
    "0.5, 2000, 41, 200",
    "7.5, 1000, 41, 60",
    "200, 4, 1, 200",
    "200, 4, 40, 200",
    "200, 200000, 41, 3",
    "20, 200000, 2, 5"
  })
  void rateTracksTheParameter(double rate, double ticksPerSecond, int symbols, double seconds) {
    ToyMarket market = new ToyMarket(kind, symbols, "0:" + rate).run(seconds, ticksPerSecond);
    assertHealthy(market, rate * seconds);
  }

  @Test
  void rateFollowsItsScheduleFromTheOpen() {
    ToyMarket market = new ToyMarket(kind, 10, "1000:20,6000:200,9000:0,12000:10");
    assertThat(market.run(0.99, 2000).saved).isEmpty();
    assertHealthy(market.run(5.01, 2000), 100);
    assertHealthy(market.run(3, 2000), 700);
    assertHealthy(market.run(3, 2000), 700);
    assertHealthy(market.run(20, 2000), 900);
  }

  @Test
  void tradesWhenOnlyBidsAreQuoted() {
    ToyMarket market = new ToyMarket(kind, 1, "50");
    market.bidsOnly = true;
    assertHealthy(market.run(200, 5), 10_000);
  }

  @Test
  void staysBoundedForHoursOfRejectionsExpiriesAndUnsolicitedCancels() {
    ToyMarket market = new ToyMarket(kind, 3, "10");
    market.rejectRatio = 0.1;
    market.unsentRatio = 0.2;
    market.unsolicitedRatio = 0.001;
    assertHealthy(market.run(7200, 20), 72_000);
  }

  @Test
  void keepsItsRateWhenEverythingIsRejected() {
    ToyMarket market = new ToyMarket(kind, 4, "20");
    market.rejectRatio = 1;
    assertThat((double) market.run(30, 500).saved.size()).isCloseTo(600, withinPercentage(3));
  }

  @Test
  void tradesUnderSmallLimits() {
    Deployment.Limits limits = new Deployment.Limits(500_000_000, 10_000, 2_000, 32, 32);
    assertHealthy(new ToyMarket(kind, 3, "100", limits).run(30, 500), 3000);
  }

  @Test
  void makesOnlyHedgesAfterTheClose() {
    ToyMarket market = new ToyMarket(kind, 4, "100").run(5, 1000);
    market.session(false);
    market.saved.clear();
    market.run(20, 1000);
    assertThat(market.count(o -> o.kind != Order.Kind.NEW || o.maxAgeNs != Order.NEVER_EXPIRES))
        .isZero();
    assertThat(market.count(order -> order.cause != Order.Cause.REPORT)).isZero();
    assertThat(market.replica.outbox().size()).isZero();
  }

  @Test
  void aMalformedScheduleIsNamed() {
    assertThat(new ToyMarket(kind, 1, "0:5,soon:9").replica.fault())
        .contains("orders_per_second", "0:5,soon:9");
  }

  private static void assertHealthy(ToyMarket market, double expectedIntents) {
    assertThat(market.replica.fault()).isEmpty();
    assertThat(market.replica.contradiction()).isEmpty();
    assertThat((double) market.saved.size()).isCloseTo(expectedIntents, withinPercentage(3));
    assertThat((double) market.count(order -> order.cause == Order.Cause.TICK))
        .isGreaterThan(0.6 * market.saved.size());
    assertThat(market.mostOpenOrders).isLessThanOrEqualTo(2 * PacedStrategy.MAX_OPEN_ORDERS);
    assertThat(market.largestPosition).isLessThanOrEqualTo(2 * PacedStrategy.MAX_POSITION);
    assertThat(market.replica.positions().values().stream().mapToLong(held -> held).toArray())
        .isEqualTo(market.exchangePositions());
  }
}
