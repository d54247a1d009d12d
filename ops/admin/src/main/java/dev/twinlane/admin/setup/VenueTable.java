package dev.twinlane.admin.setup;

import static dev.twinlane.admin.toml.Section.SECOND_NS;

import dev.twinlane.admin.toml.Listings;
import dev.twinlane.admin.toml.Section;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.VenueSymbols;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads {@code [venues.NAME]}, and checks an edit of it against the cluster that exists. */
final class VenueTable {
  private static final String KEYS =
      "kind,"
          + LoginLists.KEYS
          + ",tls,trust,heartbeat,symbols,"
          + Listings.KEYS
          + ",listings,"
          + SessionTable.KEYS;

  /** The one that brokers most often ask for. */
  private static final long USUAL_HEARTBEAT_NS = 30 * SECOND_NS;

  private VenueTable() {}

  /** Returns the venues of a file, or none if it has {@code [exchange]}. */
  static List<FixSettings> read(Section top, List<FixSettings> before) {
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
    String last = names.get(names.size() - 1);
    venues.require(
        names.size() <= VenueSymbols.MAX_VENUES,
        last,
        "a cluster has at most " + VenueSymbols.MAX_VENUES + " venues");
    venues.require(
        names.size() == 1 || !top.has("feed"),
        last,
        "a cluster with a [feed] has one venue; several need [feeds.NAME] or data_logins");
    List<FixSettings> all = new ArrayList<>();
    names.forEach(name -> all.add(read(top, name, all, before)));
    for (FixSettings venue : all) {
      LoginLists.checkDistinct(venues.table(venue.name()), venue);
      all.stream()
          .filter(source -> source.name().equals(venue.session().pricesFrom()))
          .forEach(source -> checkPricings(venues.table(venue.name()), venue, source));
    }
    return all;
  }

  /** Returns the venue that lends its ticks to one without data, by default the first that can. */
  private static String pricesFrom(Section top, String name) {
    Section venues = top.table("venues");
    Section table = venues.table(name);
    List<String> sources =
        venues.keys().stream()
            .filter(one -> !top.has("feed") && LoginLists.hasData(venues.table(one)))
            .toList();
    if (sources.isEmpty() || sources.contains(name)) {
      table.require(
          !table.has("prices_from"),
          "prices_from",
          "prices_from is for a venue without data_logins, and names one that has them");
      return "";
    }
    String usual = top.has("feeds") ? "" : sources.get(0);
    return table.has("prices_from") ? table.choice("prices_from", sources) : usual;
  }

  private static void checkPricings(Section table, FixSettings venue, FixSettings source) {
    Map<String, Instrument> lent =
        source.tickers().stream().collect(Collectors.toMap(Instrument::name, one -> one));
    for (Instrument own : venue.tickers()) {
      table.require(
          lent.getOrDefault(own.name(), own).pricing().storesAs(own.pricing()),
          "symbols",
          "%s takes its prices from %s, so it needs the same decimals and negative_prices as there"
              .formatted(own.name(), source.name()));
    }
  }

  private static FixSettings read(
      Section top, String name, List<FixSettings> earlier, List<FixSettings> before) {
    Section venues = top.table("venues");
    venues.require(
        name.matches("[\\w-]{1,32}"), name, "a venue's name is 1 to 32 letters, digits, - or _");
    Section table = venues.table(name).allow((KEYS + "," + OrderKeys.KEYS).split(","));
    table.choice("kind", List.of("fix"));
    Naming loginNames = new Naming(name, earlier.stream().flatMap(one -> one.allLogins().stream()));
    LoginLists logins = new LoginLists(table, loginNames, top.has("feed"));
    long heartbeatNs =
        table.duration(
            "heartbeat",
            SECOND_NS,
            FixSettings.MAX_HEARTBEAT_SECONDS * SECOND_NS,
            USUAL_HEARTBEAT_NS);
    table.require(heartbeatNs % SECOND_NS == 0, "heartbeat", "FIX counts heartbeats in seconds");
    boolean tls = table.flag("tls", !logins.staysOnMachine());
    table.require(tls || !table.has("trust"), "trust", "trust needs tls = true");
    Naming symbolNames =
        new Naming(
            name, earlier.stream().flatMap(one -> one.symbols().stream().map(Instrument::name)));
    return new FixSettings(
        earlier.size(),
        name,
        logins.place().host(),
        logins.place().port(),
        tls,
        logins.target(),
        logins.forOrders,
        logins.forData,
        (int) (heartbeatNs / SECOND_NS),
        instruments(table, name, symbols(table, symbolNames)),
        table.has("trust") ? certificates(table) : "",
        OrderKeys.read(table),
        SessionTable.read(table, pricesFrom(top, name), logins.forCopies),
        logins.ownSettings(before.stream().filter(was -> was.name().equals(name)).findAny()));
  }

