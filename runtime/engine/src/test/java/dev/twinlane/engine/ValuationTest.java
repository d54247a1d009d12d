package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ValuationTest {
  private Rig rig = new Rig();

  @Test
  void longAndShortPositionsAreValuedAtTheirMarks() {
    rig.priceSecond(2_000);
    trade(Side.BUY, 0, 100, 1_000);
    trade(Side.SELL, 0, 40, 1_100);
    trade(Side.SELL, 1, 10, 2_000);
    rig.buy(5);
    rig.tick(context -> {});
    rig.apply(rig.log.ticks(List.of(quote(0, 1_200), quote(1, 2_050))));

    assertThat(Valuation.of(rig.replica))
        .isEqualTo(
            new Valuation(
                Rig.STRATEGY,
                1,
                50,
                72_000,
                20_500,
                4_000,
                12_000 - 500,
                15_500,
                0,
                0,
                0,
                List.of()));
  }

  @Test
  void aPositionWithNoMarkIsValuedAtCostAndCounted() {
    trade(Side.BUY, 1, 10, 2_000);

    assertThat(Valuation.of(rig.replica))
        .isEqualTo(new Valuation(Rig.STRATEGY, 0, 10, 20_000, 0, 0, 0, 0, 1, 0, 0, List.of()));
  }

  @Test
  void aDaysProfitCountsFromTheLastPriceBeforeItsOpen() {
    rig.apply(rig.log.entry(new Entry.Session(0, 1, true)));
    trade(Side.BUY, 0, 10, 90);
    assertThat(Valuation.of(rig.replica).dayPnl()).as("at the rig's price of 100").isEqualTo(100);

    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(2), 2, true)));
    assertThat(Valuation.of(rig.replica).dayPnl()).isZero();
    trade(Side.SELL, 0, 4, 103);
    assertThat(rig.<Long>ask(context -> context.dayPnl(0, 105))).isEqualTo(4 * 3 + 6 * 5);
    assertThat(rig.<Long>ask(context -> context.position(0))).isEqualTo(6);
  }

  @Test
  void aPositionInADelistedSymbolHasNoLiveMark() {
    rig.priceSecond(2_000);
    trade(Side.BUY, 1, 10, 2_000);
    Lineage delisted = new Lineage(1, List.of(), Lineage.Split.NONE, true);
    rig.change(
        Entry.Change.Action.REVISE,
        draft ->
            draft.describeSymbols(
                id -> Optional.of(new Instrument("S" + id, 1, 1, Pricing.USUAL, delisted))));

    assertThat(Valuation.of(rig.replica).unpriced()).isOne();
  }

  @Test
  void aRetiredStrategysDayGoesByThePricesThatItsLaneLogsForIt() {
    rig.apply(rig.log.entry(new Entry.Session(0, 1, true)));
    trade(Side.BUY, 0, 10, 100);
    rig.change(Entry.Change.Action.REVISE, Draft::retire);
    mark(1, 70);
    assertThat(Valuation.of(rig.replica).dayPnl()).isEqualTo(-300);

    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(2), 2, true)));
    mark(2, 65);
    mark(1, 99);
    assertThat(Valuation.of(rig.replica).dayPnl()).isEqualTo(-50);
  }

  @Test
  void aStubQuoteThatEndsADayIsNoLossOnTheNext() {
    rig.priceSecond(2_000);
    trade(Side.SELL, 1, 10, 2_000);
    rig.market(TickKind.ASK, 1, 2_001, 300);
    rig.market(TickKind.BID, 1, 1, 300);
    assertThat(Valuation.of(rig.replica).dayPnl()).isEqualTo(-10);

    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(2), 2, true)));
    rig.priceSecond(2_001);

    assertThat(Valuation.of(rig.replica).dayPnl()).isZero();
  }

  @Test
  void aStubQuoteThatEndsADayWithNoTradeIsNoLossOnTheNext() {
    rig.market(TickKind.ASK, 1, 2_000, 300);
    trade(Side.SELL, 1, 10, 2_000);
    rig.market(TickKind.BID, 1, 1, 300);
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(2), 2, true)));
    rig.market(TickKind.ASK, 1, 2_000, 300);

    assertThat(Valuation.of(rig.replica).dayPnl()).isZero();
  }

  @Test
  void aStubWithNoOtherSideIsNoLossButALowOfferIs() {
    rig.priceSecond(2_000);
    trade(Side.BUY, 1, 10, 2_000);
    rig.market(TickKind.BID, 1, 1, 300);
    assertThat(rig.<Long>ask(context -> context.lastPrice(1))).isOne();
    assertThat(Valuation.of(rig.replica).dayPnl()).isZero();
    rig.change(Entry.Change.Action.REVISE, draft -> draft.maxPositionValue = 7);
    rig.changeLanes();
    assertThat(Valuation.of(rig.replica).dayPnl()).isZero();

    rig.market(TickKind.ASK, 1, 500, 300);
    assertThat(Valuation.of(rig.replica).dayPnl()).isEqualTo(-15_000);
  }

  @Test
  void aTradeFarOutsideASoundBookIsAMarkOnlyIfAnotherFollowsIt() {
    rig.market(TickKind.BID, 1, 1_999, 300);
    rig.market(TickKind.ASK, 1, 2_000, 300);
    trade(Side.BUY, 1, 10, 2_000);
    rig.priceSecond(1_800);
    assertThat(Valuation.of(rig.replica).dayPnl()).isEqualTo(0);
    rig.priceSecond(1_990);
    assertThat(Valuation.of(rig.replica).dayPnl()).isEqualTo(-100);

    rig.priceSecond(1_800);
    rig.priceSecond(1_790);

    assertThat(Valuation.of(rig.replica).dayPnl()).isEqualTo(-2_100);
  }

  @Test
  void aDayDoesNotCountFromAStubThatWasTheFirstTickOfAll() {
    rig.change(
        Entry.Change.Action.SET_POSITIONS,
        draft -> draft.carry(List.of(new Deployment.Carried(Rig.SYMBOL_IDS[1], -10, 2_000))));
    rig.market(TickKind.BID, 1, 1, 300);
    rig.priceSecond(2_000);

    assertThat(Valuation.of(rig.replica).dayPnl()).isZero();
  }

  @Test
  void whatASymbolLostWhileItWasDroppedIsNoLossOfTheDayThatAddsItAgain() {
    rig.apply(rig.log.entry(new Entry.Session(0, 1, true)));
    rig.priceSecond(2_000);
    trade(Side.BUY, 1, 10, 2_000);
    rig.change(Entry.Change.Action.REVISE, draft -> draft.unsubscribe(Rig.SYMBOL_IDS[1]));
    rig.log.timeNs += 1_000_000;
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(2), rig.log.timeNs, true)));
    rig.change(Entry.Change.Action.REVISE, draft -> draft.subscribe(Rig.SYMBOL_IDS[1]));
    rig.priceSecond(1_500);
    rig.priceSecond(1_499);

    assertThat(Valuation.of(rig.replica).dayPnl()).isEqualTo(-10);
    assertThat(Valuation.of(rig.replica).unrealizedPnl()).isEqualTo(-5_010);
  }

  @Test
  void whatARetiredStrategyLostUnderEarlierRulesIsNoLossOfTheDayThatEndsThem() {
    rig = new Rig(Deployment.Limits.DEFAULTS, Guards.DEFAULTS, Rig.SYMBOL_IDS, 3);
    rig.apply(rig.log.entry(new Entry.Session(0, 1, true)));
    trade(Side.BUY, 0, 10, 100);
    rig.change(Entry.Change.Action.REVISE, Draft::retire);
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(2), ++rig.log.timeNs, true)));
    rig.apply(rig.log.entry(new Entry.Rules(Entry.Rules.LATEST, rig.log.timeNs)));

    mark(2, 70);
    mark(2, 69);

    assertThat(Valuation.of(rig.replica).dayPnl()).isEqualTo(-10);
  }

  @Test
  void aNewcomersFillShowsThatItsFirstQuoteWasAStub() {
    rig.market(TickKind.BID, 1, 1, 300);
    rig.market(TickKind.ASK, 1, 2_000, 300);
    trade(Side.BUY, 1, 10, 2_000);

    assertThat(Valuation.of(rig.replica).dayPnl()).isZero();
  }

  @Test
  void aGroupThatIsMadeAtNightDoesNotCountWhatARetiredMemberLostThatDay() {
    rig.apply(rig.log.entry(new Entry.Session(0, 1, true)));
    trade(Side.BUY, 0, 10, 100);
    rig.change(Entry.Change.Action.REVISE, Draft::retire);
    rig.apply(
        rig.log.entry(
            new LimitEntry.Binding(Rig.STRATEGY, 1, 0, true, false, List.of(), List.of(), false)));
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(2), ++rig.log.timeNs, true)));

    mark(2, 94);

    assertThat(Valuation.of(rig.replica).dayPnl()).isZero();
  }

  private void mark(int day, long price) {
    rig.apply(
        rig.log.entry(
            new LimitEntry.Marks(
                Rig.STRATEGY, day, rig.log.timeNs + 1_000_000, Map.of(Rig.SYMBOL_IDS[0], price))));
  }

  private void trade(Side side, int symbol, long quantity, long price) {
    rig.tick(context -> context.order(side, symbol, quantity, price).send());
    rig.report(Report.Type.ACCEPTED, rig.last());
    rig.fill(rig.last(), quantity, 0);
  }

  private static TestLog.Quote quote(int symbol, long price) {
    return new TestLog.Quote(Rig.SYMBOL_IDS[symbol], price);
  }
}
