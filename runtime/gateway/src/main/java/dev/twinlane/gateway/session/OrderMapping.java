package dev.twinlane.gateway.session;

import dev.twinlane.api.Reason;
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
import dev.twinlane.wire.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Orders and their reports in standard FIX 4.4. It never touches a number or a socket. */
final class OrderMapping {
  /** What FIX calls a symbol that has no name. The venue then refuses the order. */
  private static final String NO_SYMBOL = "[N/A]";

  /** The OrdRejReason with which some venues answer an OrderStatusRequest. */
  private static final String UNKNOWN_ORDER = "5";

  private static final String TOO_LATE_TO_ENTER = "4";

  /** The CxlRejReason for an order that the venue does not know. */
  private static final String UNKNOWN_TO_CHANGE = "1";

  private final List<Instrument> symbols;
  private final Map<String, Integer> numbers = new HashMap<>();

  OrderMapping(List<Instrument> symbols) {
    this.symbols = symbols;
    symbols.forEach(symbol -> numbers.put(symbol.name(), numbers.size()));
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
    Order root = request.order().root();
    if (root.postOnly) {
      out.add(Tags.EXEC_INST, '6');
    }
    return out.add(
        Tags.TIME_IN_FORCE,
        switch (root.auction) {
          case OPEN -> '2';
          case CLOSE -> '7';
          case NONE -> root.fillOrKill ? '4' : root.immediate ? '3' : '0';
        });
  }

  FixWriter encode(Outgoing.StatusRequest request) {
    return name(MsgTypes.begin(MsgTypes.ORDER_STATUS_REQUEST), request.id(), request.order());
  }

  private FixWriter name(FixWriter out, String id, Outgoing.Subject order) {
    out.add(Tags.CL_ORD_ID, id);
    if (!order.venueId().isEmpty()) {
      out.add(Tags.ORDER_ID, order.venueId());
    }
    Order root = order.root();
    boolean listed = root.symbol >= 0 && root.symbol < symbols.size();
    return out.add(Tags.SYMBOL, listed ? symbols.get(root.symbol).name() : NO_SYMBOL)
        .add(Tags.SIDE, root.side == Side.BUY ? '1' : root.shortSale ? '5' : '2');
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

  private Execution decode(Execution.Kind kind, Fields in, long timeNs) {
    boolean fill = kind == Execution.Kind.FILL;
    boolean priced = fill || kind == Execution.Kind.CORRECTED;
    boolean restated = kind == Execution.Kind.RESTATED;
    boolean replaced = in.text(Tags.EXEC_TYPE).equals("5");
    long lastQuantity = count(in, Tags.LAST_QTY, priced);
    long filledQuantity = count(in, Tags.CUM_QTY, fill);
    MalformedException.check(
        !fill || (lastQuantity > 0 && lastQuantity <= filledQuantity),
        "a fill's LastQty is 0, or above its CumQty");
    return new Execution(
        kind,
        kind == Execution.Kind.MESSAGE_REJECTED ? refusedId(in) : in.text(Tags.CL_ORD_ID),
        in.text(Tags.ORIG_CL_ORD_ID),
        count(in, Tags.REF_SEQ_NUM, false),
        timeNs,
        in.flag(Tags.POSS_RESEND),
        in.text(Tags.SIDE).isEmpty() ? -1 : numbers.getOrDefault(in.text(Tags.SYMBOL), -1),
        in.text(Tags.SIDE).equals("1") ? Side.BUY : Side.SELL,
        lastQuantity,
        restated
            ? price(in, Tags.PRICE, false)
            : priced || kind == Execution.Kind.BUSTED ? price(in, Tags.LAST_PX, priced) : 0,
        filledQuantity,
        fill || replaced || restated || !in.text(Tags.LEAVES_QTY).isEmpty()
            ? in.count(Tags.LEAVES_QTY)
            : Execution.UNSTATED,
        reasonOf(in),
        new Report.Details(
            in.text(Tags.EXEC_ID),
            switch (kind) {
              case MESSAGE_REJECTED -> in.remark();
              case OTHER -> "ExecType " + in.text(Tags.EXEC_TYPE);
              default -> in.words();
            },
            in.text(Tags.ACCOUNT),
            in.text(Tags.ORDER_ID),
            in.text(Tags.EXEC_REF_ID),
            "",
            "",
            ""));
  }

  private static long price(Fields in, int tag, boolean required) {
    return required || !in.text(tag).isEmpty() ? FixValues.price(in.required(tag)) : 0;
  }

  private static Reason reasonOf(Fields in) {
    return switch (in.text(Tags.EXEC_RESTATEMENT_REASON)) {
      case "17", "18", "19", "20" -> Reason.SELF_TRADE;
      default ->
          in.text(Tags.ORD_REJ_REASON).equals(TOO_LATE_TO_ENTER)
              ? Reason.AUCTION_OVER
              : Reason.NONE;
    };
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

  /**
   * ExecType 1 and 2, and ExecTransType, are of earlier versions, but some engines still send them.
   */
  private static Execution.Kind kindOf(Fields in) {
    return switch (in.text(Tags.EXEC_TRANS_TYPE)) {
      case "1" -> Execution.Kind.BUSTED;
      case "2" -> Execution.Kind.CORRECTED;
      case "3" -> statusOf(in);
      default -> execTypeOf(in);
    };
  }

  private static Execution.Kind execTypeOf(Fields in) {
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
      case "H" -> Execution.Kind.BUSTED;
      case "G" -> Execution.Kind.CORRECTED;
      case "D" -> Execution.Kind.RESTATED;
      case "I" -> statusOf(in);
      default ->
          statusOf(in) == Execution.Kind.FOUND_CANCELLED
              ? Execution.Kind.CANCELLED
              : Execution.Kind.OTHER;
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
      case "A" -> Execution.Kind.PENDING;
      case "4", "C", "3" -> Execution.Kind.FOUND_CANCELLED;
      default -> Execution.Kind.INCONCLUSIVE;
    };
  }
}
