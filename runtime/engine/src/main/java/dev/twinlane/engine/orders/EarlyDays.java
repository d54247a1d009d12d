package dev.twinlane.engine.orders;

import dev.twinlane.engine.Region;
import java.util.stream.IntStream;

/**
 * The symbols whose next day has begun before the market's open, with a fill in their opening
 * auction. Until the open, a day's profit is still that of the day that has closed.
 */
public final class EarlyDays {
  // A row starts with 1 if the symbol's day has begun.
  private static final int CLOSED_DAYS_PNL = 1;
  private static final int WIDTH = 2;

  private final Region rows;

  public EarlyDays(Region rows) {
    this.rows = rows;
  }

  public static long words(int symbols) {
    return (long) symbols * WIDTH;
  }

  public boolean has(int symbol) {
    return rows.get(words(symbol)) != 0;
  }

  public boolean hasAny() {
    return IntStream.range(0, (int) (rows.length() / WIDTH)).anyMatch(this::has);
  }

  public void add(int symbol, long closedDaysPnl) {
    rows.set(words(symbol), 1);
    rows.set(words(symbol) + CLOSED_DAYS_PNL, closedDaysPnl);
  }

  long closedDaysPnl(int symbol) {
    return rows.get(words(symbol) + CLOSED_DAYS_PNL);
  }

  public void clear() {
    for (long at = 0; at < rows.length(); at++) {
      rows.update(at, 0);
    }
  }
}
