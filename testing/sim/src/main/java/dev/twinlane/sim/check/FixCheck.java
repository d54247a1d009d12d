package dev.twinlane.sim.check;

import static dev.twinlane.sim.Events.violation;

import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.fakes.FakeStreams;
import dev.twinlane.fakes.Observer;
import dev.twinlane.fakes.World;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.fakes.fix.FakeFixOrder;
import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Names;
import dev.twinlane.sim.Events;
import dev.twinlane.sim.FixPlan;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.VenueMessage;
import dev.twinlane.wire.VenueSymbols;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Holds each request that a FIX venue consumes against the intent that it names. One of the
 * gateway's own needs a reason that was seen outside the gateway.
 */
public final class FixCheck {
  private static final String PORT = FakeStreams.service(FakeFixVenue.PORT);
  private static final int ID_LENGTH = OrderIds.text(0, 0, 0, 0).length();

  /** A worker's request to cancel also takes what is decided on its way, if it takes no longer. */
  private static final long PROMPT_NS = 20 * World.MILLISECOND_NS;

  private final World world;
  private final Events events;
  private final OrderCheck orders;
  private final LogFacts facts;
  private final WriteCheck writes;
  private final DutyCheck duties;

  /** Whether the gateway cancels an order whose lost login keeps it from being replaced. */
  private final boolean crossCancel;

  private final int cancelAllTag = VenueMessage.CODEC.tagOf(VenueMessage.CancelAll.class);
  private final List<VenueMessage.CancelAll> massCancels = new ArrayList<>();

  /** The gateway repeats a cancel that was refused, even if its reason has passed. */
  private final Set<FakeFixOrder> ending = new HashSet<>();

  FixCheck(World world, @Nullable FixPlan plan, Events events, LogFacts facts, OrderCheck orders) {
    this.world = world;
    this.events = events;
    this.orders = orders;
    this.facts = facts;
    crossCancel = plan != null && plan.failover().crossCancel();
    writes = new WriteCheck(world, plan == null ? 0 : plan.rate());
    duties = new DutyCheck(plan == null ? 0 : plan.longestThrottledNs());
  }

  void onSend(Observer.Route route, DirectBuffer buffer, int offset, int length) {
    if (route.service().equals(PORT) && Names.siteOf(route.from()).isPresent()) {
      writes.onBytes(route, buffer.getStringWithoutLengthAscii(offset, length));
    } else if (route.service().equals(VenueMessage.SERVICE)
        && Codec.tag(buffer, offset) == cancelAllTag) {
      massCancels.add((VenueMessage.CancelAll) VenueMessage.CODEC.decode(buffer, offset, length));
    }
  }

  void onStop(String node) {
    writes.onStop(node);
  }

  /** {@code order} is the venue's record of the order that the request is for, if it has one. */
  public void onConsumed(FakeFixMessage request, Optional<FakeFixOrder> order) {
    if (isOwn(request.get(11))) {
      boolean cancel = request.type().equals("F");
      events.log(Names.EXCHANGE, "gateway's own " + (cancel ? "cancel" : "trim"), request.text());
      if (order.isPresent() && !isJustified(request, order.get())) {
        throw violation("P1: the gateway has no reason for its own", request.text());
      }
      order.filter(any -> cancel).ifPresent(ending::add);
      return;
    }
    OrderIds.Parts id = OrderIds.parse(request.get(11));
    events.log(
        Names.EXCHANGE,
        "order consumed",
        OrderCheck.describe(id.strategy(), id.id()),
        request.text());
    int venue = VenueSymbols.venueOf((int) request.whole(55));
    Order intent =
        orders
            .onConsumed(
                venue, id.strategy(), id.id(), writes.writtenNs(request), world.trueTimeNs())
            .orElse(null);
    if (intent != null && !hasTerms(request, intent)) {
      throw violation("P1:", OrderCheck.describe(intent), "arrives as", request.text());
    } else if (intent != null
        && intent.kind == Order.Kind.REPLACE
        && order.isPresent()
        && meantToRest(request, order.get(), OrderIds.position(intent.id))
            .noneMatch(quantity -> quantity == intent.quantity)) {
      throw violation(
          "F12: the total is not the fills plus", intent.quantity, "in", request.text());
    }
  }

  /** Holds a gateway's status against an order that rests on one of its logins. */
  public void onResting(
      FakeFixOrder order, GatewayControl.LoginStatus login, GatewayControl.Status status) {
    OrderIds.Parts id = OrderIds.parse(order.first.get(11));
    if (facts.stuckCancels.isOwed(id, status.nextReportSequence())) {
      duties.onOwed(order, "it has rejected its cancel", login, status.timeNs());
    } else if (!status.open() || intent(id.text()).filter(facts::isOfAnEarlierDay).isPresent()) {
      duties.onOwed(order, "its day has closed", login, status.timeNs());
    } else if (order.reopened
        || asked(order).orElse(Long.MAX_VALUE) < Math.min(order.leftByReplace, order.leaves())) {
      duties.onOwed(order, "a replace has left too much", login, status.timeNs());
    }
  }

  private boolean isJustified(FakeFixMessage request, FakeFixOrder order) {
    Order root = intent(order.first.get(11)).orElse(null);
    if (root == null || orders.isMisled(root.strategy) || order.leaves() == 0) {
      return true;
    }
    long asked = asked(order).orElse(0L);
    if (request.type().equals("G")) {
      return order.leftByReplace > asked
          && meantToRest(request, order, 0).anyMatch(quantity -> quantity <= asked);
    }
    return order.leftByReplace > asked
        || order.reopened
        || ending.contains(order)
        || facts.days.isClosing(root.causeTimeNs)
        || massCancels.stream().anyMatch(all -> takes(all, root))
        || orders.hasCancelOf(root, crossCancel);
  }

  private static boolean takes(VenueMessage.CancelAll all, Order root) {
    return all.strategy() == root.strategy
        && all.scope().covers(root)
        && (all.asOfNs() == 0 || root.causeTimeNs <= all.asOfNs() + PROMPT_NS);
  }

  /** Returns what an order's last accepted request was to leave resting, if a strategy made it. */
  private Optional<Long> asked(FakeFixOrder order) {
    return intent(order.id).map(last -> last.quantity);
  }

  private Optional<Order> intent(String id) {
    return isOwn(id) ? Optional.empty() : orders.intent(OrderIds.parse(id));
  }

  private static boolean isOwn(String id) {
    return id.length() < ID_LENGTH;
  }

  /** A replace's quantity includes what has filled, as far as the gateway can have known. */
  private LongStream meantToRest(FakeFixMessage replace, FakeFixOrder order, long position) {
    return facts
        .trades
        .totalsKnown(order, position, writes.writtenNs(replace))
        .map(filled -> replace.whole(38) - filled);
  }

  private static boolean hasTerms(FakeFixMessage request, Order intent) {
    return request.whole(55) == intent.symbol
        && request.get(54).equals("1") == (intent.side == Side.BUY)
        && switch (intent.kind) {
          case NEW ->
              request.type().equals("D")
                  && request.whole(38) == intent.quantity
                  && hasPrice(request, intent);
          case REPLACE -> request.type().equals("G") && hasPrice(request, intent);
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
