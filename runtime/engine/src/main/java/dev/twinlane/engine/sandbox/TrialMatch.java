package dev.twinlane.engine.sandbox;

import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Runs a regular expression on trial, and charges its work to the {@link Meter}. A pattern can go
 * back over a short text for years, and can do so without reading it.
 */
final class TrialMatch {
  /** Matches anywhere, and asks the text for its length. */
  private static final String PROBE = "(?=)";

  /** The parts of a pattern that matter here: quotations, escapes, flags, and single signs. */
  private static final Pattern SIGN =
      Pattern.compile(
          "(?s)\\\\Q.*?(\\\\E|\\z)|\\\\(N\\{[^}]*|c?).|" + "\\(\\?[a-zA-Z-]*\\)|\\[\\^?]?|[]|)^$]");

  /** What ends a branch or a group, or is an anchor or a back reference. */
  private static final Pattern READS_NOTHING = Pattern.compile("[|)^$]|\\\\[bBAGZzk1-9]");

  private record Charged(String text) implements CharSequence {
    @Override
    public char charAt(int index) {
      Meter.pass(1);
      return text.charAt(index);
    }

    @Override
    public int length() {
      Meter.pass(1);
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  private TrialMatch() {}

  static void run(String text, String regex, Consumer<Matcher> use) {
    if (Meter.current().countsWork()) {
      Meter.pass(regex.length());
      // A mistake is reported of the pattern as it was written.
      Pattern unused = Pattern.compile(regex);
      use.accept(
          Pattern.compile(probed(regex)).matcher(new Charged(text)).useTransparentBounds(true));
    }
  }

  private static String probed(String regex) {
    StringBuilder probed = new StringBuilder();
    int copied = 0;
    int openClasses = 0;
    for (Matcher signs = SIGN.matcher(regex); signs.find(); ) {
      String sign = signs.group();
      if (sign.startsWith("[")) {
        openClasses++;
      } else if (openClasses > 0) {
        openClasses -= sign.equals("]") ? 1 : 0;
      } else if (READS_NOTHING.matcher(sign).matches()) {
        probed.append(regex, copied, signs.start()).append(PROBE);
        copied = signs.start();
      }
    }
    return probed.append(regex, copied, regex.length()).toString();
  }
}
