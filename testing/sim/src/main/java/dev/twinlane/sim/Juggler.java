package dev.twinlane.sim;

import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.DataSet;
import dev.twinlane.api.OldState;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Signal;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.api.Ticket;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A strategy that trades for no reason but to mix linked, must-send, cancel and replace intents.
 */
public final class Juggler implements Strategy {
  /** The parameter that names the callback in which it throws. */
  static final String BUG = "bug";

  public static final String BUG_MESSAGE = "a planted bug";

  /** The parameter that makes some of its orders immediate or market orders. */
  static final String HASTY = "hasty";

  /** The data set that it stirs into its decisions. */
  static final String NOISE = "noise";

  private static final long TIMER_NS = 70_000_000L;

  @SuppressWarnings("NullAway.Init") // declare runs first
  private Cell random;

  @SuppressWarnings("NullAway.Init")
  private Cell lastSignal;

  private @Nullable DataSet noise;
  private String bug = "";
  private boolean hasty;
  private Runnable machine = () -> {};
  private Runnable conversion = () -> {};
  private Consumer<String> listener = id -> {};

  /** Tells the simulator of each signal that it has heard to the end. */
  public Juggler afterEachSignal(Consumer<String> heard) {
    listener = heard;
    return this;
  }

  /** Lets the simulator strike in the middle of a callback. */
  public Juggler afterEachOrder(Runnable blow) {
    machine = blow;
    return this;
  }

  /** Lets the simulator make an upgrade take time. */
  public Juggler inEachUpgrade(Runnable work) {
    conversion = work;
    return this;
  }

  @Override
  public void declare(Setup setup) {
    random = setup.cell("random");
    lastSignal = setup.cell("last signal");
    noise = setup.hasData(NOISE) ? setup.data(NOISE) : null;
    bug = setup.parameters().text(BUG, "");
    hasty = setup.parameters().flag(HASTY, false);
    if (setup.parameters().flag(Strategies.SKIPS_TICKS, false)) {
      setup.skipTicksWhenLate();
    }
  }

  @Override
  public void onUpgrade(Context context, OldState old) {
    draw(context.openOrderCount(), 1);
    conversion.run();
    fail("upgrade");
    onOpen(context);
  }

  private void fail(String callback) {
    if (bug.equals(callback)) {
      throw new IllegalStateException(BUG_MESSAGE);
    }
  }

  @Override
  public void onOpen(Context context) {
    context.setTimer(0, context.timeNs() + TIMER_NS);
  }

  @Override
  public void onTick(Context context, Tick tick) {
    if (!context.isMarketOpen() || draw(tick.price(), 3) != 0) {
      return;
    }
    if (noise != null) {
      draw(noise.byteAt(draw(0, (int) noise.bytes())), 1);
    }
    Side side = draw(0, 2) == 0 ? Side.BUY : Side.SELL;
    long price = Math.max(Prices.CENT, tick.price() + (draw(0, 9) - 4) * Prices.CENT);
    int choice = draw(0, 8);
    if (choice < 3 && context.openOrderCount() > 0) {
      long orderId = context.openOrder(draw(0, context.openOrderCount())).orderId();
      if (choice == 0) {
        context.replace(orderId, 1 + draw(0, 500), price);
      } else {
        context.cancel(orderId);
      }
      return;
    }
    Ticket ticket =
        hasty && draw(0, 4) == 0
            ? context.marketOrder(side, tick.symbol(), 300)
            : context.order(side, tick.symbol(), 1 + draw(0, 500), price);
    if (hasty && draw(0, 4) == 0) {
      ticket.immediateOrCancel();
    }
    for (int legs = choice < 6 ? draw(0, 3) : 0; legs > 0; legs--) {
      ticket.linkedWith(side.opposite(), draw(0, context.symbolCount()), 100, price);
    }
    (draw(0, 4) == 0 ? ticket.mustSend() : ticket).send();
    machine.run();
    fail("tick");
  }

  @Override
  public void onTicksSkipped(Context context, int symbol, long count) {
    draw(31 * count + symbol, 1);
  }

  @Override
  public void onSignal(Context context, Signal signal) {
    if (signal.number() <= lastSignal.get()) {
      throw new IllegalStateException("signal " + signal.number() + " came twice or late");
    }
    lastSignal.set(signal.number());
    if (draw(signal.number(), 3) == 0 && context.isMarketOpen() && context.lastPrice(0) > 0) {
      context.buy(0, 10, context.lastPrice(0));
    }
    fail("signal");
    listener.accept(signal.text("id", ""));
  }

  @Override
  public void onTimer(Context context, int timer) {
    if (context.isMarketOpen()) {
      if (context.openOrderCount() > 0) {
        context.cancel(context.openOrder(0).orderId());
      }
      onOpen(context);
      fail("timer");
    }
  }

  @Override
  public void onFill(Context context, OrderEvent fill) {
    hedge(context, fill);
  }

  @Override
  public void onCancelledUnsent(Context context, OrderEvent event) {
    hedge(context, event);
  }

  private void hedge(Context context, OrderEvent event) {
    if (context.isMarketOpen() && draw(event.orderId(), 4) == 0) {
      context.order(event.side().opposite(), event.symbol(), 10, event.price()).mustSend().send();
    }
  }

  /**
   * Stirs {@code news} into the state, so that a replica that missed an event decides otherwise.
   */
  private int draw(long news, int bound) {
    random.set((random.get() + news) * 0x9e3779b97f4a7c15L + 1);
    return (int) ((random.get() >>> 33) % bound);
  }
}
