package dev.twinlane.engine.sandbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the methods of {@link String} whose work only shows as they run, or whose result
 * can be far larger than their arguments, and charges the {@link Meter} first. It is public only so
 * that rewritten bytecode can call it.
 */
public final class ChargedStrings {
  private static final int SHORT_WORD = 16;

  private ChargedStrings() {}

  public static int indexOf(String text, int wanted, int from) {
    return passedTo(text.indexOf(wanted, from), text, from);
  }

  public static int indexOf(String text, String wanted, int from) {
    return passedTo(search(text, wanted, from, true), text, from);
  }

  public static int indexOf(String text, String wanted) {
    return indexOf(text, wanted, 0);
  }

  public static boolean contains(String text, CharSequence wanted) {
    return indexOf(text, wanted.toString()) >= 0;
  }

  public static int lastIndexOf(String text, String wanted, int from) {
    int found = search(text, wanted, from, false);
    Meter.pass((long) Math.min(from, text.length()) - found);
    return found;
  }

  public static int lastIndexOf(String text, String wanted) {
    return lastIndexOf(text, wanted, text.length());
  }

  /** A long word is charged at each place where it begins to fit, which can be every place. */
  private static int search(String text, String word, int from, boolean forwards) {
    String head = word.length() > SHORT_WORD ? word.substring(0, SHORT_WORD) : word;
    int at = forwards ? text.indexOf(head, from) : text.lastIndexOf(head, from);
    while (at >= 0 && word.length() > SHORT_WORD) {
      Meter.pass(Math.min(word.length(), text.length() - at));
      if (text.startsWith(word, at)) {
        break;
      }
      at = forwards ? text.indexOf(head, at + 1) : text.lastIndexOf(head, at - 1);
    }
    return at;
  }

  public static boolean matches(String text, String regex) {
    return TrialMatch.run(
        text,
        regex,
        trial -> trial.matcher().matches(),
        pattern -> pattern.matcher(text).matches());
  }

  public static String replaceAll(String text, String regex, String replacement) {
    return TrialMatch.run(
        text,
        regex,
        trial -> tryReplacing(trial, replacement, Integer.MAX_VALUE),
        pattern -> pattern.matcher(text).replaceAll(replacement));
  }

  public static String replaceFirst(String text, String regex, String replacement) {
    return TrialMatch.run(
        text,
        regex,
        trial -> tryReplacing(trial, replacement, 1),
        pattern -> pattern.matcher(text).replaceFirst(replacement));
  }

  private static void tryReplacing(TrialMatch trial, String replacement, int most) {
    Meter.pass(replacement.length());
    long groups = replacement.chars().filter(each -> each == '$').count();
    StringBuilder made = new StringBuilder();
    Matcher matcher = trial.matcher();
    for (int i = 0; i < most && trial.find(); i++) {
      Meter.passAll(replacement.length() + groups * (matcher.end() - matcher.start()));
      matcher.appendReplacement(made, replacement);
      Meter.afford(made.length());
    }
  }

  public static String[] split(String text, String regex) {
    return split(text, regex, 0);
  }

  public static String[] split(String text, String regex, int limit) {
    return TrialMatch.run(
        text,
        regex,
        trial -> {
          for (int found = 0; (limit <= 0 || found <= limit) && trial.find(); found++) {
            Meter.pass(1);
          }
        },
        pattern -> pattern.split(text, limit));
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
    long found = wanted.isEmpty() ? text.length() + 1 : count(text, wanted);
    Meter.afford(found * with.length());
    return text.replace(wanted, with);
  }

  private static int count(String text, String word) {
    int found = 0;
    for (int at = 0; (at = search(text, word, at, true)) >= 0; at += word.length()) {
      found++;
    }
    return found;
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

  /** Stands in for {@link Predicate#isEqual}, whose result may compare texts. */
  public static Predicate<Object> isEqual(@Nullable Object wanted) {
    return other -> {
      WorkPrices.compare(wanted, other);
      WorkPrices.equate(wanted, other);
      return wanted == null ? other == null : wanted.equals(other);
    };
  }

  private static int passedTo(int found, String text, int from) {
    Meter.pass((found < 0 ? text.length() : found) - (long) Math.max(0, from));
    return found;
  }
}
