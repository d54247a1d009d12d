package dev.twinlane.harness;

import static dev.twinlane.api.Side.BUY;
import static dev.twinlane.api.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Receipt;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.api.Ticket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a strategy's share of its groups' limits denies. Every symbol starts at a price of 10. */
class GroupLimitsTest {
  private static final long SIZES = 10_000;
  private static final int CONTROL = 3;

  private Harness market = start(4);

  /**
   * A trade in the control symbol is a command. Its size holds a quantity, a side, a symbol, and
   * whether to link the opposite order in the next symbol or to replace the oldest order.
   */
  public static final class Obedient implements Strategy {
    @SuppressWarnings("NullAway.Init") // declare runs first
    private Cell verdict;

    @Override
    public void declare(Setup setup) {
      verdict = setup.cell("verdict");
    }

    @Override
    public void onTrade(Context context, Tick trade) {
      if (trade.symbol() != CONTROL) {
        return;
      }
      long quantity = trade.size() % SIZES;
      long code = trade.size() / SIZES;
      Side side = code % 2 == 0 ? BUY : SELL;
      int symbol = (int) (code / 2 % 4);
      long price = context.lastPrice(symbol) - side.sign() * Prices.UNIT;
      Ticket ticket = context.order(side, symbol, quantity, price).mustSend();
      if (code / 8 == 1) {
        ticket.linkedWith(side.opposite(), symbol + 1, quantity, context.lastPrice(symbol + 1));
      }
      Receipt receipt =
          code / 8 == 2
              ? context.replace(context.openOrder(0).orderId(), quantity, price)
              : ticket.send();
      verdict.set(receipt.denial().ordinal());
    }
  }

  @AfterEach
  void close() {
    market.close();
  }

  @Test
  void shortsAndWorkingOrdersAddToTheGrossValueAndLegsAreJudgedTogether() {
    market.group().maxGross(1000);
    assertThat(order(SELL, 0, 40)).isEqualTo(Denial.NONE);
    assertThat(command(1, BUY, 1, 31)).isEqualTo(Denial.GROUP_GROSS);
    assertThat(command(1, BUY, 1, 30)).isEqualTo(Denial.NONE);
    assertThat(order(SELL, 0, 1)).isEqualTo(Denial.GROUP_GROSS);
    assertThat(order(BUY, 0, 40)).as("the smaller side").isEqualTo(Denial.NONE);
  }

  @Test
  void aReplaceCountsOnTopOfItsOrder() {
    market.group().maxPosition("S0", 100);
    order(BUY, 0, 60);
    assertThat(command(2, BUY, 0, 41)).isEqualTo(Denial.GROUP_POSITION);
    assertThat(command(2, BUY, 0, 40)).isEqualTo(Denial.NONE);
    assertThat(order(BUY, 1, 500)).isEqualTo(Denial.NONE);
  }

  @Test
  void overItsShareAStrategyCanStillClose() {
    hold(BUY, 0, 100);
    market.group().maxGross(0).maxNet(0).maxPosition("S0", 0);
    market.failover();
    assertThat(order(BUY, 0, 1)).isEqualTo(Denial.GROUP_POSITION);
    assertThat(order(SELL, 0, 101)).isEqualTo(Denial.GROUP_POSITION);
    assertThat(order(SELL, 0, 100)).isEqualTo(Denial.NONE);
  }

  @Test
  void filledSalesMakeRoomInTheNetValueButWorkingOnesDoNot() {
    market.group().maxNet(1000);
    hold(SELL, 1, 50);
    order(SELL, 2, 50);
    assertThat(order(BUY, 0, 151)).isEqualTo(Denial.GROUP_NET);
    assertThat(order(BUY, 0, 150)).isEqualTo(Denial.NONE);
  }

  @Test
  void aRestrictionCancelsWhatRestsInItsSymbolAndSparesLaterClosingOrders() {
    hold(BUY, 0, 100);
    order(BUY, 0, 5);
    order(BUY, 1, 5);
    market.group().restrict("S0", true);
    assertThat(market.openOrderCount()).isOne();
    assertThat(order(BUY, 0, 1)).isEqualTo(Denial.RESTRICTED);
    assertThat(order(SELL, 0, 100)).isEqualTo(Denial.NONE);
    assertThat(order(SELL, 0, 1)).isEqualTo(Denial.RESTRICTED);

    market.group().restrict("S2", true);
    assertThat(market.openOrderCount()).isEqualTo(2);
    market.group().restrict("S0", false);
    assertThat(order(BUY, 0, 1)).isEqualTo(Denial.NONE);
  }

