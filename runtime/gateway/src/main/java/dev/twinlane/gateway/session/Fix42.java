package dev.twinlane.gateway.session;

import dev.twinlane.adapter.FixDialect;
import dev.twinlane.adapter.FixFields;
import dev.twinlane.adapter.FixRequest;
import dev.twinlane.api.Reason;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;

/**
 * Translates between the gateway's FIX 4.4 and a venue's FIX 4.2. The venue's own dialect stands
 * between this class and the wire, and so sees FIX 4.2 both ways.
 */
final class Fix42 implements FixDialect {
  private static final String AT_THE_CLOSE = "7";
  private static final String DAY = "0";
  private static final String MARKET = "1";
  private static final String MARKET_ON_CLOSE = "5";
  private static final String LIMIT_ON_CLOSE = "B";

  private final FixDialect venue;

  Fix42(FixDialect venue) {
    this.venue = venue;
  }

  /** FIX 4.2 has order types for the closing auction, and no TimeInForce for it. */
  @Override
  public void encode(FixRequest request) {
    if (request.text(Tags.TIME_IN_FORCE).equals(AT_THE_CLOSE)) {
      boolean market = request.text(Tags.ORD_TYPE).equals(MARKET);
      request
          .set(Tags.ORD_TYPE, market ? MARKET_ON_CLOSE : LIMIT_ON_CLOSE)
          .set(Tags.TIME_IN_FORCE, DAY);
    }
    venue.encode(request);
  }

  @Override
  public FixFields decode(FixFields message) {
    FixFields in = venue.decode(message);
    boolean report = in.text(Tags.MSG_TYPE).equals(MsgTypes.EXECUTION_REPORT);
    return tag ->
        switch (tag) {
          case Tags.EXEC_TYPE -> report ? execType(in) : in.text(tag);
          case Tags.EXEC_TRANS_TYPE -> "";
          case Tags.ORD_STATUS -> status(in);
          default -> in.text(tag);
        };
  }

  /** On a bust, a correction or a status, the ExecType of FIX 4.2 only repeats an earlier one. */
  private static String execType(FixFields in) {
    String type = in.text(Tags.EXEC_TYPE);
    boolean namesAFill = !in.text(Tags.EXEC_REF_ID).isEmpty();
    return switch (in.text(Tags.EXEC_TRANS_TYPE)) {
      case "1" -> "H";
      case "2" -> type.equals("D") && !namesAFill ? type : "G";
      case "3" -> "I";
      default -> type.equals("1") || type.equals("2") ? "F" : type;
    };
  }

  /** Later versions dropped the status Replaced, which says only that the order lives. */
  private static String status(FixFields in) {
    String status = in.text(Tags.ORD_STATUS);
    if (!status.equals("5")) {
      return status;
    }
    return isZero(in.text(Tags.CUM_QTY)) ? "0" : "1";
  }

  private static boolean isZero(String quantity) {
    return !quantity.isEmpty() && quantity.chars().allMatch(c -> c == '0' || c == '.');
  }

  @Override
  public Reason reason(FixFields message) {
    return venue.reason(message);
  }
}
