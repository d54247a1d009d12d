package dev.twinlane.admin.fleet;

import dev.twinlane.admin.toml.Section;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.RiskGroup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;

/**
 * A fleet as TOML: one {@code [[strategies]]} table for each, and one {@code [[groups]]} table for
 * each group.
 */
public final class FleetFile {
  private static final int MAX_BYTES = 8 << 20;
  private static final String STORED = "sha256:";

  /** Takes note of a file that a strategy names, and returns its SHA-256. */
  public interface Hasher {
    String hash(Path file);
  }

  private FleetFile() {}

  /** What a file lists. A part is null if the file lacks its key. */
  public record Content(@Nullable List<Spec> strategies, @Nullable List<GroupSpec> groups) {}

  /** Reads a file, or throws {@link BadInputException} with the line and the cause. */
  public static Content read(Path file, Hasher jars, Hasher dataSets) {
    Section top = Section.read(file, "fleet", MAX_BYTES).allow("strategies", "groups");
    top.require(
        top.has("strategies") || top.has("groups"),
        "strategies",
        "the fleet needs a [[strategies]] table for each strategy");
    return new Content(
        top.has("strategies")
            ? top.tables("strategies").stream().map(table -> spec(table, jars, dataSets)).toList()
            : null,
        top.has("groups") ? top.tables("groups").stream().map(FleetFile::group).toList() : null);
  }

  /** Reads one {@code [[groups]]} table. */
  public static GroupSpec group(Section table) {
    table.allow(
        "name",
        "strategies",
        "max_gross",
        "max_net",
        "max_position",
        "max_day_loss",
        "restricted",
        "self_trade");
    Section positions = table.table("max_position");
    return new GroupSpec(
        table.where("name"),
        table.text("name"),
        table.texts("strategies"),
        limit(table, "max_gross"),
        limit(table, "max_net"),
        positions.keys().stream()
            .collect(Collectors.toMap(key -> key, key -> positions.whole(key, 1, RiskGroup.MOST))),
        limit(table, "max_day_loss"),
        table.texts("restricted"),
        table.has("self_trade") ? table.choice("self_trade", GroupSpec.SELF_TRADE_WORDS) : "");
  }

  private static @Nullable Long limit(Section table, String key) {
    return table.has(key) ? table.whole(key, 1, RiskGroup.MOST) : null;
  }

  private static Spec spec(Section table, Hasher jars, Hasher dataSets) {
    table.allow(
        Stream.concat(
                Stream.of(
                    "name", "jar", "class", "symbols", "dropped", "home", "parameters", "data"),
                Stream.of(Limit.values()).map(Limit::key))
            .toArray(String[]::new));
    String name = table.text("name");
    table.check("name", () -> Deployment.checkName(name));
    Map<String, Long> limits = new TreeMap<>();
    for (Limit limit : Limit.values()) {
      if (table.has(limit.key())) {
        limits.put(limit.key(), table.whole(limit.key(), 1, limit.most()));
      }
    }
    Section parameters = table.table("parameters");
    Section data = table.table("data");
    return new Spec(
        table.where("name"),
        name,
        hash(table, "jar", jars),
        table.text("class"),
        table.texts("symbols"),
        table.texts("dropped"),
        table.has("home")
            ? table.choice("home", List.of(Site.NORTH.label(), Site.SOUTH.label()))
            : "",
        0,
        parameters.keys().stream().collect(Collectors.toMap(key -> key, parameters::scalar)),
        limits,
        table.has("data")
            ? data.keys().stream()
                .collect(Collectors.toMap(key -> key, key -> hash(data, key, dataSets)))
            : null,
        null);
  }

  private static String hash(Section table, String key, Hasher files) {
    String text = table.text(key);
    if (text.startsWith(STORED)) {
      table.require(text.matches(STORED + "[0-9a-f]{64}"), key, "a hash has 64 hexadecimal digits");
      return text.substring(STORED.length());
    }
    Path file = table.path(key);
    return table.at(key, () -> files.hash(file));
  }

  /**
   * Returns the lines of a file. It names jars and data sets by the hashes that the cluster holds.
   */
  public static List<String> write(List<Spec> specs, List<GroupSpec> groups) {
    List<String> lines = new ArrayList<>(specs.isEmpty() ? List.of("strategies = []") : List.of());
    for (Spec spec : specs) {
      lines.add("[[strategies]]");
      lines.add("name = " + quote(spec.name()));
      lines.add("jar = " + quote(STORED + spec.jar()));
      lines.add("class = " + quote(spec.className()));
      lines.add("symbols = " + list(spec.symbols()));
      if (!spec.dropped().isEmpty()) {
        lines.add("dropped = " + list(spec.dropped()));
      }
      lines.add("home = " + quote(spec.home()));
      lines.add("parameters = " + table(spec.parameters(), ""));
      lines.add("data = " + table(Objects.requireNonNullElse(spec.data(), Map.of()), STORED));
      new TreeMap<>(spec.limits()).forEach((key, value) -> lines.add(key + " = " + value));
      lines.add("");
    }
    for (GroupSpec group : groups) {
      lines.add("[[groups]]");
      lines.add("name = " + quote(group.name()));
      terms(group).forEach((key, value) -> lines.add(key + " = " + value));
      lines.add("");
    }
    return lines;
  }

  /** Returns what a group states beside its name, as keys and the text of their values. */
  static Map<String, String> terms(GroupSpec group) {
    Map<String, String> terms = new LinkedHashMap<>();
    terms.put("strategies", list(group.strategies()));
    terms.put("max_gross", Objects.toString(group.maxGross(), ""));
    terms.put("max_net", Objects.toString(group.maxNet(), ""));
    terms.put(
        "max_position",
        group.maxPosition().isEmpty()
            ? ""
            : new TreeMap<>(group.maxPosition())
                .entrySet().stream()
                    .map(entry -> quote(entry.getKey()) + " = " + entry.getValue())
                    .collect(Collectors.joining(", ", "{", "}")));
    terms.put("max_day_loss", Objects.toString(group.maxDayLoss(), ""));
    terms.put("restricted", group.restricted().isEmpty() ? "" : list(group.restricted()));
    terms.put("self_trade", group.selfTrade().isEmpty() ? "" : quote(group.selfTrade()));
    terms.values().removeIf(String::isEmpty);
    return terms;
  }

  private static String list(List<String> texts) {
    return texts.stream().map(FleetFile::quote).collect(Collectors.joining(", ", "[", "]"));
  }

  private static String table(Map<String, String> values, String prefix) {
    return new TreeMap<>(values)
        .entrySet().stream()
            .map(entry -> quote(entry.getKey()) + " = " + quote(prefix + entry.getValue()))
            .collect(Collectors.joining(", ", "{", "}"));
  }

  private static String quote(String text) {
    return "\"" + Toml.tomlEscape(text) + "\"";
  }
}
