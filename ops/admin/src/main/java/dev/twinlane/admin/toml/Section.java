package dev.twinlane.admin.toml;

import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;

/** One table of a TOML file. Whatever it refuses, it names with the file and the line. */
public final class Section {
  public static final long SECOND_NS = 1_000_000_000;

  /** About three years, so that no sum of a few durations overflows. */
  public static final long MAX_NS = 100_000_000 * SECOND_NS;

  private static final int USUAL_MAX_BYTES = 1 << 20;
  private static final int MAX_SHOWN_CHARS = 60;
  private static final Pattern QUANTITY =
      Pattern.compile("\\s*([+-]?\\d{1,20}(?:\\.\\d{1,20})?)\\s*([A-Za-z]+)\\s*");

  /** The units of one kind of quantity, the smallest first. */
  public record Units(String example, List<String> names, List<Long> sizes) {
    public static final Units TIME =
        new Units(
            "250ms",
            List.of("us", "ms", "s", "m", "h", "d"),
            List.of(
                1_000L,
                1_000_000L,
                SECOND_NS,
                60 * SECOND_NS,
                3_600 * SECOND_NS,
                86_400 * SECOND_NS));
    public static final Units BYTES =
        new Units("8MB", List.of("B", "KB", "MB", "GB"), List.of(1L, 1L << 10, 1L << 20, 1L << 30));

    public String show(long value) {
      int unit = value == 0 && names.contains("s") ? names.indexOf("s") : sizes.size() - 1;
      while (unit > 0 && value % sizes.get(unit) != 0) {
        unit--;
      }
      return value / sizes.get(unit) + names.get(unit);
    }
  }

  private final Path file;
  private final String title;
  private final int line;
  private final TomlTable table;

  private Section(Path file, String title, int line, TomlTable table) {
    this.file = file;
    this.title = title;
    this.line = line;
    this.table = table;
  }

  /** Returns a file's top table. {@code kind} says what the file is, such as "scenario". */
  public static Section read(Path file, String kind) {
    return read(file, kind, USUAL_MAX_BYTES);
  }

  public static Section read(Path file, String kind, int maxBytes) {
    try {
      if (!Files.isRegularFile(file)) {
        throw new BadInputException(file + ": there is no such " + kind + " file");
      }
      if (Files.size(file) > maxBytes) {
        throw new BadInputException(
            file + ": a " + kind + " file must be at most " + Units.BYTES.show(maxBytes));
      }
      return parse(Files.readString(file), file, kind);
    } catch (CharacterCodingException e) {
      throw new BadInputException(file + ": a " + kind + " file must be saved as UTF-8 text");
    } catch (IOException e) {
      throw new BadInputException(file + ": cannot be read: " + e);
    }
  }

  /** Like {@link #read}, for text that stands in for the file's content. */
  public static Section parse(String text, Path file, String kind) {
    TomlParseResult toml = Toml.parse(text.startsWith("\uFEFF") ? text.substring(1) : text);
    if (toml.hasErrors()) {
      TomlParseError error = toml.errors().get(0);
      throw refusal(file, error.position().line(), String.valueOf(error.getMessage()));
    }
    return new Section(file, "the " + kind, 1, toml);
  }

  private static BadInputException refusal(Path file, int line, String cause) {
    return new BadInputException((file + ":" + line + ": " + cause).replaceAll("\\p{Cc}|\\R", "?"));
  }

  /** Returns the error for a key's value, or for the table if the key is absent. */
  public BadInputException refusal(String key, String cause) {
    return refusal(file, lineOf(key), cause);
  }

  /** Returns a key's file and line. */
  public String where(String key) {
    return file + ":" + lineOf(key);
  }

  public void require(boolean condition, String key, String cause) {
    if (!condition) {
      throw refusal(key, cause);
    }
  }

  /** Runs someone else's check, and places its complaint at a key. */
  public <T> T at(String key, Supplier<T> check) {
    try {
      return check.get();
    } catch (BadInputException e) {
      throw refusal(key, String.valueOf(e.getMessage()));
    }
  }

  public void check(String key, Runnable check) {
    at(
        key,
        () -> {
          check.run();
          return key;
        });
  }

  /** Refuses the first key that is not listed. Call it first, so that a typo is named as one. */
  public Section allow(String... known) {
    Optional<String> unknown =
        keys().stream().filter(key -> !Arrays.asList(known).contains(key)).findFirst();
    if (unknown.isPresent()) {
      throw refusal(
          unknown.get(),
          "unknown key %s in %s; the keys are %s"
              .formatted(quote(unknown.get()), title, String.join(", ", known)));
    }
    return this;
  }

  public List<String> keys() {
    return table.keySet().stream()
        .sorted(Comparator.comparingInt(this::lineOf).thenComparing(Comparator.naturalOrder()))
        .toList();
  }

  public boolean has(String key) {
    return table.contains(List.of(key));
  }

  public String text(String key) {
    return get(key, String.class, "text in quotes");
  }

  /** Returns text, a number or a truth value as text. */
  public String scalar(String key) {
    Object value = get(key, Object.class, "");
    require(
        value instanceof String || value instanceof Number || value instanceof Boolean,
        key,
        key + " must be text, a number, true or false");
    return value.toString();
  }

  /** Returns a path, which the file gives relative to itself. */
  public Path path(String key) {
    String text = text(key);
    require(!text.isEmpty() && text.indexOf(0) < 0, key, key + " must name a file");
    Path path = file.resolveSibling(text);
    require(Files.isRegularFile(path), key, "there is no file " + path);
    return path.toAbsolutePath();
  }

