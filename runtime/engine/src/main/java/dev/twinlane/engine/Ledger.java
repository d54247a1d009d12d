package dev.twinlane.engine;

import dev.twinlane.engine.former.GuessedGroups;
import dev.twinlane.engine.orders.Accounts;
import dev.twinlane.engine.orders.DenialCauses;
import dev.twinlane.engine.orders.DenialTally;
import dev.twinlane.engine.orders.EarlyDays;
import dev.twinlane.engine.orders.ExactBooks;
import dev.twinlane.engine.orders.GroupTable;
import dev.twinlane.engine.orders.Groups;
import dev.twinlane.engine.orders.HedgeCheck;
import dev.twinlane.engine.orders.Intents;
import dev.twinlane.engine.orders.ManualBooks;
import dev.twinlane.engine.orders.MarketPrices;
import dev.twinlane.engine.orders.MissedReports;
import dev.twinlane.engine.orders.OpenOrders;
import dev.twinlane.engine.orders.Positions;
import dev.twinlane.engine.orders.Rebookings;
import dev.twinlane.engine.orders.RecentFills;
import dev.twinlane.engine.orders.ShareCheck;
import dev.twinlane.engine.orders.Shares;
import dev.twinlane.engine.orders.SignalTally;
import dev.twinlane.engine.orders.SortedRows;
import dev.twinlane.engine.orders.Splitter;
import dev.twinlane.engine.orders.UsageReporter;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The runtime's part of a replica's memory: a head, which the strategy's own state follows, and a
 * tail behind that. The tail stays zero until the first {@link Entry.Rules}. A zero word adds
 * nothing to a hash, so until then the memory hashes as it did in the release that had no tail.
 */
public final class Ledger {
  final Memory memory;
  final SymbolRows symbolRows;
  public final SubscribedSymbols subscription;
  public final ReplicaFields fields;
  final Timers timers;
  public final Positions positions;

  public final MarketPrices prices;

  public final Intents intents;
  public final OpenOrders orders;
  public final GroupTable groupTable;
  public final MissedReports missed;
  public final RecentFills recentFills;
  public final Restraints restraints;
  public final DenialTally denials = new DenialTally();
  public final DenialCauses denialCauses;

  /** The intents that were left when it was wound up. They are no part of its state. */
  public final List<AuditEntry.Dropped> dropped = new ArrayList<>();

  public final Rebookings rebookings;

  final BookWatch books = new BookWatch();
  public final HedgeCheck hedgeCheck;
  public final Shares shares;
  public final ShareCheck shareCheck;
  public final UsageReporter usageReporter;
  final Region ration;
  final HeldTicks heldTicks;
  final SessionHours hours;
  public final Splitter splits;
  public final SignalTally signals;
  public final ManualBooks manual;
  public final Accounts accounts;
  public final LastSetting lastSetting;

  private final List<Region> regions = new ArrayList<>();
  private final Groups formerGroups;
  private long headAt;
  private long tailAt;
  private long dayAt;
  private long fillsAt;

