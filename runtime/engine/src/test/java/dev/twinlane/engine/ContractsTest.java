package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Denial;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.SymbolTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Multipliers, negative prices, splits and hours, as one replica books them. */
class ContractsTest {
  private static final Instrument FUTURE =
      new Instrument("ES", 2500, 1, new Pricing(50, 4, false), Lineage.NONE);
  private static final Instrument SPREAD =
      new Instrument("CL", 10_000, 1, new Pricing(1000, 6, true), Lineage.NONE);
  private static final Instrument SHARE = new Instrument("FB", 100, 1);
  private static final long ES_PRICE = Prices.of(4900);

  private Rig rig = new Rig(Deployment.Limits.DEFAULTS, Guards.DEFAULTS);

  @Test
  void theMultiplierCountsInAStrategysLimits() {
    describe(FUTURE);
    rig.change(Entry.Change.Action.REVISE, draft -> draft.maxPositionValue = 12_000_000);
    rig.priceSecond(ES_PRICE);

    assertThat(buy(2000, ES_PRICE)).isEqualTo(Denial.NOTIONAL);
    assertThat(buy(41, ES_PRICE)).isEqualTo(Denial.NOTIONAL);
    assertThat(buy(40, ES_PRICE)).isEqualTo(Denial.NONE);
    assertThat(buy(9, ES_PRICE)).isEqualTo(Denial.POSITION);
    assertThat(buy(8, ES_PRICE)).isEqualTo(Denial.NONE);
  }

  @Test
  void theMultiplierCountsInProfitsEvenAfterRetirement() {
    describe(FUTURE);
    rig.priceSecond(ES_PRICE);
    trade(Side.BUY, 3, ES_PRICE);
    trade(Side.SELL, 1, Prices.of(4902));
    rig.priceSecond(Prices.of(4901));

    assertThat(
            rig.<List<Long>>ask(
                c ->
                    List.of(
                        c.realizedPnl(1),
                        c.unrealizedPnl(1, c.lastPrice(1)),
                        c.dayPnl(1, c.lastPrice(1)))))
        .containsExactly(Prices.of(100), Prices.of(100), Prices.of(200));
    rig.change(Entry.Change.Action.REVISE, Draft::retire);
    Valuation value = Valuation.of(rig.replica);
    assertThat(value.longValue()).isEqualTo((double) Prices.of(490_100));
    assertThat(value.dayPnl()).isEqualTo((double) Prices.of(200));
  }

  @Test
  void underReduceOnlyAHedgeIsWorthItsContracts() {
    describe(FUTURE);
    rig.priceSecond(ES_PRICE);
    // The first symbol trades at a cent, so this is worth 500,000.
    rig.change(
        Entry.Change.Action.SET_POSITIONS,
        draft -> draft.carry(List.of(new Deployment.Carried(Rig.SYMBOL_IDS[0], 50_000_000, 100))));
    rig.apply(rig.log.entry(new Entry.ReduceOnly(Entry.Halt.ALL, true, false, "")));

    assertThat(hedge(4)).isEqualTo(Denial.REDUCE_ONLY);
    assertThat(hedge(2)).isEqualTo(Denial.NONE);
  }

  @Test
  void pricesPassThroughZero() {
    describe(SPREAD);
    rig.priceSecond(SPREAD.pricing().storeNearest(0));
    assertThat(buy(1, 110_000)).isEqualTo(Denial.PRICE_BAND);
    assertThat(buy(10_001, 0)).isEqualTo(Denial.NOTIONAL);
    trade(Side.BUY, 2, 0);
    assertThat(rig.last().isMarket()).isFalse();

    rig.priceSecond(SPREAD.pricing().storeNearest(-37.63));
    assertThat(buy(266, -37_000_000)).isEqualTo(Denial.NOTIONAL);
    trade(Side.SELL, 1, -37_630_000);
    assertThat(buy(1, -40_000_000)).isEqualTo(Denial.NONE);

    assertThat(
            rig.<List<Long>>ask(
                c ->
                    List.of(
                        c.lastPrice(1),
                        c.averagePrice(1),
                        c.openOrder(0).price(),
                        c.realizedPnl(1))))
        .containsExactly(-37_630_000L, 0L, -40_000_000L, Prices.of(-37_630));
    Valuation value = Valuation.of(rig.replica);
    assertThat(value.unrealizedPnl()).isEqualTo((double) Prices.of(-37_630));
    assertThat(value.longValue()).isEqualTo((double) Prices.of(37_630));
  }

