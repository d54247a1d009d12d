package dev.twinlane.admin.audit;

import dev.twinlane.io.Cells;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/** Writes the rows of an export, in UTF-8. Text stays text in a spreadsheet. */
public final class CsvWriter {
  private static final CSVFormat CSV = CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get();
  private static final int FLUSH_CHARS = 1 << 16;

  private final StringBuilder text = new StringBuilder();
  private final OutputStream out;

  public CsvWriter(OutputStream out) {
    this.out = out;
  }

  /** Only whole rows are ever passed on. */
  public void write(@Nullable Object[] cells) throws IOException {
    for (int i = 0; i < cells.length; i++) {
      CSV.print(cells[i] instanceof String words ? Cells.text(words) : cells[i], text, i == 0);
    }
    CSV.println(text);
    if (text.length() >= FLUSH_CHARS) {
      flush();
    }
  }

  public void flush() throws IOException {
    out.write(text.toString().getBytes(StandardCharsets.UTF_8));
    text.setLength(0);
  }
}
