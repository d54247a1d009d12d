package dev.twinlane.engine.sandbox;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Runs a regular expression on trial, and charges its work to the {@link Meter}. A pattern can go
 * back over a short text for years, and can do so without reading it.
 *
 * <p>The JDK also recurses for each turn of a group, and where a stack ends depends on what the JVM
 * has compiled. So a match is held to a depth that is counted, on a stack that is sure to take it.
 * A level is a sign of the pattern or a question to the text, and takes a few frames at most.
 */
final class TrialMatch {
  private static final int LEVELS_IN_PLACE = 500;
  private static final int MOST_LEVELS = 250_000;
  private static final long STACK_BYTES = 1024L * MOST_LEVELS;
  private static final int CALL_WORK = 200;
  private static final int THREAD_WORK = 10_000;

  /** The repeats that may recurse at each turn: of a group, or of something of varying length. */
  private static final Pattern NESTS = Pattern.compile("\\)\\s*[*+{]|,\\d*}|\\\\[RX]");

  private static final class TooDeep extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooDeep() {
      super(null, null, false, false);
    }
  }

  private final String text;
  private final int workPerQuestion;
  private final long mostQuestions;
  private final Matcher matcher;
  private long questions;

  private TrialMatch(String text, String regex, ProbedPattern pattern, int levels) {
    this.text = text;
    workPerQuestion = 1 + pattern.widestClass() / 32;
    boolean mayPass = regex.length() * (text.length() + 1L) > levels && NESTS.matcher(regex).find();
    mostQuestions = mayPass ? levels - regex.length() : Long.MAX_VALUE;
    matcher = pattern.probed().matcher(new Charged()).useTransparentBounds(true);
  }

  /** Returns what {@code use} makes of the pattern, once {@code trial} has paid for the same. */
  static <T> T run(
      String text, String regex, Consumer<TrialMatch> trial, Function<Pattern, T> use) {
    if (!Meter.current().countsWork()) {
      return use.apply(Pattern.compile(regex));
    }
    // The JDK's table for a pattern that begins with a word takes the square of its length.
    int word = 0;
    while (word < regex.length() && regex.charAt(word) != '|' && regex.charAt(word) != '(') {
      word++;
    }
    Meter.passAll(CALL_WORK + regex.length() + (long) word * word / 16);
    Function<Integer, T> within =
        levels -> {
          if (regex.length() > levels) {
            throw new TooDeep();
          }
          ProbedPattern pattern = ProbedPattern.of(regex);
          trial.accept(new TrialMatch(text, regex, pattern, levels));
          return use.apply(pattern.written());
        };
    try {
      return within.apply(LEVELS_IN_PLACE);
    } catch (TooDeep forThisStack) {
      Meter.passAll(THREAD_WORK);
    }
    try {
      return onLargeStack(() -> within.apply(MOST_LEVELS));
    } catch (TooDeep forAny) {
      throw Meter.current().exhaust();
    }
  }

  private static <T> T onLargeStack(Supplier<T> work) {
    Meter meter = Meter.current();
    try {
      return CompletableFuture.supplyAsync(
              () -> {
                meter.adopt();
                return work.get();
              },
              job -> new Thread(null, job, "pattern", STACK_BYTES).start())
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    }
  }

  boolean find() {
    questions = 0;
    boolean found = matcher.find();
    // Copying out what was found asks questions too, but does not recurse.
    questions = Long.MIN_VALUE;
    return found;
  }

  Matcher matcher() {
    return matcher;
  }

  private final class Charged implements CharSequence {
    @Override
    public char charAt(int index) {
      ask();
      return text.charAt(index);
    }

    @Override
    public int length() {
      ask();
      return text.length();
    }

    private void ask() {
      Meter.pass(workPerQuestion);
      if (++questions > mostQuestions) {
        throw new TooDeep();
      }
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
}
