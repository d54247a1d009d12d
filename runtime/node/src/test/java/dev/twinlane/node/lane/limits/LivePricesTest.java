package dev.twinlane.node.lane.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.TickKind;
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
  void aTradeFarOutsideASoundBookIsAPriceOnlyIfAnotherFollowsIt() {
    after(TickKind.ASK, 101);
    after(TickKind.BID, 100);
    assertThat(after(TickKind.TRADE, 90)).isEqualTo(100);
    assertThat(after(TickKind.BID, 100)).isEqualTo(100);
    assertThat(after(TickKind.TRADE, 90)).isEqualTo(100);
    assertThat(after(TickKind.TRADE, 89)).isEqualTo(89);
  }

  @Test
  void aNodeThatHasMissedTheQuotesChecksATradeByTheReplicasMark() {
    assertThat(after(TickKind.TRADE, 90)).isZero();
    assertThat(prices.price(7, 90)).isEqualTo(90);
    assertThat(after(TickKind.TRADE, 89)).isEqualTo(89);

    prices.beginDay();
    assertThat(after(TickKind.TRADE, 80)).isEqualTo(80);
  }

  @Test
  void aStubThatCameAloneIsNoPrice() {
    after(TickKind.TRADE, 100);
    prices.beginDay();
    assertThat(prices.price(7, 100)).isZero();
    assertThat(after(TickKind.BID, 1)).isEqualTo(100);

    assertThat(after(TickKind.ASK, 101)).isEqualTo(100);
  }

  @Test
  void aStubAfterASplitLeavesYesterdaysPriceInNewShares() {
    after(TickKind.TRADE, 100);
    prices.beginDay();
    after(TickKind.BID, 2);
    after(TickKind.ASK, 999);
    assertThat(prices.price(7, 25)).isEqualTo(25);
  }

  private long after(TickKind kind, long price) {
    prices.note(7, kind, price);
    return prices.price(7, 100);
  }
}
