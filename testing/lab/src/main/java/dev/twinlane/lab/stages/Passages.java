package dev.twinlane.lab.stages;

import dev.twinlane.io.Milestone;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/** When each position first passed each milestone at one endpoint. */
final class Passages {
  /** The time of what was not traced. */
  static final long UNKNOWN = Long.MAX_VALUE;

  private record Series(long[] positions, long[] timesNs) {}

  private final Map<Milestone, Series> series = new EnumMap<>(Milestone.class);
  private final Long2LongHashMap sentNs = new Long2LongHashMap(UNKNOWN);

  Passages(Path directory, String endpoint) throws IOException {
    LongArrayList[] positions = lists();
    LongArrayList[] timesNs = lists();
    Trace.read(
        directory,
        endpoint,
        (milestone, position, timeNs) -> {
          LongArrayList reached = positions[milestone.ordinal()];
          if (milestone == Milestone.SENT) {
            sentNs.putIfAbsent(position, timeNs);
          } else if (reached.isEmpty() || position > reached.getLong(reached.size() - 1)) {
            reached.addLong(position);
            timesNs[milestone.ordinal()].addLong(timeNs);
          }
        });
    for (Milestone milestone : Milestone.values()) {
      int i = milestone.ordinal();
      series.put(milestone, new Series(positions[i].toLongArray(), timesNs[i].toLongArray()));
    }
  }

  private static LongArrayList[] lists() {
    LongArrayList[] lists = new LongArrayList[Milestone.values().length];
    Arrays.setAll(lists, i -> new LongArrayList());
    return lists;
  }

  /** Returns when a position passed a milestone, or {@link #UNKNOWN}. */
  long timeNs(Milestone milestone, long position) {
    if (milestone == Milestone.SENT) {
      return sentNs.get(position);
    }
    Series passed = seriesOf(milestone);
    int index = firstAtOrPast(passed, position);
    return index < passed.timesNs.length ? passed.timesNs[index] : UNKNOWN;
  }

  /** Turns a time on the exchange's clock into one on the traces', or {@link #UNKNOWN}. */
  long fromExchangeTime(long exchangeNs) {
    Series shown = seriesOf(Milestone.CLOCK);
    int index = Math.min(firstAtOrPast(shown, exchangeNs), shown.timesNs.length - 1);
    return index < 0 ? UNKNOWN : shown.timesNs[index] + exchangeNs - shown.positions[index];
  }

  private Series seriesOf(Milestone milestone) {
    return Objects.requireNonNull(series.get(milestone));
  }

  private static int firstAtOrPast(Series passed, long position) {
    int found = Arrays.binarySearch(passed.positions, position);
    return found >= 0 ? found : -found - 1;
  }
}
