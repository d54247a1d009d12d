package dev.twinlane.fixvenue;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.fixvenue.VenueEvent.OrderState;
import dev.twinlane.fixvenue.VenueEvent.Request;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Words what happened as FIX messages. Each message is good until the next is worded. */
final class Replies {
  /** Holds the happening's number, by which a restart finds what has been sent. */
  static final int NUMBER = Tag.SECONDARY_ORDER_ID;

  static final char BUY = '1';
  static final char SELL = '2';

  /** The ways to tell of one happening. A store keeps them by position. */
  enum Wording {
    PLAIN,
    /** The state that precedes the answer to a request. */
    PENDING,
    /** The plain reply once more, with PossResend. */
    REPEAT,
    BUSINESS_REJECT,
    /** It has no number, or a restart would take the replies that it overtakes for sent. */
    OUT_OF_TURN,
    /** For a drop copy. It names the order's login as the entering trader. */
    COPY
  }

  // Values of ExecType. OrdStatus has the same for the same states.
  private static final char NEW = '0';
  private static final char PARTLY_FILLED = '1';
  private static final char FILLED = '2';
  private static final char CANCELLED = '4';
  private static final char REPLACED = '5';
  private static final char PENDING_CANCEL = '6';
  private static final char REJECTED = '8';
  private static final char PENDING_NEW = 'A';
  private static final char RESTATED = 'D';
  private static final char PENDING_REPLACE = 'E';
  private static final char TRADE = 'F';
  private static final char TRADE_CORRECT = 'G';
  private static final char TRADE_CANCEL = 'H';
  private static final char ORDER_STATUS = 'I';

  private static final String NO_ORDER = "NONE";
  private static final int TOO_LATE_TO_ENTER = 4;
  private static final int UNKNOWN_ORDER = 5;
  private static final int UNKNOWN_ORDER_TO_CHANGE = 1;
  private static final int BROKER_OPTION = 2;
  private static final int OTHER_CHANGE_REASON = 99;
  private static final int OTHER_BUSINESS_REASON = 0;
  private static final char PROPRIETARY_ID = 'D';
  private static final int ENTERING_TRADER = 36;

  /** An ExecRestatementReason of later versions of FIX. */
  private static final int SELF_MATCH_PREVENTED = 18;

  private final Function<String, Pricing> pricings;
  private final boolean isFix42;
  private final Outbound out = new Outbound();

  Replies(Function<String, Pricing> pricings, String version) {
    isFix42 = version.equals(VenueRules.FIX_4_2);
    this.pricings = pricings;
  }

  Outbound to(VenueEvent event, Wording wording) {
    return switch (wording) {
      case PENDING -> pending(event, Objects.requireNonNull(event.request()));
      case BUSINESS_REJECT -> businessReject(Objects.requireNonNull(event.request()));
      case OUT_OF_TURN -> answer(event);
      case PLAIN -> answer(event).add(NUMBER, event.number());
      case REPEAT -> {
        to(event, Wording.PLAIN).possResend = true;
        yield out;
      }
      case COPY ->
          to(event, Wording.PLAIN)
              .add(Tag.COPY_MSG_INDICATOR, 'Y')
              .add(Tag.NO_PARTY_IDS, 1)
              .add(Tag.PARTY_ID, event.login())
              .add(Tag.PARTY_ID_SOURCE, PROPRIETARY_ID)
              .add(Tag.PARTY_ROLE, ENTERING_TRADER);
    };
  }

  /** Answers an OrderStatusRequest. Like many a venue, it forgets an order that has ended. */
  Outbound status(Inbound request, @Nullable OrderState order) {
    if (order == null) {
      noOrder(
          request.text(Tag.CL_ORD_ID),
          request.text(Tag.SYMBOL),
          OrderEntry.sideOf(request),
          ORDER_STATUS);
      out.add(Tag.ORD_REJ_REASON, UNKNOWN_ORDER);
    } else {
      report(order, ORDER_STATUS, statusOf(order));
    }
    return out.add(Tag.EXEC_ID, 0);
  }

  private Outbound answer(VenueEvent event) {
    Request request = event.request();
    if (event.kind() == VenueEvent.Kind.REJECTED && request != null) {
      rejection(event, request);
    } else {
      execution(event, Objects.requireNonNull(event.order()));
    }
    if (out.type == Type.EXECUTION_REPORT) {
      out.add(Tag.EXEC_ID, event.number());
    }
    return out.addTimestamp(Tag.TRANSACT_TIME, event.timeNs());
  }

  private void rejection(VenueEvent event, Request request) {
    if (request.kind() == Order.Kind.NEW) {
      noOrder(request.clientId(), request.symbol(), request.side(), REJECTED);
    } else {
      changeRejection(request, event.order());
    }
    out.add(
        Tag.TEXT,
        switch (event.reason()) {
          case SELF_TRADE -> "it would trade with your own order";
          case WOULD_TAKE -> "it would take liquidity";
          case AUCTION_OVER -> "its auction is over";
          default -> "the venue refuses it";
        });
    if (event.reason() == Reason.AUCTION_OVER) {
      out.add(Tag.ORD_REJ_REASON, TOO_LATE_TO_ENTER);
    }
  }

