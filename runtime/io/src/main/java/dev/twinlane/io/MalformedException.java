package dev.twinlane.io;

/** Bytes that do not follow their format. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MalformedException(String message) {
    super(message);
  }

  public static void check(boolean condition, String message) {
    if (!condition) {
      throw new MalformedException(message);
    }
  }
}
