package dev.twinlane.node.lane.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Lineage;
import java.util.List;
import org.junit.jupiter.api.Test;

class LivePricesTest {
  private final LivePrices prices = new LivePrices();

  @Test
  void aStubQuoteIsNoPriceButACrashIs() {
    assertThat(after(TickKind.ASK, 101)).isEqualTo(101);
    assertThat(after(TickKind.BID, 100)).isEqualTo(100);
    assertThat(after(TickKind.BID, 1)).isEqualTo(100);
    assertThat(after(TickKind.ASK, 99_999)).isEqualTo(100);
    assertThat(after(TickKind.ASK, 30)).isEqualTo(30);
    assertThat(after(TickKind.TRADE, 5)).isEqualTo(5);
    assertThat(after(TickKind.BID, 0)).isEqualTo(5);
  }

  @Test
  void aStubThatCameAloneIsNoPriceOnceTheOtherSideShowsIt() {
    after(TickKind.TRADE, 100);
    prices.clear();
    assertThat(prices.of(7)).isZero();
    after(TickKind.BID, 1);

    assertThat(after(TickKind.ASK, 101)).isEqualTo(100);
  }

  @Test
  void aPositionThatIsStillMarkedAtAStubKeepsTheDaysPriceAndOneThatWasSplitDoesNot() {
    after(TickKind.ASK, 101);
    after(TickKind.BID, 100);
    after(TickKind.BID, 8);

    assertThat(prices.fitting(List.of(new LimitEntry.Position(7, 10, 8, 1))).applyAsLong(7))
        .isEqualTo(100);
    assertThat(prices.fitting(List.of(new LimitEntry.Position(7, 40, 2, 1))).applyAsLong(7))
        .isZero();
  }

  @Test
  void aStubAfterASplitLeavesYesterdaysPriceInNewShares() {
    after(TickKind.TRADE, 100);
    prices.clear();
    prices.split(7, new Lineage.Split(1, 4, 1));
    after(TickKind.BID, 25);

    assertThat(after(TickKind.ASK, 999)).isEqualTo(25);
  }

  private long after(TickKind kind, long price) {
    prices.note(7, kind, price);
    return prices.of(7);
  }
}
