package dev.twinlane.evidence;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** One row of a CSV file. Whatever is malformed throws {@link BadInputException}. */
public final class Row {
  private static final int BYTE_ORDER_MARK = 0xFEFF;

  private final String file;
  private final Map<String, Integer> columns;
  private final CSVRecord cells;
  private final long line;

  private Row(String file, Map<String, Integer> columns, CSVRecord cells, long line) {
    this.file = file;
    this.columns = columns;
    this.cells = cells;
    this.line = line;
  }

  /** Streams a file that must have rows. */
  public static void readSome(Path directory, Table table, Consumer<Row> consumer)
      throws IOException {
    if (read(directory, table, consumer) == 0) {
      throw new BadInputException(table.file + " has no rows");
    }
  }

  /** Streams a file's rows, finding columns by their header, and returns how many there were. */
  public static long read(Path directory, Table table, Consumer<Row> consumer) throws IOException {
    return read(directory, table.file, header -> table.columns(), consumer);
  }

  /** Streams a file whose header decides which columns are wanted. */
  static long read(
      Path directory, String file, UnaryOperator<List<String>> wanted, Consumer<Row> consumer)
      throws IOException {
    try (BufferedReader reader = Files.newBufferedReader(directory.resolve(file))) {
      reader.mark(1);
      if (reader.read() != BYTE_ORDER_MARK) {
        reader.reset();
      }
      return read(CSVFormat.DEFAULT.parse(reader), file, wanted, consumer);
    } catch (NoSuchFileException e) {
      throw new BadInputException(file + " is missing");
    } catch (CharacterCodingException | CSVException e) {
      throw new BadInputException(file + " is not CSV in UTF-8: " + e.getMessage());
    }
  }

  private static long read(
      CSVParser parser, String file, UnaryOperator<List<String>> wanted, Consumer<Row> consumer)
      throws IOException {
    try {
      Iterator<CSVRecord> records = parser.iterator();
      if (!records.hasNext()) {
        throw new BadInputException(file + " is empty");
      }
      List<String> header = records.next().toList();
      Map<String, Integer> columns = findColumns(file, wanted.apply(header), header);
      long rows = 0;
      for (; records.hasNext(); rows++) {
        Row row = new Row(file, columns, records.next(), parser.getCurrentLineNumber());
        if (row.cells.size() != header.size()) {
          throw row.malformed("it has " + row.cells.size() + " cells, not " + header.size());
        }
        consumer.accept(row);
      }
      return rows;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static Map<String, Integer> findColumns(
      String file, List<String> wanted, List<String> header) {
    Map<String, Integer> columns = new HashMap<>();
    for (String column : wanted) {
      if (Collections.frequency(header, column) != 1) {
        throw new BadInputException(file + " needs one column named " + column);
      }
      columns.put(column, header.indexOf(column));
    }
    return columns;
  }

  long line() {
    return line;
  }

  /** Returns the file and line, for a message. */
  public String place() {
    return file + " line " + line;
  }

  boolean has(String column) {
    return columns.containsKey(column);
  }

  public String text(String column) {
    return cells.get(Objects.requireNonNull(columns.get(column), column));
  }

  public long number(String column) {
    try {
      return Long.parseLong(text(column));
    } catch (NumberFormatException e) {
      throw malformed(column + " must be a whole number, not \"" + text(column) + "\"");
    }
  }

  /** Returns a cell that must be one of {@code choices}, as the list's own instance. */
  public String choice(String column, List<String> choices) {
    int index = choices.indexOf(text(column));
    if (index < 0) {
      throw malformed(column + " must be one of " + choices + ", not \"" + text(column) + "\"");
    }
    return choices.get(index);
  }

  public Site site(String column) {
    return choice(column, Words.SITES).equals(Site.NORTH.label()) ? Site.NORTH : Site.SOUTH;
  }

  /** Returns a 64-bit digest of some cells, which stands in for them among millions of rows. */
  long digest(List<String> of) {
    long digest = 0;
    for (String column : of) {
      String cell = text(column);
      for (int i = 0; i <= cell.length(); i++) {
        digest = (digest + (i < cell.length() ? cell.charAt(i) : -1)) * 0x9E3779B97F4A7C15L;
        digest ^= digest >>> 29;
      }
    }
    return digest;
  }

  public BadInputException malformed(String cause) {
    return new BadInputException(place() + ": " + cause);
  }
}
