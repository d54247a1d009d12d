package dev.twinlane.admin.backup;

import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyReader;

/**
 * A table from the venue, as its back office or a spreadsheet saves it. It holds one row at a time.
 */
final class VenueFile {
  private static final long MAX_BYTES = 64 << 20;
  private static final int MAX_TITLE_LINES = 20;
  private static final int MAX_ROW_CHARS = 64 << 10;
  private static final int MAX_DIGITS = 18;
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');

  private static final Pattern WITH_POINT =
      Pattern.compile(
          "[+-]?((\\d{1,18}|[1-9]\\d{0,2}(,\\d{3}){1,5})(\\.\\d{0,18})?|\\.\\d{1,18})([eE][+-]?0?\\d)?");
  private static final Pattern WITH_COMMA =
      Pattern.compile("[+-]?(\\d{1,18}|[1-9]\\d{0,2}(\\.\\d{3}){1,5})(,\\d{1,18})?");

  private static final Pattern REMARK =
      Pattern.compile("# .*|\\p{L}++:? [\\p{L}&&\\P{Ll}]*+\\p{Ll}[^,;|\\t]*+");
  private static final Pattern NEGATIVE = Pattern.compile("^\\((.*)\\)$|^(.+)-$");
  private static final Pattern THOUSANDS_GAP =
      Pattern.compile("(?<=\\d)[\\h'\u2019](?=\\d{3}(\\D|$))");
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]+");

  private VenueFile() {}

  /** The line that names the columns, counted from 0. */
  private record Header(
      int line, char delimiter, List<String> written, List<String> names, DecimalMark mark) {
    boolean isRepeatedBy(List<String> cells) {
      return cells.size() == written.size()
          && plain(cells.get(0)).equals(written.get(0))
          && cells.stream().map(VenueFile::plain).toList().equals(written);
    }

    /** A cell may have several lines, but two stray quotes make one of the rows between them. */
    void requireOneRow(List<String> cells) {
      for (String cell : cells) {
        if ((cell.contains("\n") || cell.contains("\r"))
            && cell.chars().filter(one -> one == delimiter).count()
                >= Math.max(1, Math.min(cells.size(), names.size()) - 1)) {
          throw new BadInputException(
              "a quoted cell that ends here seems to hold other rows; take out its quotes or its line breaks");
        }
      }
    }
  }

  /** What a file with commas between its cells has shown of its decimal mark. */
  private static final class DecimalMark {
    boolean mayBeComma;

    /** Why the first number that reads both ways would be refused, or empty. */
    String doubt = "";
  }

  /** One row below the header. */
  static final class Row {
    final long line;

    private final Header header;
    private final List<String> cells;

    private Row(long line, Header header, List<String> cells) {
      this.line = line;
      this.header = header;
      this.cells = cells;
    }

    String text(String column) {
      int cell = header.names.indexOf(column);
      return cell < 0 || cell >= cells.size() ? "" : cells.get(cell);
    }

    boolean has(String column) {
      return header.names.contains(column);
    }

    List<String> cells() {
      return cells;
    }

    /** Returns the name of each column, in lower case and with underscores between its words. */
    List<String> columns() {
      return header.names;
    }

    /**
     * Returns a cell's number, or nothing if it has none. Where commas part the cells, a point is
     * the decimal mark, unless some number shows otherwise. Elsewhere either can be, so a number
     * that reads both ways is refused.
     */
    Optional<BigDecimal> number(String column) {
      String signed = NEGATIVE.matcher(text(column)).replaceAll("-$1$2").replace('\u2212', '-');
      String text = THOUSANDS_GAP.matcher(signed).replaceAll("");
      List<BigDecimal> readings =
          Stream.of(
                  WITH_POINT.matcher(text).matches() ? text.replace(",", "") : "",
                  WITH_COMMA.matcher(text).matches() ? text.replace(".", "").replace(',', '.') : "")
              .filter(plain -> !plain.isEmpty())
              .map(plain -> new BigDecimal(plain).stripTrailingZeros())
              .filter(number -> number.precision() - number.scale() <= MAX_DIGITS)
              .distinct()
              .toList();
      DecimalMark mark = header.mark;
      mark.mayBeComma |=
          header.delimiter != ',' || (!readings.isEmpty() && !WITH_POINT.matcher(text).matches());
      if (readings.size() > 1 && mark.doubt.isEmpty()) {
        mark.doubt =
            "the %s %s could be %s or %s; write it with no thousands mark, and not with 3 decimals"
                .formatted(
                    column, text, readings.get(0).toPlainString(), readings.get(1).toPlainString());
      }
      if (mark.mayBeComma && !mark.doubt.isEmpty()) {
        throw new BadInputException(mark.doubt);
      }
      return readings.stream().findFirst();
    }
  }

  /** Breaks off a row that would fill the memory. */
  private static final class ShortRows extends ProxyReader {
    /** Those read since the last row. The parser reads a few thousand ahead. */
    long chars;

    ShortRows(Reader text) {
      super(text);
    }

    @Override
    protected void afterRead(int count) {
      chars += count;
      if (chars > 2 * MAX_ROW_CHARS) {
        throw new BadInputException(
            "the next row has over "
                + MAX_ROW_CHARS
                + " characters, or a quote that is not closed");
      }
    }
  }

  /** Returns a file's bytes, or throws {@link BadInputException}. */
  static byte[] content(Path file) {
    try {
      if (Files.size(file) > MAX_BYTES) {
        throw new BadInputException(file + ": it may have at most " + (MAX_BYTES >> 20) + " MiB");
      }
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new BadInputException(file + ": " + Failures.reason(e));
    }
  }

  /**
   * Hands each row that is not empty to {@code take}, and each title or remark to {@code captions}.
   * A column that no heading names goes by its {@code synonyms}. Throws {@link BadInputException},
   * with the line and the cause.
   */
  static void read(
      String file,
      byte[] content,
      List<String> columns,
      Map<String, List<String>> synonyms,
      Consumer<String> captions,
      Consumer<Row> take) {
    long line = 0;
    try (ShortRows text = new ShortRows(text(content))) {
      BufferedReader lines = new BufferedReader(text);
      Header header = header(lines, columns, synonyms, captions);
      int last = columns.stream().mapToInt(header.names::indexOf).max().orElse(0);
      CSVParser parser = parse(lines, header.delimiter);
      for (CSVRecord record : parser) {
        text.chars = 0;
        line = header.line + 1 + parser.getCurrentLineNumber();
        List<String> cells = Arrays.asList(record.values());
        cells.replaceAll(VenueFile::stripped);
        if (Collections.frequency(cells, "") == cells.size() || header.isRepeatedBy(cells)) {
          continue;
        }
        header.requireOneRow(cells);
        if (isRemark(cells)) {
          captions.accept(cells.get(0));
        } else if (cells.size() <= last
            || !cells.stream().skip(header.names.size()).allMatch(String::isEmpty)) {
          throw new BadInputException("it has another number of cells than the header");
        } else {
          take.accept(new Row(line, header, cells));
        }
      }
    } catch (BadInputException | UncheckedIOException | IOException e) {
      throw new BadInputException(file + (line == 0 ? "" : ":" + line) + ": " + e.getMessage());
    }
  }

  private static Reader text(byte[] content) throws IOException {
    BOMInputStream in =
        BOMInputStream.builder()
            .setByteArray(content)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    return new InputStreamReader(in, in.hasBOM() ? in.getBOMCharsetName() : "UTF-8");
  }

  private static String stripped(String cell) {
    return cell.replace('\u00a0', ' ').replace('\u202f', ' ').strip();
  }

  private static Header header(
      BufferedReader lines,
      List<String> columns,
      Map<String, List<String>> synonyms,
      Consumer<String> titles)
      throws IOException {
    String text;
    for (int line = 0; line < MAX_TITLE_LINES && (text = lines.readLine()) != null; line++) {
      for (char delimiter : DELIMITERS) {
        List<String> written = names(text, delimiter);
        List<String> names = new ArrayList<>(written);
        synonyms.forEach(
            (column, others) -> {
              if (!written.contains(column)) {
                names.replaceAll(name -> others.contains(name) ? column : name);
              }
            });
        if (columns.stream().allMatch(column -> Collections.frequency(names, column) == 1)) {
          return new Header(line, delimiter, written, names, new DecimalMark());
        }
      }
      titles.accept(text);
    }
    throw new BadInputException("its header must name, once each, " + String.join(",", columns));
  }

  private static List<String> names(String line, char delimiter) throws IOException {
    try (CSVParser parser = parse(new StringReader(line), delimiter)) {
      return parser.stream().flatMap(CSVRecord::stream).map(VenueFile::plain).toList();
    } catch (UncheckedIOException otherDelimiter) {
      return List.of();
    }
  }

  private static CSVParser parse(Reader text, char delimiter) throws IOException {
    return CSVParser.parse(
        text,
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreSurroundingSpaces(true)
            .setIgnoreEmptyLines(false)
            .get());
  }

  private static String plain(String heading) {
    return PUNCTUATION
        .matcher(heading.toLowerCase(Locale.ROOT))
        .replaceAll(" ")
        .strip()
        .replace(' ', '_');
  }

  /**
   * A line that starts with two words, or with a hash, is no row that was cut short, or parted
   * otherwise.
   */
  private static boolean isRemark(List<String> cells) {
    return cells.size() == 1 && REMARK.matcher(cells.get(0)).matches();
  }
}
