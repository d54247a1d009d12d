package dev.twinlane.wire;

/** Patterns of strategies' names, in which * stands for any characters and ? for one. */
public final class NamePatterns {
  private NamePatterns() {}

  /** Commons IO misreads a ? after a *, and a regular expression can take years over many stars. */
  public static boolean matches(String name, String pattern) {
    // By length, whether the pattern so far fits the name's start.
    boolean[] fits = new boolean[name.length() + 1];
    fits[0] = true;
    for (int at = 0; at < pattern.length(); at++) {
      char next = pattern.charAt(at);
      if (next == '*') {
        for (int length = 1; length < fits.length; length++) {
          fits[length] |= fits[length - 1];
        }
      } else {
        boolean any = false;
        for (int length = name.length(); length > 0; length--) {
          fits[length] = fits[length - 1] && (next == '?' || next == name.charAt(length - 1));
          any |= fits[length];
        }
        if (!any) {
          return false;
        }
        fits[0] = false;
      }
    }
    return fits[name.length()];
  }
}
