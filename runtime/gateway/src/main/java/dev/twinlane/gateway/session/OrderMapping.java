package dev.twinlane.gateway.session;

import dev.twinlane.api.Side;
import dev.twinlane.gateway.fix.Fields;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.gateway.state.Execution;
import dev.twinlane.gateway.state.Outgoing;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import java.util.List;
import java.util.Optional;

/** Orders and their reports in standard FIX 4.4. It never touches a number or a socket. */
final class OrderMapping {
  /** What FIX calls a symbol that has no name. The venue then refuses the order. */
  private static final String NO_SYMBOL = "[N/A]";

  /** The OrdRejReason with which some venues answer an OrderStatusRequest. */
  private static final String UNKNOWN_ORDER = "5";

  /** The CxlRejReason for an order that the venue does not know. */
  private static final String UNKNOWN_TO_CHANGE = "1";

  private final List<Instrument> symbols;

  OrderMapping(List<Instrument> symbols) {
    this.symbols = symbols;
  }

  FixWriter encode(Outgoing.Request request, long timeNs) {
    Order intent = request.intent();
    FixWriter out =
        MsgTypes.begin(
            switch (intent.kind) {
              case NEW -> MsgTypes.NEW_ORDER;
              case CANCEL -> MsgTypes.CANCEL;
              case REPLACE -> MsgTypes.REPLACE;
            });
    name(out, request.id(), request.order());
    if (intent.kind != Order.Kind.NEW) {
      out.add(Tags.ORIG_CL_ORD_ID, request.order().acceptedId());
    }
    out.add(Tags.TRANSACT_TIME, FixValues.timestampText(timeNs));
    out.add(Tags.ORDER_QTY, request.totalQuantity());
    if (intent.kind == Order.Kind.CANCEL) {
      return out;
    }
    out.add(Tags.HANDL_INST, '1').add(Tags.ORD_TYPE, intent.isMarket() ? '1' : '2');
    if (!intent.isMarket()) {
      out.add(Tags.PRICE, FixValues.priceText(intent.price));
    }
    return out.add(Tags.TIME_IN_FORCE, intent.fillOrKill ? '4' : intent.immediate ? '3' : '0');
  }

  FixWriter encode(Outgoing.StatusRequest request) {
    return name(MsgTypes.begin(MsgTypes.ORDER_STATUS_REQUEST), request.id(), request.order());
  }

  private FixWriter name(FixWriter out, String id, Outgoing.Subject order) {
    out.add(Tags.CL_ORD_ID, id);
    if (!order.venueId().isEmpty()) {
      out.add(Tags.ORDER_ID, order.venueId());
    }
    boolean listed = order.symbol() >= 0 && order.symbol() < symbols.size();
    return out.add(Tags.SYMBOL, listed ? symbols.get(order.symbol()).name() : NO_SYMBOL)
        .add(Tags.SIDE, order.side() == Side.BUY ? '1' : order.shortSale() ? '5' : '2');
  }

  /**
   * Returns what a message says of an order, if it is of a type that does. Throws {@link
   * MalformedException} if it lacks what the books need.
   *
   * @param timeNs when the event took place
   */
  Optional<Execution> decode(Fields in, long timeNs) {
    return switch (in.type()) {
      case MsgTypes.EXECUTION_REPORT -> Optional.of(decode(kindOf(in), in, timeNs));
      case MsgTypes.ORDER_CANCEL_REJECT -> Optional.of(decode(refusalOf(in), in, timeNs));
      case MsgTypes.REJECT, MsgTypes.BUSINESS_REJECT ->
          Optional.of(decode(Execution.Kind.MESSAGE_REJECTED, in, timeNs));
      default -> Optional.empty();
    };
  }

  private static Execution decode(Execution.Kind kind, Fields in, long timeNs) {
    boolean fill = kind == Execution.Kind.FILL;
    boolean replaced = in.text(Tags.EXEC_TYPE).equals("5");
    long lastQuantity = count(in, Tags.LAST_QTY, fill);
    long filledQuantity = count(in, Tags.CUM_QTY, fill);
    MalformedException.check(
        !fill || (lastQuantity > 0 && lastQuantity <= filledQuantity),
        "a fill's LastQty is 0, or above its CumQty");
    return new Execution(
        kind,
        kind == Execution.Kind.MESSAGE_REJECTED ? refusedId(in) : in.text(Tags.CL_ORD_ID),
        in.text(Tags.ORIG_CL_ORD_ID),
        kind == Execution.Kind.ACCEPTED || fill ? in.text(Tags.ORDER_ID) : "",
        fill ? in.text(Tags.EXEC_ID) : "",
        count(in, Tags.REF_SEQ_NUM, false),
        timeNs,
        lastQuantity,
        fill ? FixValues.price(in.required(Tags.LAST_PX)) : 0,
        filledQuantity,
        count(in, Tags.LEAVES_QTY, fill || replaced),
        switch (kind) {
          case MESSAGE_REJECTED -> in.remark();
          case REJECTED, CHANGE_REJECTED, NOTHING_TO_CHANGE, CANCELLED -> in.words();
          case OTHER -> "ExecType " + in.text(Tags.EXEC_TYPE);
          default -> "";
        });
  }

  /** A refused OrderStatusRequest bears an order's ID too, and says nothing of that order. */
  private static String refusedId(Fields in) {
    return switch (in.text(Tags.REF_MSG_TYPE)) {
      case MsgTypes.NEW_ORDER, MsgTypes.CANCEL, MsgTypes.REPLACE ->
          in.text(Tags.BUSINESS_REJECT_REF_ID);
      default -> "";
    };
  }

  private static long count(Fields in, int tag, boolean required) {
    return required || !in.text(tag).isEmpty() ? in.count(tag) : 0;
  }

  /** ExecType 1 and 2 are the fills of earlier versions, which some engines still send. */
  private static Execution.Kind kindOf(Fields in) {
    return switch (in.required(Tags.EXEC_TYPE)) {
      case "0", "5" -> Execution.Kind.ACCEPTED;
      case "A", "6", "E" -> Execution.Kind.PENDING;
      case "8" ->
          in.text(Tags.ORD_REJ_REASON).equals(UNKNOWN_ORDER)
                  && in.text(Tags.ORIG_CL_ORD_ID).isEmpty()
              ? Execution.Kind.INCONCLUSIVE
              : Execution.Kind.REJECTED;
      case "F", "1", "2" -> Execution.Kind.FILL;
      case "4", "C", "3" -> Execution.Kind.CANCELLED;
      case "H", "G" -> Execution.Kind.BUSTED;
      case "I" -> statusOf(in);
      default -> Execution.Kind.OTHER;
    };
  }

  /** Of an order that the venue calls filled, the fill's own report says the rest. */
  private static Execution.Kind refusalOf(Fields in) {
    boolean gone =
        switch (in.text(Tags.ORD_STATUS)) {
          case "4", "C", "3" -> true;
          case "8", "" -> in.text(Tags.CXL_REJ_REASON).equals(UNKNOWN_TO_CHANGE);
          default -> false;
        };
    return gone ? Execution.Kind.NOTHING_TO_CHANGE : Execution.Kind.CHANGE_REJECTED;
  }

  /** A venue calls an order that it does not know rejected, though it may be on its way. */
  private static Execution.Kind statusOf(Fields in) {
    return switch (in.text(Tags.ORD_STATUS)) {
      case "0", "1" -> Execution.Kind.FOUND_RESTING;
      case "4", "C", "3" -> Execution.Kind.FOUND_CANCELLED;
      default -> Execution.Kind.INCONCLUSIVE;
    };
  }
}
