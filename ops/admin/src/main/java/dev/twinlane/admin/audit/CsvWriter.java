package dev.twinlane.admin.audit;

import dev.twinlane.io.CsvCells;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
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
      if (cells[i] instanceof String words && !isPlain(words)) {
        CSV.print(CsvCells.text(words), text, true);
      } else if (cells[i] instanceof BigDecimal number) {
        text.append(number.toPlainString());
      } else if (cells[i] != null) {
        text.append(cells[i]);
      }
      text.append(i < cells.length - 1 ? ',' : '\n');
    }
    if (text.length() >= FLUSH_CHARS) {
      flush();
    }
  }

  /** Nearly every cell needs no quotes, and the library would take half the time to say so. */
  private static boolean isPlain(String words) {
    for (int i = 0; i < words.length(); i++) {
      if (words.charAt(i) <= ',') {
        return false;
      }
    }
    return !words.isEmpty() && Character.isLetterOrDigit(words.charAt(0));
  }

  public void flush() throws IOException {
    out.write(text.toString().getBytes(StandardCharsets.UTF_8));
    text.setLength(0);
  }
}