  @Test
  void aRatioThatWasGivenUpsideDownCanBeCorrectedInItsNightAlone() {
    describe(SHARE);
    session(1, true);
    rig.priceSecond(Prices.of(40));
    trade(Side.SELL, 10, Prices.of(40));
    rig.priceSecond(Prices.of(44));
    session(1, false);

    split(1, 1, 1, 40);
    assertThat(rig.replica.holdings().get(1).quantity()).isZero();
    split(2, 1, 40, 1);
    assertThat(rig.replica.holdings().get(1))
        .isEqualTo(new Holding(Rig.SYMBOL_IDS[1], -400, -Prices.of(400), 0));

    split(3, 1, 1, 3);
    session(2, true);
    session(2, false);
    split(4, 2, 3, 1);
    assertThat(rig.replica.holdings().get(1).quantity()).isEqualTo(-9);
  }

  @Test
  void aSplitKeepsTheProfitAndCountsOnce() {
    describe(SHARE);
    session(1, true);
    rig.priceSecond(Prices.of(30));
    trade(Side.BUY, 101, Prices.of(30));
    rig.priceSecond(Prices.of(33));
    session(1, false);

    split(1, 1, 10, 1);
    split(2, 1, 3, 2);
    split(2, 1, 3, 2);

    // Half a share is left over, and closed at 22.
    assertThat(rig.replica.holdings().get(1))
        .isEqualTo(new Holding(Rig.SYMBOL_IDS[1], 151, 151 * Prices.of(20), Prices.of(1)));
    assertThat(Valuation.of(rig.replica).dayPnl()).isEqualTo((double) Prices.of(303));
    session(2, true);
    rig.priceSecond(Prices.of(23));
    assertThat(Valuation.of(rig.replica).dayPnl()).isEqualTo((double) Prices.of(151));

    split(3, 1, 5, 1);
    assertThat(rig.replica.holdings().get(1).quantity())
        .as("after a split that came late")
        .isEqualTo(151);
  }

  @Test
  void theOpenBringsASplitThatNoChangeHasAndItCountsOnce() {
    holdOvernight(100);
    split(1, 1, 3, 1);

    openAfterSplit(4);
    assertThat(rig.replica.holdings().get(1))
        .isEqualTo(new Holding(Rig.SYMBOL_IDS[1], 400, Prices.of(3000), 0));
    openAfterSplit(4);
    split(2, 1, 4, 1);
    assertThat(rig.replica.holdings().get(1).quantity()).isEqualTo(400);
    assertThat(buy(1, Prices.of(7.5))).isEqualTo(Denial.NONE);
  }

  @Test
  void theOpenLeavesASplitThatAChangeHasBrought() {
    holdOvernight(100);
    split(1, 1, 4, 1);

    openAfterSplit(4);
    assertThat(rig.replica.holdings().get(1).quantity()).isEqualTo(400);
  }

  @Test
  void aStrategyThatThrowsAtASplitHoldsItUpOnlyUntilItIsPaused() {
    holdOvernight(100);
    rig.onSplit = context -> context.position(99);
    Instrument split = SHARE.with(Lineage.NONE.at(1).with(new Lineage.Split(1, 4, 1)));
    Deployment next = rig.replica.deployment().with(describing(split));
    assertThat(rig.rehearse(next).problem()).contains("onSplit threw", "pause it");
    rig.apply(rig.log.entry(new Entry.Change(Entry.Change.Action.PAUSE, next, 1, "kim")));
    assertThat(rig.rehearse(next).problem()).isEmpty();

    revise(split);

    assertThat(rig.replica.fault()).startsWith("onSplit");
    assertThat(rig.replica.deployment().isSameAs(next)).isTrue();
    openAfterSplit(4);
    assertThat(books().quantity()).isEqualTo(400);
  }