  /** The gateway's log counts venues and symbols by their places in these lists. */
  static void checkChange(Section top, List<FixSettings> before, List<FixSettings> after) {
    top.require(
        before.isEmpty() == after.isEmpty(),
        after.isEmpty() ? "exchange" : "venues",
        "a cluster cannot move between the simulated exchange and a venue; make a new one");
    for (FixSettings was : before) {
      top.require(
          was.number() < after.size() && after.get(was.number()).name().equals(was.name()),
          "venues",
          "venues can only be added at the end; keep [venues.%s] in place %d"
              .formatted(was.name(), was.number() + 1));
      Section table = top.table("venues").table(was.name());
      LoginLists.checkChange(table, was, after);
      checkChange(table, was, after.get(was.number()));
    }
  }

  private static void checkChange(Section table, FixSettings was, FixSettings is) {
    table.require(
        was.session().version() == is.session().version(),
        "version",
        "version" + Changes.fixedAt(was.session().version().beginString()));
    for (int number = 0; number < was.symbols().size(); number++) {
      String symbol = was.symbols().get(number).name();
      String now = number < is.symbols().size() ? is.symbols().get(number).name() : "";
      if (now.equals(FixSettings.qualified(is.name(), symbol))) {
        throw table.refusal(
            "symbols",
            "strategies know this venue's %s by that name; list it at an earlier venue as %s@VENUE"
                .formatted(symbol, symbol));
      } else if (!now.equals(symbol)) {
        throw table.refusal(
            "symbols",
            "symbols can only be added at the end; keep %s in place %d"
                .formatted(symbol, number + 1));
      }
      Instrument before = was.symbols().get(number);
      Instrument after = is.symbols().get(number);
      table.check("listings", () -> after.checkFollows(before));
    }
  }

  /** Only the certificates are kept, so a key in the same file reaches no node's configuration. */
  static String certificates(Section table) {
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

  private static List<Instrument> instruments(Section table, String venue, List<String> symbols) {
    for (String name : symbols) {
      table.require(
          !name.contains(","),
          "symbols",
          Section.quote(name) + " has a comma; give each name its own quotes");
    }
    Map<String, String> known =
        symbols.stream()
            .collect(Collectors.toMap(name -> FixSettings.plain(venue, name), name -> name));
    Instrument usual = Listings.sized(table, "usual", Listings.USUAL);
    Map<String, Instrument> listed = new HashMap<>();
    for (Section listing : table.tables("listings")) {
      String ticker = FixSettings.plain(venue, Listings.name(listing));
      String name = known.getOrDefault(ticker, "");
      listing.require(!name.isEmpty(), "name", Section.quote(ticker) + " is not in symbols");
      listing.require(
          listed.put(name, Listings.sized(listing, name, usual)) == null,
          "name",
          name + " is listed twice");
    }
    return symbols.stream().map(s -> listed.getOrDefault(s, usual.called(s))).toList();
  }

  private static List<String> symbols(Section table, Naming naming) {
    List<String> given = table.texts("symbols");
    table.require(
        !given.isEmpty() && given.size() <= VenueSymbols.PER_VENUE,
        "symbols",
        "the venue needs symbols: a list of 1 to " + VenueSymbols.PER_VENUE + " names in quotes");
    return given.stream().map(one -> naming.name(table, "symbols", one)).toList();
  }
}
