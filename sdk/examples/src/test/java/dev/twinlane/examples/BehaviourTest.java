package dev.twinlane.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.engine.Replica;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Order;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What sets each example apart. */
class BehaviourTest {
  private static boolean isHedge(Order order) {
    return order.kind == Order.Kind.NEW && order.maxAgeNs == Order.NEVER_EXPIRES;
  }

  @Test
  void marketMakerQuotesReplacesCancelsAndHedgesItsFills() {
    ToyMarket market = new ToyMarket("MarketMaker", 10, "30").run(120, 100);
    for (Order.Kind kind : Order.Kind.values()) {
      for (Side side : Side.values()) {
        assertThat(market.count(order -> order.kind == kind && order.side == side)).isPositive();
      }
    }
    assertThat(market.count(order -> isHedge(order) && order.cause == Order.Cause.REPORT))
        .isPositive();
    assertThat(market.largestPosition).isLessThan(3_000);
  }

  @Test
  void momentumSellsAFallingSymbolAndBuysARisingOne() {
    ToyMarket market = new ToyMarket("Momentum", 1, "10");
    for (Side side : Side.values()) {
      market.driftCents = 2 * side.sign();
      market.run(1, 100).saved.clear();
      assertThat(market.run(3, 100).count(order -> order.kind == Order.Kind.NEW)).isGreaterThan(10);
      assertThat(market.count(order -> order.kind == Order.Kind.NEW && order.side != side))
          .isZero();
    }
  }

  @Test
  void pairsHedgerLinksOppositeLegsAndEvensUpAfterARejection() {
    ToyMarket market = new ToyMarket("PairsHedger", 2, "40");
    market.run(1, 1000).saved.clear();
    market.rejectRatio = 0.2;
    market.unsentRatio = 0.2;
    market.run(30, 1000);
    for (int i = 1; i < market.saved.size(); i++) {
      Order first = market.saved.get(i - 1);
      Order second = market.saved.get(i);
      if (second.linked) {
        assertThat(second.id).isEqualTo(first.id + 1);
        assertThat(second.side).isEqualTo(first.side.opposite());
        assertThat(second.symbol).isNotEqualTo(first.symbol);
      }
    }
    assertThat(market.count(order -> order.linked)).isGreaterThan(200);
    assertThat(market.count(BehaviourTest::isHedge)).isGreaterThan(50);
    market.rejectRatio = 0;
    market.run(10, 1000);
    long[] held = market.exchangePositions();
    assertThat(Math.abs(held[0] + held[1])).isLessThanOrEqualTo(10 * PacedStrategy.LOT);
  }

  @Test
  void pairsHedgerWithOneSymbolQuotesBothSidesOfIt() {
    ToyMarket market = new ToyMarket("PairsHedger", 1, "2").run(1.2, 100);
    Order first = market.saved.get(0);
    Order second = market.saved.get(1);
    assertThat(second.linked).isTrue();
    assertThat(second.symbol).isEqualTo(first.symbol);
    assertThat(second.side).isEqualTo(first.side.opposite());
  }

  @Test
  void twapWorksOneWayAndItsTimerEndsEachInterval() {
    ToyMarket market = new ToyMarket("Twap", 2, "10").run(40, 200);
    assertThat(market.count(order -> order.side == Side.SELL)).isZero();
    assertThat(market.count(order -> order.cause == Order.Cause.TIMER)).isBetween(76L, 80L);
    assertThat(market.run(400, 200).count(order -> order.side == Side.SELL)).isPositive();
  }

  @Test
  void theModelIsIncompressible() {
    long bytes = 1 << 20;
    Replica replica =
        ToyMarket.start(0, "Momentum", new int[] {0}, "1", bytes, Deployment.Limits.DEFAULTS);
    Set<Long> distinct = new HashSet<>();
    for (long offset = 0; offset < replica.memory().bytes(); offset += Long.BYTES) {
      distinct.add(replica.memory().getLong(offset));
    }
    assertThat((long) distinct.size()).isGreaterThanOrEqualTo(bytes / Long.BYTES);
  }
}
