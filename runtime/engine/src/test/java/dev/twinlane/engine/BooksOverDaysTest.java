package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes one replica through random days and nights. The model keeps only the trades and splits that
 * stand, and adds them up anew after each step.
 */
class BooksOverDaysTest {
  private static final int ID = Rig.SYMBOL_IDS[1];
  private static final int[][] RATIOS = {{1, 1}, {2, 1}, {3, 2}, {5, 1}, {1, 3}, {1, 10}};

  private sealed interface Event {}

  private record Trade(long shares, long price, int day, int lane, Optional<Order> order)
      implements Event {}

  private record Split(long newShares, long oldShares, long price) implements Event {}

  private final Rig rig = new Rig();
  private final List<Event> events = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private SplittableRandom random;
  private Lineage lineage = Lineage.NONE;
  private int multiplier = 1;
  private long price;
  private long closingPrice;
  private int day;
  private int lane;
  private int lateReports;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("twinlane.seeds", 400));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thePositionAndTheProfitAreThoseOfTheTradesThatStand(long seed) {
    random = new SplittableRandom(seed);
    describe();
    for (day = 1; day <= 5; day++) {
      session(true);
      tick();
      steps(
          this::tick,
          this::stub,
          this::trade,
          this::trade,
          this::bust,
          this::adjust,
          this::multiply);
      session(false);
      closingPrice = price;
      Split before = new Split(1, 1, price);
      events.add(before);
      steps(this::split, this::split, this::changeLanes, this::bust, this::multiply);
      if (random.nextInt(4) == 0) {
        splitAtTheVenue();
      }
    }
  }

  private void steps(Runnable... choices) {
    for (int left = random.nextInt(7); left > 0; left--) {
      choices[random.nextInt(choices.length)].run();
      compare();
    }
  }

  private void compare() {
    long held = 0;
    double cash = 0;
    for (Event event : events) {
      if (event instanceof Trade trade) {
        held += trade.shares;
        cash -= (double) trade.shares * trade.price;
      } else if (event instanceof Split split) {
        cash += (double) (held * split.newShares % split.oldShares) * split.price / split.oldShares;
        held = held * split.newShares / split.oldShares;
      }
    }
    Valuation value = Valuation.of(rig.replica);
    assertThat(rig.replica.fault() + rig.replica.contradiction()).as("%s", story).isEmpty();
    assertThat(value.netShares()).as("%s", story).isEqualTo(held);
    assertThat((value.realizedPnl() + value.unrealizedPnl()) / multiplier)
        .as("%s", story)
        .isCloseTo(cash + (double) held * price, within((double) story.size()));
  }

  private void tick() {
    price = 30_000L * random.nextInt(10, 20);
    rig.priceSecond(price);
    story.add("price " + price);
  }

  private void stub() {
    rig.market(TickKind.BID, 1, 100, 300);
  }

  private void trade() {
    Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
    long quantity = random.nextInt(1, 40);
    rig.tick(context -> context.order(side, 1, quantity, price).send());
    rig.report(Report.Type.ACCEPTED, rig.last());
    rig.fill(rig.last(), quantity, 0);
    note(new Trade(side.sign() * quantity, price, day, lane, Optional.of(rig.last())));
  }

  private void adjust() {
    long shares = random.nextInt(1, 40);
    var request =
        new ManualEntry.Request(Rig.STRATEGY, "kim", "why", rig.log.timeNs, rig.log.position, 0);
    log(new ManualEntry.Adjust(request, ID, shares, 0));
    note(new Trade(shares, price, day, lane, Optional.empty()));
  }

  private void note(Trade trade) {
    events.add(trade);
    story.add("trade " + trade.shares);
  }

  private void bust() {
    if (events.isEmpty()
        || !(events.get(random.nextInt(events.size())) instanceof Trade trade)
        || trade.order.isEmpty()) {
      return;
    }
    events.remove(trade);
    story.add("bust " + trade.shares + " of day " + trade.day);
    Order order = trade.order.get();
    var report = rig.log.report(Report.Type.BUSTED, order, 0, order.quantity, 0);
    if (trade.lane == lane) {
      rig.apply(report);
    } else {
      byte[] record = rig.log.records.get(rig.log.records.size() - 1);
      rig.log.position--;
      log(
          new LaneChange.LateReport(
              Rig.STRATEGY,
              ++lateReports,
              Arrays.copyOfRange(record, Records.body(0), record.length)));
    }
  }

  private void split() {
    splitAtTheVenue();
    describe();
  }

  /** With no change to follow it, the open brings it. */
  private void splitAtTheVenue() {
    int[] ratio = RATIOS[random.nextInt(RATIOS.length)];
    price = closingPrice * ratio[1] / ratio[0];
    events.set(events.size() - 1, new Split(ratio[0], ratio[1], price));
    lineage = lineage.with(new Lineage.Split(day, ratio[0], ratio[1]));
    story.add("split " + ratio[0] + ":" + ratio[1]);
  }

  private void multiply() {
    multiplier = random.nextInt(1, 4);
    describe();
  }

  private void describe() {
    lineage = lineage.at(lineage.revision() + 1);
    var terms = new Instrument("FB", 100, 1, new Pricing(multiplier, 4, false), lineage);
    rig.change(
        Entry.Change.Action.REVISE,
        draft -> draft.describeSymbols(symbol -> Optional.of(terms).filter(any -> symbol == ID)));
  }

  private void changeLanes() {
    rig.changeLanes();
    rig.clock(++rig.log.timeNs);
    lane++;
    lateReports = 0;
    story.add("move");
  }

  private void session(boolean open) {
    log(
        new Entry.Session(
            Sequences.first(day), ++rig.log.timeNs, open, Map.of(ID, lineage.split())));
    story.add((open ? "open " : "close ") + day);
  }

  private void log(Entry entry) {
    rig.apply(rig.log.entry(entry));
  }
}
