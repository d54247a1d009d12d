package dev.twinlane.fixvenue;

import dev.twinlane.api.Reason;
import dev.twinlane.fixvenue.VenueEvent.OrderState;
import dev.twinlane.fixvenue.VenueEvent.Request;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.UtcTimestampPrecision;
import quickfix.field.Account;
import quickfix.field.AvgPx;
import quickfix.field.BusinessRejectReason;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.CxlRejReason;
import quickfix.field.CxlRejResponseTo;
import quickfix.field.ExecID;
import quickfix.field.ExecRefID;
import quickfix.field.ExecRestatementReason;
import quickfix.field.ExecType;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LeavesQty;
import quickfix.field.MsgType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.RefMsgType;
import quickfix.field.SecondaryOrderID;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TransactTime;
import quickfix.fix44.BusinessMessageReject;
import quickfix.fix44.ExecutionReport;
import quickfix.fix44.OrderCancelReject;

/** Words what happened as FIX messages. */
final class Replies {
  /** Holds the happening's number, by which a restart finds what has been sent. */
  static final int NUMBER = SecondaryOrderID.FIELD;

  private static final String NO_ORDER = "NONE";

  /** An ExecRestatementReason of later versions of FIX. */
  private static final int SELF_MATCH_PREVENTED = 18;

  private final Function<String, Pricing> pricings;

  Replies(Function<String, Pricing> pricings) {
    this.pricings = pricings;
  }

  Message to(VenueEvent event) {
    Request request = event.request();
    Message reply;
    if (event.kind() == VenueEvent.Kind.REJECTED && request != null) {
      reply =
          request.kind() == Order.Kind.NEW
              ? noOrder(request.clientId(), request.symbol(), request.side(), ExecType.REJECTED)
              : changeRejection(request, event.order());
      reply.setString(
          Text.FIELD,
          switch (event.reason()) {
            case SELF_TRADE -> "it would trade with your own order";
            case WOULD_TAKE -> "it would take liquidity";
            case AUCTION_OVER -> "its auction is over";
            default -> "the venue refuses it";
          });
      if (event.reason() == Reason.AUCTION_OVER) {
        reply.setInt(OrdRejReason.FIELD, OrdRejReason.TOO_LATE_TO_ENTER);
      }
    } else {
      reply = execution(event, Objects.requireNonNull(event.order()));
    }
    String number = Long.toString(event.number());
    if (reply instanceof ExecutionReport) {
      reply.setString(ExecID.FIELD, number);
    }
    reply.setString(NUMBER, number);
    reply.setUtcTimeStamp(
        TransactTime.FIELD, Wire.time(event.timeNs()), UtcTimestampPrecision.MICROS);
    return reply;
  }

  /** Says the same in a rarer way: as a business reject, or behind a pending state and twice. */
  List<Message> oddlyTo(VenueEvent event) {
    Request request = event.request();
    Message repeat = to(event);
    repeat.getHeader().setBoolean(PossResend.FIELD, true);
    if (request == null) {
      return List.of(to(event), repeat);
    } else if (event.kind() == VenueEvent.Kind.REJECTED) {
      return List.of(businessReject(request));
    }
    char state =
        switch (request.kind()) {
          case NEW -> ExecType.PENDING_NEW;
          case CANCEL -> ExecType.PENDING_CANCEL;
          case REPLACE -> ExecType.PENDING_REPLACE;
        };
    Message pending = report(Objects.requireNonNull(event.order()), state, state);
    pending.setString(ExecID.FIELD, "P" + event.number());
    return List.of(pending, to(event), repeat);
  }

  /** It has no number, or a restart would take the replies that it overtakes for sent. */
  Message outOfTurn(VenueEvent event) {
    Message reply = to(event);
    reply.removeField(NUMBER);
    return reply;
  }

  private static Message businessReject(Request request) {
    Message reject = new BusinessMessageReject();
    reject.setString(
        RefMsgType.FIELD,
        switch (request.kind()) {
          case NEW -> MsgType.ORDER_SINGLE;
          case CANCEL -> MsgType.ORDER_CANCEL_REQUEST;
          case REPLACE -> MsgType.ORDER_CANCEL_REPLACE_REQUEST;
        });
    reject.setString(BusinessRejectRefID.FIELD, request.clientId());
    reject.setInt(BusinessRejectReason.FIELD, BusinessRejectReason.OTHER);
    reject.setString(Text.FIELD, "the venue refuses the message");
    return reject;
  }

