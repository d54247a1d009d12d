package dev.twinlane.output;

import dev.twinlane.io.CsvCells;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.jspecify.annotations.Nullable;

/** Writes one CSV file, header first. */
public final class TableWriter implements Closeable {
  private static final CSVFormat FORMAT =
      CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get();

  private final CSVPrinter printer;

  public TableWriter(Path file, List<String> columns) throws IOException {
    printer = new CSVPrinter(Files.newBufferedWriter(file), FORMAT);
    printer.printRecord(columns);
  }

  /** Writes a row. A string is guarded, so that a spreadsheet does not run it as a formula. */
  public void row(@Nullable Object... cells) {
    try {
      for (Object cell : cells) {
        printer.print(cell instanceof String text ? CsvCells.text(text) : cell);
      }
      printer.println();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void flush() throws IOException {
    printer.flush();
  }

  @Override
  public void close() throws IOException {
    printer.close();
  }
}
