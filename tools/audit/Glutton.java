import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.OpenOrder;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;

/**
 * Takes all that its groups allow on one side, and then on the other, so their shares must keep
 * moving. It prices around the market, so its orders would cross those of its like.
 */
public class Glutton implements Strategy {
  private static final long EVERY_NS = 15_000_000;
  private static final long CENT = 100;
  private static final int MOST_RESTING = 6;

  private Cell dueNs;
  private Cell attempts;
  private long turnNs;

  @Override
  public void declare(Setup setup) {
    dueNs = setup.cell("due");
    attempts = setup.cell("attempts");
    turnNs = 1_000_000 * setup.parameters().whole("turn_ms", 1000);
  }

  @Override
  public void onTick(Context context, Tick tick) {
    if (context.timeNs() < dueNs.get()) {
      return;
    }
    dueNs.set(context.timeNs() + EVERY_NS);
    attempts.add(1);
    long quantity = 10 * (1 + attempts.get() % 19);
    if (context.openOrderCount() > MOST_RESTING && !context.openOrder(0).isPending()) {
      OpenOrder oldest = context.openOrder(0);
      if (attempts.get() % 3 == 0) {
        long price = context.lastPrice(oldest.symbol()) + oldest.side().sign() * CENT;
        context.replace(oldest.orderId(), quantity, price);
      } else {
        context.cancel(oldest.orderId());
      }
    }
    Side side = context.timeNs() / turnNs % 2 == 0 ? Side.BUY : Side.SELL;
    long offset = side.sign() * CENT * (attempts.get() % 7 - 2);
    // Small orders in the first symbol fill what is left of its limit on shares.
    context.order(side, 0, quantity / 5, context.lastPrice(0) + offset).send();
    context.order(side, tick.symbol(), quantity, tick.price() + offset).send();
  }
}