  Ledger(Deployment deployment, SubscribedSymbols subscription, Memory memory) {
    Deployment.Limits limits = deployment.limits();
    this.memory = memory;
    this.subscription = subscription;
    tailAt = tailOffset(deployment);
    fields = new ReplicaFields(take(ReplicaFields.WORDS), takeFromTail(ReplicaFields.TAIL_WORDS));
    headAt += DeploymentRecord.words(deployment) * Long.BYTES;
    timers = new Timers(take(Timers.WORDS));
    int symbols = deployment.symbols().length;
    // These lie behind the accounts, but the books need them first.
    fillsAt = tailOffset(deployment) + tailBytes(deployment) - fillWords(symbols) * Long.BYTES;
    long end = fillsAt - dayWords(symbols) * Long.BYTES;
    Region marks = regionBefore(end, symbols);
    Region corrections =
        regionBefore(end - marks.length() * Long.BYTES, Positions.correctionWords(symbols));
    Region positionsTail = takeFromTail(Positions.tailWords(symbols));
    Region quotes = takeFromTail(MarketPrices.tailWords(symbols));
    Region legs = takeFromTail(GroupTable.words(limits.openOrders()));
    ExactBooks exact = new ExactBooks(takeFromTail(ExactBooks.words(symbols)));
    Region priceTimes = takeFromTail(symbols);
    missed = new MissedReports(takeFromTail(MissedReports.words(limits)), subscription.values);
    recentFills = new RecentFills(takeFromTail(RecentFills.words(limits.openOrders())));
    EarlyDays early = new EarlyDays(takeForFills(EarlyDays.words(symbols)));
    positions =
        new Positions(
            take(Positions.words(symbols)), positionsTail, corrections, exact, early, fields);
    formerGroups = new GuessedGroups(legs, positions, symbols, fields);
    prices = new MarketPrices(take(symbols), quotes, priceTimes, marks, positions, fields);
    symbolRows = new SymbolRows(prices, subscription.symbolCount());
    intents =
        new Intents(take(Intents.words(limits.outboxIntents())), deployment.strategy(), fields);
    orders =
        new OpenOrders(
            take(OpenOrders.words(limits.openOrders())),
            limits.openOrders(),
            positions,
            subscription.values,
            fields);
    groupTable = new GroupTable(legs, orders, fields);
    restraints = new Restraints(fields);
    rebookings = new Rebookings(this, deployment.strategy());
    hedgeCheck = new HedgeCheck(this);
    shares = new Shares(takeFromTail(Shares.words(symbols)), subscription);
    manual = new ManualBooks(this, symbols, limits.openOrders(), this::takeFromTail);
    shareCheck = new ShareCheck(this, takeFromTail(ShareCheck.WORDS));
    signals =
        new SignalTally(takeFromTail(SignalTally.COUNT_WORDS), takeFromTail(SignalTally.RUN_WORDS));
    ration = takeFromTail(TickRation.WORDS);
    heldTicks =
        new HeldTicks(
            takeFromTail(HeldTicks.rowWords(symbols)), takeFromTail(HeldTicks.markWords(symbols)));
    hours = new SessionHours(takeFromTail(SessionHours.WORDS));
    splits = new Splitter(this, deployment, this::takeFromTail);
    dayAt = end;
    accounts =
        new Accounts(this, symbols, this::takeFromTail, this::takeFromEnd, this::takeForFills);
    lastSetting = new LastSetting(takeFromEnd(LastSetting.words(symbols)), fields, subscription);
    denialCauses = new DenialCauses(takeFromEnd(DenialCauses.WORDS));
    usageReporter = new UsageReporter(this);
    subscription.parameterUse.refuseLateReadsWhile(() -> fields.follows(Rule.EXACT_PARAMETERS));
  }

  /** Lets the present event make so many more writes. */
  public void excuseWrites(int count) {
    memory.excuseWrites(count);
  }

  public Groups groups() {
    return fields.follows(Rule.GROUPS_KEEP_FACTS) ? groupTable : formerGroups;
  }

  /** Returns where the tail starts, which is where a memory of the first release ends. */
  public static long tailOffset(Deployment deployment) {
    return headBytes(deployment) + (deployment.stateBytes() & -Long.BYTES);
  }

  static long tailBytes(Deployment deployment) {
    int symbols = deployment.symbols().length;
    return Long.BYTES
        * (ReplicaFields.TAIL_WORDS
            + Positions.tailWords(symbols)
            + MarketPrices.tailWords(symbols)
            + GroupTable.words(deployment.limits().openOrders())
            + ExactBooks.words(symbols)
            + symbols
            + MissedReports.words(deployment.limits())
            + RecentFills.words(deployment.limits().openOrders())
            + Shares.words(symbols)
            + ShareCheck.WORDS
            + TickRation.WORDS
            + HeldTicks.rowWords(symbols)
            + HeldTicks.markWords(symbols)
            + SessionHours.WORDS
            + Splitter.words(deployment)
            + Accounts.words(symbols)
            + Positions.correctionWords(symbols)
            + symbols
            + SignalTally.COUNT_WORDS
            + SignalTally.RUN_WORDS
            + ManualBooks.words(symbols, deployment.limits().openOrders())
            + dayWords(symbols)
            + fillWords(symbols));
  }

  /** Returns what version 6 of the rules adds behind that of version 5. */
  private static long fillWords(int symbols) {
    return EarlyDays.words(symbols) + Accounts.codeWords(symbols);
  }

