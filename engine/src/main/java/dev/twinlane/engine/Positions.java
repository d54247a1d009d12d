package dev.twinlane.engine;

import dev.twinlane.api.Side;

/** For each symbol, the shares held and the most that could still fill on each side. */
final class Positions {
  private static final int ROW_WORDS = 3;

  private final Region words;

  Positions(Region words) {
    this.words = words;
  }

  static long words(int symbols) {
    return (long) symbols * ROW_WORDS;
  }

  long held(int symbol) {
    return words.get(row(symbol));
  }

  void book(int symbol, Side side, long quantity) {
    words.add(row(symbol), side.sign() * quantity);
  }

  long working(int symbol, Side side) {
    return words.get(row(symbol) + 1 + side.ordinal());
  }

  void addWorking(int symbol, Side side, long quantity) {
    words.add(row(symbol) + 1 + side.ordinal(), quantity);
  }

  private static long row(int symbol) {
    return (long) symbol * ROW_WORDS;
  }
}
