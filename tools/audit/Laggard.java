import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;

/** Keeps a few quotes resting far from the market, and for two seconds works too hard on ticks. */
public class Laggard implements Strategy {
  private static final long EVERY_NS = 50_000_000;
  private static final long HARD_FROM_NS = 4_000_000_000L;
  private static final long HARD_UNTIL_NS = 6_000_000_000L;
  private static final int MOST_RESTING = 4;

  private Cell dueNs;
  private Cell noise;
  private long work;

  @Override
  public void declare(Setup setup) {
    dueNs = setup.cell("due");
    noise = setup.cell("noise");
    work = setup.parameters().whole("work", 0);
  }

  @Override
  public void onTick(Context context, Tick tick) {
    long sinceOpenNs = context.timeNs() - context.openTimeNs();
    if (HARD_FROM_NS <= sinceOpenNs && sinceOpenNs < HARD_UNTIL_NS) {
      noise.set(Probe.mix(noise.get() + tick.price(), work));
    }
    if (context.timeNs() >= dueNs.get()) {
      dueNs.set(context.timeNs() + EVERY_NS);
      if (context.openOrderCount() > MOST_RESTING && !context.openOrder(0).isPending()) {
        context.cancel(context.openOrder(0).orderId());
      }
      context.sell(tick.symbol(), 1, 2 * tick.price());
    }
  }
}
