package dev.twinlane.admin.toml;

import dev.twinlane.api.Prices;
import dev.twinlane.wire.Instrument;

/** Reads the keys that give a symbol's steps of price and quantity. */
public final class Listings {
  /** Whole cents and single shares. */
  public static final Instrument USUAL = new Instrument("usual", Prices.CENT, 1);

  private Listings() {}

  /** Returns a symbol with a table's {@code tick_size} and {@code lot_size}, or the usual ones. */
  public static Instrument sized(Section table, String name, Instrument usual) {
    double tickSize = table.number("tick_size", 0.0001, 1_000, Prices.toDouble(usual.tickSize()));
    table.require(
        Prices.toDouble(Prices.of(tickSize)) == tickSize,
        "tick_size",
        "a tick size has at most 4 decimals");
    int lotSize = table.count("lot_size", 1, Integer.MAX_VALUE, (int) usual.lotSize());
    return new Instrument(name, Prices.of(tickSize), lotSize);
  }
}
