package dev.twinlane.market;

import dev.twinlane.feed.book.TickSink;
import dev.twinlane.io.MalformedException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Says how much a row with a trade's price has traded. Many files are snapshots, whose every row
 * repeats the last trade beside the quotes, and whose volume counts from the start of the day.
 */
final class Trades {
  private static final Set<String> VOLUME = Set.of("volume", "vol");
  private static final double UNKNOWN = -1;

  /** What a symbol's earlier rows said. */
  static final class Last {
    private final VolumeTrend trend = new VolumeTrend();
    private boolean seen;
    private long price = -1;
    private double size;
    private double total = UNKNOWN;
    private long timeNs;

    /** Whether the row before had no price. */
    private boolean passed;
  }

  private final Layout layout;
  private final Numbers numbers;
  private final Consumer<String> notes;
  private final boolean repeats;
  private final boolean guesses;
  private final int sizeCell;
  private final int totalCell;

  /** Whether only the values can tell that a {@code volume} is each trade's size. */
  private final boolean inDoubt;

  private final VolumeTrend trend = new VolumeTrend();
  private final PriceGaps gaps = new PriceGaps();

  /** {@code apart} says that the first rows have quotes or a trade, but never both. */
  Trades(
      Layout layout,
      Numbers numbers,
      List<List<String>> firstRows,
      boolean apart,
      FileOptions options,
      Consumer<String> notes) {
    this.layout = layout;
    this.numbers = numbers;
    this.notes = notes;
    guesses = options.guesses();
    boolean literal = options.literal();
    boolean snapshots = !literal && layout.hasQuotes() && !layout.has(Column.KIND);
    boolean last =
        layout.has(Column.LAST) || Column.plain(layout.heading(Column.PRICE)).startsWith("last");
    inDoubt =
        !literal
            && layout.has(Column.PRICE)
            && !layout.isGiven(Column.SIZE)
            && !layout.has(Column.TOTAL)
            && VOLUME.contains(Column.plain(layout.heading(Column.SIZE)));
    boolean running = inDoubt && isRunning(firstRows, snapshots && last && !apart);
    sizeCell = running ? Layout.ABSENT : layout.of(Column.SIZE);
    repeats = snapshots && !layout.has(Column.TRADE) && (last || sizeCell == Layout.ABSENT);
    if (repeats && guesses) {
      showGaps(firstRows);
    }
    totalCell = layout.of(running ? Column.SIZE : Column.TOTAL);
    if (totalCell != Layout.ABSENT) {
      notes.accept(
          "The volume is read as a running total, so each rise is one trade at the row's price."
              + (running
                  ? " If it is each trade's size, give " + adviceFor(Column.SIZE) + "."
                  : ""));
    }
  }

  boolean isSized() {
    return sizeCell != Layout.ABSENT || totalCell != Layout.ABSENT;
  }

  /** Returns whether a row has a size that only a price could explain. */
  boolean hasSize(Row row) {
    return sizeCell != Layout.ABSENT && !row.isEmpty(sizeCell) && size(row) > 0;
  }

  /** Notes a row without a trade's price. Before the first trade, a total may stand beside it. */
  void pass(Row row, Last last) {
    noteGap(last, false);
    if (totalCell != Layout.ABSENT && last.total == UNKNOWN && !row.isEmpty(totalCell)) {
      last.total = numbers.read(row, totalCell, "volume");
    }
  }

  /** Returns the size of the row's own trade, or 0 if it has none. */
  double traded(Row row, long timeNs, long price, boolean quoted, Last last) {
    double size = size(row);
    boolean old = true;
    if (price == 0 || size == 0) {
      noteGap(last, true);
    } else {
      if (inDoubt && sizeCell != Layout.ABSENT) {
        checkNotRunning(row, size, last);
      }
      old = notePrice(row, price, size, quoted, last);
    }
    if (totalCell != Layout.ABSENT && (sizeCell == Layout.ABSENT || !row.isEmpty(totalCell))) {
      double rise = rise(row, timeNs, size, last);
      return sizeCell == Layout.ABSENT ? rise : Math.min(size, rise);
    } else if (size == 0) {
      notes.accept("Trades of size 0 are left out.");
    } else if (repeats && quoted && old) {
      notes.accept(
          "The price beside the quotes is that of the last trade, so it counts as a trade only when it or its size changes.");
      return 0;
    }
    return size;
  }

  private void noteGap(Last last, boolean zero) {
    last.seen = true;
    last.passed = true;
    if (last.price >= 0) {
      gaps.noteGap(zero);
    }
  }

