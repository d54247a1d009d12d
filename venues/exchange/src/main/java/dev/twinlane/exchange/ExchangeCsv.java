package dev.twinlane.exchange;

import dev.twinlane.exchange.journal.Event;
import dev.twinlane.exchange.journal.JournalReader;
import dev.twinlane.io.CsvCells;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;

/**
 * Writes {@code exchange.csv} and {@code book.csv} from the journal. It blocks, and serves once.
 */
public final class ExchangeCsv {
  public static final String HEADER =
      "time_ns,event,strategy,epoch,site,order_id,position,ordinal,kind,symbol,side,quantity,price,"
          + "cause,cause_time_ns,result\n";
  public static final String BOOK_HEADER =
      "time_ns,strategy,order_id,symbol,bought,leaves,request_id\n";
  private static final int ORDER_COLUMNS = 10;
  private static final int FLUSH_CHARS = 1 << 16;
  private static final CSVFormat FORMAT =
      CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get();

  private final List<String> strategies;
  private final List<String> symbols;
  private final long zeroNs;
  private final Map<Integer, Origin> acceptedFrom = new HashMap<>();
  private long rows;

  /** What a strategy's order IDs begin with. An entry that nobody asked for does not say. */
  private record Origin(int series, int lane) {}

  ExchangeCsv(List<String> strategies, List<String> symbols, long zeroNs) {
    this.strategies = strategies;
    this.symbols = symbols;
    this.zeroNs = zeroNs;
  }

  /** Writes the fences and orders among the entries below {@code end}, and returns how many. */
  long write(JournalReader reader, long end, Disk disk) throws IOException {
    try (Draft orders = new Draft(disk, ExchangeControl.CSV_FILE, HEADER);
        Draft book = new Draft(disk, ExchangeControl.BOOK_FILE, BOOK_HEADER)) {
      reader.scan(
          end,
          (entry, event) -> {
            Result result = Result.of(event);
            if (result != null) {
              print(orders.nextRow(), event, result);
            }
            if (changesTheBook(event)) {
              printChange(book.nextRow(), event);
            }
          });
      orders.finish();
      book.finish();
    }
    for (String name : ExchangeControl.CSV_FILES) {
      disk.rename(name + Draft.SUFFIX, name);
    }
    disk.sync();
    return rows;
  }

  private static boolean changesTheBook(Event event) {
    Report.Type type = event.report.type;
    return event.kind == Event.Kind.REPORT
        && type != Report.Type.FENCED
        && type != Report.Type.REJECTED;
  }

  private void printChange(CSVPrinter printer, Event event) throws IOException {
    Report report = event.report;
    Order order = report.order;
    if (report.type == Report.Type.ACCEPTED) {
      acceptedFrom.put(order.strategy, new Origin(event.series, event.lane));
    }
    Origin origin = acceptedFrom.getOrDefault(order.strategy, new Origin(0, 0));
    printer.printRecord(
        report.timeNs - zeroNs,
        name(strategies, order.strategy),
        OrderIds.text(origin.series, origin.lane, order.strategy, order.rootId),
        name(symbols, order.symbol),
        report.bought(),
        report.leavesQuantity,
        report.type == Report.Type.ACCEPTED
            ? OrderIds.text(origin.series, origin.lane, order.strategy, order.id)
            : null);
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
      printer.print(OrderIds.text(event.series, event.lane, order.strategy, order.id));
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

  private static String name(List<String> names, int number) {
    return number >= 0 && number < names.size()
        ? CsvCells.text(names.get(number))
        : Integer.toString(number);
  }

  private static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  /** A table under its draft's name. */
  private static final class Draft implements Closeable {
    static final String SUFFIX = ".draft";

    private final StringBuilder text;
    private final CSVPrinter printer;
    private final DiskFile file;
    private long writtenBytes;

    Draft(Disk disk, String name, String header) throws IOException {
      text = new StringBuilder(header);
      printer = new CSVPrinter(text, FORMAT);
      file = disk.open(name + SUFFIX);
    }

    CSVPrinter nextRow() throws IOException {
      if (text.length() >= FLUSH_CHARS) {
        flush();
      }
      return printer;
    }

    void finish() throws IOException {
      flush();
      file.truncate(writtenBytes);
      file.sync();
    }

    private void flush() throws IOException {
      byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
      file.write(writtenBytes, ByteBuffer.wrap(bytes));
      writtenBytes += bytes.length;
      text.setLength(0);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
