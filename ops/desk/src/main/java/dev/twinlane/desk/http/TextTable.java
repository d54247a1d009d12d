package dev.twinlane.desk.http;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rows in aligned columns. A column of numbers is set to the right. */
public final class TextTable {
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private final List<String[]> rows = new ArrayList<>();
  private final int[] widths;
  private final boolean[] numeric;

  public TextTable(String... headings) {
    widths = new int[headings.length];
    numeric = new boolean[headings.length];
    add((Object[]) headings);
  }

  /** Keeps users' text from starting a line of its own, or steering a terminal. */
  public static String printable(String text) {
    return UNPRINTABLE.matcher(text).replaceAll(" ");
  }

  public static String time(long epochMs) {
    return TIME.format(Instant.ofEpochMilli(epochMs));
  }

  /** Adds a row. A null cell shows as a dash. */
  public void add(@Nullable Object... cells) {
    String[] row = new String[widths.length];
    for (int i = 0; i < row.length; i++) {
      row[i] =
          cells[i] instanceof BigDecimal exact
              ? exact.toPlainString()
              : Objects.toString(cells[i], "-");
      widths[i] = Math.max(widths[i], row[i].length());
      numeric[i] |= cells[i] instanceof Number;
    }
    rows.add(row);
  }

  public List<String> lines() {
    return rows.stream().map(this::line).toList();
  }

  public int size() {
    return rows.size();
  }

  /** Returns the lines so far, and forgets them. The columns keep at least their widths. */
  public List<String> drain() {
    List<String> lines = lines();
    rows.clear();
    return lines;
  }

  private String line(String[] row) {
    StringBuilder line = new StringBuilder();
    for (int i = 0; i < row.length; i++) {
      String gap = " ".repeat(widths[i] - row[i].length());
      line.append(numeric[i] ? gap + row[i] : row[i] + gap).append("  ");
    }
    return line.toString().stripTrailing();
  }
}
