package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Receipt;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.io.BadInputException;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Deployment.Carried;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Ticks;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Positions, cost and profit in one symbol, and the rules that they follow. */
class BooksTest implements Replayer.Listener {
  private static final int SYMBOL = 70;
  private static final long COIN = 100_000_000;

  private final TestLog log = new TestLog();
  private final List<Order> intents = new ArrayList<>();
  private final List<Denial> denials = new ArrayList<>();
  private final List<Long> opens = new ArrayList<>();
  private Consumer<Context> onTick = context -> {};
  private Deployment deployment =
      TestLog.deployment(
          0,
          new Deployment.Limits(1, Ticks.MAX_SIZE, Long.MAX_VALUE / 4, 64, 64)
              .with(Guards.DEFAULTS.withNotional(Guards.MOST_NOTIONAL).withBand(Guards.MOST_BPS)),
          SYMBOL);
  private Replica replica = Replica.start(deployment, 1, new Trader());
  private Replayer replayer = new Replayer(List.of(replica), this);

  private final class Trader implements Strategy {
    @Override
    public void onOpen(Context context) {
      opens.addAll(List.of(context.timeNs(), context.openTimeNs()));
      context.buy(0, 11, 1);
    }

    @Override
    public void onTick(Context context, Tick tick) {
      onTick.accept(context);
    }
  }

  @Test
  void aStrategyDeployedDuringTheDayOpensAtThePresent() {
    apply(new Entry.Rules(1, 9_000));
    apply(new Entry.Session(Sequences.first(1), 500, true));

    assertThat(opens).containsExactly(9_000L, 500L);
    assertThat(intents.get(0).causeTimeNs).isEqualTo(9_000);
  }

  @Test
  void correctingAPositionBooksNoProfit() {
    adopt();
    open(1);
    trade(100, 60);
    setPositions(100, 5);
    setPositions(100, 50);
    assertBooks(200, 11_000, 0);
    setPositions(0, 0);
    assertBooks(100, 6_000, 0);
    assertThat(replica.positions()).containsEntry(SYMBOL, 100L);
  }

  @Test
  void correctingAPriceGivesTheBooksThatTheRightPriceWouldHave() {
    adopt();
    open(1);
    setPositions(100, 5);
    trade(100, 60);
    trade(-100, 70);
    setPositions(100, 50);

    assertBooks(100, 5_500, 1_500);
  }

  @Test
  void theTrueBookOfTheSecondDayStaysAsItIs() {
    adopt();
    open(1);
    trade(300, 50);
    trade(-40, 55);
    open(2);
    trade(10, 55);
    setPositions(260, 50);

    assertBooks(270, 13_550, 200);
    assertThat(Valuation.of(replica).dayPnl()).isZero();
    assertThat(replica.positions()).containsEntry(SYMBOL, 270L);
  }

  @Test
  void positionsSetAtNightAreThoseOfTheDayToComeEvenIfTheyWereTypedBefore() {
    adopt();
    open(1);
    setPositions(100, 50);
    trade(160, 50);
    apply(new Entry.Session(Sequences.first(1), 0, false));
    setPositions(100, 50);
    assertBooks(100, 5_000, 0);

    open(2);
    trade(5, 50);
    change(Entry.Change.Action.REVISE, draft -> draft.parameters.put("other", "1"));
    assertBooks(105, 5_250, 0);
  }

  @Test
  void anOrderWhoseCostWouldOverflowIsDenied() {
    adopt();
    for (int i = 0; i < 10; i++) {
      trade(10 * COIN, Prices.of(100_000));
    }
    trade(-5 * COIN, Prices.of(100_100));

    assertThat(denials).containsExactly(Denial.COST);
    assertBooks(85 * COIN, 85 * COIN * Prices.of(100_000), 5 * COIN * Prices.of(100));
  }

  @Test
  void aPositionIsValuedRightWhenItsWorthPassesALong() {
    adopt();
    trade(10 * COIN, Prices.of(100_000));
    onTick = context -> {};
    replayer.apply(log.tick(TickKind.TRADE, SYMBOL, Prices.of(2_000_000), 1), 0);

    assertThat(Valuation.of(replica).longValue()).isEqualTo(2e19);
    assertThat(replica.holdings().get(0).pnl(Prices.of(2_000_000)))
        .isEqualTo("19000000000000000000");
  }

  @Test
  void aFillThatOverflowsFaultsTheStrategy() {
    adopt();
    send(10 * COIN, Prices.of(100_000));
    Order order = intents.get(0);
    replayer.apply(log.report(Report.Type.ACCEPTED, order, 0, 0, order.quantity), 0);
    order.price = Prices.of(1_000_000);
    replayer.apply(log.report(Report.Type.FILL, order, 0, order.quantity, 0), 0);

    assertThat(replica.fault()).contains("a cost or profit is out of range");
    assertThat(replica.holdings().get(0).quantity()).isEqualTo(10 * COIN);
  }

