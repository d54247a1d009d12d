package dev.twinlane.engine;

import dev.twinlane.api.Context;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Signal;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;

/** One of a strategy's callbacks, with what it takes beside the context. */
public record Callback<T>(String name, Call<T> call) {
  static final Callback<Tick> TICK = new Callback<>("onTick", Strategy::onTick);
  static final Callback<Long> OPEN = new Callback<>("onOpen", (s, c, unused) -> s.onOpen(c));
  static final Callback<Long> CLOSE = new Callback<>("onClose", (s, c, unused) -> s.onClose(c));
  static final Callback<Long> FEED_SILENT =
      new Callback<>("onFeedSilent", (s, c, unused) -> s.onFeedSilent(c));
  static final Callback<Long> FEED_BACK =
      new Callback<>("onFeedBack", (s, c, unused) -> s.onFeedBack(c));
  static final Callback<Long> POSITIONS_CHANGED =
      new Callback<>("onPositionsChanged", (s, c, unused) -> s.onPositionsChanged(c));
  static final Callback<Signal> SIGNAL = new Callback<>("onSignal", Strategy::onSignal);
  static final Callback<Long> FEED_GAP = new Callback<>("onFeedGap", Strategy::onFeedGap);

  /** Timer numbers are small, so boxing them makes no garbage. */
  static final Callback<Integer> TIMER = new Callback<>("onTimer", Strategy::onTimer);

  public static final Callback<OrderEvent> ACCEPTED =
      new Callback<>("onAccepted", Strategy::onAccepted);
  public static final Callback<OrderEvent> REJECTED =
      new Callback<>("onRejected", Strategy::onRejected);
  public static final Callback<OrderEvent> FILL = new Callback<>("onFill", Strategy::onFill);
  public static final Callback<OrderEvent> BUST = new Callback<>("onBust", Strategy::onBust);
  public static final Callback<OrderEvent> RESTATED =
      new Callback<>("onRestated", Strategy::onRestated);
  public static final Callback<OrderEvent> CANCELLED =
      new Callback<>("onCancelled", Strategy::onCancelled);
  public static final Callback<OrderEvent> CANCELLED_UNSENT =
      new Callback<>("onCancelledUnsent", Strategy::onCancelledUnsent);

  /** Makes the call. */
  interface Call<T> {
    void on(Strategy strategy, Context context, T argument);
  }
}