  /** Returns whether a price and size are those of an earlier trade, if the rows repeat that. */
  private boolean notePrice(Row row, long price, double size, boolean quoted, Last last) {
    boolean same = price == last.price && size == last.size;
    boolean old = !last.seen || (same && !(last.passed && guesses && gaps.partTrades()));
    boolean ambiguous = repeats && quoted && same && last.passed && !layout.has(Column.LAST);
    if (ambiguous && !guesses && totalCell == Layout.ABSENT) {
      String place = "" + (layout.of(Column.PRICE) + 1);
      throw row.refusal(
          layout.of(Column.PRICE),
          "price",
          "it stood before a row with no price too, so this may or may not be a new trade. If the rows repeat the last trade, give %s. If each price is a trade, give %s"
              .formatted(Layout.advice(Column.LAST, place), Layout.advice(Column.TRADE, place)));
    } else if (ambiguous && guesses) {
      notes.accept(
          old
              ? "The rows repeat the last trade, so an empty or zero one between two repeats is no news."
              : "Few rows have a last price, so one that follows an empty cell or a 0 is a new trade.");
    }
    if (last.price >= 0) {
      gaps.notePrice(same);
    }
    last.seen = true;
    last.passed = false;
    last.price = price;
    last.size = size;
    return old;
  }

  private void showGaps(List<List<String>> rows) {
    Map<String, List<Double>> before = new HashMap<>();
    for (List<String> row : rows) {
      String price = layout.cell(row, Column.PRICE);
      double size = sizeCell == Layout.ABSENT ? 1 : numbers.guess(layout.cell(row, Column.SIZE));
      if (!numbers.isNothing(price) && size != 0) {
        List<Double> trade = List.of(numbers.guess(price), size);
        List<Double> earlier = before.put(symbolIn(row), trade);
        if (earlier != null) {
          gaps.notePrice(trade.equals(earlier));
        }
      } else if (before.containsKey(symbolIn(row))) {
        gaps.noteGap(!price.isEmpty());
      }
    }
  }

  private String symbolIn(List<String> row) {
    return layout.cell(row, Column.SYMBOL) + "\n" + layout.cell(row, Column.SUFFIX);
  }

  private double size(Row row) {
    return sizeCell == Layout.ABSENT ? TickSink.UNLIMITED : numbers.read(row, sizeCell, "size");
  }

  /**
   * What traded before a symbol's first row, or the first of a new count, has no known price,
   * unless it is all that row's own trade.
   */
  private double rise(Row row, long timeNs, double size, Last last) {
    double total = numbers.read(row, totalCell, "volume");
    double before = last.total;
    boolean paused = timeNs - last.timeNs > QuoteReader.LAPSE_NS;
    if (total < before && !paused && totalCell == layout.of(Column.SIZE)) {
      throw row.refusal(totalCell, "volume", "it has fallen, so " + choice());
    }
    if (total == 0 && before > 0 && !paused) {
      // It stands for no news. If a new count has begun, the next row shows that too.
      return 0;
    }
    last.total = total;
    last.timeNs = timeNs;
    return before == UNKNOWN || total < before
        ? (sizeCell != Layout.ABSENT && !repeats && total == size ? size : 0)
        : BigDecimal.valueOf(total).subtract(BigDecimal.valueOf(before)).doubleValue();
  }

  /** Returns whether the column that was taken for the size is a running total. */
  private boolean isRunning(List<List<String>> rows, boolean snapshots) {
    boolean expected = snapshots;
    Map<String, Double> before = new HashMap<>();
    VolumeTrend first = new VolumeTrend();
    for (List<String> row : rows) {
      double volume = numbers.guess(layout.cell(row, Column.SIZE));
      if (volume > 0) {
        String symbol = symbolIn(row);
        first.note(before.getOrDefault(symbol, 0.0), volume);
        before.put(symbol, volume);
        // A row that has no quotes is a trade of its own.
        expected &= !(layout.cell(row, Column.BID) + layout.cell(row, Column.ASK)).isBlank();
      }
    }
    if (expected && first.rises()) {
      return true;
    } else if (first.isTelling() && (first.rises() || (expected && first.creeps()))) {
      throw new MalformedException("the volume looks like a total, so " + choice());
    }
    return false;
  }

  /** In a file of many symbols, none may come twice in the first rows. */
  private void checkNotRunning(Row row, double size, Last last) {
    trend.note(last.size, size);
    last.trend.note(last.size, size);
    if (trend.rises() && last.trend.rises() && last.trend.isTelling()) {
      throw row.refusal(sizeCell, "volume", "it looks like a total, so " + choice());
    }
  }

  private String choice() {
    return "say what it is: for each trade's size give %s, and for a running total %s"
        .formatted(adviceFor(Column.SIZE), adviceFor(Column.TOTAL));
  }

  private String adviceFor(Column column) {
    return Layout.advice(column, "" + (layout.of(Column.SIZE) + 1));
  }
}