  @Test
  void theCostOfLargePositionsIsExact() {
    adopt();
    Random random = new Random(1);
    BigInteger cost = BigInteger.ZERO;
    long held = 0;
    for (int i = 0; i < 500; i++) {
      log.timeNs += 10_000_000;
      long price = 1L + random.nextInt(1_000_000);
      long shares = 1 + random.nextLong(Ticks.MAX_SIZE);
      boolean sells = held > shares && random.nextInt(3) == 0;
      trade(sells ? -shares : shares, price);
      BigInteger moved =
          BigInteger.valueOf(shares).multiply(sells ? cost : BigInteger.valueOf(price));
      cost = sells ? cost.subtract(moved.divide(BigInteger.valueOf(held))) : cost.add(moved);
      held += sells ? -shares : shares;
      assertThat(replica.holdings().get(0).cost()).isEqualTo(cost.longValueExact());
    }
  }

  @Test
  void untilTheRulesAreLoggedPositionsAreSetAsTheFirstReleaseDid() {
    open(1);
    trade(100, 60);
    change(Entry.Change.Action.REVISE, draft -> draft.carry(List.of(new Carried(SYMBOL, 100, 5))));
    change(Entry.Change.Action.REVISE, draft -> draft.carry(List.of(new Carried(SYMBOL, 100, 50))));
    assertBooks(200, 8_250, -2_750);

    adopt();
    assertThat(replica.positions()).containsEntry(SYMBOL, 100L);
    assertThat(rehearseSetting()).contains("set positions after the close");
    open(2);
    assertThat(rehearseSetting()).isEmpty();
  }

  @Test
  void aTwinFromASnapshotOfTheFirstReleaseAgreesUnderTheNewRules() {
    open(1);
    trade(100, 60);
    Memory old = new Memory(Ledger.tailOffset(deployment));
    for (long at = 0; at < old.bytes(); at += Long.BYTES) {
      old.putLong(at, replica.memory().getLong(at));
    }
    Replica twin = Replica.resume(deployment, replica.position(), new Trader(), old);
    assertThat(twin.hash()).isEqualTo(replica.hash());

    replayer = new Replayer(List.of(replica), this);
    int seen = log.records.size();
    adopt();
    Replayer twins = new Replayer(List.of(twin), new Replayer.Listener() {});
    log.records.stream().skip(seen).forEach(bytes -> twins.apply(new UnsafeBuffer(bytes), 0));
    assertThat(twin.hash()).isEqualTo(replica.hash());

    setPositions(7, 60);
    assertBooks(107, 6_420, 0);
  }

  private String rehearseSetting() {
    return replica
        .rehearse(
            Entry.Change.Action.SET_POSITIONS, deployment, new Artifacts(Trader::new, Map.of()))
        .problem();
  }

  private void assertBooks(long held, long cost, long realized) {
    assertThat(replica.fault()).isEmpty();
    assertThat(replica.holdings()).containsExactly(new Holding(SYMBOL, held, cost, realized));
  }

  private void adopt() {
    apply(new Entry.Rules(1, 0));
  }

  private void open(int day) {
    apply(new Entry.Session(Sequences.first(day), 0, true));
  }

  private void send(long shares, long price) {
    intents.clear();
    onTick =
        context -> {
          Side side = shares > 0 ? Side.BUY : Side.SELL;
          Receipt receipt = context.order(side, 0, Math.abs(shares), price).send();
          if (!receipt.isSaved()) {
            denials.add(receipt.denial());
          }
        };
    replayer.apply(log.tick(TickKind.TRADE, SYMBOL, price, 1), 0);
  }

  private void trade(long shares, long price) {
    send(shares, price);
    for (Order order : List.copyOf(intents)) {
      replayer.apply(log.report(Report.Type.ACCEPTED, order, 0, 0, order.quantity), 0);
      replayer.apply(log.report(Report.Type.FILL, order, 0, order.quantity, 0), 0);
    }
  }

  private void setPositions(long shares, long price) {
    List<Carried> typed = shares == 0 ? List.of() : List.of(new Carried(SYMBOL, shares, price));
    change(Entry.Change.Action.SET_POSITIONS, draft -> draft.carry(typed));
  }

  private void change(Entry.Change.Action action, Consumer<Draft> edit) {
    deployment = deployment.with(edit);
    apply(new Entry.Change(action, deployment, 1, "ann"));
    replica = replica.revise(new Artifacts(Trader::new, Map.of()));
    replayer = new Replayer(List.of(replica), this);
  }

  private void apply(Entry entry) {
    replayer.apply(log.entry(entry), 0);
  }

  @Override
  public void onIntent(Replica source, Order order) {
    intents.add(Rig.copy(order));
  }

  @Test
  void aReplicaRefusesRulesThatItDoesNotKnow() {
    Rig rig = new Rig();
    Entry later = new Entry.Rules(Entry.Rules.LATEST + 1, 0, "9.1.0");

    assertThatThrownBy(() -> rig.apply(rig.log.entry(later)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("install release 9.1.0 or later");

    rig.replica.ledger().fields.set(ReplicaFields.Field.RULES, Entry.Rules.LATEST + 1);
    assertThatThrownBy(
            () ->
                Replica.resume(
                    rig.replica.deployment(),
                    1,
                    new Strategy() {},
                    Map.of(),
                    rig.replica.ledger().memory))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("install a later release");
  }
}
