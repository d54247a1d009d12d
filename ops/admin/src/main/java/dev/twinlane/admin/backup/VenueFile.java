package dev.twinlane.admin.backup;

import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;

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

  private static final Pattern REMARK = Pattern.compile("# .*|\\p{L}+:? \\p{L}*\\p{Ll}[^,;|\\t]*");

  private VenueFile() {}

  /** The line that names the columns, counted from 0. */
  private record Header(int line, char delimiter, List<String> written, List<String> names) {
    boolean isRepeatedBy(List<String> cells) {
      return cells.size() == written.size()
          && plain(cells.get(0)).equals(written.get(0))
          && cells.stream().map(VenueFile::plain).toList().equals(written);
    }
  }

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
      int cell = header.names.indexOf(column);
      return cell < 0 || cell >= cells.size() ? "" : cells.get(cell);
    }

    boolean has(String column) {
      return header.names.contains(column);
    }

    List<String> cells() {
      return cells;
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
    try {
      if (Files.size(file) > MAX_BYTES) {
        throw new BadInputException(file + ": it may have at most " + (MAX_BYTES >> 20) + " MiB");
      }
      read(file.toString(), Files.readAllBytes(file), columns, Map.of(), take);
    } catch (IOException e) {
      throw new BadInputException(file + ": " + Failures.reason(e));
    }
  }

  /** Likewise. A column that no heading names goes by its {@code synonyms}. */
  static void read(
      String file,
      byte[] content,
      List<String> columns,
      Map<String, List<String>> synonyms,
      Consumer<Row> take) {
    String where = file;
    try {
      List<String> lines = text(content).lines().toList();
      Header header = header(lines, columns, synonyms);
      String body = String.join("\n", lines.subList(header.line + 1, lines.size()));
      try (CSVParser parser = parse(body, header.delimiter)) {
        for (CSVRecord record : parser) {
          where = file + ":" + (header.line + 1 + parser.getCurrentLineNumber());
          List<String> cells = record.toList();
          if (cells.stream().allMatch(String::isEmpty)
              || header.isRepeatedBy(cells)
              || isRemark(cells)) {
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

    } catch (IOException e) {
      throw new BadInputException(where + ": " + Failures.reason(e));
    }
  }

  private static String text(byte[] content) throws IOException {
    BOMInputStream in =
        BOMInputStream.builder()
            .setByteArray(content)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    return IOUtils.toString(in, in.hasBOM() ? in.getBOMCharsetName() : "UTF-8");
  }

  private static Header header(
      List<String> lines, List<String> columns, Map<String, List<String>> synonyms)
      throws IOException {
    for (int line = 0; line < Math.min(lines.size(), MAX_TITLE_LINES); line++) {
      for (char delimiter : DELIMITERS) {
        List<String> written = names(lines.get(line), delimiter);
        List<String> names = new ArrayList<>(written);
        synonyms.forEach(
            (column, others) ->
                names.replaceAll(
                    name -> others.contains(name) && !written.contains(column) ? column : name));
        if (columns.stream().allMatch(column -> Collections.frequency(names, column) == 1)) {
          return new Header(line, delimiter, written, names);
        }
      }
    }
    throw new BadInputException("its header must name, once each, " + String.join(",", columns));
  }

  private static List<String> names(String line, char delimiter) throws IOException {
    try (CSVParser parser = parse(line, delimiter)) {
      return parser.stream().flatMap(CSVRecord::stream).map(VenueFile::plain).toList();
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

  private static String plain(String heading) {
    return heading
        .toLowerCase(Locale.ROOT)
        .replaceAll("[^\\p{L}\\p{N}]+", " ")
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
