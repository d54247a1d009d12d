package dev.twinlane.adapter;

import dev.twinlane.api.Reason;
import java.util.Map;
import java.util.Set;

/** FIX 4.4 as it is specified. Override what your venue does otherwise. */
public class StandardDialect implements FixDialect {
  private static final int ORD_REJ_REASON = 103;
  private static final String TOO_LATE_TO_ENTER = "4";
  private static final int EXEC_RESTATEMENT_REASON = 378;

  /** These are of later versions of FIX, since 4.4 has none. */
  private static final Set<String> SELF_MATCH_PREVENTED = Set.of("17", "18", "19", "20");

  @Override
  public void encode(FixRequest request) {}

  @Override
  public FixFields decode(FixFields message) {
    return message;
  }

  @Override
  public Reason reason(FixFields message) {
    if (SELF_MATCH_PREVENTED.contains(message.text(EXEC_RESTATEMENT_REASON))) {
      return Reason.SELF_TRADE;
    }
    return message.text(ORD_REJ_REASON).equals(TOO_LATE_TO_ENTER)
        ? Reason.AUCTION_OVER
        : Reason.NONE;
  }

  /** The adapter of a venue that names none. */
  public static final class Adapter implements VenueAdapter {
    public static final String NAME = "standard";

    @Override
    public String name() {
      return NAME;
    }

    @Override
    public FixDialect dialect(Map<String, String> options) {
      if (!options.isEmpty()) {
        throw new IllegalArgumentException("the standard dialect has no options");
      }
      return new StandardDialect();
    }
  }
}