  @Test
  void aSplitFromABackupIsInThePositionAlreadyButCanBeCorrected() {
    holdOvernight(100);
    describe(
        SHARE.with(
            Lineage.NONE.at(1).with(new Lineage.Split(1, 2, 1).with(Lineage.Reach.NOTHING))));
    assertThat(books().quantity()).isEqualTo(100);

    split(2, 1, 3, 1);
    assertThat(books().quantity()).isEqualTo(150);
  }

  @Test
  void aRenamedSymbolKeepsItsOldNameAndNoneChangesItsScale() {
    describe(SHARE.renamed("META").with(new Lineage(1, List.of("FB"), Lineage.Split.NONE, false)));
    describe(SHARE);
    assertThat(rig.<String>ask(c -> c.symbolName(c.symbol("FB")))).isEqualTo("META");

    Deployment before = rig.replica.deployment();
    Deployment finer =
        before.with(
            draft -> draft.describeSymbols(any -> Optional.of(SPREAD.with(Lineage.NONE.at(2)))));
    assertThatThrownBy(() -> finer.checkFollows(before)).hasMessageContaining("for life");
  }

  @Test
  void aBustOfAFillFromBeforeSplitsCountsInNewShares() {
    holdOvernight(100);
    Order first = rig.last();
    split(1, 1, 1, 10);
    session(2, true);
    trade(Side.BUY, 7, Prices.of(300));
    session(2, false);
    split(2, 2, 3, 1);

    bust(first);

    assertThat(books()).isEqualTo(new Holding(Rig.SYMBOL_IDS[1], 21, Prices.of(2100), 0));
    assertThat(rig.heard).endsWith("bust NEW 30 leaves=0 tag=0");
  }

  @Test
  void aBustTakesBackItsPartOfTheFractionThatASplitClosed() {
    describe(SHARE);
    session(1, true);
    rig.priceSecond(Prices.of(30));
    trade(Side.BUY, 96, Prices.of(30));
    Order large = rig.last();
    trade(Side.BUY, 7, Prices.of(30));
    rig.priceSecond(Prices.of(33));
    session(1, false);
    split(1, 1, 1, 10);

    bust(rig.last());
    assertThat(books().quantity()).isEqualTo(9);
    split(2, 1, 1, 1);
    assertThat(books()).isEqualTo(new Holding(Rig.SYMBOL_IDS[1], 96, Prices.of(2880), 0));
    split(3, 1, 1, 10);
    bust(large);
    assertThat(books()).isEqualTo(new Holding(Rig.SYMBOL_IDS[1], 0, 0, 0));
  }

  @Test
  void fillsThatWereMissedOverASplitAreHeardInNewShares() {
    describe(SHARE);
    session(1, true);
    rig.priceSecond(Prices.of(30));
    assertThat(buy(25, Prices.of(30))).isEqualTo(Denial.NONE);
    Order order = rig.last();
    rig.report(Report.Type.ACCEPTED, order);
    rig.tick(context -> context.position(99));
    rig.fill(order, 6, 19);
    rig.fill(order, 16, 3);
    rig.fill(order, 3, 0);
    session(1, false);
    for (int oldShares : List.of(1000, 10)) {
      Lineage lineage = Lineage.NONE.at(1).with(new Lineage.Split(1, 1, oldShares));
      revise(SHARE.with(lineage));
    }
    rig.heard.clear();

    rig.change(Entry.Change.Action.RESUME, draft -> {});
    session(2, true);

    assertThat(rig.heard)
        .startsWith("fill NEW 2 leaves=1 tag=0", "cancelled NEW 0 leaves=0 tag=0", "close true");
  }

