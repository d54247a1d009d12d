package dev.twinlane.backtest;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;

/**
 * Writes a large made-up market data file, to time backtests on. It needs no build: {@code java
 * BusyDay.java FILE COUNT}, where FILE ends in {@code .itch} or {@code .csv}.
 */
final class BusyDay {
  private static final int SYMBOLS = 8000;
  private static final int CSV_SYMBOLS = 100;
  private static final int LIVE_ORDERS = 1_000_000;
  private static final int RECENT_ORDERS = 5000;
  private static final long SESSION_NS = 23_400_000_000_000L;
  private static final long OPEN_NS = 34_200_000_000_000L;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] ids = new long[LIVE_ORDERS];
  private final int[] prices = new int[LIVE_ORDERS];
  private int live;

  private BusyDay() {}

  public static void main(String[] arguments) throws IOException {
    Path file = Path.of(arguments[0]);
    long count = Long.parseLong(arguments[1]);
    if (arguments[0].endsWith(".csv")) {
      new BusyDay().writeQuotes(file, count);
    } else {
      new BusyDay().writeItch(file, count);
    }
  }

  /** Each row changes both sides, and so gives two ticks. */
  private void writeQuotes(Path file, long rows) throws IOException {
    int[] cents = new int[CSV_SYMBOLS];
    try (Writer out = Files.newBufferedWriter(file)) {
      out.write("timestamp,symbol,bid_price,bid_size,ask_price,ask_size\n");
      for (long row = 0; row < rows; row++) {
        int symbol = zipf(CSV_SYMBOLS);
        cents[symbol] = Math.max(-900, cents[symbol] + (int) (random.nextGaussian() / 2));
        long timeUs = 1_704_205_800_000_000L + SESSION_NS / rows * row / 1000;
        out.write(timeUs + ",S" + symbol + "," + (5000 + cents[symbol]) / 100.0);
        out.write("," + random.nextInt(1, 999) + "," + (5001 + cents[symbol]) / 100.0);
        out.write("," + random.nextInt(1, 999) + "\n");
      }
    }
  }

  /** The book fills to a million orders. Of those that then end, four in five are recent. */
  private void writeItch(Path file, long messages) throws IOException {
    try (DataOutputStream out =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 20))) {
      for (long id = 1; id <= messages; id++) {
        long timeNs = OPEN_NS + SESSION_NS / messages * id;
        if (live < RECENT_ORDERS || (live < LIVE_ORDERS && random.nextInt(10) < 6)) {
          add(out, timeNs, id);
        } else {
          end(out, timeNs, id);
        }
      }
    }
  }

  private void add(DataOutputStream out, long timeNs, long id) throws IOException {
    int symbol = zipf(SYMBOLS);
    int sign = random.nextBoolean() ? 1 : -1;
    int cents = random.nextInt(3) == 0 ? 1 : 2 + (int) (20 * random.nextExponential());
    ids[live] = id;
    prices[live] = 500_000 + 100 * (symbol - sign * cents);
    start(out, 36, 'A', timeNs, id);
    out.write(sign > 0 ? 'B' : 'S');
    out.writeInt(100);
    out.write(("S" + symbol + "       ").getBytes(StandardCharsets.US_ASCII), 0, 8);
    out.writeInt(prices[live++]);
  }

  private void end(DataOutputStream out, long timeNs, long newId) throws IOException {
    int order = live - 1 - random.nextInt(random.nextInt(5) == 0 ? live : RECENT_ORDERS);
    int dice = random.nextInt(100);
    if (dice < 15) {
      start(out, 35, 'U', timeNs, ids[order]);
      out.writeLong(newId);
      out.writeInt(100);
      out.writeInt(prices[order]);
      ids[order] = newId;
      return;
    } else if (dice < 20) {
      start(out, 31, 'E', timeNs, ids[order]);
      out.writeInt(100);
      out.writeLong(newId);
    } else {
      start(out, 19, 'D', timeNs, ids[order]);
    }
    ids[order] = ids[--live];
    prices[order] = prices[live];
  }

  private static void start(DataOutputStream out, int length, char type, long timeNs, long id)
      throws IOException {
    out.writeShort(length);
    out.write(type);
    out.writeShort(0);
    out.writeLong(timeNs);
    out.writeLong(id);
  }

  private int zipf(int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }
}
