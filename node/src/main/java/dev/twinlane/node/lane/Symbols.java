package dev.twinlane.node.lane;

import dev.twinlane.wire.Deployment;
import java.util.Arrays;

/** The symbols that some set of strategies subscribes to. */
final class Symbols {
  private boolean[] wanted = {};

  void add(Deployment deployment) {
    for (int symbol : deployment.symbols()) {
      if (symbol >= wanted.length) {
        wanted = Arrays.copyOf(wanted, Math.max(symbol + 1, 2 * wanted.length));
      }
      wanted[symbol] = true;
    }
  }

  boolean contains(int symbol) {
    return symbol < wanted.length && wanted[symbol];
  }
}
