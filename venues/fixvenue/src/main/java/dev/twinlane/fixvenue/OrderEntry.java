package dev.twinlane.fixvenue;

import dev.twinlane.api.Side;
import dev.twinlane.exchange.LocalExchange;
import dev.twinlane.fixvenue.Happening.Kind;
import dev.twinlane.fixvenue.Happening.OrderState;
import dev.twinlane.fixvenue.Happening.Request;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.ClOrdID;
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
    void onOutcome(
        Kind kind,
        String login,
        @Nullable Request request,
        @Nullable OrderState order,
        long fillQuantity,
        long fillPrice);
  }

  private final List<String> logins;
  private final Map<String, Integer> symbols;
  private final EndedOrders ended;
  private final Outcomes outcomes;
  private final LocalExchange matcher;
  private final Map<Long, OrderState> resting = new HashMap<>();

  /** By login and last accepted ClOrdID, which is the only one that a change may name. */
  private final Map<List<String>, Long> named = new HashMap<>();

  private final Order intent = new Order();
  private @Nullable Request asking;
  private long lastId;

  /** {@code lastId} is at least the highest order number of earlier lives. */
  OrderEntry(
      VenueConfig config,
      Map<String, Integer> symbols,
      long lastId,
      EndedOrders ended,
      Outcomes outcomes) {
    this.logins = config.logins();
    this.symbols = symbols;
    this.lastId = lastId;
    this.ended = ended;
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
            && (life == TimeInForce.DAY
                || life == TimeInForce.IMMEDIATE_OR_CANCEL
                || life == TimeInForce.FILL_OR_KILL);
    boolean fitsTarget =
        target != null
            && target.symbol().equals(request.symbol())
            && target.side() == request.side();
    if (kind == Order.Kind.NEW ? !supported : !fitsTarget) {
      outcomes.onOutcome(Kind.REJECTED, login, request, target, 0, 0);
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
    intent.immediate = type == OrdType.MARKET || life != TimeInForce.DAY;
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
      price = message.isSetField(Price.FIELD) ? Wire.price(message.getDecimal(Price.FIELD)) : 0;
    }
    return new Request(
        kind,
        message.getHeader().getInt(MsgSeqNum.FIELD),
        message.getString(ClOrdID.FIELD),
        formerId,
        message.getString(Symbol.FIELD),
        sideOf(message),
        quantity,
        price);
  }

  private void onReport(Report report) {
    String login = logins.get(report.order.strategy);
    OrderState before = resting.get(report.order.rootId);
    if (report.type == Report.Type.REJECTED) {
      outcomes.onOutcome(Kind.REJECTED, login, asking, before, 0, 0);
    } else if (report.type == Report.Type.ACCEPTED) {
      OrderState after = accepted(Objects.requireNonNull(asking), before, report);
      keep(login, before, after);
      outcomes.onOutcome(Kind.ACCEPTED, login, asking, after, 0, 0);
    } else {
      boolean filled = report.type == Report.Type.FILL;
      Objects.requireNonNull(before);
      OrderState after =
          filled ? before.afterFill(report.fillQuantity, report.fillPrice) : before.ended();
      keep(login, before, after);
      outcomes.onOutcome(
          filled ? Kind.FILL : Kind.CANCELLED,
          login,
          null,
          after,
          report.fillQuantity,
          report.fillPrice);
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