  @Test
  void aSplitConvertsLimitsInSharesUntilTheyAreSetAnew() {
    holdOvernight(100);
    limitShares(200, 300);
    split(1, 1, 1, 10);
    session(2, true);

    assertThat(buy(21, Prices.of(300))).isEqualTo(Denial.QUANTITY);
    assertThat(buy(20, Prices.of(300))).isEqualTo(Denial.NONE);
    assertThat(buy(1, Prices.of(300))).isEqualTo(Denial.POSITION);
    assertThat(rig.<Denial>ask(context -> context.buy(0, 200, 100).denial()))
        .isEqualTo(Denial.NONE);

    limitShares(200, 60);
    assertThat(buy(21, Prices.of(300))).isEqualTo(Denial.QUANTITY);
    assertThat(buy(20, Prices.of(300))).isEqualTo(Denial.NONE);
  }

  @Test
  void aCorrectedSplitStartsFromThePricesAndLegsAsTheyWere() {
    describe(SHARE);
    session(1, true);
    rig.priceSecond(150);
    rig.tick(context -> context.order(Side.BUY, 1, 10, 150).add(Side.SELL, 0, 10, 100).send());
    rig.intents.forEach(leg -> rig.report(Report.Type.ACCEPTED, leg));
    rig.fill(rig.intents.get(0), 10, 0);
    rig.report(Report.Type.CANCELLED, rig.last());
    session(1, false);

    split(1, 1, 100, 1);
    split(2, 1, 1, 40);
    split(3, 1, 2, 1);

    assertThat(rig.replica.ledger().prices.last(1)).isEqualTo(75);
    var leg = rig.replica.ledger().groups().list().get(0).legs().get(0);
    assertThat(List.of(leg.shares(), leg.filled())).containsOnly(20L);
  }

  @Test
  void aClosedFractionComesBackAfterAChangeOfLanesAndPositionsThatLeaveItAlone() {
    holdOvernight(105);
    split(1, 1, 1, 10);
    rig.changeLanes();
    rig.change(
        Entry.Change.Action.SET_POSITIONS,
        draft ->
            draft.carry(List.of(new Deployment.Carried(Rig.SYMBOL_IDS[1], 10, Prices.of(300)))));

    split(2, 1, 10, 1);

    assertThat(books()).isEqualTo(new Holding(Rig.SYMBOL_IDS[1], 1050, Prices.of(3150), 0));
  }

  @Test
  void aStrategyThatHasLeftItsLaneGetsNoFractionBack() {
    holdOvernight(140);
    split(1, 1, 1, 50);
    rig.apply(rig.log.entry(new LaneChange.Left(Rig.STRATEGY, 1, 9, "ann")));
    rig.change(Entry.Change.Action.REVISE, Draft::retire);

    openAfterSplit(50);

    assertThat(books()).isEqualTo(new Holding(Rig.SYMBOL_IDS[1], 0, 0, 0));
  }

  @Test
  void undoingASplitThatConvertedNoLimitConvertsNone() {
    rig = new Rig(Deployment.Limits.DEFAULTS, Guards.DEFAULTS, Rig.SYMBOL_IDS, 3);
    holdOvernight(100);
    limitShares(200, 300);
    split(1, 1, 1, 10);
    rig.apply(rig.log.entry(new Entry.Rules(Entry.Rules.LATEST, 0)));

    split(2, 1, 1, 5);
    split(3, 1, 1, 1);

    session(2, true);
    assertThat(buy(201, Prices.of(30))).isEqualTo(Denial.QUANTITY);
    assertThat(buy(200, Prices.of(30))).isEqualTo(Denial.NONE);
  }

