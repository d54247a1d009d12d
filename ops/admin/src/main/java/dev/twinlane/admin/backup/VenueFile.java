package dev.twinlane.admin.backup;

import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** A table from the venue, as its back office or a spreadsheet saves it. */
final class VenueFile {
  private static final long MAX_BYTES = 64 << 20;
  private static final int MAX_TITLE_LINES = 20;
  private static final int MAX_DIGITS = 18;
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');

  private static final Pattern WITH_POINT =
      Pattern.compile(
          "[+-]?((\\d{1,18}|[1-9]\\d{0,2}(,\\d{3}){1,5})(\\.\\d{0,18})?|\\.\\d{1,18})([eE][+-]?0?\\d)?");
  private static final Pattern WITH_COMMA =
      Pattern.compile("[+-]?(\\d{1,18}|[1-9]\\d{0,2}(\\.\\d{3}){1,5})(,\\d{1,18})?");

  private VenueFile() {}

  /** The line that names the columns, counted from 0. */
  private record Header(int line, char delimiter, List<String> names) {}

  /** One row below the header. */
  static final class Row {
    /** Its file and line. */
    final String where;

    private final Header header;
    private final List<String> cells;

    private Row(String where, Header header, List<String> cells) {
      this.where = where;
      this.header = header;
      this.cells = cells;
    }

    String text(String column) {
      return cells.get(header.names.indexOf(column));
    }

    /**
     * Returns a cell's number, or nothing if it has none. Where commas part the cells, a point is
     * the decimal mark. Elsewhere either can be, so a number that reads both ways is refused.
     */
    Optional<BigDecimal> number(String column) {
      String text =
          text(column)
              .replaceAll("^\\((.*)\\)$|^(.+)-$", "-$1$2")
              .replace('\u2212', '-')
              .replaceAll("(?<=\\d)[\\h'\u2019](?=\\d{3}(\\D|$))", "");
      List<BigDecimal> readings =
          Stream.of(
                  WITH_POINT.matcher(text).matches() ? text.replace(",", "") : "",
                  WITH_COMMA.matcher(text).matches() ? text.replace(".", "").replace(',', '.') : "")
              .filter(plain -> !plain.isEmpty())
              .map(plain -> new BigDecimal(plain).stripTrailingZeros())
              .filter(number -> number.precision() - number.scale() <= MAX_DIGITS)
              .distinct()
              .toList();
      if (readings.size() > 1 && header.delimiter != ',') {
        throw new BadInputException(
            "the %s %s could be %s or %s; write it with no thousands mark, and not with 3 decimals"
                .formatted(
                    column,
                    text,
                    readings.get(0).toPlainString(),
                    readings.get(1).toPlainString()));
      }
      return readings.stream().findFirst();
    }
  }

  /**
   * Hands each row that is not empty to {@code take}. Throws {@link BadInputException}, with the
   * line and the cause.
   */
  static void read(Path file, List<String> columns, Consumer<Row> take) {
    String where = file.toString();
    try {
      if (Files.size(file) > MAX_BYTES) {
        throw new BadInputException("it may have at most " + (MAX_BYTES >> 20) + " MiB");
      }
      List<String> lines = Files.readString(file).replace("\ufeff", "").lines().toList();
      Header header = header(lines, columns);
      String body = String.join("\n", lines.subList(header.line + 1, lines.size()));
      try (CSVParser parser = parse(body, header.delimiter)) {
        for (CSVRecord record : parser) {
          where = file + ":" + (header.line + 1 + parser.getCurrentLineNumber());
          List<String> cells = record.toList();
          if (cells.stream().allMatch(String::isEmpty)) {
            continue;
          } else if (cells.size()
                  <= columns.stream().mapToInt(header.names::indexOf).max().orElse(0)
              || !cells.stream().skip(header.names.size()).allMatch(String::isEmpty)) {
            throw new BadInputException("it has another number of cells than the header");
          }
          take.accept(new Row(where, header, cells));
        }
      }
    } catch (BadInputException | UncheckedIOException e) {
      throw new BadInputException(where + ": " + e.getMessage());
    } catch (CharacterCodingException e) {
      throw new BadInputException(where + ": it must be saved as UTF-8 text");
    } catch (IOException e) {
      throw new BadInputException(where + ": " + Failures.reason(e));
    }
  }

  private static Header header(List<String> lines, List<String> columns) throws IOException {
    for (int line = 0; line < Math.min(lines.size(), MAX_TITLE_LINES); line++) {
      for (char delimiter : DELIMITERS) {
        List<String> names = names(lines.get(line), delimiter);
        if (columns.stream().allMatch(column -> Collections.frequency(names, column) == 1)) {
          return new Header(line, delimiter, names);
        }
      }
    }
    throw new BadInputException("its header must name, once each, " + String.join(",", columns));
  }

  private static List<String> names(String line, char delimiter) throws IOException {
    try (CSVParser parser = parse(line, delimiter)) {
      return parser.stream()
          .flatMap(CSVRecord::stream)
          .map(name -> name.toLowerCase(Locale.ROOT).replaceAll("[ -]", "_"))
          .toList();
    } catch (UncheckedIOException otherDelimiter) {
      return List.of();
    }
  }

  private static CSVParser parse(String text, char delimiter) throws IOException {
    return CSVParser.parse(
        text,
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreSurroundingSpaces(true)
            .setTrim(true)
            .get());
  }
}
