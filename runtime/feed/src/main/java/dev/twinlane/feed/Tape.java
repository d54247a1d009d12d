package dev.twinlane.feed;

import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The latest ticks, by number. Numbers rise by one within a <em>stretch</em> and leap between two.
 * They know nothing of trading days.
 */
final class Tape {
  private static final int WORDS = 3;
  private static final int MOST_STRETCHES = 1024;

  /**
   * Ticks with consecutive numbers.
   *
   * @param place how many ticks were added before its first
   * @param lostUntilNs ticks before it may be missing up to this time, which is 0 if none is
   */
  private record Stretch(long number, long place, long lostUntilNs) {}

  /** Where the ticks go on, and up to what time some before that are missing, or 0. */
  record Onward(long number, long lostUntilNs) {}

  /** For each tick its time, its first word and its size. */
  private final long[] words;

  private final int capacity;
  private final List<Stretch> stretches = new ArrayList<>();
  final UnsafeBuffer run = new UnsafeBuffer(new byte[Ticks.at(0, Ticks.MAX_COUNT)]);
  private long added;
  private long next;
  private long lastNs;

  private final int symbols;

  /** The quotes that the ticks before {@link #oldQuotesPlace} left. */
  private Quotes oldQuotes;

  private long oldQuotesPlace;

  /** The places before which all quotes became void. */
  private final NavigableSet<Long> voidPlaces = new TreeSet<>();

  Tape(int capacity, int symbols) {
    this.capacity = capacity;
    this.symbols = symbols;
    oldQuotes = new Quotes(symbols);
    words = new long[WORDS * capacity];
  }

  long next() {
    return next;
  }

  /** Returns the time of the latest tick or loss. */
  long lastNs() {
    return lastNs;
  }

  /** Returns how many ticks have been added. */
  long added() {
    return added;
  }

  /** Returns whether the tick that followed so many others is kept, and is from before a time. */
  boolean isBefore(long place, long timeNs) {
    return place < added && place >= added - capacity && words[at(place)] < timeNs;
  }

  /** Returns whether a number has ever been the next, as far as it remembers. */
  boolean hasBeenAt(long number) {
    for (int i = 0; i < stretches.size(); i++) {
      Stretch stretch = stretches.get(i);
      if (number >= stretch.number && number - stretch.number <= endOf(i) - stretch.place) {
        return true;
      }
    }
    return false;
  }

  void add(long timeNs, long firstWord, long size) {
    int at = at(added++);
    if (added - oldQuotesPlace > capacity) {
      oldQuotes.take(words[at], words[at + 1], words[at + 2]);
      oldQuotesPlace++;
    }
    words[at] = timeNs;
    words[at + 1] = firstWord;
    words[at + 2] = size;
    lastNs = timeNs;
    next++;
  }

  void leapTo(long number, long lostUntilNs) {
    if (stretches.size() == MOST_STRETCHES) {
      restartAt(number, Math.max(lastNs, lostUntilNs));
      return;
    }
    stretches.add(new Stretch(number, added, lostUntilNs));
    next = number;
    lastNs = Math.max(lastNs, lostUntilNs);
  }

  /** Forgets all ticks, which count as lost up to {@code timeNs}. */
  void restartAt(long number, long timeNs) {
    stretches.clear();
    leapTo(number, timeNs);
  }

  /** Takes the present quotes from books whose ticks it never had. */
  void assume(Quotes quotes) {
    oldQuotes = quotes;
    oldQuotesPlace = added;
    voidPlaces.clear();
  }

  /** Notes that no quote holds until the next ticks, which restate them all. */
  void voidQuotes() {
    voidPlaces.headSet(oldQuotesPlace).clear();
    voidPlaces.add(added);
  }

  /** Returns the quotes that held just before a time. They are empty if it cannot tell. */
  Quotes quotesBefore(long timeNs) {
    Quotes quotes = oldQuotes.copy();
    long place = oldQuotesPlace;
    for (; place < added && words[at(place)] < timeNs; place++) {
      quotes.take(words[at(place)], words[at(place) + 1], words[at(place) + 2]);
    }
    boolean known = !voidPlaces.contains(place) && find(0, timeNs).lostUntilNs < timeNs;
    return known ? quotes : new Quotes(symbols);
  }

  /** Returns the quotes that held just before a tick which {@link #find} gave. */
  Quotes quotesAt(long number) {
    Stretch stretch = stretches.get(stretchOf(number));
    long end = Math.min(added, stretch.place + number - stretch.number);
    Quotes quotes = oldQuotes.copy();
    for (long place = oldQuotesPlace; place < end; place++) {
      quotes.take(words[at(place)], words[at(place) + 1], words[at(place) + 2]);
    }
    return voidPlaces.contains(end) ? new Quotes(symbols) : quotes;
  }

  private int stretchOf(long number) {
    int i = stretches.size() - 1;
    while (stretches.get(i).number > number) {
      i--;
    }
    return i;
  }

  /** Finds the first tick, kept or to come, that is neither below a number nor before a time. */
  Onward find(long number, long fromNs) {
    long lostUntilNs = 0;
    for (int i = 0; i < stretches.size(); i++) {
      Stretch stretch = stretches.get(i);
      if (number < stretch.number) {
        lostUntilNs = Math.max(lostUntilNs, stretch.lostUntilNs);
      }
      long place = stretch.place + Math.max(0, number - stretch.number);
      if (place < Math.min(endOf(i), added - capacity)) {
        place = added - capacity;
        lostUntilNs = Math.max(lostUntilNs, words[at(place)]);
      }
      place = firstFrom(fromNs, place, endOf(i));
      if (place < endOf(i) || i == stretches.size() - 1) {
        return new Onward(stretch.number + place - stretch.place, lostUntilNs);
      }
    }
    return new Onward(number, 0);
  }

  /**
   * Returns the first place in a part of a stretch whose tick is not before a time, or else its
   * end.
   */
  private long firstFrom(long timeNs, long from, long to) {
    long low = from;
    // A reader that keeps up asks for the first.
    for (long high = from < to && words[at(from)] >= timeNs ? from : to; low < high; ) {
      long middle = (low + high) >>> 1;
      if (words[at(middle)] < timeNs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Makes {@link #run} one that starts at a tick which {@link #find} gave, and returns how many it
   * holds.
   *
   * @param sequence the number that the first has in the feed
   */
  int encode(long number, long sequence, long beforeNs) {
    if (number >= next) {
      return 0;
    }
    int i = stretchOf(number);
    long place = stretches.get(i).place + number - stretches.get(i).number;
    int most = (int) Math.min(Ticks.MAX_COUNT, endOf(i) - place);
    long baseNs = words[at(place)];
    long limitNs = Math.min(beforeNs, baseNs + Ticks.MAX_SPAN_NS + 1);
    long[] ticks = words;
    byte[] out = run.byteArray();
    int count = 0;
    for (int at = at(place); count < most && ticks[at] < limitNs; count++) {
      int to = Ticks.at(0, count);
      Words.put(out, to, ticks[at + 1]);
      Words.put(
          out, to + Long.BYTES, Ticks.secondWord(ticks[at + 2], (int) (ticks[at] - baseNs), count));
      at = at + WORDS == ticks.length ? 0 : at + WORDS;
    }
    if (count > 0) {
      Ticks.putHeader(run, 0, baseNs, sequence, count);
    }
    return count;
  }

  private long endOf(int stretch) {
    return stretch + 1 < stretches.size() ? stretches.get(stretch + 1).place : added;
  }

  private int at(long place) {
    return WORDS * ((int) place & (capacity - 1));
  }
}
