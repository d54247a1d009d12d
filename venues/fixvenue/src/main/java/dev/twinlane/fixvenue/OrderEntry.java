package dev.twinlane.fixvenue;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.exchange.LocalExchange;
import dev.twinlane.fixvenue.VenueEvent.Kind;
import dev.twinlane.fixvenue.VenueEvent.OrderState;
import dev.twinlane.fixvenue.VenueEvent.Request;
import dev.twinlane.fixvenue.VenueEvent.Trade;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.ExecInst;
import quickfix.field.MsgSeqNum;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.Symbol;
import quickfix.field.TimeInForce;

/**
 * Hands FIX orders to the simulated exchange's matcher under numbers of the venue's own, so that no
 * ClOrdID is ever compared with an earlier one. Each login is one account.
 */
final class OrderEntry {
  /** Takes each decision, in order. */
  interface Outcomes {
    VenueEvent onOutcome(
        Kind kind,
        String login,
        @Nullable Request request,
        @Nullable OrderState order,
        Trade trade,
        Reason reason);
  }

  /** The opening auction takes orders for this long after its price is known. */
  private static final long OPENING_NS = 1_000_000_000L;

  private static final String LIVES =
      ""
          + TimeInForce.DAY
          + TimeInForce.AT_THE_OPENING
          + TimeInForce.IMMEDIATE_OR_CANCEL
          + TimeInForce.FILL_OR_KILL
          + TimeInForce.AT_THE_CLOSE;

  private final List<String> logins;
  private final Map<String, Integer> symbols;
  private final Function<String, Pricing> pricings;
  private final EndedOrders ended;
  private final Outcomes outcomes;
  private final LocalExchange matcher;
  private final Map<Long, OrderState> resting = new HashMap<>();

  /** By login and last accepted ClOrdID, which is the only one that a change may name. */
  private final Map<List<String>, Long> named = new HashMap<>();

  private final PastFills pastFills = new PastFills();
  private final boolean busts;
  private final Map<String, Integer> selfTradeGroups = new HashMap<>();

  /** The fill whose correction the matcher is about to report. */
  private @Nullable VenueEvent corrected;

  private final Order intent = new Order();
  private @Nullable Request asking;
  private long lastId;

  /** {@code lastId} is at least the highest order number of earlier lives. */
  OrderEntry(
      VenueConfig config,
      Map<String, Integer> symbols,
      Function<String, Pricing> pricings,
      long lastId,
      EndedOrders ended,
      Outcomes outcomes) {
    this.logins = config.logins();
    this.symbols = symbols;
    this.pricings = pricings;
    this.lastId = lastId;
    this.ended = ended;
    busts = config.exchange().surpriseRatio() > 0;
    this.outcomes = outcomes;
    matcher = new LocalExchange(config.exchange(), symbols.size(), this::onReport);
  }

  static Side sideOf(Message message) throws FieldNotFound {
    return message.getChar(quickfix.field.Side.FIELD) == quickfix.field.Side.BUY
        ? Side.BUY
        : Side.SELL;
  }

  /** Returns the matcher, for the market to move. */
  LocalExchange matcher() {
    return matcher;
  }

  int restingOrders() {
    return resting.size();
  }

  @Nullable OrderState find(String login, String clientId) {
    return resting.get(named.get(List.of(login, clientId)));
  }

  void cancelAll(String login) {
    matcher.cancelAll(Wire.nowNs(), logins.indexOf(login));
  }

  void onRequest(String login, Order.Kind kind, Message message) throws FieldNotFound {
    String formerId = kind == Order.Kind.NEW ? "" : message.getString(OrigClOrdID.FIELD);
    OrderState target = find(login, formerId);
    Request request = read(login, kind, message, formerId, target);
    char type = message.isSetField(OrdType.FIELD) ? message.getChar(OrdType.FIELD) : OrdType.LIMIT;
    char life =
        message.isSetField(TimeInForce.FIELD)
            ? message.getChar(TimeInForce.FIELD)
            : TimeInForce.DAY;
    boolean supported =
        (type == OrdType.MARKET || (type == OrdType.LIMIT && request.price() != 0))
            && LIVES.indexOf(life) >= 0;
    boolean fitsTarget =
        target != null
            && target.symbol().equals(request.symbol())
            && target.side() == request.side();
    if (kind == Order.Kind.NEW ? !supported : !fitsTarget) {
      outcomes.onOutcome(Kind.REJECTED, login, request, target, Trade.NONE, Reason.NONE);
      return;
    }
    intent.strategy = logins.indexOf(login);
    intent.id = ++lastId;
    intent.rootId = target == null ? intent.id : target.id();
    // A replace to no more than has filled leaves nothing to rest.
    intent.kind = kind == Order.Kind.REPLACE && request.quantity() == 0 ? Order.Kind.CANCEL : kind;
    intent.symbol = symbols.getOrDefault(request.symbol(), -1);
    intent.side = request.side();
    intent.quantity = request.quantity();
    intent.price = request.price();
    intent.auction =
        switch (life) {
          case TimeInForce.AT_THE_OPENING -> Order.Auction.OPEN;
          case TimeInForce.AT_THE_CLOSE -> Order.Auction.CLOSE;
          default -> Order.Auction.NONE;
        };
    intent.immediate =
        intent.auction == Order.Auction.NONE && (type == OrdType.MARKET || life != TimeInForce.DAY);
    intent.postOnly = message.getOptionalString(ExecInst.FIELD).orElse("").indexOf('6') >= 0;
    intent.selfTradeGroup =
        message
            .getOptionalString(FixVenue.SELF_TRADE_TAG)
            .map(mark -> selfTradeGroups.computeIfAbsent(mark, any -> selfTradeGroups.size() + 1))
            .orElse(0);
    intent.causeTimeNs = Wire.nowNs() - OPENING_NS;
    intent.fillOrKill = life == TimeInForce.FILL_OR_KILL;
    asking = request;
    matcher.onOrder(Wire.nowNs(), intent);
  }

