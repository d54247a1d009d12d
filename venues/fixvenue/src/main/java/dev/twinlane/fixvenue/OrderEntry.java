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
import java.util.regex.Pattern;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Hands FIX orders to the simulated exchange's matcher under numbers of the venue's own, so that no
 * ClOrdID is ever compared with an earlier one.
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

  /** The matcher bounds the orders of one account, so each login spreads its own over this many. */
  private static final int ACCOUNTS = 64;

  private static final char MARKET = '1';
  private static final char LIMIT = '2';
  private static final char MARKET_ON_CLOSE = '5';
  private static final char LIMIT_ON_CLOSE = 'B';
  private static final char DAY = '0';
  private static final char AT_THE_OPENING = '2';
  private static final char IMMEDIATE = '3';
  private static final char FILL_OR_KILL = '4';
  private static final char AT_THE_CLOSE = '7';
  private static final String LIVES =
      "" + DAY + AT_THE_OPENING + IMMEDIATE + FILL_OR_KILL + AT_THE_CLOSE;

  private static final Pattern ORDER_ID = Pattern.compile("\\d{1,18}");

  private record Resting(String login, OrderState state) {}

  private final boolean crossCancel;
  private final List<String> logins;
  private final Map<String, Integer> symbols;
  private final Function<String, Pricing> pricings;
  private final EndedOrders ended;
  private final Outcomes outcomes;
  private final LocalExchange matcher;
  private final Long2ObjectHashMap<Resting> resting = new Long2ObjectHashMap<>();

  /** By login and last accepted ClOrdID, which is the only one that a change may name. */
  private final Map<ClientId, Resting> named = new HashMap<>();

  private final PastFills pastFills = new PastFills();
  private final boolean busts;
  private final Map<String, Integer> selfTradeGroups = new HashMap<>();

  /** The fill whose correction the matcher is about to report. */
  private @Nullable VenueEvent corrected;

  private final Order intent = new Order();
  private @Nullable Request asking;
  private String asker = "";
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
    crossCancel = config.rules().crossCancel();
    this.symbols = symbols;
    this.pricings = pricings;
    this.lastId = lastId;
    this.ended = ended;
    busts = config.exchange().surpriseRatio() > 0;
    this.outcomes = outcomes;
    matcher = new LocalExchange(config.exchange(), config.symbols().size(), this::onReport);
  }

  static Side sideOf(Inbound message) {
    return message.letter(Tag.SIDE) == Replies.BUY ? Side.BUY : Side.SELL;
  }

  /** Returns the matcher, for the market to move. */
  LocalExchange matcher() {
    return matcher;
  }

  int restingOrders() {
    return resting.size();
  }

  @Nullable OrderState find(String login, String clientId) {
    return stateOf(named.get(new ClientId(login, clientId)));
  }

  void cancelAll(String login) {
    for (int i = 0; i < ACCOUNTS; i++) {
      matcher.cancelAll(Wire.nowNs(), account(login, i));
    }
  }

  void onRequest(String login, Order.Kind kind, Inbound message, long nowNs) {
    String formerId = kind == Order.Kind.NEW ? "" : message.text(Tag.ORIG_CL_ORD_ID);
    Resting meant = kind == Order.Kind.NEW ? null : meant(login, kind, formerId, message);
    OrderState target = stateOf(meant);
    Request request = read(login, kind, message, formerId, target);
    char type = message.letterOr(Tag.ORD_TYPE, LIMIT);
    char life = message.letterOr(Tag.TIME_IN_FORCE, DAY);
    if (type == MARKET_ON_CLOSE || type == LIMIT_ON_CLOSE) {
      type = type == MARKET_ON_CLOSE ? MARKET : LIMIT;
      life = AT_THE_CLOSE;
    }
    boolean supported =
        (type == MARKET || (type == LIMIT && request.price() != 0)) && LIVES.indexOf(life) >= 0;
    boolean fitsTarget =
        target != null
            && target.symbol().equals(request.symbol())
            && target.side() == request.side();
    if (kind == Order.Kind.NEW ? !supported : !fitsTarget) {
      outcomes.onOutcome(Kind.REJECTED, login, request, target, Trade.NONE, Reason.NONE);
      return;
    }
    intent.id = ++lastId;
    intent.rootId = target == null ? intent.id : target.id();
    intent.strategy = account(meant == null ? login : meant.login, intent.rootId);
    // A replace to no more than has filled leaves nothing to rest.
    intent.kind = kind == Order.Kind.REPLACE && request.quantity() == 0 ? Order.Kind.CANCEL : kind;
    intent.symbol = symbols.getOrDefault(request.symbol(), -1);
    intent.side = request.side();
    intent.quantity = request.quantity();
    intent.price = request.price();
    intent.auction =
        switch (life) {
          case AT_THE_OPENING -> Order.Auction.OPEN;
          case AT_THE_CLOSE -> Order.Auction.CLOSE;
          default -> Order.Auction.NONE;
        };
    intent.immediate = intent.auction == Order.Auction.NONE && (type == MARKET || life != DAY);
    intent.postOnly = message.textOr(Tag.EXEC_INST, "").indexOf('6') >= 0;
    String mark = message.textOr(FixVenues.SELF_TRADE_TAG, "");
    intent.selfTradeGroup =
        mark.isEmpty()
            ? 0
            : selfTradeGroups.computeIfAbsent(mark, any -> selfTradeGroups.size() + 1);
    intent.causeTimeNs = nowNs - OPENING_NS;
    intent.fillOrKill = life == FILL_OR_KILL;
    asking = request;
    asker = login;
    matcher.onOrder(nowNs, intent);
  }

  private int account(String login, long orderId) {
    return logins.indexOf(login) * ACCOUNTS + (int) (orderId % ACCOUNTS);
  }

  private String ownerOf(Report report) {
    return logins.get(report.order.strategy / ACCOUNTS);
  }

  private static @Nullable OrderState stateOf(@Nullable Resting order) {
    return order == null ? null : order.state;
  }

  /** Another login's order goes by its OrderID, since a ClOrdID is unique only within a login. */
  private @Nullable Resting meant(String login, Order.Kind kind, String formerId, Inbound message) {
    Resting own = named.get(new ClientId(login, formerId));
    if (!crossCancel || kind != Order.Kind.CANCEL) {
      return own;
    }
    String orderId = message.textOr(Tag.ORDER_ID, "");
    Resting numbered =
        ORDER_ID.matcher(orderId).matches() ? resting.get(Long.parseLong(orderId)) : null;
    return numbered == null || numbered.login.equals(login) ? own : numbered;
  }

  private Request read(
      String login,
      Order.Kind kind,
      Inbound message,
      String formerId,
      @Nullable OrderState target) {
    long quantity = target == null ? 0 : target.leaves();
    long price = target == null ? 0 : target.price();
    if (kind != Order.Kind.CANCEL) {
      long total = Wire.whole(message.decimal(Tag.ORDER_QTY));
      long filled =
          target != null ? target.filled() : formerId.isEmpty() ? 0 : ended.filled(login, formerId);
      quantity = total <= 0 ? total : Math.max(0, total - filled);
      Pricing pricing = pricings.apply(message.text(Tag.SYMBOL));
      price = message.has(Tag.PRICE) ? Wire.price(message.decimal(Tag.PRICE), pricing) : 0;
    }
    return new Request(
        kind,
        message.count(Tag.MSG_SEQ_NUM),
        message.text(Tag.CL_ORD_ID),
        formerId,
        message.textOr(Tag.ACCOUNT, ""),
        message.text(Tag.SYMBOL),
        sideOf(message),
        quantity,
        price);
  }

  private void onReport(Report report) {
    OrderState before = stateOf(resting.get(report.order.rootId));
    if (report.type == Report.Type.REJECTED) {
      outcomes.onOutcome(Kind.REJECTED, asker, asking, before, Trade.NONE, report.reason);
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
    String owner = ownerOf(report);
    OrderState before = keep(owner, after);
    boolean answers = kind == Kind.ACCEPTED;
    VenueEvent event =
        outcomes.onOutcome(
            kind, answers ? asker : owner, answers ? asking : null, after, trade, report.reason);
    if (answers && !asker.equals(owner)) {
      OrderState told = Objects.requireNonNull(before).ended();
      outcomes.onOutcome(Kind.CANCELLED, owner, null, told, Trade.NONE, Reason.NONE);
    }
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

  /** Returns the order as it rested before. */
  private @Nullable OrderState keep(String login, OrderState after) {
    Resting before = resting.remove(after.id());
    if (before != null) {
      named.remove(new ClientId(login, before.state.clientId()), before);
    }
    if (after.leaves() > 0) {
      Resting now = new Resting(login, after);
      resting.put(after.id(), now);
      named.put(new ClientId(login, after.clientId()), now);
    }
    return stateOf(before);
  }
}
