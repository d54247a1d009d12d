package dev.twinlane.lab.scenario;

import dev.twinlane.admin.toml.Section;
import dev.twinlane.fixvenue.VenueConfig;
import dev.twinlane.fixvenue.VenueRules;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.wire.VenueSymbols;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The keys of {@code [exchange]} that shape its FIX venues.
 *
 * @param venues how many take the market's symbols in turn
 * @param logins for orders, at each venue
 */
public record FixTerms(int venues, int logins, boolean dropCopy, VenueRules rules) {
  /** What the manual advises of each kind, whatever the load. */
  public static final int ADVISED_LOGINS = 2;

  private static final long SECOND_NS = 1_000_000_000;
  private static final List<String> KEYS =
      List.of("engine", "venues", "logins", "heartbeat", "takeover", "drop_copy", "cross_cancel");

  /** Returns the other keys of the table, and these. */
  static String[] besides(String... keys) {
    return Stream.concat(Stream.of(keys), KEYS.stream()).toArray(String[]::new);
  }

  static FixTerms read(Section exchange, int symbols, boolean fix) {
    for (String key : KEYS) {
      exchange.require(fix || !exchange.has(key), key, key + " needs protocol = \"fix\"");
    }
    int venues = exchange.count("venues", 1, VenueSymbols.MAX_VENUES, 1);
    exchange.require(venues <= symbols, "venues", "each venue needs a symbol of its own");
    long heartbeatNs =
        exchange.duration(
            "heartbeat", SECOND_NS, FixSettings.MAX_HEARTBEAT_SECONDS * SECOND_NS, SECOND_NS);
    exchange.require(heartbeatNs % SECOND_NS == 0, "heartbeat", "a heartbeat is in whole seconds");
    VenueRules.Engine engine =
        isSecond(exchange, "engine", "built-in", "quickfix")
            ? VenueRules.Engine.QUICKFIX
            : VenueRules.Engine.BUILT_IN;
    boolean evicts = isSecond(exchange, "takeover", "busy", "evicts");
    boolean crossCancel = exchange.flag("cross_cancel", false);
    return new FixTerms(
        venues,
        exchange.count("logins", 1, FixSettings.MAX_LOGINS, ADVISED_LOGINS),
        exchange.flag("drop_copy", false),
        exchange.at(
            "takeover",
            () -> new VenueRules(engine, (int) (heartbeatNs / SECOND_NS), evicts, crossCancel)));
  }

  /** Returns the cluster's number for one of the market's symbols. */
  public int numberOf(int symbol) {
    return VenueConfig.Share.numberOf(symbol, venues);
  }

  /**
   * Returns the market's symbols by the cluster's numbers. One that is unused is # and its number.
   */
  public List<String> numbered(List<String> symbols) {
    int end = IntStream.range(0, symbols.size()).map(this::numberOf).max().orElse(0) + 1;
    String[] names =
        IntStream.range(0, end).mapToObj(number -> "#" + number).toArray(String[]::new);
    IntStream.range(0, symbols.size())
        .forEach(symbol -> names[numberOf(symbol)] = symbols.get(symbol));
    return List.of(names);
  }

  private static boolean isSecond(Section exchange, String key, String usual, String other) {
    return exchange.has(key) && exchange.choice(key, List.of(usual, other)).equals(other);
  }
}
