package dev.twinlane.fakes;

import java.util.regex.Pattern;

/**
 * The only failure that the test of an open bug may expect. Such a test is marked
 * {@code @ExpectedToFail(value = "...", withExceptions = KnownBug.class)}, and ends with one of the
 * calls here. So its set-up, the safety checks and a greater harm still fail it.
 */
public final class KnownBug extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What holds once the bug is fixed. */
  public interface Claim<E extends Exception> {
    void check() throws E;
  }

  private KnownBug(AssertionError failure) {
    super(failure.getMessage(), failure);
  }

  /**
   * Checks a claim, whose failure is the bug if its message holds the given words. Each run of
   * white space in the message counts as one space, and the words cannot end within a number.
   */
  public static <E extends Exception> void shows(String words, Claim<E> claim) throws E {
    try {
      claim.check();
    } catch (AssertionError failure) {
      String message = String.valueOf(failure.getMessage()).replaceAll("\\s+", " ");
      if (Pattern.compile(Pattern.quote(words) + "(?!(?<=\\d)\\d)").matcher(message).find()) {
        throw new KnownBug(failure);
      }
      throw failure;
    }
  }

  /** Requires a harm of size zero. One of up to {@code most} is the bug. */
  public static void costs(String harm, long size, long most) {
    AssertionError failure =
        new AssertionError(harm + ": " + size + ", and the known bug explains 1 to " + most);
    if (size < 0 || size > most) {
      throw failure;
    } else if (size > 0) {
      throw new KnownBug(failure);
    }
  }
}
