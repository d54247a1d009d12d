package dev.twinlane.market;

import dev.twinlane.feed.book.Books;
import dev.twinlane.io.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a text file's first lines where its table starts, what parts its cells, and whether it
 * holds LOBSTER messages or quotes and trades. Then it has it read.
 */
final class TextFile {
  private static final int PREVIEW_CHARS = 1 << 16;
  private static final int MAX_TITLE_LINES = 50;

  /** The comma loses a tie, as it may be the decimal mark. */
  private static final String SEPARATORS = ";\t|,";

  private static final Pattern BLANK = Pattern.compile("[\\s\"" + SEPARATORS + "]*");
  private static final Pattern NUMBER = Pattern.compile("[-+]?\\d[\\d.,]*");

  /** Reads the rows of one kind of table. */
  interface Table extends Consumer<Row> {
    /** Follows the last row. It may still refuse the file. */
    void finish(Consumer<String> notes);
  }

  /** One of the first lines, split at the separator that gives most cells. */
  private record Line(int index, char separator, List<String> cells) {
    boolean isData() {
      return cells.stream().filter(NUMBER.asMatchPredicate()).count() >= 2;
    }
  }

  private final BufferedReader text;
  private final FileOptions options;
  private final List<String> preview;

  TextFile(Reader in, FileOptions options) throws IOException {
    this.options = options;
    text = new BufferedReader(in);
    char[] start = new char[PREVIEW_CHARS];
    text.mark(PREVIEW_CHARS + 1);
    int length = IOUtils.read(text, start);
    text.reset();
    List<String> lines = new String(start, 0, length).lines().toList();
    preview = length < PREVIEW_CHARS ? lines : lines.subList(0, Math.max(1, lines.size() - 1));
  }

  /** For a file that names no symbol, it is its own name up to the first underscore. */
  static String symbolOf(String fileName) {
    return fileName.replaceFirst("(?<=.)(_.*|\\.csv.*|\\.txt.*)", "");
  }

  /**
   * Reads to the end, or throws {@link MalformedException} naming the line.
   *
   * @param quotes the LOBSTER order book file that lies beside this one, if any
   */
  void read(String fileName, @Nullable LobsterQuotes quotes, Books books, Consumer<String> notes)
      throws IOException {
    List<Line> top = top();
    if (top.isEmpty()) {
      return;
    }
    Optional<Line> header =
        top.stream()
            .filter(line -> !line.isData() && recognized(line) >= 2)
            .max(Comparator.comparingLong(this::recognized));
    Line first = header.or(() -> top.stream().filter(Line::isData).findFirst()).orElse(top.get(0));
    int skipped = first.index + (header.isPresent() ? 1 : 0);
    Table reader;
    if (options.columns().isEmpty() && LobsterReader.begins(first.cells)) {
      reader = new LobsterReader(books, fileName, quotes, options);
    } else if (header.isEmpty()
        && options.columns().isEmpty()
        && fileName.contains("_orderbook_")) {
      throw new MalformedException(
          "a LOBSTER order book file has no times; give the _message_ file, and keep this beside it");
    } else if (header.isEmpty() && options.columns().isEmpty()) {
      throw Row.onLine(top.get(0).index + 1, unknown(preview.get(top.get(0).index)));
    } else {
      Layout layout = layout(first, header.isPresent());
      List<List<String>> rows = rows(skipped, first);
      Numbers numbers = new Numbers(options, first.separator, layout, rows);
      reader =
          new QuoteReader(layout, numbers, rows, options, symbolOf(fileName), books.sink(), notes);
    }
    skip(skipped);
    Row.forEach(text, first.separator, skipped, reader);
    reader.finish(notes);
  }

  /** Returns the rows from the first that holds numbers. */
  Iterator<Row> dataRows() throws IOException {
    Line first =
        top().stream().filter(Line::isData).findFirst().orElse(new Line(0, ',', List.of()));
    skip(first.index);
    return Row.iterator(text, first.separator);
  }

  private List<Line> top() {
    return IntStream.range(0, preview.size())
        .filter(index -> !BLANK.matcher(preview.get(index)).matches())
        .limit(MAX_TITLE_LINES)
        .mapToObj(this::line)
        .toList();
  }

  private void skip(int lines) throws IOException {
    for (int i = 0; i < lines; i++) {
      text.readLine();
    }
  }

  private Line line(int index) {
    return SEPARATORS
        .chars()
        .mapToObj(c -> new Line(index, (char) c, Row.split(preview.get(index), (char) c)))
        .max(Comparator.comparingInt(line -> line.cells.size()))
        .orElseThrow();
  }

  private long recognized(Line line) {
    return Layout.recognized(line.cells, options);
  }

  private List<List<String>> rows(int skipped, Line first) {
    return preview.stream()
        .skip(skipped)
        .filter(BLANK.asMatchPredicate().negate())
        .map(line -> Row.split(line, first.separator))
        .toList();
  }

  private Layout layout(Line first, boolean isHeader) {
    try {
      return new Layout(
          isHeader ? first.cells : Collections.nCopies(first.cells.size(), ""), options);
    } catch (MalformedException e) {
      throw Row.onLine(first.index + 1, String.valueOf(e.getMessage()));
    }
  }

  private static String unknown(String line) {
    return Row.quote(line)
        + " begins neither ITCH 5.0, LOBSTER messages, nor a table with known headings; name or"
        + " number its columns with "
        + FileOptions.advice("columns", "time=1,price=2,size=3");
  }
}
