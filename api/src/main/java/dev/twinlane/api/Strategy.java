package dev.twinlane.api;

/**
 * A trading strategy. Override only the callbacks that you need.
 *
 * <p>Two copies run, one at each site, and must decide alike. So keep everything that changes in
 * the state that {@link #declare} asks for, and take the time from the {@link Context}. Callbacks
 * run one at a time. Their arguments are reused, and are valid only during the call.
 *
 * <p>If a callback throws, all that it wrote or sent is discarded and the strategy gets no more
 * events.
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

  /** The market opened. A strategy deployed during the day hears this soon after it starts. */
  default void onOpen(Context context) {}

  default void onClose(Context context) {}

  default void onTick(Context context, Tick tick) {}

  /**
   * Names the words of large state that {@link #onTick} will use for a tick that is about to come,
   * so that the runtime can fetch those of many ticks at once. It changes nothing but speed: it may
   * be called any time before its tick or not at all, and whatever it writes is discarded.
   */
  default void prefetch(Tick tick, Prefetch prefetch) {}

  /** A timer set with {@link Context#setTimer} is due. */
  default void onTimer(Context context, int timer) {}

  /** The exchange accepted a new order or a replace. */
  default void onAccepted(Context context, OrderEvent event) {}

  /** The exchange refused a new order, a cancel or a replace. */
  default void onRejected(Context context, OrderEvent event) {}

  /** An order traded. The position already includes the fill. */
  default void onFill(Context context, OrderEvent fill) {}

  /** An order was cancelled, at the strategy's request or by the exchange unasked. */
  default void onCancelled(Context context, OrderEvent event) {}

  /** A new order or a replace grew too old to send. The exchange never saw it. */
  default void onCancelledUnsent(Context context, OrderEvent event) {}

  /** The feed lost items, so remembered prices may be out of date. */
  default void onFeedGap(Context context, long missedItems) {}
}
