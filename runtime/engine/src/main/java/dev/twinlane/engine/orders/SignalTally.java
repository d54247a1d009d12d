package dev.twinlane.engine.orders;

import dev.twinlane.engine.Region;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;

/**
 * Which of its signals a strategy has heard. The log cannot know that, since only a replica sees a
 * fault, so a publisher's answer comes from here.
 */
public final class SignalTally {
  private static final int HEARD = 0;
  private static final int MISSED = 1;
  private static final int LAST_NUMBER = 2;
  private static final int FORGOTTEN_THROUGH = 3;
  public static final int COUNT_WORDS = 4;

  /** Each fault makes at most one run of missed signals. Its row's ID is the first number. */
  private static final int RUNS = 64;

  private static final int RUN_END = 1;
  private static final int RUN_WIDTH = 2;
  public static final long RUN_WORDS = SortedRows.words(RUNS, RUN_WIDTH);

  public static final int PORTABLE_WORDS = COUNT_WORDS + RUNS * RUN_WIDTH;

  private final Region counts;
  private final SortedRows runs;

  public SignalTally(Region counts, Region runs) {
    this.counts = counts;
    this.runs = new SortedRows(runs, RUN_WIDTH);
  }

  public void add(long number, boolean heard) {
    int count = heard ? HEARD : MISSED;
    counts.set(count, counts.get(count) + 1);
    counts.set(LAST_NUMBER, number);
    if (heard) {
      return;
    }
    int run = runs.size() - 1;
    if (run < 0 || runs.get(run, RUN_END) != number - 1) {
      if (runs.isFull()) {
        counts.set(FORGOTTEN_THROUGH, runs.get(0, RUN_END));
        runs.remove(0);
      }
      run = runs.append(number);
    }
    runs.set(run, RUN_END, number);
  }

  /** Returns one of its {@link #PORTABLE_WORDS}: the counts, and then the ends of each run. */
  public long portableWord(int index) {
    if (index < COUNT_WORDS) {
      return counts.get(index);
    }
    int run = (index - COUNT_WORDS) / RUN_WIDTH;
    return run < runs.size() ? runs.get(run, (index - COUNT_WORDS) % RUN_WIDTH) : 0;
  }

  /** Fills an empty tally from another's {@link #portableWord}s. */
  public void takeOver(IntToLongFunction words) {
    for (int i = 0; i < COUNT_WORDS; i++) {
      counts.set(i, words.applyAsLong(i));
    }
    for (int at = COUNT_WORDS; at < PORTABLE_WORDS && words.applyAsLong(at) != 0; at += RUN_WIDTH) {
      runs.set(runs.append(words.applyAsLong(at)), RUN_END, words.applyAsLong(at + RUN_END));
    }
  }

  public long heard() {
    return counts.get(HEARD);
  }

  public long missed() {
    return counts.get(MISSED);
  }

  public boolean hasPassed(long number) {
    return counts.get(LAST_NUMBER) >= number;
  }

  /** Returns the numbers of those that it missed, or nothing if they lie too many faults back. */
  public Optional<List<Long>> missedAmong(long first, long last) {
    List<Long> missed = new ArrayList<>();
    for (int run = 0; run < runs.size(); run++) {
      long end = Math.min(last, runs.get(run, RUN_END));
      for (long number = Math.max(first, runs.get(run, SortedRows.ID)); number <= end; number++) {
        missed.add(number);
      }
    }
    return first > counts.get(FORGOTTEN_THROUGH) ? Optional.of(missed) : Optional.empty();
  }
}