  private Outbound pending(VenueEvent event, Request request) {
    char state =
        switch (request.kind()) {
          case NEW -> PENDING_NEW;
          case CANCEL -> PENDING_CANCEL;
          case REPLACE -> PENDING_REPLACE;
        };
    report(Objects.requireNonNull(event.order()), state, state);
    return out.add(Tag.EXEC_ID, "P" + event.number());
  }

  private Outbound businessReject(Request request) {
    char type =
        switch (request.kind()) {
          case NEW -> Type.NEW_ORDER;
          case CANCEL -> Type.CANCEL;
          case REPLACE -> Type.REPLACE;
        };
    return out.begin(Type.BUSINESS_REJECT)
        .add(Tag.REF_MSG_TYPE, type)
        .add(Tag.BUSINESS_REJECT_REF_ID, request.clientId())
        .add(Tag.BUSINESS_REJECT_REASON, OTHER_BUSINESS_REASON)
        .add(Tag.TEXT, "the venue refuses the message");
  }

  private void execution(VenueEvent event, OrderState order) {
    Request request = event.request();
    char type =
        switch (event.kind()) {
          case FILL -> TRADE;
          case BUSTED -> TRADE_CANCEL;
          case CORRECTED -> TRADE_CORRECT;
          case RESTATED -> RESTATED;
          default ->
              switch (request == null ? Order.Kind.CANCEL : request.kind()) {
                case NEW -> NEW;
                case CANCEL -> CANCELLED;
                case REPLACE -> REPLACED;
              };
        };
    report(order, type, type == CANCELLED ? CANCELLED : statusOf(order));
    VenueEvent.Trade trade = event.trade();
    if (trade.quantity() > 0) {
      out.add(Tag.LAST_QTY, trade.quantity());
      out.addPrice(Tag.LAST_PX, trade.price(), pricings.apply(order.symbol()));
    }
    if (trade.bustedNumber() > 0) {
      out.add(Tag.EXEC_REF_ID, trade.bustedNumber());
    }
    if (event.reason() == Reason.SELF_TRADE && !isFix42) {
      out.add(Tag.EXEC_RESTATEMENT_REASON, SELF_MATCH_PREVENTED);
    }
    if (request != null && request.kind() != Order.Kind.NEW) {
      out.add(Tag.ORIG_CL_ORD_ID, request.formerId());
    }
  }

  private void changeRejection(Request request, @Nullable OrderState order) {
    int otherReason = isFix42 ? BROKER_OPTION : OTHER_CHANGE_REASON;
    out.begin(Type.CANCEL_REJECT)
        .add(Tag.ORDER_ID, order == null ? NO_ORDER : Long.toString(order.id()))
        .add(Tag.CL_ORD_ID, request.clientId())
        .add(Tag.ORIG_CL_ORD_ID, request.formerId())
        .add(Tag.ORD_STATUS, order == null ? REJECTED : statusOf(order))
        .add(Tag.CXL_REJ_RESPONSE_TO, request.kind() == Order.Kind.CANCEL ? '1' : '2')
        .add(Tag.CXL_REJ_REASON, order == null ? UNKNOWN_ORDER_TO_CHANGE : otherReason);
  }

  private void noOrder(String id, String symbol, Side side, char type) {
    out.begin(Type.EXECUTION_REPORT).add(Tag.ORDER_ID, NO_ORDER);
    describe(new OrderState(0, id, id, "", symbol, side, 0, 0, 0, 0, 0), type, REJECTED);
  }

  private void report(OrderState order, char type, char status) {
    out.begin(Type.EXECUTION_REPORT).add(Tag.ORDER_ID, order.id());
    out.add(Tag.ORDER_QTY, order.quantity());
    describe(order, type, status);
  }

  private void describe(OrderState order, char type, char status) {
    Pricing pricing = pricings.apply(order.symbol());
    out.add(Tag.CL_ORD_ID, order.clientId());
    if (isFix42) {
      addStateOfFix42(type, status);
    } else {
      out.add(Tag.EXEC_TYPE, type).add(Tag.ORD_STATUS, status);
    }
    out.add(Tag.SYMBOL, order.symbol()).add(Tag.SIDE, order.side().sign() > 0 ? BUY : SELL);
    if (!order.account().isEmpty()) {
      out.add(Tag.ACCOUNT, order.account());
    }
    if (order.price() > 0) {
      out.addPrice(Tag.PRICE, order.price(), pricing);
    }
    out.add(Tag.LEAVES_QTY, order.leaves()).add(Tag.CUM_QTY, order.filled());
    long average = Math.round(order.filledValue() / (double) Math.max(1, order.filled()));
    out.addPrice(Tag.AVG_PX, average, pricing);
  }

  /** There ExecTransType tells a bust, a correction and a status, and a trade has no ExecType. */
  private void addStateOfFix42(char type, char status) {
    int transaction = List.of(TRADE_CANCEL, TRADE_CORRECT, ORDER_STATUS).indexOf(type) + 1;
    out.add(Tag.EXEC_TRANS_TYPE, transaction)
        .add(Tag.EXEC_TYPE, transaction > 0 || type == TRADE ? status : type)
        .add(Tag.ORD_STATUS, type == REPLACED && status == NEW ? REPLACED : status);
  }

  private static char statusOf(OrderState order) {
    if (order.leaves() == 0) {
      return FILLED;
    }
    return order.filled() == 0 ? NEW : PARTLY_FILLED;
  }
}
