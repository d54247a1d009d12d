package dev.twinlane.fixvenue;

import dev.twinlane.fixvenue.Happening.OrderState;
import dev.twinlane.fixvenue.Happening.Request;
import dev.twinlane.wire.Order;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.UtcTimestampPrecision;
import quickfix.field.AvgPx;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.CxlRejReason;
import quickfix.field.CxlRejResponseTo;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LeavesQty;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.SecondaryOrderID;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TransactTime;
import quickfix.fix44.ExecutionReport;
import quickfix.fix44.OrderCancelReject;

/** Words what happened as FIX messages. */
final class Replies {
  /** Holds the happening's number, by which a restart finds what has been sent. */
  static final int NUMBER = SecondaryOrderID.FIELD;

  private static final String NO_ORDER = "NONE";

  private Replies() {}

  static Message to(Happening happening) {
    Request request = happening.request();
    Message reply;
    if (happening.kind() == Happening.Kind.REJECTED && request != null) {
      reply =
          request.kind() == Order.Kind.NEW
              ? noOrder(request.clientId(), request.symbol(), request.side(), ExecType.REJECTED)
              : changeRejection(request, happening.order());
      reply.setString(Text.FIELD, "the venue refuses it");
    } else {
      reply = execution(happening, Objects.requireNonNull(happening.order()));
    }
    String number = Long.toString(happening.number());
    if (reply instanceof ExecutionReport) {
      reply.setString(ExecID.FIELD, number);
    }
    reply.setString(NUMBER, number);
    reply.setUtcTimeStamp(
        TransactTime.FIELD, Wire.time(happening.timeNs()), UtcTimestampPrecision.MICROS);
    return reply;
  }

  /** Answers an OrderStatusRequest. Like many a venue, it forgets an order that has ended. */
  static Message status(Message request, @Nullable OrderState order) throws FieldNotFound {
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

  private static Message execution(Happening happening, OrderState order) {
    Request request = happening.request();
    if (happening.kind() == Happening.Kind.FILL) {
      Message fill = report(order, ExecType.TRADE, statusOf(order));
      fill.setString(LastQty.FIELD, Long.toString(happening.fillQuantity()));
      fill.setString(LastPx.FIELD, Wire.price(happening.fillPrice()));
      return fill;
    }
    Message report =
        switch (request == null ? Order.Kind.CANCEL : request.kind()) {
          case NEW -> report(order, ExecType.NEW, OrdStatus.NEW);
          case CANCEL -> report(order, ExecType.CANCELED, OrdStatus.CANCELED);
          case REPLACE -> report(order, ExecType.REPLACED, statusOf(order));
        };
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

  private static Message noOrder(String id, String symbol, dev.twinlane.api.Side side, char type) {
    Message report =
        report(new OrderState(0, id, id, symbol, side, 0, 0, 0, 0, 0), type, OrdStatus.REJECTED);
    report.setString(OrderID.FIELD, NO_ORDER);
    report.removeField(OrderQty.FIELD);
    return report;
  }

  private static Message report(OrderState order, char type, char status) {
    Message report = new ExecutionReport();
    report.setString(OrderID.FIELD, Long.toString(order.id()));
    report.setString(ClOrdID.FIELD, order.clientId());
    report.setChar(ExecType.FIELD, type);
    report.setChar(OrdStatus.FIELD, status);
    report.setString(Symbol.FIELD, order.symbol());
    report.setChar(Side.FIELD, order.side().sign() > 0 ? Side.BUY : Side.SELL);
    report.setString(OrderQty.FIELD, Long.toString(order.quantity()));
    if (order.price() > 0) {
      report.setString(Price.FIELD, Wire.price(order.price()));
    }
    report.setString(LeavesQty.FIELD, Long.toString(order.leaves()));
    report.setString(CumQty.FIELD, Long.toString(order.filled()));
    long average = Math.round(order.filledValue() / (double) Math.max(1, order.filled()));
    report.setString(AvgPx.FIELD, Wire.price(average));
    return report;
  }

  private static char statusOf(OrderState order) {
    if (order.leaves() == 0) {
      return OrdStatus.FILLED;
    }
    return order.filled() == 0 ? OrdStatus.NEW : OrdStatus.PARTIALLY_FILLED;
  }
}
