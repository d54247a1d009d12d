package dev.twinlane.adapter.example;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.twinlane.adapter.FixDialect;
import dev.twinlane.adapter.FixField;
import dev.twinlane.adapter.FixFields;
import dev.twinlane.adapter.FixLogon;
import dev.twinlane.adapter.FixRequest;
import dev.twinlane.adapter.StandardDialect;
import dev.twinlane.adapter.VenueAdapter;
import dev.twinlane.api.Reason;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A made-up broker. It wants a locate on each short sale, has the order types of FIX 4.2 for the
 * close, leaves LeavesQty off its fills, and has a code of its own for a refused post-only order.
 * With the option {@code api_key}, it also wants each Logon signed.
 */
public final class ExampleBroker implements VenueAdapter {
  private static final int CUM_QTY = 14;
  private static final int ORDER_QTY = 38;
  private static final int ORD_TYPE = 40;
  private static final int SIDE = 54;
  private static final int TIME_IN_FORCE = 59;
  private static final int RAW_DATA_LENGTH = 95;
  private static final int RAW_DATA = 96;
  private static final int ORD_REJ_REASON = 103;
  private static final int LOCATE_REQUIRED = 114;
  private static final int EXEC_TYPE = 150;
  private static final int LEAVES_QTY = 151;
  private static final int PASSWORD = 554;
  private static final int LOCATE_BROKER = 5700;

  @Override
  public String name() {
    return "example-broker";
  }

  @Override
  public FixDialect dialect(Map<String, String> options) {
    String lender = options.get("lender");
    if (lender == null || !Set.of("lender", "api_key").containsAll(options.keySet())) {
      throw new IllegalArgumentException(
          "example-broker needs the option lender, and takes only api_key besides");
    }
    return new Dialect(new FixField(LOCATE_BROKER, lender), options.getOrDefault("api_key", ""));
  }

  private static final class Dialect extends StandardDialect {
    private final FixField lender;
    private final String apiKey;

    Dialect(FixField lender, String apiKey) {
      this.lender = lender;
      this.apiKey = apiKey;
    }

    /** The signature covers SendingTime, MsgSeqNum and both CompIDs. */
    @Override
    public void logon(FixLogon logon) {
      if (!apiKey.isEmpty()) {
        String covered =
            String.join("\u0001", logon.text(52), logon.text(34), logon.text(49), logon.text(56));
        String signature = sign(logon.takeSecret().orElseThrow(), covered);
        logon
            .set(RAW_DATA_LENGTH, Integer.toString(signature.length()))
            .set(RAW_DATA, signature)
            .set(PASSWORD, apiKey);
      }
    }

    private static String sign(String secret, String text) {
      try {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(secret.getBytes(US_ASCII), mac.getAlgorithm()));
        return Base64.getUrlEncoder().encodeToString(mac.doFinal(text.getBytes(US_ASCII)));
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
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
