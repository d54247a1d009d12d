package dev.twinlane.admin.setup;

import dev.twinlane.admin.toml.Section;
import dev.twinlane.feed.FeedSettings;
import dev.twinlane.feed.mold.Soup;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Pricing;
import io.netty.util.NetUtil;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the table of an ITCH feed. */
final class FeedTable {
  static final String KIND = "moldudp64";
  static final String KEYS = "kind,zone,depth,north,south";

  private static final int MOST_ADDRESSES = 4;
  private static final ZoneId USUAL_ZONE = ZoneId.of("America/New_York");
  private static final Pattern ADDRESS = Pattern.compile("([\\d.]+):(\\d{1,5})");

  private FeedTable() {}

  /** Returns the feed of a file, if it has one. */
  static List<FeedSettings> read(Section top, List<FixSettings> venues) {
    if (!top.has("feed")) {
      return List.of();
    }
    top.require(
        !venues.isEmpty(), "feed", "a [feed] needs a [venues.NAME], whose symbols it follows");
    Section table = top.table("feed").allow(KEYS.split(","));
    table.choice("kind", List.of(KIND));
    Section venue = top.table("venues").table(venues.get(0).name());
    return List.of(itch(top, "feed", venues.get(0).symbols(), venue));
  }

  /**
   * Reads the table under a key as an ITCH feed of some tickers.
   *
   * @param listing the table whose {@code symbols} are at fault if ITCH cannot carry one
   */
  static FeedSettings itch(Section parent, String key, List<Instrument> tickers, Section listing) {
    Section table = parent.table(key);
    ZoneId zone = table.has("zone") ? SessionTable.zone(table) : USUAL_ZONE;
    List<String> symbols = tickers.stream().map(Instrument::name).toList();
    parent.require(
        tickers.stream().allMatch(one -> one.pricing().storesAs(Pricing.USUAL)),
        key,
        "ITCH has prices of 4 decimals, and none that is negative");
    FeedSettings.Access north = access(table, Site.NORTH);
    FeedSettings.Access south = access(table, Site.SOUTH);
    List<String> named = table.has("depth") ? table.texts("depth") : List.of();
    List<String> depth = named.equals(List.of("*")) ? symbols : named;
    Set<String> listed = Set.copyOf(symbols);
    for (String symbol : depth) {
      table.require(
          listed.contains(symbol), "depth", Section.quote(symbol) + " is not among the symbols");
    }
    return listing.at("symbols", () -> new FeedSettings(zone, symbols, depth, north, south));
  }

  private static FeedSettings.Access access(Section feed, Site site) {
    Section table =
        feed.table(site.label())
            .allow("lines", "interface", "interfaces", "rerequest", "glimpse", "glimpse_login");
    List<Datagrams.Place> lines = places(table, "lines");
    table.require(
        !lines.isEmpty(),
        "lines",
        "the feed's ["
            + site.label()
            + "] table needs lines: the addresses at which lines A and B arrive");
    String networkInterface =
        table.has("interfaces") ? interfaces(table, lines.size()) : networkInterface(table, lines);
    List<Datagrams.Place> servers = places(table, "rerequest");
    table.require(
        servers.stream().noneMatch(FeedTable::isGroup),
        "rerequest",
        "a re-request server cannot be a multicast group");
    return new FeedSettings.Access(lines, networkInterface, servers, glimpse(table));
  }

  private static String interfaces(Section table, int lines) {
    List<String> names = table.texts("interfaces");
    table.require(
        names.size() == lines
            && names.stream().allMatch(name -> name.matches("\\S+"))
            && !table.has("interface"),
        "interfaces",
        "interfaces has a name for each of the lines, and takes the place of interface");
    return String.join(" ", names);
  }

  private static FeedSettings.Glimpse glimpse(Section table) {
    List<Datagrams.Place> servers = places(table, "glimpse");
    table.require(
        servers.stream().noneMatch(FeedTable::isGroup),
        "glimpse",
        "a GLIMPSE server cannot be a multicast group");
    if (servers.isEmpty()) {
      table.require(
          !table.has("glimpse_login"),
          "glimpse_login",
          "glimpse_login needs glimpse: the addresses of the servers");
      return FeedSettings.Glimpse.NONE;
    }
    table.require(
        table.has("glimpse_login"),
        "glimpse",
        "glimpse needs glimpse_login: this site's user name");
    String login = table.text("glimpse_login");
    table.require(
        login.matches("[!-~&&[^=#]]{1," + Soup.MOST_LOGIN_CHARACTERS + "}"),
        "glimpse_login",
        "glimpse_login has 1 to " + Soup.MOST_LOGIN_CHARACTERS + " letters or digits");
    return new FeedSettings.Glimpse(servers, login);
  }

  /** Returns the interface on which to join those lines that are groups, or empty if none is. */
  static String networkInterface(Section table, List<Datagrams.Place> lines) {
    boolean joins = lines.stream().anyMatch(FeedTable::isGroup);
    table.require(
        !joins || table.has("interface"),
        "lines",
        "a multicast group needs interface: the name of the network interface to join it on");
    return joins ? table.text("interface") : "";
  }

  static List<Datagrams.Place> places(Section table, String key) {
    List<Datagrams.Place> places = new ArrayList<>();
    for (String text : table.texts(key)) {
      Matcher parts = ADDRESS.matcher(text);
      int port = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
      table.require(
          port >= 1 && port <= ClusterToml.MAX_PORT && NetUtil.isValidIpV4Address(parts.group(1)),
          key,
          Section.quote(text) + " is not an IPv4 address and a port, such as 233.252.0.1:26400");
      Datagrams.Place place = new Datagrams.Place(parts.group(1), port);
      table.require(!places.contains(place), key, place + " is listed twice");
      places.add(place);
      table.require(
          places.size() <= MOST_ADDRESSES,
          key,
          key + " takes at most " + MOST_ADDRESSES + " addresses");
    }
    return places;
  }

  private static boolean isGroup(Datagrams.Place place) {
    return NetUtil.createInetAddressFromIpAddressString(place.address()).isMulticastAddress();
  }
}
