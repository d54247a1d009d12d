package dev.twinlane.desk;

import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.TextTable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows for people and programs.
 *
 * @param gaps what may be missing from the rows. Any gap makes it bad news
 */
record Listing(List<String> columns, List<List<@Nullable Object>> rows, List<String> gaps) {
  private static final int PRICE_DECIMALS = 4;

  /** Starts an empty listing. The columns' names are separated by spaces. */
  Listing(String columns, List<String> gaps) {
    this(List.of(columns.split(" ")), new ArrayList<>(), gaps);
  }

  static BigDecimal money(long fixed) {
    return BigDecimal.valueOf(fixed, PRICE_DECIMALS);
  }

  static BigDecimal money(BigInteger fixed) {
    return new BigDecimal(fixed, PRICE_DECIMALS);
  }

  static BigDecimal moneySum(double fixed) {
    return money(BigDecimal.valueOf(fixed).toBigInteger());
  }

  void add(@Nullable Object... cells) {
    rows.add(Arrays.asList(cells));
  }

  /** In JSON, the rows are objects in a list under {@code key}. */
  Reply reply(String key) {
    return reply(key, Map.of());
  }

  /** Likewise, with more keys, and with lines below the table that say the same. */
  Reply reply(String key, Map<String, Object> more, String... footer) {
    Map<String, Object> value = new LinkedHashMap<>(new TreeMap<>(more));
    value.put(key, rows.stream().map(this::object).toList());
    value.put("gaps", gaps);
    return new Reply(
        value, () -> Stream.concat(lines().stream(), Stream.of(footer)).toList(), gaps.isEmpty());
  }

  private Map<String, @Nullable Object> object(List<@Nullable Object> row) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      object.put(columns.get(i), row.get(i));
    }
    return object;
  }

  List<String> lines() {
    TextTable table = new TextTable(columns.toArray(String[]::new));
    rows.forEach(row -> table.add(row.toArray()));
    return Stream.concat(table.lines().stream(), gaps.stream().map(gap -> "INCOMPLETE: " + gap))
        .toList();
  }
}
