package dev.twinlane.trail;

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

  void forEach(LongConsumer taker) {
    byPosition.values().forEach(causes -> causes.forEach(taker::accept));
  }
}
