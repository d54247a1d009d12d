package dev.twinlane.desk;

import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.TextTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rows for people and programs.
 *
 * @param parts the rows. Each part may be made only when it is written, so that a listing of any
 *     size needs little memory
 * @param gaps what may be missing from the rows. Any gap makes it bad news
 */
record Listing(List<String> columns, List<Part> parts, List<String> gaps) {
  private static final int MONEY_DECIMALS = 4;

  /** A table's columns are aligned for so many rows at a time, and only widen afterwards. */
  private static final int ROWS_ALIGNED = 10_000;

  /** Makes some rows, and may be asked to do so again. */
  interface Part {
    List<@Nullable Object[]> rows() throws IOException;
  }

  /** Starts an empty listing. The columns' names are separated by spaces. */
  Listing(String columns, List<String> gaps) {
    this(List.of(columns.split(" ")), new ArrayList<>(), gaps);
  }

  static BigDecimal money(BigDecimal exact) {
    return exact.setScale(MONEY_DECIMALS, RoundingMode.HALF_EVEN);
  }

  static BigDecimal moneySum(double fixed) {
    return money(BigDecimal.valueOf(fixed).movePointLeft(MONEY_DECIMALS));
  }

  static @Nullable Object[] row(@Nullable Object... cells) {
    return cells;
  }

  void add(@Nullable Object... cells) {
    parts.add(() -> Collections.singletonList(cells));
  }

  /** In JSON, the rows are objects in a list under {@code key}. */
  Reply reply(String key) {
    return reply(key, Map.of());
  }

  /** Likewise, with more keys, and with lines below the table that say the same. */
  Reply reply(String key, Map<String, Object> more, String... footer) {
    Map<String, Object> value = new LinkedHashMap<>(new TreeMap<>(more));
    value.put(key, flatten(parts, part -> rows(part).stream().map(this::object).toList()));
    value.put("gaps", gaps);
    return new Reply(value, () -> lines(footer), gaps.isEmpty());
  }

  Iterable<String> lines(String... footer) {
    TextTable table = new TextTable(columns.toArray(String[]::new));
    List<Supplier<List<String>>> pieces = new ArrayList<>();
    for (Part part : parts) {
      pieces.add(
          () -> {
            rows(part).forEach(table::add);
            return table.size() < ROWS_ALIGNED ? List.of() : table.drain();
          });
    }
    pieces.add(table::drain);
    pieces.add(() -> gaps.stream().map(gap -> "INCOMPLETE: " + gap).toList());
    pieces.add(() -> List.of(footer));
    return flatten(pieces, Supplier::get);
  }

  private Map<String, @Nullable Object> object(@Nullable Object[] row) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      object.put(columns.get(i), row[i]);
    }
    return object;
  }

  private static List<@Nullable Object[]> rows(Part part) {
    try {
      return part.rows();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The iterator expands one piece at a time. */
  private static <P, T> Iterable<T> flatten(List<P> pieces, Function<P, List<T>> expand) {
    return () -> pieces.stream().flatMap(piece -> expand.apply(piece).stream()).iterator();
  }
}
