package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.twinlane.api.Side;
import dev.twinlane.api.Ticket;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.engine.orders.Verdict.Fate;
import dev.twinlane.fakes.KnownBug;
import dev.twinlane.wire.AccountCode;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Plays one replica against a broker that keeps named accounts. Opening auctions match before the
 * open, and the settings give profiles other accounts.
 */
class FirmsDaysTest {
  private static final int ID = Rig.SYMBOL_IDS[1];
  private static final List<String> NAMES = List.of("", "HOUSE", "PAIRS");

  private final Rig rig = new Rig();
  private final List<String> story = new ArrayList<>();
  private final Map<String, Long> broker = new TreeMap<>();
  private final Map<Long, String> sentTo = new HashMap<>();

  /** The account of the profiles 0 and 1. */
  private final String[] settings = {"HOUSE", "PAIRS"};

  private Lineage lineage = Lineage.NONE;
  private long price = 1_024_000;
  private long flattens;
  private int day = 1;

  @BeforeEach
  void openTheFirstDay() {
    describe();
    session(true);
    rig.priceSecond(price);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("twinlane.seeds", 300));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theBooksAgreeWithTheBrokerOverDays(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int night = 0; night < 3; night++) {
      Order resting = accept(order(random.nextInt(2), random.nextInt(1, 30), ticket -> ticket));
      if (random.nextBoolean()) {
        settings[random.nextInt(2)] = NAMES.get(random.nextInt(NAMES.size()));
      }
      trade(random.nextInt(2), -random.nextInt(1, 30));
      fill(resting);
      session(false);
      if (random.nextInt(4) == 0) {
        rig.changeLanes();
        rig.clock(++rig.log.timeNs);
      }
      passTheNight(random);
    }
    flatten(List.of());
    boolean reachable = broker.keySet().stream().allMatch(List.of(settings)::contains);
    assertThat(fate()).as("%s", story).isEqualTo(reachable ? Fate.FLAT : Fate.ACCOUNT_UNKNOWN);
    assertThat(broker.isEmpty()).as("%s", story).isEqualTo(reachable);
    assertThat(rig.replica.holding(1).quantity()).isEqualTo(sum());
  }

  /** The auction sets a new price, and only what was held overnight gains or loses by it. */
  private void passTheNight(SplittableRandom random) {
    double closedDaysPnl = dayPnl();
    int splitAt = random.nextInt(4);
    if (splitAt < 3) {
      broker.replaceAll((account, shares) -> 2 * shares);
      lineage = lineage.with(new Lineage.Split(day, 2, 1));
      price /= 2;
      story.add("split " + splitAt);
    }
    if (splitAt == 0) {
      describe();
    }
    long began = sum();
    long gap = random.nextBoolean() ? -8_000 : 8_000;
    price += gap;
    for (int left = random.nextInt(3); left > 0; left--) {
      int shares = random.nextInt(1, 50) * (random.nextBoolean() ? 1 : -1);
      fill(accept(order(random.nextInt(2), shares, Ticket::atOpen)));
    }
    if (splitAt == 1) {
      describe();
    }
    if (splitAt != 2 && began != 0 && random.nextBoolean()) {
      set(began, price - gap + day);
    }
    assertThat(dayPnl()).as("%s", story).isEqualTo(closedDaysPnl);
    day++;
    session(true);
    describe();
    rig.priceSecond(price);
    if (began != 0 && random.nextBoolean()) {
      set(began, price - gap - day);
    }
    assertThat(rig.replica.fault()).as("%s", story).isEmpty();
    assertThat(rig.replica.holding(1).quantity()).as("%s", story).isEqualTo(sum());
    assertThat(rig.replica.ledger().positions.startShares(1)).as("%s", story).isEqualTo(began);
    assertThat(dayPnl()).as("%s", story).isEqualTo((double) (began * gap));
  }

  @ParameterizedTest
  @CsvSource({"101, 101, 3, 2", "101, -51, 3, 2", "9, -10, 1, 10", "19, 19, 1, 10", "7, -7, 5, 4"})
  void anUnevenSplitRoundsEachAccountAlsoIfItIsACorrection(
      long house, long pairs, int newShares, int oldShares) {
    trade(0, house);
    trade(1, pairs);
    session(false);
    lineage = lineage.with(new Lineage.Split(day, 1, 4));
    describe();
    lineage = lineage.with(new Lineage.Split(day, newShares, oldShares));
    describe();
    broker.replaceAll((account, shares) -> shares * newShares / oldShares);
    broker.values().removeIf(shares -> shares == 0);
    assertThat(rig.replica.holding(1).quantity()).isEqualTo(sum());
    assertThat(dayPnl()).isCloseTo(0, within(1000.0));

    day++;
    session(true);
    rig.priceSecond(price * oldShares / newShares);
    flatten(List.of());
    assertThat(fate()).isEqualTo(Fate.FLAT);
    assertThat(broker).isEmpty();
  }

  @Test
  void roundedSumsOfALateSplitScaleNoLargerAccount() {
    trade(0, 1010);
    trade(1, -909);
    session(false);
    broker.replaceAll((account, shares) -> shares * 3 / 2);
    price = price * 2 / 3 / 100 * 100;
    rig.change(
        Action.SPLIT_POSITIONS,
        draft -> draft.carry(List.of(new Deployment.Carried(ID, sum(), price))));
    day++;
    session(true);
    rig.priceSecond(price);

    flatten(List.of());
    assertThat(fate()).isEqualTo(Fate.ACCOUNT_UNKNOWN);
    flatten(List.of(new ManualEntry.Held(0, ID, 1, -1363)));
    assertThat(fate()).isEqualTo(Fate.FLAT);
    assertThat(broker).isEmpty();
  }

  @Test
  void aStrategyStaysInItsLaneBetweenItsAuctionAndTheOpen() {
    session(false);
    fill(accept(order(0, 50, Ticket::atOpen)));
    assertThat(new CarriedState(rig.replica).obstacle()).contains("opening auction");
    day++;
    session(true);
    assertThat(new CarriedState(rig.replica).obstacle()).isEmpty();
  }

  @Test
  void accountsThatTheBrokerMayHaveEvenedAreClosedOnlyOnTheOperatorsWord() {
    trade(1, 100);
    trade(0, -100);
    session(false);
    broker.clear();
    set(0, price);
    day++;
    session(true);
    trade(0, 150);

    flatten(List.of());
    assertThat(fate()).isEqualTo(Fate.ACCOUNT_UNKNOWN);
    assertThat(broker).isEqualTo(Map.of("HOUSE", 100L));
    flatten(List.of(ManualEntry.Held.rest(0, 0)));
    assertThat(fate()).isEqualTo(Fate.FLAT);
    assertThat(broker).isEmpty();
  }

  @Test
  void sharesInAFormerAccountWaitForAProfileThatReachesIt() {
    trade(0, 100);
    settings[0] = "PAIRS";
    trade(0, 30);

    flatten(List.of());
    assertThat(fate()).isEqualTo(Fate.ACCOUNT_UNKNOWN);
    assertThat(broker).isEqualTo(Map.of("HOUSE", 100L));
    settings[1] = "HOUSE";
    flatten(List.of());
    assertThat(fate()).isEqualTo(Fate.FLAT);
    assertThat(broker).isEmpty();
  }

  /** The desk cannot tell how such a dialect writes an account, so its flatten names none. */
  @Test
  @ExpectedToFail(
      value = "DK2: under a firm's own dialect, only a fill shows a change of account",
      withExceptions = KnownBug.class)
  void aFlattenUnderAnOwnDialectSendsNothingToANewAccount() {
    trade(0, 100);
    settings[0] = "PAIRS";

    var request = new ManualEntry.Request(Rig.STRATEGY, "kim", "why", rig.replica.timeNs(), 1, 0);
    log(new ManualEntry.Flatten(request, 30, 500));
    KnownBug.costs("shares sold", rig.outbox().stream().mapToLong(one -> one.quantity).sum(), 100);
  }

  @Test
  void anOperatorCanSayThatTheBrokerHasMovedAFormerAccount() {
    trade(0, 100);
    settings[0] = "PAIRS";
    broker.put("PAIRS", broker.remove("HOUSE"));

    flatten(List.of(ManualEntry.Held.rest(0, 0)));
    assertThat(fate()).isEqualTo(Fate.FLAT);
    assertThat(broker).isEmpty();
  }

  private void trade(int profile, long shares) {
    fill(accept(order(profile, shares, ticket -> ticket)));
  }

  private Order order(int profile, long shares, UnaryOperator<Ticket> terms) {
    int before = rig.intents.size();
    rig.tick(
        context -> {
          Ticket ticket =
              context.order(shares > 0 ? Side.BUY : Side.SELL, 1, Math.abs(shares), price);
          terms.apply(profile == 0 ? ticket : ticket.profile(profile)).send();
        });
    assertThat(rig.intents).as("%s", rig.replica.denials()).hasSize(before + 1);
    return rig.last();
  }

  /** The venue's own name for the account is not the one that was sent. */
  private Order accept(Order order) {
    String account = settings[order.profile];
    sentTo.put(order.id, account);
    String sent =
        "8=FIX.4.4|35=D|11=7|%s55=FB|10=001|"
            .formatted(account.isEmpty() ? "" : "1=" + account + "|");
    rig.log.details = new Report.Details("", "", "U17", "", "", "", sent, "");
    rig.report(Report.Type.ACCEPTED, order);
    rig.log.details = Report.Details.NONE;
    return order;
  }

  private void fill(Order order) {
    rig.fill(order, order.quantity, 0);
    broker.merge(sentTo.get(order.id), order.side.sign() * order.quantity, Long::sum);
    broker.values().removeIf(shares -> shares == 0);
    story.add(order.side + " " + order.quantity + " in " + sentTo.get(order.id));
  }

  private void flatten(List<ManualEntry.Held> stated) {
    var request =
        new ManualEntry.Request(Rig.STRATEGY, "kim", "why", rig.replica.timeNs(), ++flattens, 0);
    int accounts = settings[0].equals(settings[1]) ? 1 : 2;
    List<AccountCode> codes =
        List.of(
            new AccountCode(0, 0, AccountCode.of(settings[0])),
            new AccountCode(0, 1, AccountCode.of(settings[1])));
    List<ManualEntry.Account> own = List.of(new ManualEntry.Account(0, 1, 1));
    log(
        new ManualEntry.Flatten(
            request, 30, 500, own.subList(0, accounts - 1), stated, codes.subList(0, accounts)));
    while (fate() == Fate.CLOSING) {
      for (Order order : rig.outbox()) {
        assertThat(-order.side.sign() * broker.getOrDefault(settings[order.profile], 0L))
            .as("%s", story)
            .isGreaterThanOrEqualTo(order.quantity);
        fill(accept(order));
      }
      rig.clock(rig.replica.timeNs() + 60_000_000);
    }
  }

  private Fate fate() {
    return rig.replica.ledger().manual.result(flattens).orElseThrow().verdict().fate();
  }

  private void set(long shares, long at) {
    story.add("set " + shares);
    rig.change(
        Action.CORRECT_POSITIONS,
        draft -> draft.carry(List.of(new Deployment.Carried(ID, shares, at))));
  }

  private double dayPnl() {
    return Valuation.of(rig.replica).dayPnl();
  }

  private long sum() {
    return broker.values().stream().mapToLong(Long::longValue).sum();
  }

  private void describe() {
    lineage = lineage.at(lineage.revision() + 1);
    var terms = new Instrument("FB", 100, 1, Pricing.USUAL, lineage);
    rig.change(
        Action.REVISE,
        draft -> draft.describeSymbols(symbol -> Optional.of(terms).filter(any -> symbol == ID)));
  }

  private void session(boolean open) {
    log(
        new Entry.Session(
            Sequences.first(day),
            ++rig.log.timeNs,
            open,
            open ? Map.of(ID, lineage.split()) : Map.of()));
    story.add((open ? "open " : "close ") + day);
  }

  private void log(Entry entry) {
    rig.apply(rig.log.entry(entry));
  }
}
