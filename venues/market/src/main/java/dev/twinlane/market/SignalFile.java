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
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads a table of signals: a column of times, and one for each key. Empty cells are left out. */
public final class SignalFile {
  private static final String SEPARATORS = ",;\t|";
  private static final Pattern LIKE_A_NUMBER =
      Pattern.compile("(?=.*\\d)[-+−\\d.,'()%\\p{Sc}\\p{Z}]+");
  private static final Pattern NO_NUMBER =
      Pattern.compile("(?i)nan|#?n/a|null|[-+]?inf(inity)?|#[a-z/0]+[!?]");

  /** Where semicolons part the cells, a point often parts the thousands. */
  private static final Pattern LIKE_THOUSANDS = Pattern.compile("[-+]?[1-9]\\d{0,2}\\.\\d{3}");

  private static final int MAX_TITLE_LINES = 50;
  private static final Set<String> TIME_HEADINGS = Set.of("time", "timestamp", "datetime");

  /** One row. Its time is on the clock of a market data file that is read with the same options. */
  public record Timed(long timeNs, Map<String, String> values) {}

  private final List<String> keys;
  private final int timeCell;
  private final FileOptions options;
  private int dateCell = Layout.ABSENT;
  private Times times;
  private final List<Timed> signals = new ArrayList<>();

  private SignalFile(List<String> keys, int timeCell, FileOptions options) {
    this.keys = keys;
    this.timeCell = timeCell;
    this.options = options;
    times = new Times(timeCell, Layout.ABSENT, new int[0], options);
    Set<String> seen = new HashSet<>();
    for (String key : keys) {
      MalformedException.check(
          key.isEmpty() || seen.add(key), "two columns are headed " + Row.quote(key));
    }
  }

  /** Returns the signals in order of time. Throws {@link BadInputException} naming the place. */
  public static List<Timed> read(Path file, FileOptions options) {
    return read(file, options, warning -> {});
  }

  /** Likewise, and warns of the first number that the file's form leaves in doubt. */
  public static List<Timed> read(Path file, FileOptions options, Consumer<String> warnings) {
    try (InputStream in = MarketFile.open(file)) {
      return read(new BufferedReader(MarketFile.text(in)), options, warnings);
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
    Set<String> numeric = new HashSet<>();
    for (Timed one : signals) {
      one.values().keySet().stream()
          .filter(new Signal(0, "", one.values())::isDecimal)
          .forEach(numeric::add);
    }
    for (Timed one : signals) {
      Signal signal = new Signal(0, "", one.values());
      for (int i = 0; i < signal.keyCount(); i++) {
        String key = signal.key(i);
        String text = signal.text(key, "");
        boolean meant =
            numeric.contains(key)
                || LIKE_A_NUMBER.matcher(text).matches()
                || NO_NUMBER.matcher(text).matches();
        if (meant && !signal.isDecimal(key)) {
          return Optional.of(
              "%s under %s reaches the strategy as text; write a number like -1200.5, or leave the cell empty"
                  .formatted(Row.quote(text), Row.quote(key)));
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

  private static List<Timed> read(
      BufferedReader text, FileOptions options, Consumer<String> warnings) throws IOException {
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
            if (SEPARATORS.charAt(i) == ';') {
              table.doubtPoints().ifPresent(warnings);
            }
            return table.signals;
          }
        }
      }
    }
    throw new MalformedException("it needs headings: time, and a key for each further column");
  }

  private Optional<String> doubtPoints() {
    return signals.stream()
        .flatMap(one -> new TreeMap<>(one.values()).entrySet().stream())
        .filter(cell -> LIKE_THOUSANDS.matcher(cell.getValue()).matches())
        .findFirst()
        .map(
            cell ->
                "%s under %s reaches the strategy as %s; write thousands with no mark"
                    .formatted(
                        Row.quote(cell.getValue()),
                        Row.quote(cell.getKey()),
                        Double.parseDouble(cell.getValue())));
  }

  /** A column of dates is a key like any other if the times have their own. */
  private void findDates(Row first) {
    for (int cell = 0; cell < Math.min(keys.size(), first.size()); cell++) {
      if (keys.get(cell).equalsIgnoreCase("date") && times.read(first) < TimeUnit.DAYS.toNanos(1)) {
        dateCell = cell;
        times = new Times(timeCell, dateCell, new int[0], options);
      }
    }
  }

  private void add(Row row) {
    MalformedException.check(row.size() > timeCell, "it has no time");
    if (row.text(timeCell).equals(keys.get(timeCell))) {
      MalformedException.check(
          IntStream.range(0, row.size()).mapToObj(row::text).toList().equals(keys),
          "these headings differ from the first");
      return;
    }
    if (signals.isEmpty()) {
      findDates(row);
    }
    MalformedException.check(row.size() > dateCell, "it has no date");
    Map<String, String> values = new HashMap<>();
    for (int cell = 0; cell < row.size(); cell++) {
      if (cell != timeCell && cell != dateCell && !row.isEmpty(cell)) {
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