  /** Returns what version 5 of the rules adds to the end of the tail. */
  private static long dayWords(int symbols) {
    return Accounts.dayWords(symbols) + LastSetting.words(symbols) + DenialCauses.WORDS;
  }

  static long headBytes(Deployment deployment) {
    Deployment.Limits limits = deployment.limits();
    return Long.BYTES
        * (ReplicaFields.WORDS
            + DeploymentRecord.words(deployment)
            + Timers.WORDS
            + Positions.words(deployment.symbols().length)
            + deployment.symbols().length
            + Intents.words(limits.outboxIntents())
            + OpenOrders.words(limits.openOrders()));
  }

  /**
   * Fills a zeroed ledger from one with no more room and no other symbols, which must lie in the
   * memory that this one is filled from.
   */
  void copyFrom(Ledger other) {
    Set<Region> grown = new HashSet<>();
    for (int i = 0; i < tables().size(); i++) {
      SortedRows table = tables().get(i);
      SortedRows old = other.tables().get(i);
      if (table.words.length() != old.words.length()) {
        table.copyFrom(old);
        grown.add(table.words);
      }
    }
    for (int i = 0; i < regions.size(); i++) {
      if (!grown.contains(regions.get(i))) {
        regions.get(i).copyColumn(0, 1, other.regions.get(i), 0, 1);
      }
    }
  }

  /** Returns the tables whose sizes depend on the limit on open orders. */
  private List<SortedRows> tables() {
    return Stream.concat(
            splits.tables(),
            Stream.of(
                intents.rows,
                orders.rows,
                groupTable.rows,
                missed.rows,
                recentFills.rows,
                manual.orders.rows))
        .toList();
  }

  /** Follows a version of the rules from here on, unless it follows a later one. */
  void adopt(int version, List<Deployment.Carried> carried) {
    boolean first = !fields.follows(Rule.DAYS_BOOKS);
    if (!fields.follows(Rule.PRICE_TIMES)) {
      // Earlier rules did not store the prices' times, so a twin that resumed from a snapshot lacks
      // them.
      prices.forgetTimes();
    }
    if (!fields.follows(Rule.STUBS_MARK_NOTHING) && version >= Rule.STUBS_MARK_NOTHING.since()) {
      prices.forgetMarks();
      // Under earlier rules, no price was logged for a symbol that was dropped.
      IntStream.range(0, subscription.symbolCount())
          .filter(symbol -> !subscription.isSubscribed(symbol))
          .forEach(prices::leaveBehind);
    }
    if (!fields.follows(Rule.GROUPS_KEEP_FACTS) && version >= Rule.GROUPS_KEEP_FACTS.since()) {
      groupTable.startFrom(formerGroups.list());
    }
    if (!fields.follows(Rule.ONE_START_OF_DAY) && version >= Rule.ONE_START_OF_DAY.since()) {
      IntStream.range(0, subscription.symbolCount()).forEach(accounts::countAllAsToday);
    }
    if (fields.raise(ReplicaFields.Field.RULES, version) && first) {
      // Earlier rules did not store quotes, so a twin that resumed from a snapshot lacks them.
      prices.forgetQuotes();
      long day = fields.get(ReplicaFields.Field.DAY);
      boolean allToday = day == 1 && carried.isEmpty();
      for (int symbol = 0; symbol < subscription.symbolCount(); symbol++) {
        positions.startCounting(symbol, allToday, prices.last(symbol));
      }
      carried.forEach(
          held -> positions.addFilled(subscription.symbol(held.symbol()), -held.quantity()));
      fields.set(ReplicaFields.Field.DAYS_FILLS_UNKNOWN, day == 0 || allToday ? 0 : 1);
    }
  }

  /** No order may be judged by the quotes that a symbol had when it was dropped. */
  void forgetQuotesMissedUnder(SubscribedSymbols other) {
    int common = Math.min(other.symbolCount(), subscription.symbolCount());
    for (int symbol = 0; symbol < common; symbol++) {
      if (fields.follows(Rule.MISSED_TICKS_SPOIL_PRICES) && !other.isSubscribed(symbol)) {
        prices.noteMissedTicks(symbol);
      }
      if (!other.isSubscribed(symbol) && fields.get(ReplicaFields.Field.MARKET_OPEN) == 0) {
        leavePriceBehind(symbol);
      }
      if (!other.isSubscribed(symbol) || !subscription.isSubscribed(symbol)) {
        books.forget(symbol);
      }
    }
  }

