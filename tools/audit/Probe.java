import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.OldState;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Signal;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.api.TickKind;

/**
 * Shows its code, settings, state and day to the exchange, in sell orders that are priced never to
 * fill. {@code changes.py} reads them. Others tally the ticks and signals that it has heard, for
 * {@code inputs.py}. It trades with market and immediate-or-cancel orders besides.
 */
public class Probe implements Strategy {
  private static final long EVERY_NS = 30_000_000;
  // Work on every tick of a busy symbol would be more than any worker can do.
  private static final long WORK_EVERY_NS = 4_000_000;
  private static final int MOST_RESTING = 4;
  private static final long CENTS_PER_CODE = 100_000_000;
  private static final long CENTS_PER_DAY = 1_000_000;
  private static final long CENTS_PER_BAND = 1_000_000;
  private static final long SIGNAL_BAND = 5;
  private static final long FIRST_TICK_BAND = 10;
  private static final long TICK_BANDS = 80;
  private static final long MODULUS = 999_983;
  // Each symbol has a tally, and the one after them all is of signals.
  private static final int SIGNALS = 64;

  /** The same under another name, to upgrade to. */
  public static class Second extends Probe {
    @Override
    long code() {
      return 2;
    }
  }

  private Cell stamps;
  private Cell revisions;
  private Cell dueNs;
  private Cell workDueNs;
  private Cell noise;
  private Cell breaks;
  private LongArray counts;
  private LongArray digests;
  private long settings;
  private long work;

  long code() {
    return 1;
  }

  @Override
  public void declare(Setup setup) {
    stamps = setup.cell("stamps");
    revisions = setup.cell("revisions");
    dueNs = setup.cell("due");
    workDueNs = setup.cell("workDue");
    noise = setup.cell("noise");
    breaks = setup.cell("breaks");
    counts = setup.array("counts", SIGNALS + 1);
    digests = setup.array("digests", SIGNALS + 1);
    long data = setup.hasData("mark") ? setup.data("mark").byteAt(0) : 0;
    settings = 100 * setup.parameters().whole("mark", 0) + data;
    work = setup.parameters().whole("work", 0);
  }

  @Override
  public void onUpgrade(Context context, OldState old) {
    onReconfigure(context);
  }

  @Override
  public void onReconfigure(Context context) {
    revisions.add(1);
    for (int symbol = 0; symbol < context.symbolCount(); symbol++) {
      if (!context.isSubscribed(symbol)) {
        forget(symbol, symbol + 1);
      }
    }
  }

  @Override
  public void onOpen(Context context) {
    breaks.set(0);
    forget(0, SIGNALS);
  }

  @Override
  public void onFeedGap(Context context, long missedItems) {
    breaks.add(1);
    forget(0, SIGNALS);
  }

  @Override
  public void onSignal(Context context, Signal signal) {
    count(SIGNALS, signal.whole("value", 0));
  }

  @Override
  public void onTick(Context context, Tick tick) {
    count(tick.symbol(), asNumber(tick));
    if (context.timeNs() >= workDueNs.get()) {
      workDueNs.set(context.timeNs() + WORK_EVERY_NS);
      noise.set(mix(noise.get() + tick.price(), work));
    }
    if (context.timeNs() >= dueNs.get()) {
      dueNs.set(context.timeNs() + EVERY_NS);
      stamp(context, tick.symbol());
      trade(context, tick);
    }
  }

  static int kind(Tick tick) {
    return tick.kind() == TickKind.BID ? 0 : tick.kind() == TickKind.ASK ? 1 : 2;
  }

  static long asNumber(Tick tick) {
    return kind(tick) + 3 * tick.price() + 7 * tick.size();
  }

  static long digest(long before, long number) {
    return (31 * before + number) % MODULUS;
  }

  static long price(long band, long digest) {
    return 100 * (CENTS_PER_BAND * band + digest);
  }

  static long mix(long seed, long rounds) {
    long mixed = seed;
    for (long round = 0; round < rounds; round++) {
      mixed = (mixed ^ (mixed >>> 29)) * 0x9E3779B97F4A7C15L;
    }
    return mixed;
  }

  private void stamp(Context context, int symbol) {
    for (int i = 0; i < context.openOrderCount() - MOST_RESTING; i++) {
      if (!context.openOrder(i).isPending()) {
        context.cancel(context.openOrder(i).orderId());
      }
    }
    long quantity = 1 + 10_000 * revisions.get() + settings;
    long nights = context.tradingDay() - 1;
    long price = 100 * (CENTS_PER_CODE * code() + CENTS_PER_DAY * nights + stamps.get());
    if (context.sell(symbol, quantity, price).isSaved()) {
      stamps.add(1);
    }
  }

  private void trade(Context context, Tick tick) {
    if (stamps.get() % 4 == 0) {
      context.marketOrder(Side.SELL, tick.symbol(), 100).send();
    } else if (stamps.get() % 4 == 2) {
      context.order(Side.BUY, tick.symbol(), 100, tick.price()).immediateOrCancel().send();
    } else if (stamps.get() % 4 == 1) {
      show(context, tick.symbol(), tick.symbol(), FIRST_TICK_BAND + breaks.get() % TICK_BANDS);
    } else {
      show(context, tick.symbol(), SIGNALS, SIGNAL_BAND);
    }
  }

  private void count(int tally, long number) {
    counts.set(tally, counts.get(tally) + 1);
    digests.set(tally, digest(digests.get(tally), number));
  }

  private void forget(int from, int to) {
    for (int tally = from; tally < to; tally++) {
      counts.set(tally, 0);
      digests.set(tally, 0);
    }
  }

  private void show(Context context, int symbol, int tally, long band) {
    long price = price(band, digests.get(tally));
    context.order(Side.SELL, symbol, 1 + counts.get(tally), price).immediateOrCancel().send();
  }
}
