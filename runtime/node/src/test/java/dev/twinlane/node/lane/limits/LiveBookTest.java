package dev.twinlane.node.lane.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.engine.LocalLane;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LiveBookTest {
  private static final Deployment TERMS =
      LocalLane.deployment("S", Map.of(), new int[] {0}, 0, Deployment.Limits.DEFAULTS);

  private final LiveBook book = new LiveBook();

  @Test
  void aPositionLosesWithThePriceOnlyAsFarAsItWasNotSoldSinceTheUsage() {
    book.onUsage(usage(10, 7, 1000));
    assertThat(book.dayPnl(TERMS, (symbol, earlier) -> 50)).isEqualTo(7 - 50_000);

    Report sale = new Report();
    sale.type = Report.Type.FILL;
    sale.order.side = Side.SELL;
    sale.fillQuantity = 900;
    sale.fillPrice = 99;
    book.onTrade(20, sale);
    assertThat(book.dayPnl(TERMS, (symbol, earlier) -> 50)).isEqualTo(7 - 900 - 5000);
    book.onUsage(usage(15, 7, 1000));
    assertThat(book.dayPnl(TERMS, (symbol, earlier) -> 50)).isEqualTo(7 - 900 - 5000);
    book.onUsage(usage(25, 7 - 900, 100));
    assertThat(book.dayPnl(TERMS, (symbol, earlier) -> 50)).isEqualTo(7 - 900 - 5000);
  }

  @Test
  void onlyTheValuesThatAPriceHasRaisedRise() {
    book.onUsage(usage(10, 0, -1000));

    assertThat(book.rise(TERMS, (symbol, earlier) -> 150))
        .isEqualTo(Map.of(Measures.GROSS, 50_000L, Measures.net(Side.SELL), 50_000L));
    assertThat(book.rise(TERMS, (symbol, earlier) -> 90))
        .isEqualTo(Map.of(Measures.net(Side.BUY), 10_000L));
  }

  @Test
  void aBustFromBeforeASplitIsNotValuedAtTodaysPrice() {
    book.onUsage(usage(10, 7, -1000));
    Report bust = new Report();
    bust.type = Report.Type.BUSTED;
    bust.order.side = Side.SELL;
    bust.fillQuantity = 200;
    bust.fillPrice = 400;
    book.onTrade(20, bust);

    assertThat(book.dayPnl(TERMS, (symbol, earlier) -> 100)).isEqualTo(7);
  }

  @Test
  void aFillOfTheComingAuctionIsNotValuedAtTheClosingPrice() {
    book.onUsage(usage(10, 7, 0));
    Report fill = new Report();
    fill.type = Report.Type.FILL;
    fill.fillQuantity = 200;
    fill.fillPrice = 105;
    book.onEarlyFill(20, fill);

    assertThat(book.dayPnl(TERMS, (symbol, earlier) -> 100)).isEqualTo(7);
    assertThat(book.hasFills()).isTrue();
  }

  private static LimitEntry.Usage usage(long position, long dayPnl, long shares) {
    return new LimitEntry.Usage(
        0,
        position,
        Map.of(),
        Map.of(),
        1,
        dayPnl,
        List.of(new LimitEntry.Position(0, shares, 100, 1)));
  }
}
