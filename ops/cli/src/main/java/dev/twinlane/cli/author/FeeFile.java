package dev.twinlane.cli.author;

import dev.twinlane.admin.toml.Section;
import dev.twinlane.api.Side;
import dev.twinlane.backtest.Fee;
import dev.twinlane.output.Spelling;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Reads a backtest's fees. */
final class FeeFile {
  private static final double MOST_MONEY = 1e9;
  private static final double MOST_BPS = 10_000;

  private FeeFile() {}

  static List<Fee> read(Path file) {
    Section top = Section.read(file, "fee schedule").allow("fees");
    List<Fee> fees = top.tables("fees").stream().map(FeeFile::fee).toList();
    top.require(!fees.isEmpty(), "fees", "there are no fees; give each as a table under [[fees]]");
    return fees;
  }

  private static Fee fee(Section table) {
    table.allow("per_unit", "bps", "minimum", "symbols", "side", "liquidity");
    table.require(
        table.has("per_unit") || table.has("bps") || table.has("minimum"),
        "per_unit",
        "a fee needs per_unit, bps or minimum");
    table.require(
        !table.has("symbols") || !table.texts("symbols").isEmpty(),
        "symbols",
        "symbols is empty; leave it out for a fee on all symbols");
    Fee fee =
        new Fee(
            Set.copyOf(table.texts("symbols")),
            oneOrAll(table, "side", Side.class),
            oneOrAll(table, "liquidity", Fee.Liquidity.class),
            BigDecimal.valueOf(table.number("per_unit", -MOST_MONEY, MOST_MONEY, 0)),
            BigDecimal.valueOf(table.number("bps", -MOST_BPS, MOST_BPS, 0)),
            BigDecimal.valueOf(table.number("minimum", 0, MOST_MONEY, 0)));
    table.require(
        fee.minimum().signum() == 0 || (fee.perUnit().signum() >= 0 && fee.bps().signum() >= 0),
        "minimum",
        "a rebate cannot have a minimum; give it a table of its own");
    return fee;
  }

  private static <E extends Enum<E>> Set<E> oneOrAll(Section table, String key, Class<E> type) {
    Set<E> chosen = EnumSet.allOf(type);
    if (table.has(key)) {
      String word = table.choice(key, chosen.stream().map(Spelling::of).toList());
      chosen.removeIf(value -> !Spelling.of(value).equals(word));
    }
    return chosen;
  }
}
