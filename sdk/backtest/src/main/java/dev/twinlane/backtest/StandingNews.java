package dev.twinlane.backtest;

import dev.twinlane.engine.LocalLane;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Ticks;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The levels and statuses that a file's {@link BookNews} has left standing. */
final class StandingNews {
  /** For each symbol whose book is known, the sizes by the first word of a level's tick. */
  private final Map<Integer, Map<Long, Long>> books = new TreeMap<>();

  private final Set<Integer> voided = new TreeSet<>();
  private final Map<Integer, Long> statuses = new TreeMap<>();

  void take(long firstWord, long size) {
    int symbol = Ticks.symbol(firstWord);
    switch (BookNews.of(firstWord)) {
      case STATUS -> statuses.put(symbol, firstWord);
      case LEVELS_VOID -> {
        books.remove(symbol);
        voided.add(symbol);
      }
      case LEVELS_BEGIN -> {
        books.put(symbol, new TreeMap<>());
        voided.remove(symbol);
      }
      case LEVELS_END -> {}
      case BID_LEVEL, BID_LEVEL_AND_MORE -> set(BookNews.BID_LEVEL, firstWord, size);
      case ASK_LEVEL, ASK_LEVEL_AND_MORE -> set(BookNews.ASK_LEVEL, firstWord, size);
    }
  }

  private void set(BookNews side, long firstWord, long size) {
    int symbol = Ticks.symbol(firstWord);
    Map<Long, Long> levels = books.get(symbol);
    if (levels != null) {
      levels.compute(
          side.firstWord(symbol, Ticks.price(firstWord)), (level, old) -> size == 0 ? null : size);
    }
  }

  void repeat(LocalLane lane, long timeNs) {
    voided.forEach(symbol -> lane.appendTick(timeNs, BookNews.LEVELS_VOID.firstWord(symbol, 0), 0));
    books.forEach(
        (symbol, levels) -> {
          lane.appendTick(timeNs, BookNews.LEVELS_BEGIN.firstWord(symbol, 0), 0);
          levels.forEach((firstWord, size) -> lane.appendTick(timeNs, firstWord, size));
          lane.appendTick(timeNs, BookNews.LEVELS_END.firstWord(symbol, 0), 0);
        });
    statuses.values().forEach(firstWord -> lane.appendTick(timeNs, firstWord, 0));
  }
}
