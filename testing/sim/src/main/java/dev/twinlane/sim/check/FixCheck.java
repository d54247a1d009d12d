package dev.twinlane.sim.check;

import static dev.twinlane.sim.Events.violation;

import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.io.Names;
import dev.twinlane.sim.Events;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.VenueSymbols;
import java.math.BigDecimal;

/** Holds each request that a FIX venue consumes against the intent that it names. */
public final class FixCheck {
  private final Events events;
  private final OrderCheck orders;

  public FixCheck(Events events, OrderCheck orders) {
    this.events = events;
    this.orders = orders;
  }

  public void onConsumed(FakeFixMessage request) {
    if (request.get(11).startsWith("X") && request.get(11).length() < request.get(41).length()) {
      events.log(Names.EXCHANGE, "gateway's own cancel", request.text());
      return;
    }
    OrderIds.Parts id = OrderIds.parse(request.get(11));
    events.log(
        Names.EXCHANGE,
        "order consumed",
        OrderCheck.describe(id.strategy(), id.id()),
        request.text());
    Order intent =
        orders
            .onConsumed(
                VenueSymbols.venueOf((int) request.whole(55)),
                id.strategy(),
                id.id(),
                request.timeNs(52))
            .orElse(null);
    if (intent != null && !hasTerms(request, intent)) {
      throw violation("P1:", OrderCheck.describe(intent), "arrives as", request.text());
    }
  }

  /** A replace's quantity includes what has filled. */
  private static boolean hasTerms(FakeFixMessage request, Order intent) {
    return request.whole(55) == intent.symbol
        && request.get(54).equals("1") == (intent.side == Side.BUY)
        && switch (intent.kind) {
          case NEW ->
              request.type().equals("D")
                  && request.whole(38) == intent.quantity
                  && hasPrice(request, intent);
          case REPLACE ->
              request.type().equals("G")
                  && request.whole(38) >= intent.quantity
                  && hasPrice(request, intent);
          case CANCEL -> request.type().equals("F");
        };
  }

  private static boolean hasPrice(FakeFixMessage request, Order intent) {
    String price = request.get(44);
    return intent.isMarket()
        ? price.isEmpty()
        : new BigDecimal(price).multiply(BigDecimal.valueOf(Prices.UNIT)).longValueExact()
            == intent.price;
  }
}
