package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Denial;
import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A strategy asks for random orders, through stub quotes, splits and changes of lanes. Prices move
 * only by splits, so only an order can raise a value. The test keeps its own books.
 */
class RestrainedOrdersTest {
  private static final long GROSS = 40_000;
  private static final long NET = 25_000;

  private final Rig rig = new Rig();
  private final List<Order> open = new ArrayList<>();
  private final long[] held = {0, 0};
  private final long[] prices = {100, 800};
  private SplittableRandom random;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("twinlane.seeds", 50));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noOrderTakesAStrategyOverItsShareOfAGroupsLimits(long seed) {
    random = new SplittableRandom(seed);
    var shares =
        Map.of(Measures.GROSS, GROSS, Measures.net(Side.BUY), NET, Measures.net(Side.SELL), NET);
    for (int day = 1; day <= 4; day++) {
      begin(day);
      log(
          new LimitEntry.Binding(
              Rig.STRATEGY, 1, 0, true, false, List.of(), List.copyOf(shares.keySet()), false));
      log(new LimitEntry.Share(Rig.STRATEGY, shares));
      for (int step = 0; step < 40; step++) {
        int symbol = random.nextInt(2);
        Side side = side();
        long quantity = quantity(symbol);
        long gross =
            Math.max(reach(symbol, side) + quantity, reach(symbol, side.opposite()))
                    * prices[symbol]
                + gross(1 - symbol);
        long net =
            quantity * prices[symbol] + reach(0, side) * prices[0] + reach(1, side) * prices[1];

        assertThat(ask(side, symbol, quantity, random.nextBoolean()))
            .isEqualTo(gross <= GROSS && net <= NET);
        stir();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void reduceOnlyPassesWhatClosesAndOnlyBoundedHedges(long seed) {
    random = new SplittableRandom(seed);
    held[0] = random.nextInt(-200, 200);
    held[1] = random.nextInt(-25, 25);
    rig.change(
        Entry.Change.Action.SET_POSITIONS, draft -> draft.carry(List.of(carried(0), carried(1))));
    double allowance = 1.5 * (double) (gross(0) + gross(1));
    for (int day = 1; day <= 4; day++) {
      begin(day);
      if (!rig.replica.ledger().restraints.isReduceOnly()) {
        // A lane logs it again for a strategy that arrives.
        log(new Entry.ReduceOnly("*", true, false, "ann"));
      }
      for (int step = 0; step < 20; step++) {
        allowance -= (double) askUnderReduceOnly();
        assertThat(allowance).isNotNegative();
        allowance += (double) stir();
      }
      while (!open.isEmpty()) {
        allowance += (double) stir();
      }
    }
  }

  @Test
  void aChangeOfLanesRefillsNoAllowance() {
    held[0] = 100;
    rig.change(Entry.Change.Action.SET_POSITIONS, draft -> draft.carry(List.of(carried(0))));
    rig.tick(context -> {});
    rig.priceSecond(prices[1]);
    log(new Entry.ReduceOnly("*", true, false, "ann"));
    assertThat(ask(Side.SELL, 1, 18, true)).isTrue();
    rig.fill(rig.last(), 18, 0);

    rig.changeLanes();
    log(new Entry.ReduceOnly("*", true, false, "ann"));

    assertThat(ask(Side.BUY, 0, 7, true)).isFalse();
    assertThat(ask(Side.BUY, 0, 6, true)).isTrue();
  }

  /** Returns what the order would open, if it passes. */
  private long askUnderReduceOnly() {
    int symbol = random.nextInt(2);
    Side side = side();
    long quantity = quantity(symbol);
    long opening = Math.max(0, Math.min(quantity, reach(symbol, side) + quantity)) * prices[symbol];
    long exposure = -side.sign() * (held[0] * prices[0] + held[1] * prices[1]);
    boolean hedge = open.isEmpty() && random.nextBoolean();
    if (open.stream().anyMatch(order -> order.tag != 0)) {
      return 0;
    }
    boolean passes = ask(side, symbol, quantity, hedge);
    if (opening == 0 || !hedge || (double) opening > 1.5 * (double) exposure) {
      assertThat(passes).isEqualTo(opening == 0);
    }
    return passes ? opening : 0;
  }

  /** A must-send order's tag holds the value that it opens. */
  private boolean ask(Side side, int symbol, long quantity, boolean mustSend) {
    long opening = Math.max(0, Math.min(quantity, reach(symbol, side) + quantity)) * prices[symbol];
    Denial denial =
        rig.ask(
            context -> {
              var ticket = context.order(side, symbol, quantity, prices[symbol]);
              return (mustSend ? ticket.mustSend().tag(opening) : ticket).send().denial();
            });
    if (denial == Denial.NONE) {
      open.add(rig.last());
      rig.report(Report.Type.ACCEPTED, rig.last());
    }
    return denial == Denial.NONE;
  }

  /** Perhaps shows a stub and ends an order. Returns the tag of one that it has cancelled. */
  private long stir() {
    if (random.nextInt(5) == 0) {
      rig.market(TickKind.BID, 1, 1, 300);
    }
    if (open.isEmpty() || random.nextInt(3) == 0) {
      return 0;
    }
    Order order = open.remove(random.nextInt(open.size()));
    if (random.nextInt(3) == 0) {
      rig.report(Report.Type.CANCELLED, order);
      return order.tag;
    }
    rig.fill(order, order.quantity, 0);
    held[order.symbol == Rig.SYMBOL_IDS[0] ? 0 : 1] += order.side.sign() * order.quantity;
    return 0;
  }

  private void begin(int day) {
    while (!open.isEmpty()) {
      stir();
    }
    Map<Integer, Lineage.Split> splits = Map.of();
    if (day > 1) {
      log(new Entry.Session(Sequences.first(day - 1), rig.log.timeNs, false));
      if (random.nextBoolean()) {
        rig.changeLanes();
      }
      if (random.nextBoolean()) {
        splits = Map.of(Rig.SYMBOL_IDS[1], new Lineage.Split(day - 1, 2, 1));
        held[1] *= 2;
        prices[1] /= 2;
      }
    }
    log(new Entry.Session(Sequences.first(day), rig.log.timeNs, true, splits));
    rig.tick(context -> {});
    rig.priceSecond(prices[1]);
  }

  /** Returns how far a position would lie on a side if all that side's orders filled. */
  private long reach(int symbol, Side side) {
    return side.sign() * held[symbol]
        + open.stream()
            .filter(order -> order.symbol == Rig.SYMBOL_IDS[symbol] && order.side == side)
            .mapToLong(order -> order.quantity)
            .sum();
  }

  private long gross(int symbol) {
    return Math.max(reach(symbol, Side.BUY), reach(symbol, Side.SELL)) * prices[symbol];
  }

  private Side side() {
    return random.nextBoolean() ? Side.BUY : Side.SELL;
  }

  private long quantity(int symbol) {
    return random.nextLong(1, 15_000 / prices[symbol]);
  }

  private Deployment.Carried carried(int symbol) {
    return new Deployment.Carried(Rig.SYMBOL_IDS[symbol], held[symbol], prices[symbol]);
  }

  private void log(Entry entry) {
    rig.apply(rig.log.entry(entry));
  }
}
