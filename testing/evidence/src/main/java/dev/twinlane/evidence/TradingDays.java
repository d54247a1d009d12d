package dev.twinlane.evidence;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** When each trading day gave way to the next, from {@code days.csv}. */
public final class TradingDays {
  private final TreeMap<Long, Long> dayByOpenNs = new TreeMap<>();

  /** Refuses lanes that leave a day out, or disagree on when one opened. */
  TradingDays(Path directory) throws IOException {
    Map<Long, Long> dayOfLane = new HashMap<>();
    Row.readSome(
        directory,
        Table.DAYS,
        row -> {
          long day = row.number("day");
          if (!row.choice("event", List.of("open", "close")).equals("open")) {
            return;
          }
          dayByOpenNs.put(row.number("time_ns"), day);
          if (dayOfLane.merge(row.number("lane"), 1L, Long::sum) != day
              || dayByOpenNs.headMap(row.number("time_ns")).size() != day - 1
              || dayByOpenNs.size() != Collections.max(dayOfLane.values())) {
            throw row.malformed("it opens a day out of turn, or at another time than another lane");
          }
        });
  }

  int count() {
    return dayByOpenNs.size();
  }

  /** Returns when the day that holds a time ended, or {@code Long.MAX_VALUE} if it has not. */
  public long endNs(long timeNs) {
    // What comes before the first open belongs to the first day.
    Long endNs =
        dayByOpenNs.isEmpty()
            ? null
            : dayByOpenNs.higherKey(Math.max(timeNs, dayByOpenNs.firstKey()));
    return endNs == null ? Long.MAX_VALUE : endNs;
  }
}
