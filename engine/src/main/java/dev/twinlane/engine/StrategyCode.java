package dev.twinlane.engine;

import dev.twinlane.api.Strategy;

/** Loads strategies from a jar's bytes, with only the API and the JDK visible to them. */
public final class StrategyCode {
  /** Throws {@link BadInputException} if the bytes are no jar. Safe for any thread. */
  public StrategyCode(byte[] jar) {}

  /** Throws {@link BadInputException}, naming the cause, if the class is no usable strategy. */
  public Strategy create(String className) {
    throw new UnsupportedOperationException();
  }

  /** Returns the SHA-256 of a jar, in hex. */
  public static String hash(byte[] jar) {
    throw new UnsupportedOperationException();
  }
}