  /** Comes before a group begins to limit it. */
  void leaveDroppedPricesBehind() {
    IntStream.range(0, subscription.symbolCount())
        .filter(symbol -> !subscription.isSubscribed(symbol))
        .forEach(this::leavePriceBehind);
  }

  /** A dropped symbol's price is logged only for a strategy that a group limits. */
  private void leavePriceBehind(int symbol) {
    if (!shares.isLimited() && fields.follows(Rule.STUBS_MARK_NOTHING)) {
      prices.leaveBehind(symbol);
    }
  }

  /** Marks prices as old, since any of them may have moved during the gap. */
  void noteFeedGap(Entry.FeedGap gap) {
    for (int symbol = 0;
        symbol < subscription.symbolCount() && fields.follows(Rule.MISSED_TICKS_SPOIL_PRICES);
        symbol++) {
      if (gap.concerns(subscription.symbolId(symbol))) {
        prices.noteMissedTicks(symbol);
        books.forget(symbol);
      }
    }
  }

  void beginDay() {
    splits.beginDay();
    // An allowance from another lane is void if reduce-only has not followed it.
    fields.raise(ReplicaFields.Field.HEDGE_ROOM, 0);
    if (fields.follows(Rule.QUOTES_AGE_OVERNIGHT)) {
      prices.ageQuotes();
    }
    for (int symbol = 0; symbol < subscription.symbolCount(); symbol++) {
      if (!positions.early.has(symbol)) {
        beginDay(symbol);
      }
      if (!subscription.isSubscribed(symbol)) {
        leavePriceBehind(symbol);
      }
      books.forget(symbol);
    }
    fields.set(ReplicaFields.Field.DAYS_FILLS_UNKNOWN, 0);
  }

  private void beginDay(int symbol) {
    positions.beginDay(symbol, prices.last(symbol));
    accounts.foldFills(symbol);
  }

  /** Comes before a trade is booked, and begins its symbol's day if it is of the coming one. */
  public void enterDayOf(Order order, int symbol) {
    if (!isInItsDay(symbol)
        && fields.follows(Rule.AUCTION_BEGINS_THE_DAY)
        && order.isForOpenAfter(
            OrderIds.position(fields.get(ReplicaFields.Field.CLOSED_BELOW_ID)))) {
      long closedDaysPnl = positions.dayPnl(symbol, prices.last(symbol));
      beginDay(symbol);
      positions.early.add(symbol, closedDaysPnl);
    }
  }

  /** Returns whether a symbol's books are those of a day that has yet to close. */
  boolean isInItsDay(int symbol) {
    return fields.get(ReplicaFields.Field.MARKET_OPEN) != 0 || positions.early.has(symbol);
  }

