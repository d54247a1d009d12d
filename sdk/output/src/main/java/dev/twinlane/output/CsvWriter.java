package dev.twinlane.output;

import dev.twinlane.io.CsvCells;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import org.agrona.ExpandableArrayBuffer;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/** Writes rows by the million, in UTF-8. Text stays text in a spreadsheet. */
public final class CsvWriter {
  private static final int FLUSH_BYTES = 1 << 16;

  private final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer();
  private final OutputStream out;
  private int length;

  public CsvWriter(OutputStream out) {
    this.out = out;
  }

  /** Only whole rows are ever passed on. */
  public void write(@Nullable Object[] cells) throws IOException {
    for (int i = 0; i < cells.length; i++) {
      Object cell = cells[i];
      if (cell instanceof String words) {
        length += putIfPlain(words) ? words.length() : putGuarded(words);
      } else if (cell instanceof Long || cell instanceof Integer) {
        length += bytes.putLongAscii(length, ((Number) cell).longValue());
      } else if (cell instanceof BigDecimal number) {
        length += bytes.putStringWithoutLengthAscii(length, number.toPlainString());
      } else if (cell != null) {
        length += bytes.putStringWithoutLengthUtf8(length, cell.toString());
      }
      bytes.putByte(length++, (byte) (i < cells.length - 1 ? ',' : '\n'));
    }
    if (length >= FLUSH_BYTES) {
      flush();
    }
  }

  /** Nearly every cell needs no quotes, and the library would take half the time to say so. */
  private boolean putIfPlain(String words) {
    bytes.checkLimit(length + words.length());
    byte[] array = bytes.byteArray();
    for (int i = 0; i < words.length(); i++) {
      char one = words.charAt(i);
      if (one <= ',' || one > '~') {
        return false;
      }
      array[length + i] = (byte) one;
    }
    return !words.isEmpty() && Character.isLetterOrDigit(words.charAt(0));
  }

  private int putGuarded(String words) throws IOException {
    StringBuilder quoted = new StringBuilder();
    CSVFormat.DEFAULT.print(CsvCells.text(words), quoted, true);
    return bytes.putStringWithoutLengthUtf8(length, quoted.toString());
  }

  public void flush() throws IOException {
    out.write(bytes.byteArray(), 0, length);
    length = 0;
  }
}
