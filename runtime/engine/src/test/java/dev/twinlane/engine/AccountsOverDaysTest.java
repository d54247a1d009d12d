package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.engine.orders.Verdict.Fate;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Entry.Change.Action;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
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
 * Takes one replica through random days, with splits that are corrected or given late, and settings
 * that are repeated. The model is a broker with two accounts, which a flatten must then close.
 */
class AccountsOverDaysTest {
  private static final int ID = Rig.SYMBOL_IDS[1];
  private static final long PRICE = 1_000_000;
  private static final int[][] EVEN = {{1, 1}, {2, 1}, {3, 1}};
  private static final int[][] UNEVEN = {{1, 1}, {3, 2}, {5, 4}, {1, 3}, {1, 10}};

  /** The profiles 1 and 2 have an account of their own, and 3 only routes. */
  private static final int[] ACCOUNT_OF = {0, 1, 1, 0};

  private final Rig rig = new Rig();
  private final List<String> story = new ArrayList<>();
  private final List<Runnable> repeats = new ArrayList<>();
  private SplittableRandom random;
  private long[] broker = new long[2];
  private long[] atClose = broker;
  private Lineage lineage = Lineage.NONE;
  private int day = 1;
  private long flattens;

  /** A zero may mean that the broker has evened the accounts, so a flatten may ask for them. */
  private boolean statedZero;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("twinlane.seeds", 300));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFlattenClosesWhatTheBrokerHoldsInEachAccount(long seed) {
    random = new SplittableRandom(seed);
    describe();
    session(day, true);
    while (day < 4) {
      steps(this::trade, this::trade, this::trade, this::setAsItIs, this::setAnother);
      session(day, false);
      atClose = broker.clone();
      // Only the last split may round, since the books and the broker can then differ by a share.
      int[][] ratios = day == 3 ? UNEVEN : EVEN;
      boolean late = random.nextInt(3) == 0 && sum() != 0;
      steps(late ? this::repeat : () -> split(ratios), this::changeLanes, this::repeat);
      repeats.clear();
      day++;
      session(day, true);
      if (late) {
        splitLate();
      }
    }
    steps(this::trade);
    flatten();
  }

  private void steps(Runnable... choices) {
    for (int left = random.nextInt(7); left > 0; left--) {
      choices[random.nextInt(choices.length)].run();
      assertThat(rig.replica.fault()).as("%s", story).isEmpty();
    }
  }

  private void trade() {
    int profile = random.nextInt(ACCOUNT_OF.length);
    Side side = random.nextInt(3) > 0 ? Side.BUY : Side.SELL;
    long quantity = random.nextInt(4) == 0 ? Math.max(1, Math.abs(sum())) : random.nextInt(1, 40);
    rig.priceSecond(PRICE);
    rig.tick(
        context -> {
          var ticket = context.order(side, 1, quantity, PRICE);
          (profile == 0 ? ticket : ticket.profile(profile)).send();
        });
    fill(rig.last());
  }

  private void fill(Order order) {
    rig.report(Report.Type.ACCEPTED, order);
    rig.fill(order, order.quantity, 0);
    broker[ACCOUNT_OF[order.profile]] += order.side.sign() * order.quantity;
    story.add(order.side + " " + order.quantity + " under " + order.profile);
  }

  /** A job states the position with which the day began, rightly. */
  private void setAsItIs() {
    repeats.clear();
    long began = rig.replica.ledger().positions.startShares(1);
    statedZero |= began == 0;
    set(Action.CORRECT_POSITIONS, ID, began);
  }

  private void setAnother() {
    boolean clears = rig.replica.ledger().positions.startShares(1) == 0 && repeats.isEmpty();
    set(clears ? Action.SET_POSITIONS : Action.CORRECT_POSITIONS, Rig.SYMBOL_IDS[0], 0);
  }

  private void set(Action action, int symbol, long shares) {
    var typed = List.of(new Deployment.Carried(symbol, shares, PRICE + day));
    Runnable command = () -> rig.change(action, draft -> draft.carry(typed));
    story.add(action + " " + typed);
    command.run();
    repeats.add(command);
  }

  private void repeat() {
    story.add("repeat");
    repeats.forEach(Runnable::run);
  }

  private void split(int[][] ratios) {
    int[] ratio = ratios[random.nextInt(ratios.length)];
    broker = Arrays.stream(atClose).map(shares -> shares * ratio[0] / ratio[1]).toArray();
    lineage = lineage.with(new Lineage.Split(day, ratio[0], ratio[1]));
    story.add("split " + ratio[0] + ":" + ratio[1]);
    describe();
  }

  private void splitLate() {
    broker = Arrays.stream(broker).map(shares -> 2 * shares).toArray();
    long began = sum();
    steps(this::trade);
    set(Action.SPLIT_POSITIONS, ID, began);
    repeat();
    repeats.clear();
  }

  private void flatten() {
    rig.priceSecond(PRICE);
    boolean agrees = rig.replica.holding(1).quantity() == sum();
    assertThat(Math.abs(rig.replica.holding(1).quantity() - sum())).as("%s", story).isLessThan(2);
    flatten(List.of());
    if (statedZero && agrees && fate() == Fate.ACCOUNT_UNKNOWN) {
      flatten(List.of(new ManualEntry.Held(0, ID, 1, broker[1])));
    }
    assertThat(fate()).as("%s", story).isEqualTo(agrees ? Fate.FLAT : Fate.ACCOUNT_UNKNOWN);
    if (agrees) {
      assertThat(broker).as("%s", story).containsOnly(0);
    }
  }

  private void flatten(List<ManualEntry.Held> stated) {
    var request =
        new ManualEntry.Request(Rig.STRATEGY, "kim", "why", rig.replica.timeNs(), ++flattens, 0);
    var accounts = List.of(new ManualEntry.Account(0, 1, 1), new ManualEntry.Account(0, 2, 1));
    log(new ManualEntry.Flatten(request, 30, 500, accounts, stated));
    while (fate() == Fate.CLOSING) {
      for (Order order : rig.outbox()) {
        assertThat(-order.side.sign() * broker[ACCOUNT_OF[order.profile]])
            .as("%s", story)
            .isGreaterThanOrEqualTo(order.quantity);
        fill(order);
      }
      rig.clock(rig.replica.timeNs() + 60_000_000);
    }
  }

  private Fate fate() {
    return rig.replica.ledger().manual.result(flattens).orElseThrow().verdict().fate();
  }

  private long sum() {
    return Arrays.stream(broker).sum();
  }

  private void describe() {
    lineage = lineage.at(lineage.revision() + 1);
    var terms = new Instrument("FB", 100, 1, Pricing.USUAL, lineage);
    rig.change(
        Action.REVISE,
        draft -> draft.describeSymbols(symbol -> Optional.of(terms).filter(any -> symbol == ID)));
  }

  private void changeLanes() {
    rig.changeLanes();
    rig.clock(++rig.log.timeNs);
    story.add("move");
  }

  private void session(int number, boolean open) {
    log(
        new Entry.Session(
            Sequences.first(number), ++rig.log.timeNs, open, Map.of(ID, lineage.split())));
    story.add((open ? "open " : "close ") + number);
  }

  private void log(Entry entry) {
    rig.apply(rig.log.entry(entry));
  }
}
