package dev.twinlane.admin.toml;

import dev.twinlane.api.Prices;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.InstrumentTerms;
import dev.twinlane.wire.Pricing;
import java.math.BigDecimal;

/** Reads the keys that give a symbol's sizes and pricing. */
public final class Listings {
  /** Whole cents and single shares. */
  public static final Instrument USUAL = new Instrument("usual", Prices.CENT, 1);

  public static final String KEYS = "tick_size,lot_size,multiplier,decimals,negative_prices";

  private Listings() {}

  /** Returns the name in one symbol's table, which may have no unknown key. */
  public static String name(Section listing) {
    return listing.allow(("name," + KEYS).split(",")).text("name");
  }

  /** Returns a symbol with what a table gives of the {@link #KEYS}, and otherwise the usual. */
  public static Instrument sized(Section table, String name, Instrument usual) {
    InstrumentTerms terms =
        new InstrumentTerms(
            table.has("tick_size")
                ? BigDecimal.valueOf(table.number("tick_size", 1e-9, 1_000))
                : null,
            (long) table.count("lot_size", 1, Integer.MAX_VALUE, (int) usual.lotSize()),
            table.number(
                "multiplier",
                Pricing.LEAST_MULTIPLIER,
                Pricing.MOST_MULTIPLIER,
                usual.pricing().multiplier()),
            table.has("decimals")
                ? (int) table.whole("decimals", Pricing.USUAL_DECIMALS, Pricing.MOST_DECIMALS)
                : null,
            table.flag("negative_prices", usual.pricing().signed()));
    return table.at("tick_size", () -> terms.create(name, usual));
  }
}
