package dev.twinlane.log;

import dev.twinlane.log.store.BatchView;
import java.util.Map;
import java.util.TreeMap;

/** All that any member of one lane has shown as committed. It fails the test on a contradiction. */
final class Ledger {
  /** For the last position of each batch, a hash of the whole log up to it. */
  private final TreeMap<Long, Long> hashes = new TreeMap<>(Map.of(0L, 0L));

  private final TreeMap<Long, String> leaders = new TreeMap<>();

  static long extend(long hash, Batch batch) {
    long next = (hash * 31 + batch.firstPosition()) * 31 + batch.lastPosition();
    for (int i = 0; i < batch.length(); i += 7) {
      next = next * 31 + batch.buffer().getByte(batch.offset() + i);
    }
    return next * 31 + ((BatchView) batch).term();
  }

  long last() {
    return hashes.lastKey();
  }

  long hashAt(long position) {
    return hashes.get(position);
  }

  long terms() {
    return leaders.size();
  }

  void committed(String member, long position, long hash) {
    Long known =
        position > last() ? hashes.put(position, hash) : hashes.getOrDefault(position, ~hash);
    if (known != null && known != hash) {
      throw new AssertionError(member + " has another history at position " + position);
    }
  }

  void leads(String life, long term) {
    String earlier = leaders.putIfAbsent(term, life);
    if (earlier != null && !earlier.equals(life)) {
      throw new AssertionError(earlier + " and " + life + " both lead term " + term);
    }
  }
}