  @Test
  void aStopForLossCancelsAllAndLetsOnlyClosingOrdersPass() {
    hold(SELL, 0, 100);
    order(BUY, 1, 5);
    market.group().stopForLoss(true);
    assertThat(market.openOrderCount()).isZero();
    assertThat(order(BUY, 1, 1)).isEqualTo(Denial.GROUP_LOSS);
    assertThat(order(BUY, 0, 100)).isEqualTo(Denial.NONE);
    market.group().stopForLoss(false);
    assertThat(order(BUY, 1, 1)).isEqualTo(Denial.NONE);
  }

  @Test
  void anOrderThatWouldCrossAnotherIsCancelledUnlessThatIsAllowed() {
    order(SELL, 0, 5);
    market.trade("S0", 13, 1);
    order(BUY, 0, 5);
    assertThat(market.openOrderCount()).isOne();
    market.group().allowSelfTrades();
    order(BUY, 0, 5);
    assertThat(market.openOrderCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"10.99, 2", "11, 1", "11.01, 1"})
  void anOrderOfItsOwnIsInTheWayUnlessTheMarketOffersBetter(double ask, int open) {
    order(SELL, 0, 5);
    market.ask("S0", ask, 100).trade("S0", 12, 1);
    assertThat(order(BUY, 0, 5)).isEqualTo(Denial.NONE);
    assertThat(market.openOrderCount()).isEqualTo(open);
  }

  /** A wide strategy keeps its sums between orders, and must decide as a narrow one does. */
  @ParameterizedTest
  @CsvSource({"4, 1", "4, 2", "100, 1", "100, 2", "100, 3"})
  void verdictsAgreeWithASumMadeAnewForEachOrder(int symbols, long seed) {
    market.close();
    market = start(symbols);
    market.group().maxGross(3000).maxNet(2000).allowSelfTrades();
    Random random = new Random(seed);
    long[] prices = {10, 10, 10};
    long[][] reach = new long[CONTROL][2];
    List<SentOrder> resting = new ArrayList<>();
    for (int step = 0; step < 400; step++) {
      int symbol = random.nextInt(CONTROL);
      if (random.nextInt(10) == 0) {
        prices[symbol] = 5L + random.nextInt(10);
        market
            .advance(Duration.ofMillis(1))
            .trade("S" + symbol, (double) prices[symbol], 1)
            .failover();
      } else if (random.nextInt(3) == 0 && !resting.isEmpty()) {
        end(resting.remove(random.nextInt(resting.size())), random.nextBoolean(), reach);
      } else {
        Side side = random.nextBoolean() ? BUY : SELL;
        int quantity = 1 + random.nextInt(80);
        long grossBefore = gross(reach, prices);
        reach[symbol][side.ordinal()] += quantity;
        long net =
            IntStream.range(0, CONTROL).mapToLong(i -> reach[i][side.ordinal()] * prices[i]).sum();
        boolean passes = net <= 2000 && gross(reach, prices) <= Math.max(3000, grossBefore);
        assertThat(order(side, symbol, quantity) == Denial.NONE)
            .as("step %d", step)
            .isEqualTo(passes);
        reach[symbol][side.ordinal()] -= passes ? 0 : quantity;
        resting.addAll(market.takeOrders());
      }
    }
  }

  private void end(SentOrder order, boolean fills, long[][] reach) {
    long[] sides = reach[Integer.parseInt(order.symbol().substring(1))];
    sides[(fills ? order.side().opposite() : order.side()).ordinal()] -= order.quantity();
    if (fills) {
      market.fill(order);
    } else {
      market.cancel(order);
    }
  }

  private static long gross(long[][] reach, long[] prices) {
    return IntStream.range(0, CONTROL)
        .mapToLong(i -> Math.max(reach[i][0], reach[i][1]) * prices[i])
        .sum();
  }

  private static Harness start(int symbols) {
    return Harness.of(Obedient.class)
        .symbols(IntStream.range(0, symbols).mapToObj(i -> "S" + i).toArray(String[]::new))
        .start()
        .trade("S0", 10, 1)
        .trade("S1", 10, 1)
        .trade("S2", 10, 1);
  }

  private void hold(Side side, int symbol, long quantity) {
    order(side, symbol, quantity);
    market.fill(market.takeOrders().get(0));
  }

  private Denial order(Side side, int symbol, long quantity) {
    return command(0, side, symbol, quantity);
  }

  private Denial command(int kind, Side side, int symbol, long quantity) {
    market.trade("S" + CONTROL, 1, (kind * 8L + symbol * 2L + side.ordinal()) * SIZES + quantity);
    return Denial.values()[((Long) market.state("verdict")).intValue()];
  }
}