  /**
   * Makes these the positions with which the day began, and the others as the action says. While
   * the market is closed they are for the day to come, whose only fills are those of its auction.
   */
  void setStartOfDay(List<Deployment.Carried> typed, Entry.Change.Action action, long nowNs) {
    boolean alone = action.setsOnlyNamedPositions();
    boolean open = fields.get(ReplicaFields.Field.MARKET_OPEN) != 0;
    if (open && fields.get(ReplicaFields.Field.DAYS_FILLS_UNKNOWN) != 0) {
      throw new IllegalStateException(
          "today's fills began under the former release; set positions after the close");
    }
    Map<Integer, Deployment.Carried> byId =
        typed.stream().collect(Collectors.toMap(Deployment.Carried::symbol, held -> held));
    long[] added = new long[subscription.symbolCount()];
    for (int symbol = 0; symbol < subscription.symbolCount(); symbol++) {
      int id = subscription.symbolId(symbol);
      if (alone && !byId.containsKey(id)) {
        continue;
      }
      Deployment.Carried held = byId.getOrDefault(id, new Deployment.Carried(id, 0, 0));
      lastSetting.note(held, nowNs);
      if (!isInItsDay(symbol)) {
        positions.foldFills(symbol, prices.last(symbol));
        accounts.foldFills(symbol);
      }
      long before = positions.held(symbol);
      long began = positions.startShares(symbol);
      positions.undoCorrections(symbol);
      if (action == Entry.Change.Action.SPLIT_POSITIONS) {
        bookSplit(symbol, held, open);
      } else {
        positions.setStartOfDay(symbol, held.quantity(), held.price());
      }
      if (!fields.follows(Rule.ONE_START_OF_DAY)) {
        if (positions.held(symbol) == 0) {
          accounts.forget(symbol);
        }
      } else if (began != 0 && held.quantity() == 0) {
        accounts.forgetStartOfDay(symbol);
      } else if (held.quantity() == 0
          && byId.containsKey(id)
          && fields.follows(Rule.ZERO_DOUBTS_OFFSETS)) {
        accounts.doubtStartOfDay(symbol);
      }
      added[symbol] = positions.held(symbol) - before;
      if (added[symbol] != 0 || !fields.follows(Rule.SPLITS_CONVERT_ALL)) {
        splits.forgetFraction(symbol);
      }
    }
    if (alone || (open && fields.follows(Rule.HEDGES_FOLLOW_GROUPS))) {
      groups().onCorrection(added);
    } else {
      groups().forgetEnded();
    }
    lastSetting.note(nowNs);
    hedgeCheck.renewAllowance();
    shareCheck.forgetSums();
  }

  /**
   * The prices so far may be from before the split or after it. If the day has had none, its first
   * one settles that. Otherwise the latest shows whether the mark at the open must be split too.
   */
  private void bookSplit(int symbol, Deployment.Carried held, boolean open) {
    long mark = positions.markAtOpen(symbol);
    long before = positions.startShares(symbol);
    if (Long.signum(before) * Long.signum(held.quantity()) <= 0) {
      throw new IllegalArgumentException(
          "no split turns " + before + " shares into " + held.quantity());
    }
    if (fields.follows(Rule.ONE_START_OF_DAY)) {
      accounts.splitTo(symbol, before, held.quantity());
    } else {
      accounts.splitAll(symbol, old -> (double) old * held.quantity() / before);
    }
    if (mark == 0 || before == held.quantity()) {
      positions.setStartOfDay(symbol, held.quantity(), held.price());
      return;
    }
    long splitMark = Math.round((double) mark * before / held.quantity());
    long last = prices.last(symbol);
    positions.forgetMarkAtOpen(symbol);
    positions.setStartOfDay(symbol, held.quantity(), held.price());
    if (open && prices.pricedNs(symbol) >= fields.get(ReplicaFields.Field.OPENED_NS)) {
      boolean splits = Math.abs(splitMark - last) < Math.abs(mark - last);
      positions.onFirstPrice(symbol, splits ? splitMark : mark);
    } else {
      prices.forget(symbol);
    }
  }

  /** Books start-of-day positions as trades, which is how version 0 of the rules changes them. */
  void carry(List<Deployment.Carried> before, List<Deployment.Carried> after) {
    Set<Deployment.Carried> unchanged = new HashSet<>(before);
    unchanged.retainAll(new HashSet<>(after));
    before.stream().filter(held -> !unchanged.contains(held)).forEach(held -> book(held, -1));
    after.stream().filter(held -> !unchanged.contains(held)).forEach(held -> book(held, 1));
  }

  private void book(Deployment.Carried held, int sign) {
    positions.trade(subscription.symbol(held.symbol()), sign * held.quantity(), held.price());
  }

  private Region take(long words) {
    headAt += words * Long.BYTES;
    return regionBefore(headAt, words);
  }

  private Region takeFromTail(long words) {
    tailAt += words * Long.BYTES;
    return regionBefore(tailAt, words);
  }

  private Region takeFromEnd(long words) {
    dayAt += words * Long.BYTES;
    return regionBefore(dayAt, words);
  }

  private Region takeForFills(long words) {
    fillsAt += words * Long.BYTES;
    return regionBefore(fillsAt, words);
  }

  private Region regionBefore(long end, long words) {
    Region region = new Region(memory, end - words * Long.BYTES, words);
    regions.add(region);
    return region;
  }
}