  private Request read(
      String login, Order.Kind kind, Message message, String formerId, @Nullable OrderState target)
      throws FieldNotFound {
    long quantity = target == null ? 0 : target.leaves();
    long price = target == null ? 0 : target.price();
    if (kind != Order.Kind.CANCEL) {
      long total = Wire.whole(message.getDecimal(OrderQty.FIELD));
      long filled = target == null ? ended.filled(login, formerId) : target.filled();
      quantity = total <= 0 ? total : Math.max(0, total - filled);
      Pricing pricing = pricings.apply(message.getString(Symbol.FIELD));
      price =
          message.isSetField(Price.FIELD)
              ? Wire.price(message.getDecimal(Price.FIELD), pricing)
              : 0;
    }
    return new Request(
        kind,
        message.getHeader().getInt(MsgSeqNum.FIELD),
        message.getString(ClOrdID.FIELD),
        formerId,
        message.getOptionalString(Account.FIELD).orElse(""),
        message.getString(Symbol.FIELD),
        sideOf(message),
        quantity,
        price);
  }

  private void onReport(Report report) {
    String login = logins.get(report.order.strategy);
    OrderState before = resting.get(report.order.rootId);
    if (report.type == Report.Type.REJECTED) {
      outcomes.onOutcome(Kind.REJECTED, login, asking, before, Trade.NONE, report.reason);
    } else if (report.type == Report.Type.ACCEPTED) {
      tell(
          Kind.ACCEPTED,
          report,
          accepted(Objects.requireNonNull(asking), before, report),
          Trade.NONE);
    } else if (report.type == Report.Type.BUSTED || report.reason == Reason.CORRECTION) {
      onAmendment(report);
    } else {
      OrderState after =
          Objects.requireNonNull(before)
              .afterFill(report.fillQuantity, report.fillPrice, report.leavesQuantity);
      tell(
          Kind.valueOf(report.type.name()),
          report,
          after,
          new Trade(report.fillQuantity, report.fillPrice, 0, 0));
    }
  }

  /** The matcher reports a correction as a bust and a fill, of which FIX makes one message. */
  private void onAmendment(Report report) {
    boolean bust = report.type == Report.Type.BUSTED;
    VenueEvent fill = bust ? pastFills.take(report).orElse(null) : corrected;
    if (bust && report.reason == Reason.CORRECTION) {
      corrected = fill;
    } else if (fill != null) {
      Trade trade =
          new Trade(
              bust ? 0 : report.fillQuantity,
              report.fillPrice,
              fill.number(),
              fill.trade().quantity());
      OrderState after =
          pastFills
              .order(report.order.rootId)
              .afterFill(
                  trade.quantity() - trade.bustedQuantity(),
                  report.fillPrice,
                  report.leavesQuantity);
      tell(bust ? Kind.BUSTED : Kind.CORRECTED, report, after, trade);
    }
  }

  private void tell(Kind kind, Report report, OrderState after, Trade trade) {
    String login = logins.get(report.order.strategy);
    keep(login, resting.get(after.id()), after);
    VenueEvent event =
        outcomes.onOutcome(
            kind, login, kind == Kind.ACCEPTED ? asking : null, after, trade, report.reason);
    if (busts) {
      pastFills.add(event, after);
    }
  }

  private static OrderState accepted(Request request, @Nullable OrderState before, Report report) {
    String id = request.clientId();
    long leaves = report.leavesQuantity;
    if (before == null) {
      return new OrderState(
          report.order.id,
          id,
          id,
          request.account(),
          request.symbol(),
          request.side(),
          request.price(),
          leaves,
          leaves,
          0,
          0);
    }
    long total = request.kind() == Order.Kind.CANCEL ? before.quantity() : before.filled() + leaves;
    return before.changed(id, request.price(), total, leaves);
  }

  private void keep(String login, @Nullable OrderState before, OrderState after) {
    if (before != null) {
      resting.remove(before.id());
      named.remove(List.of(login, before.clientId()), before.id());
    }
    if (after.leaves() > 0) {
      resting.put(after.id(), after);
      named.put(List.of(login, after.clientId()), after.id());
    }
  }
}
