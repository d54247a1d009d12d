package dev.twinlane.engine.sandbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;

/**
 * Stands in for the methods of {@link String} whose work only shows as they run, or whose result
 * can be far larger than their arguments, and charges the {@link Meter} first. It is public only so
 * that rewritten bytecode can call it.
 */
public final class ChargedStrings {
  private ChargedStrings() {}

  public static int indexOf(String text, int wanted, int from) {
    return passedTo(text.indexOf(wanted, from), text, from);
  }

  public static int indexOf(String text, String wanted, int from) {
    return passedTo(text.indexOf(wanted, from), text, from);
  }

  public static boolean matches(String text, String regex) {
    TrialMatch.run(text, regex, Matcher::matches);
    return text.matches(regex);
  }

  public static String replaceAll(String text, String regex, String replacement) {
    tryReplacing(text, regex, replacement, Integer.MAX_VALUE);
    return text.replaceAll(regex, replacement);
  }

  public static String replaceFirst(String text, String regex, String replacement) {
    tryReplacing(text, regex, replacement, 1);
    return text.replaceFirst(regex, replacement);
  }

  private static void tryReplacing(String text, String regex, String replacement, int most) {
    TrialMatch.run(
        text,
        regex,
        matcher -> {
          long groups = replacement.chars().filter(each -> each == '$').count();
          StringBuilder made = new StringBuilder();
          for (int i = 0; i < most && matcher.find(); i++) {
            Meter.passAll(replacement.length() + groups * (matcher.end() - matcher.start()));
            matcher.appendReplacement(made, replacement);
            Meter.afford(made.length());
          }
        });
  }

  public static String[] split(String text, String regex) {
    return split(text, regex, 0);
  }

  public static String[] split(String text, String regex, int limit) {
    TrialMatch.run(
        text,
        regex,
        matcher -> {
          for (int found = 0; (limit <= 0 || found <= limit) && matcher.find(); found++) {
            Meter.pass(1);
          }
        });
    return text.split(regex, limit);
  }

  public static String repeat(String text, int count) {
    Meter.afford((long) text.length() * count);
    return text.repeat(count);
  }

  public static String indent(String text, int spaces) {
    Meter.pass(text.length());
    Meter.afford(text.lines().count() * spaces);
    return text.indent(spaces);
  }

  public static String replace(String text, CharSequence target, CharSequence replacement) {
    String wanted = target.toString();
    String with = replacement.toString();
    Meter.pass(text.length());
    long found =
        wanted.isEmpty()
            ? text.length() + 1
            : (text.length() - text.replace(wanted, "").length()) / wanted.length();
    Meter.afford(found * with.length());
    return text.replace(wanted, with);
  }

  public static String join(CharSequence between, CharSequence[] parts) {
    return join(between, Arrays.asList(parts));
  }

  public static String join(CharSequence between, Iterable<? extends CharSequence> parts) {
    String gap = between.toString();
    List<String> texts = new ArrayList<>();
    long length = -gap.length();
    for (CharSequence part : parts) {
      String text = String.valueOf(part);
      texts.add(text);
      length += gap.length() + text.length();
      Meter.pass(1);
      Meter.afford(length);
    }
    return String.join(gap, texts);
  }

  private static int passedTo(int found, String text, int from) {
    Meter.pass((found < 0 ? text.length() : found) - (long) Math.max(0, from));
    return found;
  }
}
