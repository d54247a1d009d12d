package dev.twinlane.exchange;

import dev.twinlane.exchange.journal.Event;
import dev.twinlane.exchange.journal.JournalReader;
import dev.twinlane.io.Cells;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;

/** Writes {@code exchange.csv} from the journal. It blocks, and an instance writes one file. */
final class ExchangeCsv {
  private static final String HEADER =
      "time_ns,event,strategy,epoch,site,order_id,position,ordinal,kind,symbol,side,quantity,price,"
          + "cause,cause_time_ns,result\n";
  private static final int ORDER_COLUMNS = 10;
  private static final int FLUSH_CHARS = 1 << 16;
  private static final CSVFormat FORMAT =
      CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get();

  private final List<String> strategies;
  private final List<String> symbols;
  private final long zeroNs;
  private final StringBuilder text = new StringBuilder(HEADER);
  private long writtenBytes;
  private long rows;

  ExchangeCsv(List<String> strategies, List<String> symbols, long zeroNs) {
    this.strategies = strategies;
    this.symbols = symbols;
    this.zeroNs = zeroNs;
  }

  /** Writes the fences and orders among the entries below {@code end}, and returns how many. */
  long write(JournalReader reader, long end, Disk disk) throws IOException {
    String draft = ExchangeControl.CSV_FILE + ".draft";
    try (DiskFile file = disk.open(draft);
        CSVPrinter printer = new CSVPrinter(text, FORMAT)) {
      file.truncate(0);
      reader.scan(
          end,
          (entry, event) -> {
            Result result = Result.of(event);
            if (result != null) {
              print(printer, event, result);
            }
            if (text.length() >= FLUSH_CHARS) {
              flush(file);
            }
          });
      flush(file);
      file.sync();
    }
    disk.rename(draft, ExchangeControl.CSV_FILE);
    disk.sync();
    return rows;
  }

  private void print(CSVPrinter printer, Event event, Result result) throws IOException {
    Order order = event.report.order;
    printer.print(event.report.timeNs - zeroNs);
    printer.print(event.isFence() ? "fence" : "order");
    printer.print(name(strategies, order.strategy));
    printer.print(event.report.epoch);
    printer.print(event.site.label());
    if (event.isFence()) {
      for (int i = 0; i < ORDER_COLUMNS; i++) {
        printer.print(null);
      }
    } else {
      printer.print(OrderIds.text(event.clusterId, event.lane, order.strategy, order.id));
      printer.print(OrderIds.position(order.id));
      printer.print(OrderIds.ordinal(order.id));
      printer.print(label(order.kind));
      printer.print(name(symbols, order.symbol));
      printer.print(label(order.side));
      printer.print(order.quantity);
      printer.print(order.price);
      printer.print(label(order.cause));
      printer.print(order.causeTimeNs - zeroNs);
    }
    printer.print(result.label());
    printer.println();
    rows++;
  }

  private void flush(DiskFile file) throws IOException {
    byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
    file.write(writtenBytes, ByteBuffer.wrap(bytes));
    writtenBytes += bytes.length;
    text.setLength(0);
  }

  private static String name(List<String> names, int number) {
    return number >= 0 && number < names.size()
        ? Cells.text(names.get(number))
        : Integer.toString(number);
  }

  private static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