  /** Answers an OrderStatusRequest. Like many a venue, it forgets an order that has ended. */
  Message status(Message request, @Nullable OrderState order) throws FieldNotFound {
    Message reply;
    if (order == null) {
      String id = request.getString(ClOrdID.FIELD);
      String symbol = request.getString(Symbol.FIELD);
      reply = noOrder(id, symbol, OrderEntry.sideOf(request), ExecType.ORDER_STATUS);
      reply.setInt(OrdRejReason.FIELD, OrdRejReason.UNKNOWN_ORDER);
    } else {
      reply = report(order, ExecType.ORDER_STATUS, statusOf(order));
    }
    reply.setString(ExecID.FIELD, "0");
    return reply;
  }

  private Message execution(VenueEvent event, OrderState order) {
    Request request = event.request();
    char type =
        switch (event.kind()) {
          case FILL -> ExecType.TRADE;
          case BUSTED -> ExecType.TRADE_CANCEL;
          case CORRECTED -> ExecType.TRADE_CORRECT;
          case RESTATED -> ExecType.RESTATED;
          default ->
              switch (request == null ? Order.Kind.CANCEL : request.kind()) {
                case NEW -> ExecType.NEW;
                case CANCEL -> ExecType.CANCELED;
                case REPLACE -> ExecType.REPLACED;
              };
        };
    Message report =
        report(order, type, type == ExecType.CANCELED ? OrdStatus.CANCELED : statusOf(order));
    VenueEvent.Trade trade = event.trade();
    if (trade.quantity() > 0) {
      report.setString(LastQty.FIELD, Long.toString(trade.quantity()));
      report.setString(LastPx.FIELD, Wire.price(trade.price(), pricings.apply(order.symbol())));
    }
    if (trade.bustedNumber() > 0) {
      report.setString(ExecRefID.FIELD, Long.toString(trade.bustedNumber()));
    }
    if (event.reason() == Reason.SELF_TRADE) {
      report.setInt(ExecRestatementReason.FIELD, SELF_MATCH_PREVENTED);
    }
    if (request != null && request.kind() != Order.Kind.NEW) {
      report.setString(OrigClOrdID.FIELD, request.formerId());
    }
    return report;
  }

  private static Message changeRejection(Request request, @Nullable OrderState order) {
    Message reject = new OrderCancelReject();
    reject.setString(OrderID.FIELD, order == null ? NO_ORDER : Long.toString(order.id()));
    reject.setString(ClOrdID.FIELD, request.clientId());
    reject.setString(OrigClOrdID.FIELD, request.formerId());
    reject.setChar(OrdStatus.FIELD, order == null ? OrdStatus.REJECTED : statusOf(order));
    reject.setChar(
        CxlRejResponseTo.FIELD,
        request.kind() == Order.Kind.CANCEL
            ? CxlRejResponseTo.ORDER_CANCEL_REQUEST
            : CxlRejResponseTo.ORDER_CANCEL_REPLACE_REQUEST);
    reject.setInt(
        CxlRejReason.FIELD, order == null ? CxlRejReason.UNKNOWN_ORDER : CxlRejReason.OTHER);
    return reject;
  }

  private Message noOrder(String id, String symbol, dev.twinlane.api.Side side, char type) {
    Message report =
        report(
            new OrderState(0, id, id, "", symbol, side, 0, 0, 0, 0, 0), type, OrdStatus.REJECTED);
    report.setString(OrderID.FIELD, NO_ORDER);
    report.removeField(OrderQty.FIELD);
    return report;
  }

  private Message report(OrderState order, char type, char status) {
    Message report = new ExecutionReport();
    report.setString(OrderID.FIELD, Long.toString(order.id()));
    report.setString(ClOrdID.FIELD, order.clientId());
    report.setChar(ExecType.FIELD, type);
    report.setChar(OrdStatus.FIELD, status);
    report.setString(Symbol.FIELD, order.symbol());
    report.setChar(Side.FIELD, order.side().sign() > 0 ? Side.BUY : Side.SELL);
    report.setString(OrderQty.FIELD, Long.toString(order.quantity()));
    if (!order.account().isEmpty()) {
      report.setString(Account.FIELD, order.account());
    }
    if (order.price() > 0) {
      report.setString(Price.FIELD, Wire.price(order.price(), pricings.apply(order.symbol())));
    }
    report.setString(LeavesQty.FIELD, Long.toString(order.leaves()));
    report.setString(CumQty.FIELD, Long.toString(order.filled()));
    long average = Math.round(order.filledValue() / (double) Math.max(1, order.filled()));
    report.setString(AvgPx.FIELD, Wire.price(average, pricings.apply(order.symbol())));
    return report;
  }

  private static char statusOf(OrderState order) {
    if (order.leaves() == 0) {
      return OrdStatus.FILLED;
    }
    return order.filled() == 0 ? OrdStatus.NEW : OrdStatus.PARTIALLY_FILLED;
  }
}
