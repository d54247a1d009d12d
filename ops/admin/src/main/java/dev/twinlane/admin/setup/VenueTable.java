package dev.twinlane.admin.setup;

import static dev.twinlane.admin.toml.Section.SECOND_NS;

import dev.twinlane.admin.toml.Listings;
import dev.twinlane.admin.toml.Section;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.host.Address;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads {@code [venues.NAME]}, and checks an edit of it against the cluster that exists. */
final class VenueTable {
  private static final String KEYS =
      "kind,host,port,tls,trust,target,logins,data_logins,heartbeat,symbols,tick_size,lot_size,listings,"
          + SessionTable.KEYS;

  /** The one that brokers most often ask for. */
  private static final long USUAL_HEARTBEAT_NS = 30 * SECOND_NS;

  private VenueTable() {}

  /** Returns the venues of a file: one, or none if it has {@code [exchange]}. */
  static List<FixSettings> read(Section top) {
    if (!top.has("venues")) {
      return List.of();
    }
    Section venues = top.table("venues");
    List<String> names = venues.keys();
    top.require(
        !top.has("exchange"), "exchange", "a cluster has [exchange] or [venues.NAME], not both");
    top.require(
        !names.isEmpty() && !venues.has("kind"),
        "venues",
        "give the venue a name, as in [venues.broker]");
    venues.require(
        names.size() == 1, names.get(names.size() - 1), "a cluster trades at one venue so far");
    String name = names.get(0);
    venues.require(
        name.matches("[\\w-]{1,32}"), name, "a venue's name is 1 to 32 letters, digits, - or _");
    Section table = venues.table(name).allow((KEYS + "," + OrderKeys.KEYS).split(","));
    table.choice("kind", List.of("fix"));
    String host = ClusterToml.host(table, "host", table.text("host"));
    Address address = new Address(host, (int) table.whole("port", 1, ClusterToml.MAX_PORT));
    long heartbeatNs =
        table.duration(
            "heartbeat",
            SECOND_NS,
            FixSettings.MAX_HEARTBEAT_SECONDS * SECOND_NS,
            USUAL_HEARTBEAT_NS);
    table.require(heartbeatNs % SECOND_NS == 0, "heartbeat", "FIX counts heartbeats in seconds");
    boolean tls = table.flag("tls", !address.staysOnMachine() && !host.equals("localhost"));
    table.require(tls || !table.has("trust"), "trust", "trust needs tls = true");
    Set<String> logins = new HashSet<>();
    return List.of(
        new FixSettings(
            name,
            host,
            address.port(),
            tls,
            checked(table, "target", table.text("target")),
            names(table, "logins", FixSettings.MAX_LOGINS, logins),
            top.has("feed")
                ? List.of()
                : names(table, "data_logins", FixSettings.MAX_LOGINS, logins),
            (int) (heartbeatNs / SECOND_NS),
            instruments(table),
            table.has("trust") ? certificates(table) : "",
            OrderKeys.read(table),
            SessionTable.read(table)));
  }

  /** The gateway's log counts symbols and logins by their places in these lists. */
  static void checkChange(Section top, List<FixSettings> before, List<FixSettings> after) {
    top.require(
        before.size() == after.size(),
        after.isEmpty() ? "exchange" : "venues",
        "a cluster cannot move between the simulated exchange and a venue; make a new one");
    if (before.isEmpty()) {
      return;
    }
    FixSettings was = before.get(0);
    FixSettings is = after.get(0);
    Section table = top.table("venues").table(is.name());
    table.require(
        was.target().equals(is.target()), "target", "target" + Changes.fixedAt(was.target()));
    table.require(
        was.logins().equals(is.logins()), "logins", "logins" + Changes.fixedAt(was.logins()));
    table.require(
        was.dataLogins().equals(is.dataLogins()),
        "data_logins",
        "data_logins" + Changes.fixedAt(was.dataLogins()));
    for (int number = 0; number < was.symbols().size(); number++) {
      String symbol = was.symbols().get(number).name();
      if (number >= is.symbols().size() || !is.symbols().get(number).name().equals(symbol)) {
        throw table.refusal(
            "symbols",
            "symbols can only be added at the end; keep %s in place %d"
                .formatted(symbol, number + 1));
      }
    }
  }

  /** Only the certificates are kept, so a key in the same file reaches no node's configuration. */
  private static String certificates(Section table) {
    Path file = table.path("trust");
    try (InputStream bytes = Files.newInputStream(file)) {
      StringBuilder pem = new StringBuilder();
      for (Certificate one : CertificateFactory.getInstance("X.509").generateCertificates(bytes)) {
        String text = Base64.getMimeEncoder().encodeToString(one.getEncoded());
        pem.append("-----BEGIN CERTIFICATE-----\n" + text + "\n-----END CERTIFICATE-----\n");
      }
      table.require(!pem.isEmpty(), "trust", file + " holds no certificate");
      return pem.toString();
    } catch (IOException | CertificateException e) {
      throw table.refusal("trust", file + " cannot be read as certificates: " + e.getMessage());
    }
  }

  private static List<Instrument> instruments(Section table) {
    Set<String> known = new HashSet<>();
    List<String> symbols = names(table, "symbols", Ticks.MAX_SYMBOLS, known);
    Instrument usual = Listings.sized(table, "usual", Listings.USUAL);
    Map<String, Instrument> listed = new HashMap<>();
    for (Section listing : table.tables("listings")) {
      String name = listing.allow("name", "tick_size", "lot_size").text("name");
      listing.require(known.contains(name), "name", Section.quote(name) + " is not in symbols");
      listing.require(
          listed.put(name, Listings.sized(listing, name, usual)) == null,
          "name",
          name + " is listed twice");
    }
    return symbols.stream()
        .map(s -> listed.getOrDefault(s, new Instrument(s, usual.tickSize(), usual.lotSize())))
        .toList();
  }

  private static List<String> names(Section table, String key, int most, Set<String> taken) {
    List<String> names = table.texts(key);
    table.require(
        !names.isEmpty() && names.size() <= most,
        key,
        "the venue needs " + key + ": a list of 1 to " + most + " names in quotes");
    for (String name : names) {
      table.require(taken.add(checked(table, key, name)), key, name + " is listed twice");
    }
    return names;
  }

  private static String checked(Section table, String key, String name) {
    table.check(key, () -> FixSettings.checkNames("name", List.of(name)));
    table.require(name.equals(name.strip()), key, Section.quote(name) + " has a space at one end");
    return name;
  }
}
