package dev.twinlane.engine.sandbox;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A regular expression, and a form of it that matches the same but cannot go on for long without
 * asking something of its text.
 *
 * @param widestClass the length of its longest class of characters, which a character may pass
 */
record ProbedPattern(Pattern written, Pattern probed, int widestClass) {
  /** Matches anywhere, and asks the text for its length. */
  private static final String PROBE = "(?=)";

  private static final String QUOTATION = "\\\\Q.*?(?:\\\\E|\\z)";
  private static final String ANCHOR = "[$^]|\\\\(?:b\\{g}|[bBAGZz]|k<\\w+>|[1-9]\\d*)";
  private static final String ESCAPE = "\\\\(?:[NpPx]\\{[^}]*|c?).";
  private static final String OPENING = "\\((?:\\s*\\?(?:<\\w+>|<?[=!]|>|[a-zA-Z-]*[:)])?)?";
  private static final String COUNT = "(?:[*+?]|\\{\\d[\\d,\\s]*})[?+]?";

  private static final Pattern SIGN =
      Pattern.compile(
          "(?s)%s|(?<anchor>%s)|%s|(?<opening>%s)|(?<count>%s)|\\[\\^?]?|[]|)]"
              .formatted(QUOTATION, ANCHOR, ESCAPE, OPENING, COUNT));

  private static final int MOST_KEPT = 256;
  private static final int LONGEST_KEPT = 4096;

  /** Saves time only. What a call is charged never depends on it. */
  private static final Map<String, ProbedPattern> KEPT = new ConcurrentHashMap<>();

  /** Throws as {@link Pattern#compile} does. */
  static ProbedPattern of(String regex) {
    ProbedPattern pattern = KEPT.get(regex);
    if (pattern == null) {
      pattern = probe(Pattern.compile(regex));
      if (KEPT.size() >= MOST_KEPT) {
        KEPT.clear();
      }
      if (regex.length() <= LONGEST_KEPT) {
        KEPT.put(regex, pattern);
      }
    }
    return pattern;
  }

  /** A count that follows no atom repeats the empty text, so there it gets a probe to repeat. */
  private static ProbedPattern probe(Pattern written) {
    String regex = written.pattern();
    StringBuilder probed = new StringBuilder(regex.startsWith("{") ? PROBE : "");
    int copied = 0;
    int openClasses = 0;
    int classStart = 0;
    int widestClass = 0;
    for (Matcher signs = SIGN.matcher(regex); signs.find(); ) {
      String sign = signs.group();
      if (sign.startsWith("[")) {
        classStart = openClasses++ == 0 ? signs.start() : classStart;
      } else if (openClasses > 0) {
        openClasses -= sign.equals("]") ? 1 : 0;
        widestClass = Math.max(widestClass, signs.end() - classStart);
      } else {
        probed.append(regex, copied, signs.start());
        probed.append(withProbes(signs, regex.startsWith("{", signs.end())));
        copied = signs.end();
      }
    }
    probed.append(regex, copied, regex.length());
    return new ProbedPattern(written, Pattern.compile(probed.toString()), widestClass);
  }

  private static String withProbes(Matcher signs, boolean counted) {
    String sign = signs.group();
    if (signs.group("anchor") != null) {
      return counted ? "(?:" + PROBE + sign + ")" : PROBE + sign;
    } else if (signs.group("count") != null) {
      return sign + PROBE;
    }
    boolean ends = sign.equals("|") || sign.equals(")");
    boolean begins = sign.equals("|") || signs.group("opening") != null;
    return (ends ? PROBE : "") + sign + (begins && counted ? PROBE : "");
  }
}
