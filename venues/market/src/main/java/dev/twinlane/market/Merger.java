package dev.twinlane.market;

import dev.twinlane.api.TickKind;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Ticks;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Merges the recordings of several files into one. Their ticks wait in one spool, so that a
 * thousand files need little more memory than one. Ticks of one time keep the order of their files.
 */
final class Merger implements AutoCloseable {
  private static final int TICKS_READ_AHEAD = 256;

  private final Recording whole;
  private final Spool waiting = new Spool();
  private final List<Part> parts = new ArrayList<>();
  private final Map<String, Integer> numbers = new HashMap<>();
  private final NavigableSet<Long> lapsesNs = new TreeSet<>();

  /** For each symbol's bids, asks and trades, when each file has them. */
  private final Map<Long, List<Span>> spans = new HashMap<>();

  Merger(Recording whole) {
    this.whole = whole;
  }

  /** Takes over a file's ticks, and closes its spool. */
  void take(Path file, Recording recording) {
    int[] renumbered =
        recording.names.stream()
            .mapToInt(name -> numbers.computeIfAbsent(name, whole::number))
            .toArray();
    whole.adopt(recording, parts.isEmpty());
    lapsesNs.addAll(recording.lapsesNs);
    recording.heldNs.forEach(whole::onQuotesHeld);
    long first = waiting.count();
    Long2ObjectHashMap<Span> own = new Long2ObjectHashMap<>();
    try (Spool spool = recording.spool) {
      for (long tick = 0; tick < spool.count(); tick++) {
        long timeNs = recording.firstTimeNs + spool.timeNs(tick);
        long word = spool.firstWord(tick);
        int kind = Ticks.kindOrdinal(word);
        int symbol = renumbered[Ticks.symbol(word)];
        waiting.add(timeNs, Ticks.firstWord(kind, symbol, Ticks.price(word)), spool.size(tick));
        if (!BookNews.is(word)) {
          long series = Ticks.firstWord(kind, symbol, 0);
          Span span = own.get(series);
          if (span == null) {
            span = new Span(file, timeNs);
            own.put(series, span);
          }
          span.lastNs = timeNs;
        }
      }
    }
    own.forEach((series, span) -> spans.computeIfAbsent(series, s -> new ArrayList<>()).add(span));
    if (waiting.count() > first) {
      parts.add(new Part(file, first, waiting.count(), recording.firstTimeNs));
    }
  }

  void merge() {
    requireDatesInAllOrNone();
    spans.forEach(this::refuseOverlap);
    waiting.finish();
    Comparator<Part> order =
        Comparator.<Part>comparingLong(part -> part.timeNs).thenComparingLong(part -> part.end);
    Queue<Part> unopened = new ArrayDeque<>(parts.stream().sorted(order).toList());
    Queue<Part> open = new PriorityQueue<>(order);
    long lastNs = unopened.isEmpty() ? 0 : unopened.element().timeNs;
    while (!open.isEmpty() || !unopened.isEmpty()) {
      boolean betweenFiles = open.isEmpty();
      if (betweenFiles
          || (!unopened.isEmpty() && order.compare(unopened.element(), open.element()) < 0)) {
        open.add(unopened.remove());
      }
      Part part = open.remove();
      onPause(lastNs, part.timeNs, betweenFiles);
      lastNs = part.timeNs;
      if (part.giveTick()) {
        open.add(part);
      }
    }
    whole.spool.finish();
  }

  /** As in one file, quotes lapse only while all symbols are silent. */
  private void onPause(long fromNs, long toNs, boolean betweenFiles) {
    if (betweenFiles) {
      whole.fileStartsNs.add(toNs);
    }
    if (toNs - fromNs > QuoteReader.LAPSE_NS) {
      long earliestNs = fromNs + QuoteReader.LAPSE_NS;
      Long lapseNs = betweenFiles ? Long.valueOf(earliestNs) : lapsesNs.ceiling(earliestNs);
      if (lapseNs != null && lapseNs <= toNs) {
        whole.onQuotesLapsed(lapseNs);
      }
    }
  }

  private void requireDatesInAllOrNone() {
    for (Part part : parts) {
      if (part.isDated() != parts.get(0).isDated()) {
        throw new BadInputException(
            "%s has no dates, but %s has; ITCH and LOBSTER files take theirs from their names"
                .formatted(
                    (part.isDated() ? parts.get(0) : part).file,
                    (part.isDated() ? part : parts.get(0)).file));
      }
    }
  }

  /** A copy of a file, or another venue's, would double the trades and mix the quotes. */
  private void refuseOverlap(long series, List<Span> all) {
    all.sort(Comparator.comparingLong(span -> span.firstNs));
    for (int i = 1; i < all.size(); i++) {
      Span earlier = all.get(i - 1);
      Span later = all.get(i);
      if (later.firstNs < earlier.lastNs || later.firstNs == earlier.firstNs) {
        throw new BadInputException(
            "%s and %s both have %s of %s for the same time; %s"
                .formatted(
                    earlier.file,
                    later.file,
                    Ticks.kind(series) == TickKind.TRADE ? "trades" : "quotes",
                    whole.names.get(Ticks.symbol(series)),
                    later.firstNs < Times.DAY_NS
                        ? "neither has dates, so they count as one day"
                        : "leave one out"));
      }
    }
  }

  @Override
  public void close() {
    waiting.close();
  }

  private static final class Span {
    final Path file;
    final long firstNs;
    long lastNs;

    Span(Path file, long firstNs) {
      this.file = file;
      this.firstNs = firstNs;
    }
  }

  /** One file's waiting ticks. It reads ahead, as the spool caches too few blocks for all files. */
  private final class Part {
    final Path file;
    final long end;

    /** That of its next tick. */
    long timeNs;

    private long unread;

    /** Each tick's time, first word and size. */
    private long[] ahead = {};

    private int at;

    Part(Path file, long first, long end, long timeNs) {
      this.file = file;
      this.end = end;
      this.timeNs = timeNs;
      unread = first;
    }

    boolean isDated() {
      return timeNs >= Times.DAY_NS;
    }

    /** Gives its next tick to the whole, and returns whether it has another. */
    boolean giveTick() {
      if (ahead.length == 0) {
        readAhead();
      }
      long word = ahead[at + 1];
      whole.add(timeNs, Ticks.symbol(word), word, Double.longBitsToDouble(ahead[at + 2]));
      at += 3;
      if (at == ahead.length) {
        readAhead();
      }
      if (ahead.length == 0) {
        return false;
      }
      timeNs = ahead[at];
      return true;
    }

    private void readAhead() {
      ahead = new long[3 * (int) Math.min(TICKS_READ_AHEAD, end - unread)];
      for (at = 0; at < ahead.length; unread++) {
        ahead[at++] = waiting.timeNs(unread);
        ahead[at++] = waiting.firstWord(unread);
        ahead[at++] = Double.doubleToRawLongBits(waiting.size(unread));
      }
      at = 0;
    }
  }
}
