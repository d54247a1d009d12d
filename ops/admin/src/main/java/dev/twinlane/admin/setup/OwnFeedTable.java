package dev.twinlane.admin.setup;

import dev.twinlane.admin.toml.Section;
import dev.twinlane.feed.own.OwnFeedSettings;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Instrument;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads the table of a feed that a firm's own adapter decodes. */
final class OwnFeedTable {
  static final String KEYS = "jar,options,heartbeat,one_connection,tls,trust,north,south";

  private static final long SECOND_NS = 1_000_000_000;

  private OwnFeedTable() {}

  static OwnFeedSettings read(Section table, List<Instrument> tickers) {
    Section given = table.table("options");
    Map<String, String> options = new TreeMap<>();
    given.keys().forEach(key -> options.put(key, given.scalar(key)));
    OwnFeedSettings.Access north = access(table, Site.NORTH);
    OwnFeedSettings.Access south = access(table, Site.SOUTH);
    table.require(
        north.servers().isEmpty() == south.servers().isEmpty()
            && north.lines().isEmpty() == south.lines().isEmpty(),
        "kind",
        "north and south need the same of servers or lines, or both neither");
    boolean leavesMachine =
        Stream.concat(north.servers().stream(), south.servers().stream())
            .anyMatch(server -> !LoginLists.staysOnMachine(server.host(), server.port()));
    boolean tls = table.flag("tls", leavesMachine);
    table.require(!tls || !north.servers().isEmpty(), "tls", "tls needs servers");
    table.require(tls || !table.has("trust"), "trust", "trust needs tls = true");
    OwnFeedSettings settings =
        new OwnFeedSettings(
            table.text("kind"),
            table.has("jar") ? table.path("jar").toAbsolutePath().toString() : "",
            options,
            tickers,
            table.duration("heartbeat", SECOND_NS / 100, 60 * SECOND_NS, SECOND_NS),
            table.flag("one_connection", false),
            tls,
            table.has("trust") ? VenueTable.certificates(table) : "",
            north,
            south);
    table.at("kind", settings::loadDecoders);
    return settings;
  }

  private static OwnFeedSettings.Access access(Section feed, Site site) {
    Section table = feed.table(site.label()).allow("servers", "lines", "interface");
    table.require(
        !table.has("servers") || !table.has("lines"),
        "lines",
        "a feed has servers or lines, not both");
    List<Datagrams.Place> lines = FeedTable.places(table, "lines");
    return new OwnFeedSettings.Access(
        LoginLists.places(table, "servers").stream()
            .map(place -> new OwnFeedSettings.Server(place.host(), place.port()))
            .toList(),
        lines,
        FeedTable.networkInterface(table, lines));
  }
}