  public String choice(String key, Collection<String> options) {
    return among(key, text(key), options);
  }

  /** Returns a list of texts, which is empty if the key is absent. */
  public List<String> texts(String key) {
    return elements(key, String.class, "a list of names in quotes");
  }

  public List<String> choices(String key, Collection<String> options) {
    return texts(key).stream().map(value -> among(key, value, options)).toList();
  }

  public boolean flag(String key, boolean fallback) {
    return has(key) ? get(key, Boolean.class, "true or false") : fallback;
  }

  public long whole(String key, long min, long max) {
    long value = get(key, Long.class, "a whole number");
    checkRange(key, value >= min && value <= max, min, max, value);
    return value;
  }

  public int count(String key, int min, int max, int fallback) {
    return has(key) ? (int) whole(key, min, max) : fallback;
  }

  public double number(String key, double min, double max) {
    Number value = get(key, Number.class, "a number");
    boolean fits = value.doubleValue() >= min && value.doubleValue() <= max;
    checkRange(key, fits, plain(min), plain(max), value);
    return value.doubleValue();
  }

  public double number(String key, double min, double max, double fallback) {
    return has(key) ? number(key, min, max) : fallback;
  }

  public long duration(String key, long minNs, long maxNs) {
    return quantity(key, Units.TIME, minNs, maxNs);
  }

  public long duration(String key, long minNs, long maxNs, long fallbackNs) {
    return has(key) ? duration(key, minNs, maxNs) : fallbackNs;
  }

  public long bytes(String key, long min, long max, long fallback) {
    return has(key) ? quantity(key, Units.BYTES, min, max) : fallback;
  }

  /** Returns a table, which is empty if the key is absent. */
  public Section table(String key) {
    if (has(key)) {
      get(key, TomlTable.class, "a table");
    }
    return new Section(file, "[" + key + "]", lineOf(key), table.getTableOrEmpty(List.of(key)));
  }

  /** Returns a list of tables, which is empty if the key is absent. */
  public List<Section> tables(String key) {
    List<TomlTable> tables = elements(key, TomlTable.class, "a list of tables, as [[" + key + "]]");
    TomlArray array = table.getArrayOrEmpty(List.of(key));
    return IntStream.range(0, tables.size())
        .mapToObj(
            i ->
                new Section(
                    file, "[[" + key + "]]", array.inputPositionOf(i).line(), tables.get(i)))
        .toList();
  }

  /** Like {@link #tables}, where a text stands for a table that has it under {@code nameKey}. */
  public List<Section> namesOrTables(String key, String nameKey) {
    String form = "a list of names in quotes, or of tables";
    List<Object> values = elements(key, Object.class, form);
    TomlArray array = table.getArrayOrEmpty(List.of(key));
    List<Section> sections = new ArrayList<>();
    for (Object value : values) {
      require(value instanceof String || value instanceof TomlTable, key, key + " must be " + form);
      int place = array.inputPositionOf(sections.size()).line();
      sections.add(
          value instanceof TomlTable given
              ? new Section(file, "an entry of " + key, place, given)
              : holding(nameKey, (String) value, place));
    }
    return sections;
  }

  /** Returns a table of one text, as if that stood at a line of the file. */
  private Section holding(String key, String text, int place) {
    String entry = "\n".repeat(place - 1) + key + " = \"" + Toml.tomlEscape(text) + "\"";
    return new Section(file, title, place, Toml.parse(entry));
  }

  public static String plain(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }

  private long quantity(String key, Units units, long min, long max) {
    String form =
        "a number with a unit (%s) in quotes, such as \"%s\""
            .formatted(String.join(", ", units.names), units.example);
    String text = get(key, String.class, form);
    Matcher parts = QUANTITY.matcher(text);
    int unit = parts.matches() ? units.names.indexOf(parts.group(2)) : -1;
    require(unit >= 0, key, key + " must be " + form + ", not " + quote(text));
    BigDecimal value =
        new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(units.sizes.get(unit)));
    boolean fits =
        value.compareTo(BigDecimal.valueOf(min)) >= 0
            && value.compareTo(BigDecimal.valueOf(max)) <= 0;
    checkRange(key, fits, units.show(min), units.show(max), text.strip());
    return value.longValue();
  }

  private void checkRange(String key, boolean fits, Object min, Object max, Object value) {
    require(fits, key, key + " must be from " + min + " to " + max + ", not " + value);
  }

  private String among(String key, String value, Collection<String> options) {
    require(
        options.contains(value),
        key,
        key + " cannot be " + quote(value) + "; choose from " + String.join(", ", options));
    return value;
  }

  private <T> List<T> elements(String key, Class<T> type, String form) {
    List<Object> values = has(key) ? get(key, TomlArray.class, form).toList() : List.of();
    require(values.stream().allMatch(type::isInstance), key, key + " must be " + form);
    return values.stream().map(type::cast).toList();
  }

  private <T> T get(String key, Class<T> type, String form) {
    Object value = table.get(List.of(key));
    if (value == null) {
      throw refusal(key, title + " needs " + key);
    }
    require(type.isInstance(value), key, key + " must be " + form);
    return type.cast(value);
  }

  private int lineOf(String key) {
    TomlPosition position = table.inputPositionOf(List.of(key));
    return position == null ? line : position.line();
  }

  public static String quote(String text) {
    return '"'
        + (text.length() > MAX_SHOWN_CHARS ? text.substring(0, MAX_SHOWN_CHARS) + "..." : text)
        + '"';
  }
}
