package dev.twinlane.market;

/** Random numbers that depend on a key alone, so that they can be drawn again in any order. */
public final class Dice {
  private Dice() {}

  /** Returns the {@code n}th 64 random bits of the sequence that {@code key} names. */
  public static long roll(long key, long n) {
    long bits = key + (n + 1) * 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  /** Turns a roll into a number from 0 up to but excluding {@code bound}, using its high half. */
  static int below(long roll, int bound) {
    return (int) (((roll >>> 32) * bound) >>> 32);
  }

  /** Turns a roll into a number from 0 up to but excluding 1. */
  public static double fraction(long roll) {
    return (roll >>> 11) * 0x1p-53;
  }
}
