package dev.twinlane.gateway.session;

import dev.twinlane.adapter.FixFields;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.gateway.state.report.Clues.Sign;
import dev.twinlane.gateway.state.report.Execution.Kind;
import dev.twinlane.gateway.state.report.Execution.Status;
import dev.twinlane.io.MalformedException;

/** Reads from a standard message's codes what has happened, and where its order stands. */
final class ReportKinds {
  /** The OrdRejReason with which some venues answer an OrderStatusRequest. */
  private static final String UNKNOWN_ORDER = "5";

  private static final String TOO_LATE_TO_CHANGE = "0";
  private static final String TO_A_CANCEL = "1";

  /** The CxlRejReason for an order that the venue does not know. */
  private static final String UNKNOWN_TO_CHANGE = "1";

  /** The OrderID of an order that the venue does not know. */
  private static final String NO_ORDER = "NONE";

  private ReportKinds() {}

  static Kind kindOf(FixFields in) {
    return switch (in.text(Tags.MSG_TYPE)) {
      case MsgTypes.EXECUTION_REPORT -> transactionOf(in);
      case MsgTypes.ORDER_CANCEL_REJECT ->
          signOf(in) == Sign.NONE ? Kind.CHANGE_REJECTED : Kind.NOTHING_TO_CHANGE;
      default -> Kind.MESSAGE_REJECTED;
    };
  }

  /**
   * ExecType 1 and 2, and ExecTransType, are of earlier versions, but some engines still send them.
   */
  private static Kind transactionOf(FixFields in) {
    return switch (in.text(Tags.EXEC_TRANS_TYPE)) {
      case "1" -> Kind.BUSTED;
      case "2" -> Kind.CORRECTED;
      case "3" -> answerOf(in);
      default -> execTypeOf(in);
    };
  }

  private static Kind execTypeOf(FixFields in) {
    return switch (in.text(Tags.EXEC_TYPE)) {
      case "" -> throw new MalformedException("a report lacks the field " + Tags.EXEC_TYPE);
      case "0", "5" -> Kind.ACCEPTED;
      case "A", "6", "E" -> Kind.PENDING;
      case "8" ->
          in.text(Tags.ORD_REJ_REASON).equals(UNKNOWN_ORDER)
                  && in.text(Tags.ORIG_CL_ORD_ID).isEmpty()
              ? Kind.INCONCLUSIVE
              : Kind.REJECTED;
      case "F", "1", "2" -> Kind.FILL;
      case "4", "C", "3" -> Kind.CANCELLED;
      case "H" -> Kind.BUSTED;
      case "G" -> Kind.CORRECTED;
      case "D" -> Kind.RESTATED;
      case "I" -> answerOf(in);
      default -> answerOf(in) == Kind.FOUND_CANCELLED ? Kind.CANCELLED : Kind.OTHER;
    };
  }

  /** A venue calls an order that it does not know rejected, though it may be on its way. */
  private static Kind answerOf(FixFields in) {
    return switch (in.text(Tags.ORD_STATUS)) {
      case "0", "1" -> Kind.FOUND_RESTING;
      case "A" -> Kind.PENDING;
      case "3", "4", "B", "C" -> Kind.FOUND_CANCELLED;
      default -> Kind.INCONCLUSIVE;
    };
  }

  /**
   * Returns how clearly an OrderCancelReject says that its order is gone. Of an order that the
   * venue calls filled, the fill's own report says the rest.
   */
  static Sign signOf(FixFields in) {
    String reason = in.text(Tags.CXL_REJ_REASON);
    return switch (in.text(Tags.ORD_STATUS)) {
      case "3", "4", "B", "C" -> Sign.PROOF;
      case "8" -> reason.equals(UNKNOWN_TO_CHANGE) ? Sign.PROOF : signOfRejected(in, reason);
      case "" -> reason.equals(UNKNOWN_TO_CHANGE) ? Sign.PROOF : Sign.NONE;
      default -> Sign.NONE;
    };
  }

  /** It is also too late to cancel an order that waits for an auction. */
  private static Sign signOfRejected(FixFields in, String reason) {
    if (reason.isEmpty() && in.text(Tags.ORDER_ID).equals(NO_ORDER)) {
      return Sign.CLAIM;
    }
    boolean ofACancel = reason.isEmpty() && in.text(Tags.CXL_REJ_RESPONSE_TO).equals(TO_A_CANCEL);
    return ofACancel || reason.equals(TOO_LATE_TO_CHANGE) ? Sign.HINT : Sign.NONE;
  }

  /** Returns the order's status as cluster version 4 has it, where the day's end is the order's. */
  static Status plainStatusOf(FixFields in) {
    return switch (in.text(Tags.ORD_STATUS)) {
      case "0", "1", "5", "7", "9", "D" -> Status.RESTING;
      case "6", "A", "E" -> Status.PENDING;
      case "2" -> Status.FILLED;
      case "3", "4", "B", "C" -> Status.ENDED;
      case "8" -> Status.REJECTED;
      default -> Status.UNSTATED;
    };
  }

  /** FIX gives Done for Day and Calculated precedence, so they may also stand on a cancel. */
  static Status statusOf(FixFields in, Kind kind, long leavesQuantity) {
    Status plain = plainStatusOf(in);
    String event = kind == Kind.CANCELLED ? in.text(Tags.EXEC_TYPE) : "";
    if (event.equals("4") || event.equals("C")) {
      return plain;
    }
    boolean vague =
        plain == Status.UNSTATED
            || ((plain == Status.RESTING || plain == Status.PENDING) && leavesQuantity <= 0);
    return switch (in.text(Tags.ORD_STATUS)) {
      case "3" -> Status.DONE_FOR_DAY;
      case "B" -> Status.CALCULATED;
      default -> event.equals("3") && vague ? Status.DONE_FOR_DAY : plain;
    };
  }
}
