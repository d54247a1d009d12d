package dev.twinlane.engine.sandbox;

import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * Runs a regular expression on trial, and charges its work to the {@link Meter}. A pattern can go
 * back over a short text for years, and can do so without reading it.
 */
final class TrialMatch {
  /** Matches anywhere, and asks the text for its length. */
  private static final String PROBE = "(?=)";

  /** What may end a branch or a group, or be an anchor or a back reference. */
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
      use.accept(compile(probed(regex)).matcher(new Charged(text)).useTransparentBounds(true));
    }
  }

  private static String probed(String regex) {
    int groups = groups(regex);
    return READS_NOTHING
        .matcher(regex)
        .replaceAll(
            sign ->
                Matcher.quoteReplacement(
                    (isOperator(regex, sign, groups) ? PROBE : "") + sign.group()));
  }

  /** A group can be put before an operator, and not before a quoted sign or one in a class. */
  private static boolean isOperator(String regex, MatchResult sign, int groups) {
    try {
      return groups(new StringBuilder(regex).insert(sign.start(), "()").toString()) > groups;
    } catch (PatternSyntaxException noOperator) {
      return false;
    }
  }

  private static int groups(String regex) {
    return compile(regex).matcher("").groupCount();
  }

  private static Pattern compile(String regex) {
    Meter.pass(regex.length());
    return Pattern.compile(regex);
  }
}
