package dev.twinlane.admin.client;

import dev.twinlane.wire.Pricing;
import java.util.function.IntFunction;

/** Gives a symbol's name and pricing by its number. */
public interface SymbolLookup extends IntFunction<String> {
  /** Returns the name of a symbol's FIX venue, or nothing. */
  default String venue(int number) {
    return "";
  }

  /** Returns what a symbol was called before any command renamed it. */
  default String firstName(int number) {
    return apply(number);
  }

  default Pricing pricing(int number) {
    return Pricing.USUAL;
  }

  /** Returns the symbols as they were at a position of a lane's log, if that is known. */
  default SymbolLookup at(long position) {
    return this;
  }
}
