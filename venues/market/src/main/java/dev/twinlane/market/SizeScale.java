package dev.twinlane.market;

import dev.twinlane.feed.book.TickSink;
import dev.twinlane.wire.Ticks;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.function.Consumer;

/** Finds the power of ten that makes a file's sizes whole numbers, and applies it. */
final class SizeScale {
  private static final double MOST = 1e9;

  private final boolean given;
  private double factor;
  private double largest;
  private boolean rounds;

  /** Takes a factor, or 0 to find one. */
  SizeScale(double factor) {
    given = factor != 0;
    this.factor = given ? factor : 1;
  }

  void see(double size) {
    if (size != TickSink.UNLIMITED) {
      largest = Math.max(largest, size);
      while (!rounds && !Numbers.isWhole(size * factor)) {
        rounds = given || factor >= MOST;
        factor *= rounds ? 1 : 10;
      }
    }
  }

  /** Fixes the factor, once every size is seen. */
  void settle(Consumer<String> notes) {
    while (!given && factor > 1 && largest * factor > Ticks.MAX_SIZE) {
      factor /= 10;
      rounds = true;
    }
    if (factor != 1) {
      String unit = unit().stripTrailingZeros().toPlainString();
      notes.accept("Quantities are whole numbers, so the strategy's 1 is the file's " + unit + ".");
    }
    if (rounds) {
      notes.accept("Some sizes are rounded up.");
    }
    if (largest * factor > Ticks.MAX_SIZE) {
      notes.accept("Sizes above " + Ticks.MAX_SIZE + " are cut to that.");
    }
  }

  /** Returns what a quantity of 1 is in the file's terms. */
  BigDecimal unit() {
    return BigDecimal.ONE.divide(BigDecimal.valueOf(factor), MathContext.DECIMAL64);
  }

  long apply(double size) {
    double scaled = Math.min(size * factor, (double) Ticks.MAX_SIZE);
    return (long) (Numbers.isWhole(scaled) ? Math.rint(scaled) : Math.ceil(scaled));
  }
}
