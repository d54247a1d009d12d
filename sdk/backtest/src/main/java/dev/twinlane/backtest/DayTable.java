package dev.twinlane.backtest;

import dev.twinlane.market.RecordedMarket;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.TableWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Each trading day's result. A day lasts until the next opens, since orders can land after it. */
final class DayTable {
  private static final String COLUMNS = "date,open,close,fills,pnl,fees,net,net_so_far";

  /** Its sums count from the start of the first day. */
  private record Day(long openNs, long closeNs, long fills, BigDecimal profit, BigDecimal fees) {}

  private final RecordedMarket market;
  private final List<Day> days = new ArrayList<>();
  private boolean begun;
  private long openNs;
  private long closeNs;

  DayTable(RecordedMarket market) {
    this.market = market;
  }

  void onOpen(long timeNs) {
    begun = true;
    openNs = timeNs;
  }

  void onClose(long timeNs) {
    closeNs = timeNs;
  }

  /** Takes the sums of all days so far. */
  void endDay(long fills, BigDecimal profit, BigDecimal fees) {
    if (begun) {
      days.add(new Day(openNs, closeNs, fills, profit, fees));
    }
  }

  int count() {
    return days.size();
  }

  void write(Path file) throws IOException {
    try (TableWriter table = new TableWriter(file, List.of(COLUMNS.split(",")))) {
      Day before = new Day(0, 0, 0, BigDecimal.ZERO, BigDecimal.ZERO);
      for (Day day : days) {
        BigDecimal profit = day.profit.subtract(before.profit);
        BigDecimal fees = day.fees.subtract(before.fees);
        table.row(
            // Sydney opens before midnight in UTC, and New York's evening ends after it.
            market.date(day.openNs + (day.closeNs - day.openNs) / 2),
            Instant.EPOCH.plusNanos(day.openNs),
            Instant.EPOCH.plusNanos(day.closeNs),
            day.fills - before.fills,
            Spelling.number(profit),
            Spelling.number(fees),
            Spelling.number(profit.subtract(fees)),
            Spelling.number(day.profit.subtract(day.fees)));
        before = day;
      }
    }
  }
}
