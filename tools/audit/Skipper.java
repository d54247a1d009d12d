import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;

/**
 * Works hard on each tick, and makes do with the latest prices when it is late. Its hedges show how
 * many ticks of a symbol it has heard or been told of, and the prices it holds. {@code overload.py}
 * reads them.
 */
public class Skipper implements Strategy {
  private static final long EVERY_NS = 50_000_000;
  private static final long WHOLE_BAND = 6;
  private static final long SKIPPED_BAND = 7;
  private static final int KINDS = 3;

  private LongArray counts;
  private LongArray skipped;
  private LongArray latest;
  private Cell hedges;
  private Cell noise;
  private long work;

  @Override
  public void declare(Setup setup) {
    setup.skipTicksWhenLate();
    counts = setup.array("counts", setup.symbolCount());
    skipped = setup.array("skipped", setup.symbolCount());
    latest = setup.array("latest", KINDS * setup.symbolCount());
    hedges = setup.cell("hedges");
    noise = setup.cell("noise");
    work = setup.parameters().whole("work", 0);
  }

  @Override
  public void onOpen(Context context) {
    context.setTimer(0, context.timeNs() + EVERY_NS);
  }

  @Override
  public void onClose(Context context) {
    context.cancelTimer(0);
  }

  @Override
  public void onTicksSkipped(Context context, int symbol, long count) {
    counts.set(symbol, counts.get(symbol) + count);
    skipped.set(symbol, 1);
  }

  @Override
  public void onTick(Context context, Tick tick) {
    counts.set(tick.symbol(), counts.get(tick.symbol()) + 1);
    latest.set(KINDS * tick.symbol() + Probe.kind(tick), Probe.asNumber(tick));
    noise.set(Probe.mix(noise.get() + tick.price(), work));
  }

  @Override
  public void onTimer(Context context, int timer) {
    context.setTimer(0, context.timeNs() + EVERY_NS);
    hedges.add(1);
    int symbol = (int) (hedges.get() % context.symbolCount());
    long digest = 0;
    for (int kind = 0; kind < KINDS; kind++) {
      digest = Probe.digest(digest, latest.get(KINDS * symbol + kind));
    }
    long price = Probe.price(skipped.get(symbol) == 0 ? WHOLE_BAND : SKIPPED_BAND, digest);
    context
        .order(Side.SELL, symbol, 1 + counts.get(symbol), price)
        .immediateOrCancel()
        .mustSend()
        .send();
    skipped.set(symbol, 0);
  }
}