  @Test
  void undoingASplitLeavesALimitThatWasGivenSince() {
    holdOvernight(100);
    limitShares(200, 300);
    split(1, 1, 1, 10);
    limitShares(200, 250);

    split(2, 1, 1, 1);

    session(2, true);
    assertThat(buy(201, Prices.of(30))).isEqualTo(Denial.QUANTITY);
    assertThat(buy(151, Prices.of(30))).isEqualTo(Denial.POSITION);
    assertThat(buy(150, Prices.of(30))).isEqualTo(Denial.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSplitConvertsALimitThatWasGivenAfterAnotherWasUndone(boolean restores) throws Exception {
    holdOvernight(100);
    split(1, 1, 2, 1);
    split(2, 1, 1, 1);
    limitShares(200, 300);

    if (restores) {
      Lineage real = Lineage.NONE.at(3).with(new Lineage.Split(1, 1, 10));
      rig.restore(SymbolTable.EMPTY.plus(Rig.SYMBOL_IDS[1], SHARE.with(real)));
    } else {
      split(3, 1, 1, 10);
    }

    assertThat(rig.replica.ledger().splits.limits.maxOrderQuantity(1)).isEqualTo(20);
    assertThat(rig.replica.ledger().splits.limits.maxPosition(1)).isEqualTo(30);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSplitCancelsItsSymbolsOrderForTheAuctionWhoseFillIsInNewShares(boolean withTheOpen) {
    holdOvernight(100);
    rig.tick(context -> context.order(Side.BUY, 0, 5, 100).atOpen().send());
    rig.report(Report.Type.ACCEPTED, rig.last());
    rig.tick(context -> context.order(Side.BUY, 1, 80, Prices.of(30)).atOpen().send());
    Order atDawn = rig.last();
    rig.report(Report.Type.ACCEPTED, atDawn);
    int sent = rig.intents.size();

    if (!withTheOpen) {
      split(1, 1, 2, 1);
    }
    openAfterSplit(2);
    rig.clock(rig.replica.timeNs() + 1);
    rig.fill(atDawn, 80, 0);

    assertThat(rig.intents.subList(sent, rig.intents.size()))
        .map(intent -> intent.kind + " " + intent.rootId)
        .containsExactly("CANCEL " + atDawn.id);
    assertThat(books().quantity()).isEqualTo(280);
  }

  @Test
  void aRepeatedSettingDoesNotUndoTheNightsSplit() {
    holdOvernight(100);
    var typed = List.of(new Deployment.Carried(Rig.SYMBOL_IDS[1], 70, Prices.of(30)));
    rig.change(Entry.Change.Action.SET_POSITIONS, draft -> draft.carry(typed));
    split(1, 1, 2, 1);

    rig.change(Entry.Change.Action.SET_POSITIONS, draft -> draft.carry(typed));

    assertThat(books().quantity()).isEqualTo(140);
  }

  @Test
  void aRestoreKeepsLimitsAsSplitsBeforeAndAfterItsSnapshotLeftThem() throws Exception {
    holdOvernight(100);
    limitShares(200, 300);
    split(1, 1, 1, 2);
    session(2, true);
    Lineage later = Lineage.NONE.at(2).with(new Lineage.Split(2, 1, 5));

    rig.restore(SymbolTable.EMPTY.plus(Rig.SYMBOL_IDS[1], SHARE.with(later)));

    rig.priceSecond(Prices.of(300));
    assertThat(buy(21, Prices.of(300))).isEqualTo(Denial.QUANTITY);
    assertThat(buy(20, Prices.of(300))).isEqualTo(Denial.NONE);
  }

  @Test
  void aRestoreThatUndoesASplitLeavesALimitThatWasGivenSince() throws Exception {
    holdOvernight(100);
    limitShares(200, 300);
    split(1, 1, 1, 10);
    limitShares(200, 250);
    Lineage undone = Lineage.NONE.at(2).with(new Lineage.Split(1, 1, 1));

    rig.restore(SymbolTable.EMPTY.plus(Rig.SYMBOL_IDS[1], SHARE.with(undone)));

    assertThat(rig.replica.ledger().splits.limits.maxOrderQuantity(1)).isEqualTo(200);
    assertThat(rig.replica.ledger().splits.limits.maxPosition(1)).isEqualTo(250);
  }

  @Test
  void aBustAfterAChangeOfLanesCountsOnceAndForTheSuccessorAlone() {
    holdOvernight(100);
    split(1, 1, 2, 1);
    rig.apply(rig.log.entry(new LaneChange.Left(Rig.STRATEGY, 1, 9, "ann")));
    bust(rig.last());
    byte[] record = rig.log.records.get(rig.log.records.size() - 1);
    assertThat(books().quantity()).isEqualTo(200);

    rig.changeLanes();
    var late =
        new LaneChange.LateReport(
            Rig.STRATEGY, 1, Arrays.copyOfRange(record, Records.body(0), record.length));
    rig.apply(rig.log.entry(late));
    rig.apply(rig.log.entry(late));

    assertThat(books()).isEqualTo(new Holding(Rig.SYMBOL_IDS[1], 0, 0, 0));
    assertThat(rig.heard).containsOnlyOnce("bust NEW 200 leaves=0 tag=0");
    assertThat(rig.replica.contradiction()).isEmpty();
  }

  @Test
  void theOpenBooksASplitThoughAnOrderWaits() {
    holdOvernight(100);
    assertThat(buy(3, Prices.of(30))).isEqualTo(Denial.NONE);
    Order waiting = rig.last();

    openAfterSplit(4);

    assertThat(rig.replica.fault()).isEmpty();
    assertThat(books().quantity()).isEqualTo(400);
    rig.report(Report.Type.ACCEPTED, waiting);
    rig.fill(waiting, 1, 2);
    assertThat(books()).isEqualTo(new Holding(Rig.SYMBOL_IDS[1], 404, Prices.of(3030), 0));
    rig.clock(rig.replica.timeNs() + 1);
    assertThat(rig.last().kind).isEqualTo(Order.Kind.CANCEL);
  }

  private void limitShares(long quantity, long position) {
    rig.change(
        Entry.Change.Action.REVISE,
        draft -> draft.limits = new Deployment.Limits(500_000_000, quantity, position, 1024, 1024));
  }

  private void bust(Order order) {
    rig.apply(rig.log.report(Report.Type.BUSTED, order, rig.replica.epoch(), order.quantity, 0));
  }

  private Holding books() {
    return rig.replica.holdings().get(1);
  }

  private void holdOvernight(long shares) {
    describe(SHARE);
    session(1, true);
    rig.priceSecond(Prices.of(30));
    trade(Side.BUY, shares, Prices.of(30));
    session(1, false);
  }

  private void openAfterSplit(long newShares) {
    var splits = Map.of(Rig.SYMBOL_IDS[1], new Lineage.Split(1, newShares, 1));
    rig.apply(
        rig.log.entry(new Entry.Session(Sequences.first(2), rig.replica.timeNs(), true, splits)));
  }

  private void split(int revision, int day, long newShares, long oldShares) {
    describe(
        SHARE.with(Lineage.NONE.at(revision).with(new Lineage.Split(day, newShares, oldShares))));
  }

  private void session(int day, boolean open) {
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(day), rig.replica.timeNs(), open)));
  }

  private void describe(Instrument second) {
    revise(second);
    assertThat(rig.replica.fault()).isEmpty();
  }

  private void revise(Instrument second) {
    rig.change(Entry.Change.Action.REVISE, describing(second));
  }

  private static Consumer<Draft> describing(Instrument second) {
    return draft ->
        draft.describeSymbols(
            symbol -> Optional.of(second).filter(any -> symbol == Rig.SYMBOL_IDS[1]));
  }

  private Denial buy(long quantity, long price) {
    return rig.ask(context -> context.buy(1, quantity, price).denial());
  }

  private Denial hedge(long quantity) {
    return rig.ask(
        context -> context.order(Side.SELL, 1, quantity, ES_PRICE).mustSend().send().denial());
  }

  private void trade(Side side, long quantity, long price) {
    assertThat(rig.<Denial>ask(context -> context.order(side, 1, quantity, price).send().denial()))
        .isEqualTo(Denial.NONE);
    rig.report(Report.Type.ACCEPTED, rig.last());
    rig.fill(rig.last(), quantity, 0);
  }
}
