package dev.twinlane.adapter.example;

import dev.twinlane.adapter.FixDialect;
import dev.twinlane.adapter.FixField;
import dev.twinlane.adapter.FixFields;
import dev.twinlane.adapter.FixRequest;
import dev.twinlane.adapter.StandardDialect;
import dev.twinlane.adapter.VenueAdapter;
import dev.twinlane.api.Reason;
import java.util.Map;

/**
 * A made-up broker. It wants a locate on each short sale, has the order types of FIX 4.2 for the
 * close, leaves LeavesQty off its fills, and has a code of its own for a refused post-only order.
 */
public final class ExampleBroker implements VenueAdapter {
  private static final int CUM_QTY = 14;
  private static final int ORDER_QTY = 38;
  private static final int ORD_TYPE = 40;
  private static final int SIDE = 54;
  private static final int TIME_IN_FORCE = 59;
  private static final int ORD_REJ_REASON = 103;
  private static final int LOCATE_REQUIRED = 114;
  private static final int EXEC_TYPE = 150;
  private static final int LEAVES_QTY = 151;
  private static final int LOCATE_BROKER = 5700;

  @Override
  public String name() {
    return "example-broker";
  }

  @Override
  public FixDialect dialect(Map<String, String> options) {
    String lender = options.get("lender");
    if (lender == null || options.size() > 1) {
      throw new IllegalArgumentException("example-broker needs the option lender, and no other");
    }
    return new Dialect(new FixField(LOCATE_BROKER, lender));
  }

  private static final class Dialect extends StandardDialect {
    private final FixField lender;

    Dialect(FixField lender) {
      this.lender = lender;
    }

    @Override
    public void encode(FixRequest request) {
      if (request.type().equals("D") && request.text(SIDE).equals("5")) {
        request.set(LOCATE_REQUIRED, "N").set(lender.tag(), lender.value());
      }
      if (request.text(TIME_IN_FORCE).equals("7")) {
        request
            .set(ORD_TYPE, request.text(ORD_TYPE).equals("1") ? "5" : "B")
            .set(TIME_IN_FORCE, "0");
      }
    }

    @Override
    public FixFields decode(FixFields message) {
      if (!message.text(EXEC_TYPE).equals("F") || !message.text(LEAVES_QTY).isEmpty()) {
        return message;
      }
      long leaves = Long.parseLong(message.text(ORDER_QTY)) - Long.parseLong(message.text(CUM_QTY));
      return tag -> tag == LEAVES_QTY ? Long.toString(leaves) : message.text(tag);
    }

    @Override
    public Reason reason(FixFields message) {
      return message.text(ORD_REJ_REASON).equals("101") ? Reason.WOULD_TAKE : super.reason(message);
    }
  }
}
