package dev.twinlane.market;

import dev.twinlane.api.Signal;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.SignalEntry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads a table of signals: a column of times, and one for each key. Empty cells are left out. */
public final class SignalFile {
  private static final String SEPARATORS = ",;\t|";
  private static final Pattern LIKE_A_NUMBER =
      Pattern.compile("(?=.*\\d)[-+−\\d.,'()%\\p{Sc}\\p{Z}]+");
  private static final int MAX_TITLE_LINES = 50;
  private static final Set<String> TIME_HEADINGS = Set.of("time", "timestamp", "datetime");

  /** One row. Its time is on the clock of a market data file that is read with the same options. */
  public record Timed(long timeNs, Map<String, String> values) {}

  private final List<String> keys;
  private final int timeCell;
  private final Times times;
  private final List<Timed> signals = new ArrayList<>();

  private SignalFile(List<String> keys, int timeCell, FileOptions options) {
    this.keys = keys;
    this.timeCell = timeCell;
    times = new Times(timeCell, Layout.ABSENT, new int[0], options);
    Set<String> seen = new HashSet<>();
    for (String key : keys) {
      MalformedException.check(
          key.isEmpty() || seen.add(key), "two columns are headed " + Row.quote(key));
    }
  }

  /** Returns the signals in order of time. Throws {@link BadInputException} naming the place. */
  public static List<Timed> read(Path file, FileOptions options) {
    try (InputStream in = MarketFile.open(file)) {
      return read(new BufferedReader(MarketFile.text(in)), options);
    } catch (MalformedException | BadInputException e) {
      throw new BadInputException(file + ": " + e.getMessage());
    } catch (IOException e) {
      throw new BadInputException(
          file
              + (Files.notExists(file)
                  ? ": there is no such file"
                  : ": cannot be read: " + e.getMessage()));
    }
  }

  /** Warns of the first value that may be meant as a number, such as 1,200, but is none. */
  public static Optional<String> doubt(List<Timed> signals) {
    for (Timed one : signals) {
      Signal signal = new Signal(0, "", one.values());
      for (int i = 0; i < signal.keyCount(); i++) {
        String key = signal.key(i);
        if (LIKE_A_NUMBER.matcher(signal.text(key, "")).matches() && !signal.isDecimal(key)) {
          return Optional.of(
              "%s under %s reaches the strategy as text; write a number like -1200.5"
                  .formatted(Row.quote(signal.text(key, "")), Row.quote(key)));
        }
      }
    }
    return Optional.empty();
  }

  /** Warns of headings that name no symbol, in a table that is otherwise headed by symbols. */
  public static Optional<String> doubtHeadings(List<Timed> signals, Collection<String> symbols) {
    Set<String> keys = keys(signals);
    Set<String> spellings = symbols.stream().map(SignalFile::letters).collect(Collectors.toSet());
    boolean bySymbol = keys.stream().map(SignalFile::letters).anyMatch(spellings::contains);
    symbols.forEach(keys::remove);
    return keys.stream()
        .filter(any -> bySymbol)
        .findFirst()
        .map(
            key ->
                "the heading %s names none of the strategy's symbols, and reaches it as a key%s"
                    .formatted(
                        Row.quote(key),
                        keys.size() > 1 ? "; so do " + (keys.size() - 1) + " more" : ""));
  }

  /** Returns the headings under which there are values, sorted. */
  public static Set<String> keys(List<Timed> signals) {
    Set<String> keys = new TreeSet<>();
    signals.forEach(one -> keys.addAll(one.values().keySet()));
    return keys;
  }

  private static String letters(String name) {
    return name.replaceAll("[^\\p{L}\\p{N}]", "").toLowerCase(Locale.ROOT);
  }

  private static List<Timed> read(BufferedReader text, FileOptions options) throws IOException {
    String line;
    for (int number = 1; number <= MAX_TITLE_LINES && (line = text.readLine()) != null; number++) {
      for (int i = 0; i < SEPARATORS.length(); i++) {
        List<String> cells = Row.split(line, SEPARATORS.charAt(i));
        for (int cell = 0; cells.size() > 1 && cell < cells.size(); cell++) {
          if (TIME_HEADINGS.contains(cells.get(cell).toLowerCase(Locale.ROOT))) {
            SignalFile table = new SignalFile(cells, cell, options);
            Row.forEach(text, SEPARATORS.charAt(i), number, table::add);
            MalformedException.check(!table.signals.isEmpty(), "it holds no signals");
            table.signals.sort(Comparator.comparingLong(Timed::timeNs));
            return table.signals;
          }
        }
      }
    }
    throw new MalformedException("it needs headings: time, and a key for each further column");
  }

  private void add(Row row) {
    MalformedException.check(row.size() > timeCell, "it has no time");
    if (row.text(timeCell).equals(keys.get(timeCell))) {
      MalformedException.check(
          IntStream.range(0, row.size()).mapToObj(row::text).toList().equals(keys),
          "these headings differ from the first");
      return;
    }
    Map<String, String> values = new HashMap<>();
    for (int cell = 0; cell < row.size(); cell++) {
      if (cell != timeCell && !row.isEmpty(cell)) {
        if (cell >= keys.size() || keys.get(cell).isEmpty()) {
          throw row.refusal(cell, "value in column " + (cell + 1), "that column needs a heading");
        }
        values.put(keys.get(cell), row.text(cell));
      }
    }
    long timeNs = times.read(row);
    if (!values.isEmpty()) {
      SignalEntry.check(values, "line " + row.line());
      signals.add(new Timed(timeNs, Map.copyOf(values)));
    }
  }
}
