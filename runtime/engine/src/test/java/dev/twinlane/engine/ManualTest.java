package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.engine.orders.ManualResult;
import dev.twinlane.engine.orders.Rebookings;
import dev.twinlane.engine.orders.Verdict.Fate;
import dev.twinlane.wire.AuditEntry.Rebooked;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.ManualEntry.Held;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ManualTest {
  private static final long PRICE = 1_000_000;
  private static final long ROUND_NS = 60_000_000;

  private Rig rig = open(new Rig());
  private long nowNs;
  private long key;

  private static Rig open(Rig rig) {
    rig.grant();
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(1), 1, true)));
    rig.market(TickKind.TRADE, 1, PRICE, 100);
    rig.heard.clear();
    return rig;
  }

  @Test
  void theStrategyNeitherSeesNorHearsAManualOrderButLearnsThatItsPositionMoved() {
    Order sent = order(Side.BUY, 100, PRICE);
    rig.report(Report.Type.ACCEPTED, sent);
    assertThat(fate()).isEqualTo(Fate.RESTING);
    assertThat(rig.ask(Context::openOrderCount)).isZero();
    assertThat(rig.<Denial>ask(context -> context.cancel(sent.id).denial()))
        .isEqualTo(Denial.UNKNOWN_ORDER);
    rig.fill(sent, 40, 60);
    assertThat(result().shares()).isEqualTo(40);
    give(new ManualEntry.ManualCancel(request(), sent.id));
    rig.fill(sent, 60, 0);
    rig.report(Report.Type.REJECTED, rig.last());

    assertThat(fate()).isEqualTo(Fate.REJECTED);
    assertThat(held()).isEqualTo(100);
    assertThat(rig.heard).containsExactly("positions");
  }

  @Test
  void theRuntimesCancelOfAManualOrderIsNotItsGivers() {
    Order sent = order(Side.BUY, 100, PRICE);
    rig.report(Report.Type.ACCEPTED, sent);
    give(new Entry.Change(Entry.Change.Action.CANCEL_ORDERS, rig.replica.deployment(), 1, "bob"));
    round();
    assertThat(rig.last().cause).isEqualTo(Order.Cause.COMMAND);

    rig.fill(sent, 100, 0);
    rig.report(Report.Type.REJECTED, rig.last());
    assertThat(rig.heard).noneMatch(event -> event.startsWith("rejected"));
  }

  @Test
  void settingPositionsCountsOnceThoughItsRepeatFollowsTheClose() {
    var typed = List.of(new Deployment.Carried(20, 500, PRICE));
    rig.change(Entry.Change.Action.SET_POSITIONS, draft -> draft.carry(typed));
    trade(Side.BUY, 7, 0);
    give(new Entry.Session(Sequences.first(1), 1, false));

    Replica.Rehearsal tried =
        rig.replica.rehearse(
            Entry.Change.Action.SET_POSITIONS, rig.replica.deployment(), Artifacts.NONE);
    rig.change(Entry.Change.Action.SET_POSITIONS, draft -> draft.carry(typed));

    assertThat(tried.problem()).contains("were set already");
    assertThat(held()).isEqualTo(507);
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, false",
    "false, true, false",
    "true, true, false",
    "false, false, true"
  })
  void aRepeatReplacesNoFillsOfTheDayForWhichPositionsWereSet(
      boolean beforeTheOpen, boolean otherLane, boolean nextMorning) {
    var typed = List.of(new Deployment.Carried(20, 500, PRICE));
    give(new Entry.Session(Sequences.first(1), 1, false));
    if (beforeTheOpen) {
      rig.change(Entry.Change.Action.SET_POSITIONS, draft -> draft.carry(typed));
    }
    give(new Entry.Session(Sequences.first(2), 2, true));
    rig.market(TickKind.TRADE, 1, PRICE, 100);
    if (!beforeTheOpen) {
      rig.change(Entry.Change.Action.SET_POSITIONS, draft -> draft.carry(typed));
    }
    trade(Side.BUY, 7, 0);
    give(new Entry.Session(Sequences.first(2), 2, false));
    if (otherLane) {
      rig.changeLanes();
      give(new Entry.Rules(Entry.Rules.LATEST, 0));
    }
    rig.clock(TimeUnit.HOURS.toNanos(18));
    if (nextMorning) {
      give(new Entry.Session(Sequences.first(3), 3, true));
    }

    Replica.Rehearsal tried =
        rig.replica.rehearse(
            Entry.Change.Action.SET_POSITIONS, rig.replica.deployment(), Artifacts.NONE);
    rig.change(Entry.Change.Action.SET_POSITIONS, draft -> draft.carry(typed));

    assertThat(tried.problem()).contains("were set already");
    assertThat(rig.replica.holdings()).map(Holding::quantity).contains(507L);
  }

  @ParameterizedTest
  @CsvSource({"71999, 507", "72000, 500"})
  void theSameFiguresAreARepeatForTwentyHours(long seconds, long left) {
    var typed = List.of(new Deployment.Carried(20, 500, PRICE));
    give(new Entry.Session(Sequences.first(1), 1, false));
    rig.change(Entry.Change.Action.SET_POSITIONS, draft -> draft.carry(typed));
    give(new Entry.Session(Sequences.first(2), 2, true));
    rig.market(TickKind.TRADE, 1, PRICE, 100);
    trade(Side.BUY, 7, 0);
    give(new Entry.Session(Sequences.first(2), 2, false));
    rig.clock(TimeUnit.SECONDS.toNanos(seconds));

    rig.change(Entry.Change.Action.SET_POSITIONS, draft -> draft.carry(typed));

    assertThat(held()).isEqualTo(left);
  }

  @Test
  void theSamePositionsCanBeSetEachNight() {
    var typed = List.of(new Deployment.Carried(20, 500, PRICE));
    for (int day = 1; day <= 2; day++) {
      trade(Side.BUY, 7, 0);
      give(new Entry.Session(Sequences.first(day), day, false));
      rig.clock(TimeUnit.DAYS.toNanos(day));
      rig.change(Entry.Change.Action.SET_POSITIONS, draft -> draft.carry(typed));

      assertThat(held()).isEqualTo(500);
      give(new Entry.Session(Sequences.first(day + 1), day + 1, true));
      rig.market(TickKind.TRADE, 1, PRICE, 100);
    }
  }

  @Test
  void anOrdersSharesFollowABustAfterItsEnd() {
    Order sent = order(Side.BUY, 100, PRICE);
    rig.report(Report.Type.ACCEPTED, sent);
    rig.fill(sent, 100, 0);
    rig.apply(rig.log.report(Report.Type.BUSTED, sent, rig.replica.epoch(), 100, 0));

    assertThat(held()).isZero();
    assertThat(result().shares()).isZero();
  }

  @Test
  void aFlattenClosesAPositionUnderTheProfileThatOpenedIt() {
    trade(Side.BUY, 100, 1);

    assertThat(flattenAccounts()).containsExactly("SELL 100 under 1");
  }

  @Test
  void accountsThatOffsetEachOtherAreClosedLastAlsoInAnotherLane() {
    trade(Side.BUY, 100, 1);
    trade(Side.BUY, 20, 2);
    trade(Side.SELL, 50, 0);
    rig.changeLanes();
    open(rig);

    assertThat(flattenAccounts())
        .containsExactly("SELL 70 under 1", "BUY 50 under 0", "SELL 50 under 1");
  }

  @Test
  void theBooksShowAccountsThatOffsetEachOther() {
    trade(Side.BUY, 100, 1);
    trade(Side.SELL, 100, 0);

    assertThat(rig.replica.ledger().accounts.offsetting())
        .map(part -> part.shares() + " under " + part.profile())
        .containsExactly("100 under 1", "-100 under 0");
  }

  @ParameterizedTest
  @CsvSource({"false, FLAT", "true, ACCOUNT_UNKNOWN"})
  void aBustAfterAnOrdersEndLeavesItsAccountInDoubtOnlyIfTheOrderIsGuessed(
      boolean guessed, Fate end) {
    trade(Side.BUY, 1000, 0);
    trade(Side.BUY, 300, 0);
    Order busted = rig.last();
    busted.maxAgeNs = guessed ? 0 : busted.maxAgeNs;
    rig.apply(rig.log.report(Report.Type.BUSTED, busted, rig.replica.epoch(), 300, 0));

    assertThat(flattenAccounts(end)).containsExactly("SELL 1000 under 0");
  }

  @Test
  void aFlattenEndsThoughItsOwnProfilesFindNoSlot() {
    trade(Side.BUY, 100, 2);
    for (int profile = 3; profile < 10; profile++) {
      trade(Side.SELL, 10, profile);
    }

    assertThat(flattenAccounts())
        .containsExactly("SELL 30 under 1", "BUY 70 under 0", "SELL 70 under 1");
  }

  @Test
  void aSplitLeavesNoShareOfOneAccountInDoubt() {
    trade(Side.BUY, 101, 1);
    trade(Side.BUY, 101, 2);
    give(new Entry.Session(Sequences.first(1), 1, false));
    give(new Entry.Session(Sequences.first(2), 2, true));
    var split = List.of(new Deployment.Carried(20, 303, PRICE * 2 / 3));
    rig.change(Entry.Change.Action.SPLIT_POSITIONS, draft -> draft.carry(split));
    rig.market(TickKind.TRADE, 1, PRICE, 100);
    assertThat(held()).isEqualTo(303);

    var accounts = List.of(new ManualEntry.Account(0, 1, 1), new ManualEntry.Account(0, 2, 1));
    give(new ManualEntry.Flatten(request(), 30, 500, accounts, List.of()));
    fillAll();

    assertThat(held()).isZero();
  }

  @Test
  void aLateSplitLeavesTodaysFillsInTheirAccounts() {
    trade(Side.BUY, 100, 1);
    nextDay();
    trade(Side.SELL, 60, 1);
    trade(Side.BUY, 60, 0);

    set(Entry.Change.Action.SPLIT_POSITIONS, 20, 200, PRICE / 2);

    assertThat(flattenAccounts()).containsExactly("SELL 60 under 0", "SELL 140 under 1");
  }

  @Test
  void aLateSplitWhoseRatioIsRoundedAwayGuessesNoAccountsThatOffsetEachOther() {
    trade(Side.BUY, 1000, 1);
    trade(Side.SELL, 899, 0);
    nextDay();

    set(Entry.Change.Action.SPLIT_POSITIONS, 20, 151, PRICE * 2 / 3);

    assertThat(flattenAccounts(Fate.ACCOUNT_UNKNOWN)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"70, false", "70, true", "20, false"})
  void aSettingThatLeavesASumOfZeroAsItIsLeavesItsAccounts(int named, boolean ofYesterday) {
    trade(Side.BUY, 100, 1);
    trade(Side.SELL, 100, 0);
    if (ofYesterday) {
      nextDay();
    }

    set(Entry.Change.Action.SET_POSITIONS, named, 0, PRICE);

    assertThat(flattenAccounts()).containsExactly("BUY 100 under 0", "SELL 100 under 1");
  }

  @Test
  void aZeroForAccountsThatOffsetEachOtherHasTheOperatorSayWhetherTheyStillDo() {
    trade(Side.BUY, 100, 1);
    trade(Side.SELL, 100, 0);
    nextDay();

    set(Entry.Change.Action.SET_POSITIONS, 20, 0, PRICE);

    assertThat(flattenAccounts(Fate.ACCOUNT_UNKNOWN)).isEmpty();
    assertThat(flattenAccounts(Fate.FLAT, new Held(0, 20, 1, 100)))
        .containsExactly("BUY 100 under 0", "SELL 100 under 1");
  }

  @Test
  void settingAPositionToZeroForgetsOnlyTheAccountsWithWhichTheDayBegan() {
    trade(Side.BUY, 50, 1);
    nextDay();
    trade(Side.BUY, 7, 1);
    trade(Side.SELL, 7, 0);

    set(Entry.Change.Action.SET_POSITIONS, 20, 0, PRICE);

    assertThat(flattenAccounts()).containsExactly("BUY 7 under 0", "SELL 7 under 1");
  }

  @ParameterizedTest
  @CsvSource({"CORRECT_POSITIONS, false", "CORRECT_POSITIONS, true", "SET_POSITIONS, false"})
  void aRepeatIsKnownThoughAnotherSymbolWasSetSince(Entry.Change.Action action, boolean moves) {
    set(action, 20, 500, PRICE);
    set(Entry.Change.Action.CORRECT_POSITIONS, 70, 200, PRICE);
    trade(Side.BUY, 7, 0);
    give(new Entry.Session(Sequences.first(1), 1, false));
    if (moves) {
      rig.changeLanes();
    }

    assertThat(set(action, 20, 500, PRICE)).contains("were set already");

    assertThat(rig.replica.holdings()).map(Holding::quantity).containsExactly(200L, 507L);
  }

  @ParameterizedTest
  @CsvSource({
    "200, 0.5, true",
    "200, 0.53, true",
    "10, 10, true",
    "200, 1, false",
    "200, 0.7, false",
    "105, 0.95, false"
  })
  void figuresThatLookLikeASplitMustSayThatTheyAreOne(long shares, double price, boolean refused) {
    trade(Side.BUY, 100, 0);
    nextDay();
    var typed = new Deployment.Carried(20, shares, Math.round(PRICE * price));

    assertThat(tryOut(Entry.Change.Action.SET_POSITIONS, typed).contains("give --split"))
        .isEqualTo(refused);
    assertThat(tryOut(Entry.Change.Action.SPLIT_POSITIONS, typed)).isEmpty();
    assertThat(set(Entry.Change.Action.SET_POSITIONS, 20, shares, PRICE)).isEmpty();
    assertThat(tryOut(Entry.Change.Action.SET_POSITIONS, typed)).isEmpty();
  }

  @Test
  void settingAPositionKeepsItsAccounts() {
    trade(Side.BUY, 1000, 1);
    trade(Side.SELL, 900, 2);
    trade(Side.BUY, 500, 0);
    rig.change(
        Entry.Change.Action.SET_POSITIONS,
        draft -> draft.carry(List.of(new Deployment.Carried(20, 1, PRICE))));

    assertThat(flattenAccounts(Fate.ACCOUNT_UNKNOWN))
        .containsExactly("SELL 500 under 0", "SELL 100 under 1");
    assertThat(held()).isEqualTo(1);
  }

  @Test
  void sharesThatWereSetAreClosedWhereTheyLie() {
    rig.change(
        Entry.Change.Action.SET_POSITIONS,
        draft -> draft.carry(List.of(new Deployment.Carried(20, 50, PRICE))));
    trade(Side.BUY, 100, 1);

    assertThat(flattenAccounts(Fate.ACCOUNT_UNKNOWN)).containsExactly("SELL 100 under 1");
    assertThat(result().left())
        .map(left -> left.quantity() + " " + left.why().fate())
        .containsExactly("50 ACCOUNT_UNKNOWN");
    assertThat(flattenAccounts(Fate.FLAT, Held.rest(0, 2))).containsExactly("SELL 50 under 1");
  }

  @Test
  void sharesThatWereTakenAwayMayHaveLeftAnyAccountAndAStatementCountsOnce() {
    trade(Side.BUY, 100, 0);
    trade(Side.BUY, 100, 1);
    adjust(20, -30);
    Held short10 = new Held(0, 20, 1, -10);

    assertThat(flattenAccounts(Fate.ACCOUNT_UNKNOWN))
        .containsExactly("SELL 70 under 0", "SELL 70 under 1");
    assertThat(flattenAccounts(Fate.FLAT, short10))
        .containsExactly("SELL 30 under 0", "SELL 10 under 0", "BUY 10 under 1");
    assertThat(flattenAccounts(Fate.FLAT, short10)).isEmpty();
  }

  @Test
  void profilesThatOnlyRouteAreOneAccount() {
    trade(Side.BUY, 900, 3);
    trade(Side.SELL, 890, 4);

    assertThat(flattenAccounts()).containsExactly("SELL 10 under 0");
  }

  @Test
  void sharesThatNoFillExplainsCauseNoNeedlessTrade() {
    adjust(20, 100);
    trade(Side.SELL, 130, 1);

    assertThat(flattenAccounts(Fate.ACCOUNT_UNKNOWN)).containsExactly("BUY 30 under 1");
    assertThat(flattenAccounts(Fate.FLAT, Held.rest(0, 0))).isEmpty();
  }

  @Test
  void aPositionThatIsSetReplacesCorrectionsButNoTrade() {
    trade(Side.BUY, 7, 1);
    trade(Side.SELL, 7, 0);
    adjust(20, 100);
    give(new ManualEntry.Adjust(request(), 20, 30, PRICE));
    rig.market(TickKind.TRADE, 1, PRICE + 5, 100);

    rig.change(
        Entry.Change.Action.SET_POSITIONS,
        draft -> draft.carry(List.of(new Deployment.Carried(20, 500, PRICE))));

    assertThat(held()).isEqualTo(530);
    assertThat(rig.<Long>ask(context -> context.dayPnl(1, PRICE + 5))).isEqualTo(5 * 530);
    assertThat(flattenAccounts(Fate.ACCOUNT_UNKNOWN)).containsExactly("SELL 7 under 1");
    assertThat(flattenAccounts(Fate.FLAT, Held.rest(0, 0))).containsExactly("SELL 523 under 0");
  }

  @Test
  void aRepeatDoesNothingAndALateRequestIsRefused() {
    var order = new ManualEntry.ManualOrder(request(), 20, Side.BUY, 5, PRICE, false, false);
    give(order);
    give(order);
    var late = new ManualEntry.Adjust(request(), 20, 5, 0);
    rig.clock(2 * ManualEntry.MAX_AGE_NS);
    give(late);

    assertThat(fate()).isEqualTo(Fate.TOO_LATE);
    assertThat(rig.intents).hasSize(1);
    assertThat(held()).isZero();
  }

  @Test
  void aFaultLeavesAManualOrderAloneAndAHaltDoesNot() {
    Order sent = order(Side.BUY, 100, PRICE);
    rig.tick(context -> context.position(9));
    round();
    assertThat(order(Side.BUY, 7, PRICE).quantity).isEqualTo(7);
    assertThat(rig.intents).hasSize(2);
    order(Side.BUY, 2_000_000, PRICE);
    assertThat(result().verdict().denial()).isEqualTo(Denial.QUANTITY);
    give(new Entry.Halt(1, Entry.Halt.ALL, true, "kim", ""));
    order(Side.BUY, 1, PRICE);
    assertThat(result().verdict().denial()).isEqualTo(Denial.HALTED);
    round();

    assertThat(rig.intents).hasSize(4);
    assertThat(rig.intents.get(2).rootId).isEqualTo(sent.id);
    assertThat(rig.replica.denialCount()).isZero();
  }

  @Test
  void aFlattenWaitsForItsCancelsAndClosesWhatRacedThem() {
    adjust(20, 500);
    rig.tick(context -> context.sell(1, 300, PRICE));
    Order resting = rig.last();
    rig.report(Report.Type.ACCEPTED, resting);
    rig.afterEvent = context -> context.order(Side.BUY, 1, 9, PRICE).mustSend().send();
    flatten();
    Order cancel = rig.last();
    rig.fill(resting, 200, 100);
    round();
    assertThat(rig.last()).isSameAs(cancel);
    assertThat(cancel.cause).isEqualTo(Order.Cause.MANUAL);
    rig.report(Report.Type.ACCEPTED, cancel);
    round();
    Order first = rig.last();
    assertThat(List.of(first.side, first.quantity, first.price, first.immediate))
        .isEqualTo(List.of(Side.SELL, 300L, PRICE * 99 / 100, true));
    rig.report(Report.Type.ACCEPTED, first);
    rig.fill(first, 120, 180);
    round();
    assertThat(rig.last()).isSameAs(first);
    rig.report(Report.Type.CANCELLED, first);
    round();
    rig.report(Report.Type.CANCELLED_UNSENT, rig.last());
    fillAll();

    assertThat(rig.last().quantity).isEqualTo(180);
    assertThat(fate()).isEqualTo(Fate.FLAT);
    assertThat(held()).isZero();
  }

  @Test
  void aWideBookIsClosedInSlicesThatItsLimitsAllow() {
    int[] symbols =
        IntStream.concat(IntStream.of(Rig.SYMBOL_IDS), IntStream.range(100, 400)).toArray();
    rig = open(new Rig(Deployment.Limits.DEFAULTS, new Guards(10_100, 10, 200, 1), symbols));
    for (int symbol : symbols) {
      rig.apply(rig.log.tick(TickKind.TRADE, symbol, PRICE, 1));
      adjust(symbol, symbol % 2 == 0 ? 250 : -250);
    }
    flatten();
    fillAll();

    assertThat(fate()).isEqualTo(Fate.FLAT);
    assertThat(rig.intents).hasSize(3 * symbols.length);
    assertThat(rig.replica.denialCount()).isZero();
  }

  @Test
  void aHedgedBookIsClosedInTurnsUnderALimitOnNetValue() {
    rig.market(TickKind.TRADE, 0, PRICE, 1);
    adjust(70, 1000);
    adjust(20, -1000);
    List<Integer> net = List.of(Measures.net(Side.BUY), Measures.net(Side.SELL));
    give(new LimitEntry.Binding(Rig.STRATEGY, 1, 0, true, true, List.of(20), net, false));
    give(share(Map.of(net.get(0), 100 * PRICE, net.get(1), 100 * PRICE)));
    flatten();
    fillAll();

    assertThat(fate()).isEqualTo(Fate.FLAT);
    assertThat(rig.intents).allMatch(order -> order.quantity <= 100);
  }

  @Test
  void theSlippageCountsFromTheStartThoughACancelIsSlow() {
    adjust(20, -50);
    Order resting = order(Side.BUY, 1, PRICE / 2);
    rig.report(Report.Type.ACCEPTED, resting);
    flatten();
    round();
    rig.market(TickKind.TRADE, 1, PRICE * 106 / 100, 1);
    rig.report(Report.Type.ACCEPTED, rig.last());
    fillAll();

    assertLeft(Fate.TIME_UP, Fate.PRICE_TOO_FAR);
  }

  @ParameterizedTest
  @ValueSource(longs = {50, -50})
  void aFlattenTakesNoQuoteThatItsMarkTakesForAStub(long shares) {
    adjust(20, shares);
    rig.market(TickKind.ASK, 1, PRICE * 250 / 100, 100);
    rig.market(TickKind.BID, 1, PRICE * 55 / 100, 100);
    rig.market(TickKind.ASK, 1, PRICE * 150 / 100, 100);
    flatten();
    fillAll();

    assertThat(rig.intents).isEmpty();
    assertThat(fate()).isEqualTo(Fate.TIME_UP);
  }

  @Test
  void aFlattenThatHasSeenOnlyStubsCountsFromThePositionsCost() {
    rig = new Rig();
    rig.grant();
    give(new Entry.Session(Sequences.first(1), 1, true));
    set(Entry.Change.Action.SET_POSITIONS, 20, 50, PRICE);
    rig.market(TickKind.BID, 1, 100, 100);
    rig.market(TickKind.ASK, 1, PRICE + 100, 100);
    flatten();
    round();
    assertThat(rig.intents).isEmpty();

    rig.market(TickKind.BID, 1, PRICE - 100, 100);
    fillAll();
    assertThat(fate()).isEqualTo(Fate.FLAT);
  }

  @Test
  void aFlattenWaitsOutAStubThatStandsAtItsStart() {
    adjust(20, 50);
    rig.market(TickKind.ASK, 1, PRICE + 100, 100);
    rig.market(TickKind.BID, 1, 100, 100);
    flatten();
    round();
    assertThat(rig.intents).isEmpty();

    rig.market(TickKind.BID, 1, PRICE - 100, 100);
    fillAll();
    assertThat(fate()).isEqualTo(Fate.FLAT);
  }

  @Test
  void aFlattenTakesTheBidOfAFewTicksThoughTheOfferIsThriceThat() {
    adjust(20, 50);
    rig.market(TickKind.BID, 1, 2, 100);
    rig.market(TickKind.ASK, 1, 6, 100);
    flatten();
    fillAll();

    assertThat(fate()).isEqualTo(Fate.FLAT);
  }

  @Test
  void aFlattenSaysWhatIsLeftAndNeverWakesUpAgain() {
    adjust(20, -50);
    flatten();
    while (fate() == Fate.CLOSING) {
      rig.report(Report.Type.REJECTED, rig.last());
      round();
    }
    assertLeft(Fate.REJECTED, Fate.REJECTED);

    flatten();
    rig.market(TickKind.TRADE, 1, PRICE * 106 / 100, 1);
    rig.report(Report.Type.CANCELLED_UNSENT, rig.last());
    fillAll();
    assertLeft(Fate.TIME_UP, Fate.PRICE_TOO_FAR);

    flatten();
    give(new Entry.Halt(1, Entry.Halt.ALL, false, "kim", ""));
    give(new Entry.Lift(Entry.Halt.ALL, Long.MAX_VALUE, "kim"));
    rig.report(Report.Type.CANCELLED_UNSENT, rig.last());
    assertLeft(Fate.DENIED, Fate.CANCELLED_UNSENT);

    flatten();
    rig.change(Entry.Change.Action.RESUME, draft -> {});
    rig.report(Report.Type.CANCELLED_UNSENT, rig.last());
    assertLeft(Fate.RESUMED, Fate.CANCELLED_UNSENT);

    give(new Entry.Session(Sequences.first(1) + 1, nowNs, false));
    flatten();
    give(new Entry.Session(Sequences.first(2), nowNs, true));
    assertLeft(Fate.MARKET_CLOSED, Fate.CLOSING);
  }

  @Test
  void nothingElseIsDoneByHandDuringAFlattenAndAChangeDoesNotEndIt() {
    adjust(20, 50);
    flatten();
    long flattenKey = key;
    order(Side.SELL, 50, PRICE);
    assertThat(fate()).isEqualTo(Fate.BEING_FLATTENED);
    rig.report(Report.Type.CANCELLED_UNSENT, rig.last());
    rig.change(Entry.Change.Action.REVISE, draft -> draft.subscribe(5));
    key = flattenKey;
    fillAll();

    assertThat(fate()).isEqualTo(Fate.FLAT);
  }

  @Test
  void aFlattenThatMeetsTheFirmsOwnBidRestsAtTheOfferForAWhile() {
    rig.market(TickKind.ASK, 1, PRICE + 200, 100);
    adjust(20, 50);
    flatten();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(rig.last().immediate).isTrue();
      rig.report(Report.Type.ACCEPTED, rig.last());
      rig.log.reason = Reason.SELF_TRADE;
      rig.report(Report.Type.CANCELLED, rig.last());
      rig.log.reason = Reason.NONE;
      round();
      assertThat(List.of(rig.last().price, rig.last().immediate))
          .isEqualTo(List.of(PRICE + 200, false));
      rig.report(Report.Type.ACCEPTED, rig.last());
      if (attempt == 0) {
        IntStream.range(0, 10).forEach(any -> round());
      } else {
        rig.change(Entry.Change.Action.RESUME, draft -> {});
        round();
      }
      assertThat(rig.last().kind).isEqualTo(Order.Kind.CANCEL);
      rig.report(Report.Type.ACCEPTED, rig.last());
      round();
    }
    assertThat(result().openOrders()).isZero();
  }

  @Test
  void positionsThatAreSetInManySymbolsAreLoggedInPartsOneAtATime() {
    List<Deployment.Carried> given =
        IntStream.range(1000, 11_000)
            .mapToObj(id -> new Deployment.Carried(id, id, PRICE))
            .toList();
    rig.change(
        Entry.Change.Action.SET_POSITIONS,
        draft -> {
          given.forEach(held -> draft.subscribe(held.symbol()));
          draft.carry(given);
        });

    List<Deployment.Carried> logged = new ArrayList<>();
    Rebookings rebookings = rig.replica.ledger().rebookings;
    while (rebookings.oldestUnlogged().isPresent()) {
      Rebooked next = rebookings.oldestUnlogged().orElseThrow();
      assertThat(Entry.CODEC.toBytes(next).length).isLessThan(64 << 10);
      for (Rebooked.Line line : next.lines()) {
        logged.add(new Deployment.Carried(line.symbol(), line.shares(), line.price()));
      }
      give(next);
    }
    assertThat(logged).isEqualTo(given);
  }

  @Test
  void anAdjustmentIsATradeAtTheLastPriceButNoFill() {
    adjust(20, 100);
    assertThat(rig.<Long>ask(context -> context.dayPnl(1, PRICE))).isZero();
    give(new ManualEntry.Adjust(request(), 20, -30, PRICE + 10));
    assertThat(result().shares()).isEqualTo(70);
    assertThat(rig.<Long>ask(context -> context.realizedPnl(1))).isEqualTo(300);
    assertThat(rig.replica.positions()).containsEntry(20, 0L);
    give(new ManualEntry.Adjust(request(), 20, ManualEntry.MAX_SHARES, 1L << 39));
    assertThat(result().verdict().denial()).isEqualTo(Denial.COST);
    assertThat(held()).isEqualTo(70);
  }

  private static Entry share(Map<Integer, Long> amounts) {
    return new LimitEntry.Share(Rig.STRATEGY, amounts);
  }

  private void assertLeft(Fate overall, Fate inSymbol) {
    round();
    assertThat(rig.outbox()).isEmpty();
    assertThat(fate()).isEqualTo(overall);
    assertThat(result().left())
        .map(left -> left.quantity() + " " + left.why().fate())
        .containsExactly("-50 " + inSymbol);
  }

  private void nextDay() {
    give(new Entry.Session(Sequences.first(1), 1, false));
    give(new Entry.Session(Sequences.first(2), 2, true));
    rig.market(TickKind.TRADE, 1, PRICE, 100);
  }

  /** Logs a setting, and returns what a dry run had against it. */
  private String set(Entry.Change.Action action, int symbol, long shares, long price) {
    var typed = new Deployment.Carried(symbol, shares, price);
    String problem = tryOut(action, typed);
    rig.change(action, draft -> draft.carry(List.of(typed)));
    return problem;
  }

  private String tryOut(Entry.Change.Action action, Deployment.Carried typed) {
    Deployment next = rig.replica.deployment().with(draft -> draft.carry(List.of(typed)));
    return rig.rehearse(action, next).problem();
  }

  private void trade(Side side, long quantity, int profile) {
    rig.tick(
        context -> {
          var ticket = context.order(side, 1, quantity, PRICE);
          (profile == 0 ? ticket : ticket.profile(profile)).send();
        });
    rig.report(Report.Type.ACCEPTED, rig.last());
    rig.fill(rig.last(), quantity, 0);
  }

  private List<String> flattenAccounts() {
    return flattenAccounts(Fate.FLAT);
  }

  /** Returns the orders of a flatten, for which the profiles 1 and 2 share an account. */
  private List<String> flattenAccounts(Fate end, Held... held) {
    int before = rig.intents.size();
    var accounts = List.of(new ManualEntry.Account(0, 1, 1), new ManualEntry.Account(0, 2, 1));
    give(new ManualEntry.Flatten(request(), 30, 500, accounts, List.of(held)));
    fillAll();
    assertThat(fate()).isEqualTo(end);
    return rig.intents.stream()
        .skip(before)
        .map(one -> one.side + " " + one.quantity + " under " + one.profile)
        .toList();
  }

  /** Fills each order of a flatten until that ends. */
  private void fillAll() {
    while (fate() == Fate.CLOSING) {
      for (Order order : rig.outbox()) {
        rig.report(Report.Type.ACCEPTED, order);
        rig.fill(order, order.quantity, 0);
      }
      round();
    }
  }

  private void round() {
    nowNs += ROUND_NS;
    rig.clock(nowNs);
  }

  private void flatten() {
    give(new Entry.Change(Entry.Change.Action.PAUSE, rig.replica.deployment(), 1, "kim"));
    give(new ManualEntry.Flatten(request(), 30, 500));
  }

  private Order order(Side side, long quantity, long price) {
    give(new ManualEntry.ManualOrder(request(), 20, side, quantity, price, false, false));
    return rig.last();
  }

  private void adjust(int symbol, long shares) {
    give(new ManualEntry.Adjust(request(), symbol, shares, 0));
  }

  private void give(Entry entry) {
    rig.apply(rig.log.entry(entry));
  }

  private ManualEntry.Request request() {
    return new ManualEntry.Request(Rig.STRATEGY, "kim", "why", rig.replica.timeNs(), ++key, 0);
  }

  private long held() {
    return rig.ask(context -> context.position(1));
  }

  private ManualResult result() {
    return rig.replica.ledger().manual.result(key).orElseThrow();
  }

  private Fate fate() {
    return result().verdict().fate();
  }
}
