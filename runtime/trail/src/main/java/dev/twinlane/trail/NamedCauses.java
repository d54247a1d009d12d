package dev.twinlane.trail;

import dev.twinlane.log.store.Span;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;

/**
 * The causes of the {@link Entry.Unanswered} entries that no volume holds yet. A segment may go as
 * soon as such an entry is applied, which can be long before the log's files show it as committed.
 * Safe for any thread.
 */
final class NamedCauses {
  private static final int TAG = Entry.CODEC.tagOf(Entry.Unanswered.class);

  private final NavigableMap<Long, List<Long>> byPosition = new ConcurrentSkipListMap<>();

  /** What the other site has told, by the last position that it spoke of. */
  private final NavigableMap<Long, List<Long>> told = new ConcurrentSkipListMap<>();

  /** Up to here every intent has an outcome or is named. Later ones may be yet to be made. */
  volatile long completeThrough;

  /** Returns the causes that a record names, which most do not. */
  static List<Long> in(DirectBuffer records, int record) {
    return Records.tag(records, record) == TAG
        ? ((Entry.Unanswered) Records.entry(records, record)).causes()
        : List.of();
  }

  void add(long position, List<Long> causes) {
    byPosition.put(position, causes);
  }

  /** Forgets the entries that lie between two positions. */
  void forget(long first, long last) {
    byPosition.subMap(first, last + 1).clear();
  }

  /** Takes the other site's word, if that leaves no gap. Only the lane's thread may call it. */
  void onTold(Span span, List<Long> causes) {
    if (span.holds(completeThrough + 1)) {
      told.put(span.last(), causes);
      completeThrough = span.last();
    }
  }

  /** Forgets all that only segments up to a position needed. */
  void forgetThrough(long last) {
    forget(1, last);
    told.headMap(last + 1).clear();
  }

  void forEach(LongConsumer taker) {
    told.values().forEach(causes -> causes.forEach(taker::accept));
    byPosition.values().forEach(causes -> causes.forEach(taker::accept));
  }
}
