package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Denial;
import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.api.Ticket;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A strategy searches for a way around reduce-only, and around its share of a group's limit. */
class EvasionTest {
  private static final long PRICE = 100;

  private final Rig rig = new Rig();
  private final List<Order> resting = new ArrayList<>();

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @Test
  void closingOrdersMakeNoRoomForANamedHedge() {
    long group = hedgedBookWithAGroupThatLacksTen();
    trade(Side.SELL, 0, 1010, ticket -> ticket);
    trade(Side.BUY, 1, 1000, ticket -> ticket);

    assertThat(send(Side.SELL, 1, 1, ticket -> ticket.mustSend().hedges(group)))
        .isEqualTo(Denial.REDUCE_ONLY);
  }

  @Test
  void hedgesThatAreOpenCountAgainstTheAllowance() {
    rig.priceSecond(PRICE);
    trade(Side.BUY, 0, 1000, ticket -> ticket);
    log(new Entry.ReduceOnly("*", true, false, "ann"));
    trade(Side.SELL, 1, 1400, Ticket::mustSend);
    trade(Side.SELL, 0, 1000, ticket -> ticket);

    assertThat(send(Side.BUY, 0, 60, t -> t.linkedWith(Side.BUY, 0, 60, PRICE).mustSend()))
        .isEqualTo(Denial.REDUCE_ONLY);
    assertThat(LongStream.of(90, 90, 10).mapToObj(n -> send(Side.BUY, 0, n, Ticket::mustSend)))
        .containsExactly(Denial.NONE, Denial.REDUCE_ONLY, Denial.NONE);
  }

