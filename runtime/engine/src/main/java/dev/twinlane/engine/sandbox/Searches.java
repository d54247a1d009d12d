package dev.twinlane.engine.sandbox;

import java.util.regex.Pattern;

/**
 * Stands in for the methods of {@link String} whose work only shows as they run, and charges it to
 * the {@link Meter}. It is public only so that rewritten bytecode can call it.
 */
public final class Searches {
  /** A pattern can go back over a short text for years, so each look at it is charged. */
  private record Charged(String text) implements CharSequence {
    @Override
    public char charAt(int index) {
      Meter.pass(1);
      return text.charAt(index);
    }

    @Override
    public int length() {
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

  private Searches() {}

  public static int indexOf(String text, int wanted, int from) {
    return passedTo(text.indexOf(wanted, from), text, from);
  }

  public static int indexOf(String text, String wanted, int from) {
    return passedTo(text.indexOf(wanted, from), text, from);
  }

  public static boolean matches(String text, String regex) {
    return compile(regex).matcher(new Charged(text)).matches();
  }

  public static String replaceAll(String text, String regex, String replacement) {
    return compile(regex).matcher(new Charged(text)).replaceAll(replacement);
  }

  public static String replaceFirst(String text, String regex, String replacement) {
    return compile(regex).matcher(new Charged(text)).replaceFirst(replacement);
  }

  public static String[] split(String text, String regex) {
    return split(text, regex, 0);
  }

  public static String[] split(String text, String regex, int limit) {
    return compile(regex).split(new Charged(text), limit);
  }

  private static Pattern compile(String regex) {
    Meter.pass(regex.length());
    return Pattern.compile(regex);
  }

  private static int passedTo(int found, String text, int from) {
    Meter.pass((found < 0 ? text.length() : found) - (long) Math.max(0, from));
    return found;
  }
}
