package dev.twinlane.exchange;

import static dev.twinlane.exchange.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.market.Market;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Ticks;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TickScreenTest {
  private static final int SYMBOLS = 50;

  @Test
  void longBatchesGiveTheSameFillsAsShortOnes() {
    List<String> fills = fills(0);
    assertThat(fills).hasSizeGreaterThan(100);
    assertThat(fills(5 * MS)).containsExactlyInAnyOrderElementsOf(fills);
  }

  /** Rests orders near the first prices, some of them for the auctions, and plays a short day. */
  private static List<String> fills(long batchNs) {
    MarketConfig rate = MarketConfig.steady(SYMBOLS, 1_000_000);
    long dayNs = 300 * MS;
    ExchangeConfig config =
        new ExchangeConfig(1, rate, dayNs, 0, 0, 0, 10 * MS, dayNs, batchNs, List.of(), 1, 0, 0);
    Market market = config.loadMarket();
    Rig rig = new Rig(1, config);
    FakeEndpoint<Peer> emitter = rig.emitter("north.worker1");
    Rig.fence(emitter, 1);
    SplittableRandom random = new SplittableRandom(1);
    for (int id = 1; id <= 400; id++) {
      long tick = market.firstWord(id, 0);
      Side side = Side.values()[random.nextInt(2)];
      // One share, since a partial fill makes an order newer than the rest of its batch.
      Order order =
          Rig.order(id, side, 1, Ticks.price(tick) + random.nextLong(-3, 4) * Prices.CENT);
      order.symbol = Ticks.symbol(tick);
      order.auction = Order.Auction.values()[id % 10 < 3 ? id % 10 : 0];
      Rig.submit(emitter, 1, order);
    }
    rig.subscribe(StreamMessage.FEED, 0, Long.MAX_VALUE);
    rig.runMs(20);
    rig.open();
    rig.runMs(350);
    return rig.allReports().stream()
        .filter(report -> report.type == Report.Type.FILL)
        .map(fill -> fill.order.id + " at " + fill.fillPrice)
        .toList();
  }
}
