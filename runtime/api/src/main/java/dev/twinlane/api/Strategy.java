package dev.twinlane.api;

/**
 * A trading strategy. Override only the callbacks that you need.
 *
 * <p>Two copies run, one at each site, and must decide alike. So keep everything that changes in
 * the state that {@link #declare} asks for, and take the time from the {@link Context}. Callbacks
 * run one at a time. Their arguments are reused, and are valid only during the call.
 *
 * <p>If a callback throws, all that it wrote or sent is discarded, its open orders are cancelled,
 * and it gets no more events until an operator upgrades or resumes it. Then it first hears the
 * order events that it has missed.
 */
public interface Strategy {
  /**
   * Reads parameters and declares state, keeping the handles in fields. It runs again whenever the
   * strategy resumes from a snapshot, so it must declare the same things in the same order, and
   * must neither read nor write state.
   */
  default void declare(Setup setup) {}

  /** Runs once, on zeroed state. It may write any amount of state, but cannot send orders. */
  default void onStart(Context context) {}

  /**
   * Runs in place of {@link #onStart} when the strategy starts from a backup in a new cluster. Its
   * state and timers are the backup's, which may be old. Its positions are the venue's, and it has
   * no open orders: forget any order IDs and counts of fills here. It cannot send orders. If the
   * market has been open since before the backup, no second {@link #onOpen} follows.
   *
   * <p>It also runs after a change of lanes, with the state, timers and positions that it had.
   */
  default void onRestore(Context context) {}

  /**
   * This code has just taken the place of other code. Positions, orders and timers are kept, and so
   * is all state whose name and type are unchanged; the rest is zero. Fill that in here. Like
   * {@link #onStart}, it may write any amount of state but cannot send orders. If it throws, the
   * strategy is faulted and keeps its old state.
   */
  default void onUpgrade(Context context, OldState old) {}

  /**
   * An operator changed the parameters, symbols, data, limits or start-of-day positions. This is a
   * new instance, whose {@link #declare} has seen them. It cannot send orders, but may set a timer.
   */
  default void onReconfigure(Context context) {}

  /**
   * Overnight, each {@code oldShares} of a symbol became {@code newShares}. Its position, average
   * price and last price are already in new shares; convert any that the state holds. It cannot
   * send orders. {@link #onReconfigure} follows.
   */
  default void onSplit(Context context, int symbol, long newShares, long oldShares) {}

  /**
   * A trading day began. Positions, state and timers carry over, and every report of the day before
   * has come. A strategy deployed during the day hears this soon after it starts, at the present
   * time; {@link Context#openTimeNs} has that of the open.
   */
  default void onOpen(Context context) {}

  /** The market closed. The exchange cancels what rests, and last fills may still come. */
  default void onClose(Context context) {}

  /** A quote or a trade. Unless it is overridden, it calls {@link #onQuote} or {@link #onTrade}. */
  default void onTick(Context context, Tick tick) {
    if (tick.kind() == TickKind.TRADE) {
      onTrade(context, tick);
    } else {
      onQuote(context, tick);
    }
  }

  /** A symbol's best bid or ask changed; {@link Tick#kind} says which. */
  default void onQuote(Context context, Tick quote) {}

  /** A symbol traded in the market. For trades of the strategy's own orders see {@link #onFill}. */
  default void onTrade(Context context, Tick trade) {}

  /** A level of the {@link Setup#depth} changed, or a symbol's levels have become known. */
  default void onDepth(Context context, int symbol) {}

  /** One of the {@link Setup#tradingStatuses} changed, or has become known. */
  default void onStatus(Context context, int symbol, TradingStatus status) {}

  /**
   * Names the words of large state that {@link #onTick} will use for a tick that is about to come,
   * so that the runtime can fetch those of many ticks at once. It changes nothing but speed: it may
   * be called any time before its tick or not at all, and whatever it writes is discarded.
   */
  default void prefetch(Tick tick, Prefetch prefetch) {}

  /**
   * A publisher sent values. Each signal comes once, in the order of the log, even before {@link
   * #onOpen} and while the strategy is paused or halted. A faulted strategy misses it, and its
   * publisher is told so.
   */
  default void onSignal(Context context, Signal signal) {}

  /** A timer set with {@link Context#setTimer} is due. */
  default void onTimer(Context context, int timer) {}

  /** The exchange accepted a new order or a replace. */
  default void onAccepted(Context context, OrderEvent event) {}

  /** The exchange refused a new order, a cancel or a replace. */
  default void onRejected(Context context, OrderEvent event) {}

  /** An order traded. The position already includes the fill. */
  default void onFill(Context context, OrderEvent fill) {}

  /**
   * The venue took a fill back, perhaps of an order that ended long ago. The position no longer
   * includes it. If the venue corrected the fill, {@link #onFill} follows with the right one.
   */
  default void onBust(Context context, OrderEvent fill) {}

  /** The venue changed an open order's quantity or price unasked. */
  default void onRestated(Context context, OrderEvent event) {}

  /** An order was cancelled, at the strategy's request or by the exchange unasked. */
  default void onCancelled(Context context, OrderEvent event) {}

  /**
   * A request grew too old to send, a halt caught it, or its day ended. The exchange never saw it.
   */
  default void onCancelledUnsent(Context context, OrderEvent event) {}

  /**
   * It has missed so many ticks of a symbol, as {@link Setup#skipTicksWhenLate} allows. The latest
   * tick of each kind that it has missed follows at once.
   */
  default void onTicksSkipped(Context context, int symbol, long count) {}

  /**
   * An operator's order, flatten or adjustment has moved positions. The strategy hears no event of
   * such orders, so if it counts its own fills, it should read {@link Context#position} anew here.
   */
  default void onPositionsChanged(Context context) {}

  /** The feed lost items, so remembered prices may be out of date. */
  default void onFeedGap(Context context, long missedItems) {}

  /**
   * No market data has come for half a second, not even a heartbeat. This is the place to cancel
   * quotes. Time and timers go on, but until {@link #onFeedBack} only cancels, must-send orders and
   * orders that shrink a position are saved.
   */
  default void onFeedSilent(Context context) {}

  /** The feed is level with log time again. The ticks of the silence have come before this. */
  default void onFeedBack(Context context) {}
}
