package dev.twinlane.admin.client;

import java.util.function.IntFunction;

/** Gives a symbol's name by its number. */
public interface SymbolLookup extends IntFunction<String> {
  /** Returns the name of a symbol's FIX venue, or nothing. */
  default String venue(int number) {
    return "";
  }
}