  /**
   * Each try is the largest order of a random kind that passes. The model adds up the shares that
   * fill and were no closing when they were saved.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void underReduceOnlyAllThatIsOpenedFitsInTheAllowanceAndWhatAGroupLacked(long seed) {
    Random random = new Random(seed);
    long group = hedgedBookWithAGroupThatLacksTen();
    long allowed = 2010 * 3 / 2 + 10;
    long opened = 0;
    for (int step = 0; step < 400; step++) {
      Side side = Side.values()[random.nextInt(2)];
      int symbol = random.nextInt(2);
      long closable = Math.max(0, -side.sign() * held(symbol));
      long[] saved = new long[2];
      for (int tries = 1 + random.nextInt(3); tries > 0; tries--) {
        int must = random.nextInt(2);
        int naming = random.nextInt(3);
        saved[must] +=
            largest(
                side,
                symbol,
                random,
                ticket -> {
                  Ticket named = naming == 2 ? ticket : ticket.hedges(naming * group);
                  return must == 1 ? named.mustSend() : named;
                });
      }
      fillAll();
      opened += Math.max(0, saved[1] - closable);

      assertThat(saved[0]).as("ordinary shares at step %d", step).isLessThanOrEqualTo(closable);
      assertThat(opened).as("shares opened by step %d", step).isLessThanOrEqualTo(allowed);
      assertThat(Math.abs(held(symbol))).isLessThanOrEqualTo(1010 + allowed);
    }
  }

  @Test
  void aLowBidThatTickedLastMakesNoRoomInAGroup() {
    share(Measures.GROSS, 1000 * PRICE);
    rig.market(TickKind.ASK, 1, PRICE, 300);
    rig.market(TickKind.BID, 1, 1, 300);

    assertThat(send(Side.BUY, 1, 1001, ticket -> ticket)).isEqualTo(Denial.GROUP_GROSS);
    assertThat(send(Side.BUY, 1, 1000, ticket -> ticket)).isEqualTo(Denial.NONE);
    assertThat(send(Side.BUY, 1, 1, ticket -> ticket)).isEqualTo(Denial.GROUP_GROSS);
    fillAll();
    assertThat(send(Side.BUY, 1, 1, ticket -> ticket)).isEqualTo(Denial.GROUP_GROSS);
    assertThat(send(Side.SELL, 1, 1000, ticket -> ticket)).isEqualTo(Denial.NONE);
  }

  @Test
  void noOrderIsValuedForAGroupAtAPriceFromBeforeAGap() {
    share(Measures.GROSS, 1000 * PRICE);
    rig.priceSecond(1);
    log(new Entry.FeedGap(5, 9, 0));

    assertThat(send(Side.BUY, 1, 5000, ticket -> ticket)).isEqualTo(Denial.NO_MARKET_PRICE);
  }

  /** All orders fill at the offer, which stands, while the bid comes and goes far below. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noOrderPassesAShareWhicheverSideTickedLast(long seed) {
    Random random = new Random(seed);
    if (seed % 2 == 0) {
      share(Measures.GROSS, 1000 * PRICE);
    } else {
      share(Map.of(Measures.net(Side.BUY), 1000 * PRICE, Measures.net(Side.SELL), 1000 * PRICE));
    }
    rig.market(TickKind.ASK, 1, PRICE, 300);
    long furthest = 0;
    for (int step = 0; step < 200; step++) {
      Side side = Side.values()[random.nextInt(2)];
      switch (random.nextInt(5)) {
        case 0 -> rig.market(TickKind.BID, 1, 1 + random.nextLong(PRICE), random.nextInt(3));
        case 1 -> rig.market(TickKind.ASK, 1, PRICE, 300);
        case 2 -> fillAll();
        default -> largest(side, 1, random, ticket -> ticket);
      }
      long reach = side.sign() * held(1) + rig.replica.ledger().positions.working(1, side);
      furthest = Math.max(furthest, reach);
    }

    assertThat(furthest).isBetween(500L, 1000L);
  }

  @Test
  void anOrderThatOneShareDeniesStillWantsTheOthers() {
    share(Map.of(Measures.GROSS, 1000 * PRICE, Measures.net(Side.BUY), PRICE));

    assertThat(send(Side.BUY, 0, 500, ticket -> ticket)).isEqualTo(Denial.GROUP_NET);
    assertThat(rig.replica.ledger().usageReporter.report(rig.replica).orElseThrow().wanted())
        .isEqualTo(Map.of(Measures.GROSS, 500 * PRICE, Measures.net(Side.BUY), 500 * PRICE));
  }

  private long hedgedBookWithAGroupThatLacksTen() {
    rig.priceSecond(PRICE);
    trade(Side.BUY, 0, 1000, ticket -> ticket.linkedWith(Side.SELL, 1, 1000, PRICE));
    send(Side.BUY, 0, 10, ticket -> ticket.linkedWith(Side.SELL, 1, 10, PRICE));
    Order missed = resting.remove(1);
    rig.report(Report.Type.CANCELLED, missed);
    fillAll();
    log(new Entry.ReduceOnly("*", true, false, "ann"));
    return missed.id;
  }

  private void share(int measure, long amount) {
    share(Map.of(measure, amount));
  }

  private void share(Map<Integer, Long> amounts) {
    List<Integer> measures = amounts.keySet().stream().sorted().toList();
    log(new LimitEntry.Binding(Rig.STRATEGY, 1, 0, true, false, List.of(), measures, true));
    log(new LimitEntry.Share(Rig.STRATEGY, amounts));
  }

  private void log(Entry entry) {
    rig.apply(rig.log.entry(entry));
  }

  private long held(int symbol) {
    return rig.replica.ledger().positions.held(symbol);
  }

  /** Halves an order until it passes, and returns its quantity then. */
  private long largest(Side side, int symbol, Random random, UnaryOperator<Ticket> terms) {
    long quantity = 1 + random.nextLong(8000);
    while (quantity > 0 && send(side, symbol, quantity, terms) != Denial.NONE) {
      quantity /= 2;
    }
    return quantity;
  }

  private Denial send(Side side, int symbol, long quantity, UnaryOperator<Ticket> terms) {
    rig.log.timeNs += 10_000_000;
    int before = rig.intents.size();
    Denial denial =
        rig.ask(c -> terms.apply(c.order(side, symbol, quantity, PRICE)).send().denial());
    for (Order order : List.copyOf(rig.intents.subList(before, rig.intents.size()))) {
      rig.report(Report.Type.ACCEPTED, order);
      resting.add(order);
    }
    return denial;
  }

  private void trade(Side side, int symbol, long quantity, UnaryOperator<Ticket> terms) {
    assertThat(send(side, symbol, quantity, terms)).isEqualTo(Denial.NONE);
    fillAll();
  }

  private void fillAll() {
    resting.forEach(order -> rig.fill(order, order.quantity, 0));
    resting.clear();
  }
}
