package dev.twinlane.io;

/** A user's mistake. The message is one line that names the place and the cause. */
public class BadInputException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public BadInputException(String message) {
    super(message);
  }
}
