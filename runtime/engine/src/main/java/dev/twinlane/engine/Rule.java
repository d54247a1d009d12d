package dev.twinlane.engine;

import dev.twinlane.wire.Entry;

/**
 * Each way in which replay has changed, with the version of {@link Entry.Rules} that brought it. A
 * stretch of the log under an earlier version replays without it, to the hashes that it had then.
 */
public enum Rule {
  /** Each day's fills are kept apart from the positions with which it began. */
  DAYS_BOOKS(1),
  /** Linked groups are followed, so that what is unhedged can be listed. */
  GROUPS_TRACKED(1),
  /** Quotes are part of the state, and orders are judged by them. */
  QUOTES_KEPT(1),
  /** What an open or a close causes is as old as the strategy's prices. */
  OPEN_AT_MARKET_TIME(1),
  /** The time that the feed has reached is kept apart from that of the reports. */
  FEED_TIME(2),
  /** Work that the JDK does for a strategy counts against its steps. */
  PRICED_WORK(2),
  /** The runtime's own cancels have a command as their cause, and not a timer. */
  CHORES_ARE_COMMANDS(2),
  /** After a gap in a symbol's ticks, no order is judged by its old prices. */
  MISSED_TICKS_SPOIL_PRICES(2),
  /** No order is judged by the quotes of an earlier day. */
  QUOTES_AGE_OVERNIGHT(2),
  /** Groups go by what has filled, and count hedges, corrections and parts of a share. */
  HEDGES_FOLLOW_GROUPS(2),
  /** A report that contradicts the books pauses the strategy and cancels its orders. */
  CONTRADICTION_PAUSES(2),
  /** Setting positions is tried again on a copy, where writes have no limit. */
  ROOM_FOR_SET_POSITIONS(2),
  /** The code hears only of changes that it could see. */
  ONLY_VISIBLE_CHANGES_RECONFIGURE(2),
  /** A retirement sets no positions. */
  RETIREMENT_KEEPS_BOOKS(2),
  /** A resumption ends a pause even if its hook fails. */
  FAILED_RESUME_ENDS_PAUSE(2),
  /** An upgrade or a rollback ends a fault even if it keeps the jar. */
  ANY_UPGRADE_ENDS_FAULT(2),
  /** A replica counts the changes that have failed since the one in force. */
  FAILED_CHANGES_COUNTED(2),
  /** A callback that makes an order can be run twice, and must do the same. */
  CALLBACKS_CONFIRMED(2),
  /** Code that was faulted through a night hears of that before the new day's events. */
  MISSED_NIGHT_TOLD_FIRST(2),
  /** An accepted order that the outbox lacks, or has with other terms, is booked as reported. */
  STRAY_ORDERS_BOOKED(2),
  /** A position with no price at the open counts the day's profit from its first price. */
  FIRST_PRICE_MARKS_THE_OPEN(2),
  /** What an accepted replace leaves open is taken from its report. */
  REPLACE_LEAVES_AS_REPORTED(3),
  /** A new order's intent holds its tag, so that the order's reports do. */
  TAGS_SENT(3),
  /** The latest fills are kept, so that a bust can leave the books as if there had been none. */
  FILLS_KEPT(3),
  /** Costs are also kept exactly, so that rounding does not add up. */
  EXACT_BOOKS(2),
  /** With no fresh price, what is not being closed yet can be closed, if need be by its cost. */
  CLOSING_WITHOUT_PRICES(2),
  /** One entry may cause thousands of requests, for which order IDs have room. */
  MANY_REQUESTS_AT_ONCE(3),
  /** The time of each symbol's last price is part of the state. */
  PRICE_TIMES(3),
  /** A fault cancels the open orders, and reports are kept until the strategy can hear them. */
  FAULT_CANCELS_AND_KEEPS_REPORTS(3),
  /** Linked groups only add their fills up, and a hedge can name its group. */
  GROUPS_KEEP_FACTS(3),
  /** Under reduce-only, a must-send order passes only as a hedge of exposure that stands. */
  ONLY_HEDGES_PASS(3),
  /** A callback throws if it reads a parameter of which it would drop a part. */
  EXACT_PARAMETERS(3),
  /** An intent that only one of two differing replicas made, or sent, is cancelled in both. */
  ONE_SIDED_INTENTS_END(3),
  /** Its worker logs what the replica cost on each day. */
  PEAK_LOADS_LOGGED(3),
  /** A late strategy for which the latest prices will do is given a ration of ticks. */
  TICKS_RATIONED(3),
  /** An order can have far more than eight legs. */
  WIDE_BASKETS(3),
  /** A split also converts limits in shares, missed reports and later busts, and rounds once. */
  SPLITS_CONVERT_ALL(4),
  /** A trade that is reported after a strategy has left its lane is booked by its successor. */
  REPORTS_FOLLOW_A_MOVE(4),
  /** Missed reports have a report as their cause, and ticks that they hold back count as a gap. */
  CATCHING_UP_IS_TOLD(4),
  /** A replica keeps the position from which its present code has run. */
  START_OF_CODE_KEPT(4),
  /** A manual order's shares follow the fills and busts that come after its end. */
  ENDED_MANUAL_ORDERS_FOLLOWED(4),
  /** Shares that are busted while a replace of their order is on its way count as working. */
  CROSSED_BUSTS_STAY_WORKING(4),
  /** A closing order needs no quote, for whatever reason there is none. */
  CLOSING_NEEDS_NO_QUOTE(4),
  /** Under reduce-only, closing makes no room for hedges, and open hedges use their allowance. */
  HEDGES_MAKE_NO_ROOM(4),
  /** For a group's limits, a low price that ticked last makes no order or new position cheaper. */
  GROUPS_VALUE_BOTH_SIDES(4),
  /** Fills count for linked groups that are joined or untouched, and flat ones are dropped. */
  FILLS_FIND_THEIR_GROUPS(4),
  /** Its worker logs when a strategy becomes a runaway or is faulted. */
  STOPS_LOGGED(4),
  /** Positions are valued at a mark that no stub quote moves. */
  STUBS_MARK_NOTHING(4),
  /** Fills are also added up by profile, so that a flatten can close each account. */
  ACCOUNTS_KEPT(4),
  /** Setting a position takes the place of the day's adjustments that named no price. */
  SETTING_REPLACES_CORRECTIONS(4),
  /** Neither an open order nor a hook that fails keeps a symbol's new terms from the books. */
  TERMS_ALWAYS_BOOKED(4),
  /** The runtime's cancel of a manual order has a command as its cause. */
  CHORES_ARE_NOT_MANUAL(4),
  /** A trading status that a strategy could not hear is told when the feed repeats it. */
  MISSED_STATUS_TOLD(4),
  /** What is decided on a report of an earlier day is as old as the present day's open. */
  LATE_REPORTS_CAUSE_TODAY(4),
  /** A cancel or a must-send order belongs to the present day, however old its cause. */
  LASTING_INTENTS_ARE_TODAYS(4),
  /** Ticks that a strategy missed while it was faulted or changed lanes count as a gap. */
  UNHEARD_TICKS_ARE_A_GAP(4),
  /** A strategy takes the time at which it was frozen to its next lane. */
  TIME_CHANGES_LANES(4),
  /** Reports can be late for a strategy with no orders in a closed market, since busts can. */
  REPORTS_LATE_AT_NIGHT(4),
  /** Positions that were set for a day are not set again by a repeat after its close. */
  SETTING_COUNTS_ONCE(4),
  /** The books keep the terms that decide with what an open order trades, for a shadow's venue. */
  ORDER_TERMS_KEPT(4),
  /** A flatten's slippage counts from the prices as it begins, and from no stub quote. */
  SLIPPAGE_FROM_THE_START(4),
  /** Accounts, splits and repeats all act on each symbol's start of day, and spare its fills. */
  ONE_START_OF_DAY(5),
  /** A flatten takes the same quotes for stubs as a mark does, and a lone odd trade is no mark. */
  PRICES_GO_BY_THE_BOOK(5),
  /** Held ticks that a strategy cannot hear in their turn count as a gap. */
  HELD_TICKS_ARE_A_GAP(5),
  /** Each change of a position that is no fill is logged, for the stream. */
  REBOOKINGS_LOGGED(5),
  /** The counts of denials by cause are part of the state. */
  DENIAL_CAUSES_KEPT(5),
  /** A fill in the opening auction begins its symbol's day, also before the market's open. */
  AUCTION_BEGINS_THE_DAY(6),
  /** Each fill is booked to the account that its order was sent with. */
  FILLS_KEEP_THEIR_ACCOUNT(6),
  /** Setting 0 for a position whose accounts offset each other puts those in doubt. */
  ZERO_DOUBTS_OFFSETS(6),
  /** A split rounds each account's shares, as a broker does, if the fills show all of them. */
  SPLITS_ROUND_BY_ACCOUNT(6),
  ;

  private final int since;

  Rule(int since) {
    this.since = since;
  }

  int since() {
    return since;
  }
}
