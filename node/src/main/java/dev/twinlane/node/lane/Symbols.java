package dev.twinlane.node.lane;

import dev.twinlane.wire.Deployment;
import java.util.Arrays;

/** The symbols that some set of strategies subscribes to. */
final class Symbols {
  /** The last element is always 0, and stands for every higher symbol. */
  private byte[] wanted = {0};

  void add(Deployment deployment) {
    for (int symbol : deployment.symbols()) {
      if (symbol + 1 >= wanted.length) {
        wanted = Arrays.copyOf(wanted, Math.max(symbol + 2, 2 * wanted.length));
      }
      wanted[symbol] = 1;
    }
  }

  /**
   * Returns 1 if the symbol is wanted, else 0. A filter copies every tick and advances by this,
   * which costs less than a branch that cannot be predicted.
   */
  int count(int symbol) {
    return wanted[Math.min(symbol, wanted.length - 1)];
  }
}
