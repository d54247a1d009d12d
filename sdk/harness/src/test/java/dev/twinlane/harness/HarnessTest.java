package dev.twinlane.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.DataSet;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HarnessTest {
  /** Joins each trade, lifts each ask, hedges each purchase, and withdraws after a second. */
  public static class Joiner implements Strategy {
    private DataSet sizes;
    private Cell last;
    private LongArray ended;

    @Override
    public void declare(Setup setup) {
      sizes = setup.data("sizes");
      last = setup.cell("last");
      ended = setup.array("ended", 3);
    }

    @Override
    public void onTrade(Context context, Tick trade) {
      last.set(
          context.buy(trade.symbol(), sizes.byteAt(0) / trade.size(), trade.price()).orderId());
      context.setTimer(0, context.timeNs() + 1_000_000_000);
    }

    @Override
    public void onQuote(Context context, Tick quote) {
      while (quote.size() == 13) {}
      context.marketOrder(Side.SELL, quote.symbol(), quote.size()).send();
    }

    @Override
    public void onFill(Context context, OrderEvent fill) {
      if (fill.side() == Side.BUY) {
        context.order(Side.SELL, 1, fill.quantity(), fill.price()).mustSend().send();
      }
    }

    @Override
    public void onTimer(Context context, int timer) {
      context.cancel(last.get());
    }

    @Override
    public void onRejected(Context context, OrderEvent event) {
      ended.add(0, 1);
    }

    @Override
    public void onCancelled(Context context, OrderEvent event) {
      ended.add(1, 1);
    }

    @Override
    public void onCancelledUnsent(Context context, OrderEvent event) {
      ended.add(2, 1);
    }
  }

  public static class Forgetful implements Strategy {
    private long count;

    @Override
    public void onTick(Context context, Tick tick) {
      context.buy(0, ++count, 1);
    }
  }

  @AutoClose
  private final Harness market =
      Harness.of(Joiner.class).symbols("A", "B").data("sizes", new byte[] {10}).start();

  /** Bids one tick above the market for one lot, but only in the symbol that it knows by name. */
  public static final class ByName implements Strategy {
    private int wanted;

    @Override
    public void declare(Setup setup) {
      wanted = setup.symbol("B");
    }

    @Override
    public void onQuote(Context context, Tick quote) {
      context.log(context.symbolName(quote.symbol()));
      if (quote.symbol() == wanted) {
        context.buy(wanted, context.lotSize(wanted), quote.price() + context.tickSize(wanted));
      }
    }
  }

  @Test
  void aStrategyKnowsItsSymbolsByNameWithTheirTickAndLotSizes() {
    try (Harness named = Harness.of(ByName.class).symbols("A").symbol("B", 0.05, 20).start()) {
      named.bid("A", 10, 1).bid("B", 10, 1).expectOrder("BUY 20 B at 10.05");
      assertThat(named.log()).containsExactly("A", "B");
      named.failover().bid("B", 11, 1).expectOrder("BUY 20 B at 11.05");
    }
    assertThatThrownBy(() -> Harness.of(ByName.class).symbols("A").start())
        .hasMessageContaining("no symbol named B");
  }

  /** Sends an immediate order every 100 ms. */
  public static final class Prober implements Strategy {
    @Override
    public void onOpen(Context context) {
      context.setTimer(0, context.timeNs() + 100_000_000);
    }

    @Override
    public void onTimer(Context context, int timer) {
      context.order(Side.BUY, 0, 100, Prices.of(10)).immediateOrCancel().send();
      onOpen(context);
    }
  }

  @Test
  void theImmediateOrdersOfTimersEndWithinOneAdvance() {
    try (Harness probed = Harness.of(Prober.class).symbols("A").maxPosition(100).start()) {
      probed.ask("A", 10.1, 1).advance(Duration.ofMillis(1050));
      assertThat(probed.takeOrders()).hasSize(10);
      assertThat(probed.openOrderCount()).isZero();

      // Time has not moved since this one was sent.
      probed.fill(probed.advance(Duration.ofMillis(50)).expectOrder("BUY 100 A at 10 IOC"));
      assertThat(probed.position("A")).isEqualTo(100);
    }
  }

  /** Reads its parameters late, one of them under a name that it puts together. */
  public static final class LateReader implements Strategy {
    @Override
    public void declare(Setup setup) {
      Cell unused = setup.cell("lots");
    }

    @Override
    public void onTrade(Context context, Tick trade) {
      long most = context.parameters().whole("most." + context.symbolName(trade.symbol()), 1);
      context.buy(0, Math.min(most, context.parameters().whole("lot", 1)), trade.price());
    }
  }

  @Test
  void aMisspeltParameterIsRefusedButOneThatIsReadLateIsNot() {
    Harness.Builder late =
        Harness.of(LateReader.class).symbols("A").parameter("lot", 9).parameter("most.A", 4);
    try (Harness started = late.start()) {
      started.trade("A", 10, 1).expectOrder("BUY 4 A at 10");
    }
    assertThatThrownBy(() -> late.parameter("lots", 2).parameter("mots.A", 2).start())
        .hasMessageEndingWith("has no parameter lots, mots.A");
  }

  /** Reads a price. */
  public static final class Dipper implements Strategy {
    @Override
    public void declare(Setup setup) {
      setup.parameters().price("dip", 0.00004);
    }
  }

  @Test
  void aPriceThatWouldBeRoundedIsRefused() {
    Harness.Builder dipper = Harness.of(Dipper.class).symbols("A");
    dipper.start().close();
    for (String exact : List.of("0.0001", "-187.2501", "0.30000000000000004")) {
      dipper.parameter("dip", exact).start().close();
    }
    for (String inexact : List.of("0.00004", "1.23456", "1e300")) {
      assertThatThrownBy(() -> dipper.parameter("dip", inexact).start())
          .hasMessageContaining("parameter dip must be a price, with at most 4 decimals");
    }
  }

  @Test
  void fillsAndTimersReachTheStrategy() {
    SentOrder sale = market.bid("B", 12.3, 1).expectOrder("SELL 1 B at market");
    assertThatThrownBy(() -> market.fill(sale))
        .hasMessageContaining("fill(order, quantity, price)");
    SentOrder buy = market.trade("A", 12.34, 1).expectOrder("BUY 10 A at 12.34");

    market.fill(buy, 4, 12.3).expectOrder("SELL 4 B at 12.3");
    market.advance(Duration.ofMillis(999)).expectNoOrders();
    market.advance(Duration.ofMillis(1)).expectOrder("CANCEL BUY A");

    assertThat(market.position("A")).isEqualTo(4);
    assertThat(market.state("last")).isEqualTo(buy.orderId());
    assertThatThrownBy(() -> market.fill(buy)).hasMessage("BUY 10 A at 12.34 is not open");
  }

  @Test
  void aFailoverSendsTheFreshAndTheMustSendAndCancelsTheStale() {
    market.bid("B", 5, 1).expectOrder("SELL 1 B at market");
    SentOrder first = market.trade("A", 5, 1).expectOrder("BUY 10 A at 5");

    market.loseSite().fill(first).trade("A", 6, 1).advance(Duration.ofMillis(600));
    market.trade("A", 7, 1).expectNoOrders().failover();

    market.expectOrders("SELL 10 B at 5", "BUY 10 A at 7");
    assertThat(market.state("ended[2]")).isEqualTo(1L);
    market.advance(Duration.ofDays(365)).expectOrder("CANCEL BUY A");
  }

  @Test
  void theExchangeRejectsAndCancelsWhenTold() {
    market.rejectNext().trade("A", 5, 1).expectOrder("BUY 10 A at 5");
    market.cancel(market.trade("A", 5, 2).expectOrder("BUY 5 A at 5"));
    market.fill(market.bid("B", 5, 3).expectOrder("SELL 3 B at market"), 1, 5);
    market.advance(Duration.ZERO).trade("A", 5, 1).closeMarket();

    assertThat(market.state("ended[0]")).isEqualTo(1L);
    assertThat(market.state("ended[1]")).isEqualTo(3L);
    assertThat(market.openOrderCount()).isZero();
  }

  @Test
  void aWrongExpectationShowsBothLists() {
    assertThatThrownBy(() -> market.trade("A", 5, 1).expectOrder("BUY 9 A at 5"))
        .isInstanceOf(AssertionError.class)
        .hasMessage("expected the orders [BUY 9 A at 5] but got [BUY 10 A at 5]");
    assertThatThrownBy(() -> market.trade("C", 5, 1)).hasMessageContaining("not among the symbols");
  }

  @Test
  void aBugFailsTheTestWithItsCause() {
    assertThatThrownBy(() -> market.trade("A", 5, 0)).hasCauseInstanceOf(ArithmeticException.class);
  }

  @Test
  void budgetsAndTheCheckApplyAsInACluster() {
    assertThatThrownBy(() -> market.ask("A", 5, 13)).hasMessageContaining("too many steps");
    assertThatThrownBy(() -> Harness.of(Forgetful.class).start())
        .hasMessageContaining("changes the field count");
  }

  /** Bids at each trade, and pulls its bid when the feed is silent. */
  public static class Wary implements Strategy {
    @Override
    public void onTrade(Context context, Tick trade) {
      context.buy(0, 1, trade.price());
    }

    @Override
    public void onFeedSilent(Context context) {
      context.log("the price is {} ms old", context.priceAgeNs(0) / 1_000_000);
      context.cancel(context.openOrder(0).orderId());
    }
  }

  @Test
  void aLostFeedIsHeardAndOpensNoPositionUntilItIsBack() {
    try (Harness market = Harness.of(Wary.class).symbols("XYZ").start()) {
      market.trade("XYZ", 10, 1).loseFeed().failover().trade("XYZ", 11, 1);
      market.expectOrders("BUY 1 XYZ at 10", "CANCEL BUY XYZ");
      market.restoreFeed().trade("XYZ", 12, 1).expectOrder("BUY 1 XYZ at 12");
      assertThat(market.loseFeed().log()).containsExactly("the price is 500 ms old");
    }
  }

  /** The check of a jar cannot tell which row it changes. */
  public static final class Counting implements Strategy {
    private final long[][] counts = {{0}, {0}};

    @Override
    public void onTrade(Context context, Tick trade) {
      long[][] rows = counts.clone();
      rows[0] = rows[0].clone();
      rows[counts.length - 1][0]++;
    }
  }

  @Test
  void stateThatNoSnapshotHoldsFailsTheStepThatChangesIt() {
    try (Harness market = Harness.of(Counting.class).symbols("XYZ").start()) {
      market.bid("XYZ", 10, 1);
      assertThatThrownBy(() -> market.trade("XYZ", 10, 1)).hasMessageContaining("its field counts");
    }
  }

  /** Reads its parameters only when it trades, and one of them by a name that it computes. */
  public static class NumberReader implements Strategy {
    @Override
    public void onTrade(Context context, Tick trade) {
      long edge = context.parameters().price("edge", 0.01);
      double days = context.parameters().decimal("days", 1);
      long own = context.parameters().price("edge." + context.symbolName(0), 0);
      context.buy(0, (long) days, trade.price() - edge - own);
    }
  }

  @Test
  void aNumberWithAUnitAndAPriceWithFiveDecimalsAreRefusedInAnyCallback() {
    assertThatThrownBy(
            () -> Harness.of(NumberReader.class).symbols("X").parameter("days", "5d").start())
        .hasMessage("parameter days must be a number, not '5d'");
    assertThatThrownBy(
            () -> Harness.of(NumberReader.class).symbols("X").parameter("edge", "0.12345").start())
        .hasMessageContaining("parameter edge must be a price");
    try (Harness market =
        Harness.of(NumberReader.class).symbols("X").parameter("edge.X", "0.12345").start()) {
      assertThatThrownBy(() -> market.trade("X", 10, 1))
          .hasMessageContaining("edge.X must be a price");
    }
    try (Harness market =
        Harness.of(NumberReader.class).symbols("X").parameter("days", "5e0").start()) {
      market.trade("X", 10, 1).expectOrder("BUY 5 X at 9.99");
    }
  }

  /** Buys 90,000 at every trade. */
  public static class Greedy implements Strategy {
    @Override
    public void onTrade(Context context, Tick trade) {
      context.buy(0, 90_000, trade.price());
    }
  }

  @Test
  void byDefaultAPositionMayBeWorthTwoOfTheLargestOrders() {
    assertThat(ordersOfFour(Harness.of(Greedy.class))).isEqualTo(2);
    assertThat(ordersOfFour(Harness.of(Greedy.class).maxPositionValue(27_000_000))).isEqualTo(3);
    assertThat(ordersOfFour(Harness.of(Greedy.class).maxPosition(400_000))).isEqualTo(2);
    assertThat(
            ordersOfFour(
                Harness.of(Greedy.class).maxPosition(400_000).maxPositionValue(50_000_000)))
        .isEqualTo(4);
  }

  private static int ordersOfFour(Harness.Builder setup) {
    try (Harness market = setup.symbols("X").start()) {
      for (int i = 0; i < 4; i++) {
        market.trade("X", 100, 1);
      }
      return market.takeOrders().size();
    }
  }
}
