package dev.twinlane.market;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.RecordType;
import dev.twinlane.io.MalformedException;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One row of a CSV file, with its cells trimmed. It is reused, so that reading makes no garbage.
 */
final class Row extends CsvCallbackHandler<Row> {
  private static final int MAX_CHARS = 1 << 20;
  private static final int MAX_SHOWN_CHARS = 40;

  private char[] chars = new char[256];

  /** Cell {@code i} runs from bound {@code i} to bound {@code i + 1}. */
  private int[] bounds = new int[32];

  private int size;
  private long line;
  private final long linesBefore;

  private Row(long linesBefore) {
    this.linesBefore = linesBefore;
  }

  /**
   * Hands over each row that is not blank, and puts its line in front of any {@link
   * MalformedException}.
   */
  static void forEach(Reader text, char separator, long linesBefore, Consumer<Row> action)
      throws IOException {
    Row row = new Row(linesBefore);
    try {
      for (Row unused : parser(separator).build(row, text)) {
        if (row.bounds[row.size] > 0) {
          action.accept(row);
        }
      }
    } catch (MalformedException e) {
      throw onLine(row.line, String.valueOf(e.getMessage()));
    } catch (CsvParseException e) {
      throw onLine(row.line, "a stray quote, or a row of over a million characters");
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Returns the rows that are not blank, for a file that is read in step with another. */
  static Iterator<Row> iterator(Reader text, char separator) {
    return parser(separator).build(new Row(0), text).stream()
        .filter(row -> !row.isEmptyFrom(0))
        .iterator();
  }

  /** Returns the cells of one line, or none if it is not CSV. */
  static List<String> split(String line, char separator) {
    try {
      Row row = parser(separator).ofSingleCsvRecord(new Row(0), line);
      return IntStream.range(0, row.size).mapToObj(row::text).toList();
    } catch (CsvParseException e) {
      return List.of();
    }
  }

  private static CsvReader.CsvReaderBuilder parser(char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .allowExtraFields(true)
        .allowMissingFields(true)
        .maxBufferSize(MAX_CHARS);
  }

  static MalformedException onLine(long line, String cause) {
    return new MalformedException("line " + line + ": " + cause);
  }

  /** Makes a file's text safe to show in a message. */
  static String quote(String text) {
    String start = text.substring(0, Math.min(text.length(), MAX_SHOWN_CHARS));
    return "'" + printable(start) + "'";
  }

  static String printable(String text) {
    return text.replaceAll("[^ -~]", "?");
  }

  long line() {
    return line;
  }

  int size() {
    return size;
  }

  char[] chars() {
    return chars;
  }

  int start(int cell) {
    return bounds[cell];
  }

  int end(int cell) {
    return bounds[cell + 1];
  }

  boolean isEmpty(int cell) {
    return start(cell) == end(cell);
  }

  boolean isEmptyFrom(int cell) {
    return cell >= size || bounds[cell] == bounds[size];
  }

  String text(int cell) {
    return new String(chars, start(cell), end(cell) - start(cell));
  }

  boolean holds(int cell, char[] text) {
    return Arrays.equals(chars, start(cell), end(cell), text, 0, text.length);
  }

  MalformedException refusal(int cell, String what, String cause) {
    String value = isEmpty(cell) ? "empty" : quote(text(cell));
    return new MalformedException("the " + what + " is " + value + "; " + cause);
  }

  @Override
  protected void beginRecord(long startingLine) {
    line = linesBefore + startingLine;
    size = 0;
  }

  @Override
  protected void addField(char[] buffer, int offset, int length, boolean quoted) {
    int from = offset;
    int to = offset + length;
    while (from < to && isSpace(buffer[from])) {
      from++;
    }
    while (from < to && isSpace(buffer[to - 1])) {
      to--;
    }
    int end = bounds[size] + to - from;
    if (end > chars.length || size + 1 == bounds.length) {
      grow(end);
    }
    System.arraycopy(buffer, from, chars, bounds[size], to - from);
    bounds[++size] = end;
  }

  private void grow(int end) {
    if (end + size > MAX_CHARS) {
      throw new CsvParseException("the row is too long");
    }
    chars = Arrays.copyOf(chars, Math.max(chars.length, 2 * end));
    bounds = Arrays.copyOf(bounds, Math.max(bounds.length, 2 * size + 2));
  }

  /** A byte order mark is left inside a file that was joined from several. */
  private static boolean isSpace(char c) {
    return c <= ' ' || c == '\u00A0' || c == '\uFEFF';
  }

  @Override
  protected void setEmpty() {}

  @Override
  protected void setComment(char[] buffer, int offset, int length) {}

  @Override
  protected RecordType getRecordType() {
    return RecordType.DATA;
  }

  @Override
  protected int getFieldCount() {
    return size;
  }

  @Override
  protected Row buildRecord() {
    return this;
  }
}
