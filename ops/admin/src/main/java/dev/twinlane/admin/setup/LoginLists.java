package dev.twinlane.admin.setup;

import dev.twinlane.admin.toml.Section;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.LoginSettings;
import dev.twinlane.gateway.LoginSettings.AtSite;
import dev.twinlane.gateway.LoginSettings.Place;
import dev.twinlane.host.Address;
import dev.twinlane.io.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads a venue's lists of logins, with the addresses, the target and the tags of each. */
final class LoginLists {
  static final String KEYS = "host,port,north,south,target,logins,data_logins,drop_copy_logins";

  private static final String ENTRY_KEYS =
      "name,sender,target,north,south,logon_tags,header_tags,north_tags,south_tags";
  private static final Pattern ADDRESS =
      Pattern.compile("(?:\\[([^\\]]+)]|([^:\\[\\]]+)):(\\d{1,5})");

  final List<String> forOrders;
  final List<String> forData;
  final List<String> forCopies;

  private final Section venue;
  private final Naming naming;
  private final Optional<Place> hostAndPort;
  private final List<LoginSettings> all = new ArrayList<>();

  LoginLists(Section venue, Naming naming, boolean hasFeed) {
    this.venue = venue;
    this.naming = naming;
    hostAndPort =
        venue.has("host") || venue.has("port")
            ? Optional.of(
                new Place(
                    ClusterToml.host(venue, "host", venue.text("host")),
                    (int) venue.whole("port", 1, ClusterToml.MAX_PORT)))
            : Optional.empty();
    forOrders = read("logins");
    forData = hasFeed || !hasData(venue) ? List.of() : read("data_logins");
    forCopies =
        venue.namesOrTables("drop_copy_logins", "name").isEmpty()
            ? List.of()
            : read("drop_copy_logins");
  }

  static boolean hasData(Section venue) {
    return !venue.namesOrTables("data_logins", "name").isEmpty();
  }

  /** Returns the venue's address, or else its first login's. */
  Place place() {
    return hostAndPort.orElseGet(() -> all.get(0).north().places().get(0));
  }

  /** Likewise. */
  String target() {
    return venue.has("target")
        ? Naming.checked(venue, "target", venue.text("target"))
        : all.get(0).target();
  }

  boolean staysOnMachine() {
    return all.stream()
        .flatMap(login -> Stream.of(login.north(), login.south()))
        .flatMap(site -> site.places().isEmpty() ? hostAndPort.stream() : site.places().stream())
        .allMatch(one -> staysOnMachine(one.host(), one.port()));
  }

  static boolean staysOnMachine(String host, int port) {
    return host.equals("localhost") || new Address(host, port).staysOnMachine();
  }

  /**
   * Returns what differs from the venue's settings. An order login that the file no longer lists
   * keeps all that it had, since its orders may still rest.
   */
  List<LoginSettings> ownSettings(Optional<FixSettings> before) {
    List<LoginSettings> own = new ArrayList<>(all);
    own.removeIf(login -> login.equals(LoginSettings.usual(login.name())));
    before.ifPresent(
        was ->
            was.loginsWithRetired().stream()
                .filter(
                    name ->
                        !forOrders.contains(name)
                            && !forData.contains(name)
                            && !forCopies.contains(name))
                .forEach(name -> own.add(was.settingsOf(name))));
    return own;
  }

  private List<String> read(String key) {
    List<Section> entries = venue.namesOrTables(key, "name");
    venue.require(
        !entries.isEmpty() && entries.size() <= FixSettings.MAX_LOGINS,
        key,
        "the venue needs %s: a list of 1 to %d names in quotes"
            .formatted(key, FixSettings.MAX_LOGINS));
    List<LoginSettings> logins = entries.stream().map(this::login).toList();
    all.addAll(logins);
    return logins.stream().map(LoginSettings::name).toList();
  }

  private LoginSettings login(Section entry) {
    entry.allow(ENTRY_KEYS.split(","));
    String name = naming.name(entry, "name", entry.text("name"));
    entry.require(
        entry.has("target") || venue.has("target"),
        "target",
        "the venue needs target, its CompID, unless each login has its own");
    return new LoginSettings(
        name,
        entry.has("sender") ? Naming.checked(entry, "sender", entry.text("sender")) : "",
        entry.has("target") ? Naming.checked(entry, "target", entry.text("target")) : "",
        SessionTable.logonFields(entry),
        atSite(entry, name, Site.NORTH),
        atSite(entry, name, Site.SOUTH));
  }

  private AtSite atSite(Section entry, String name, Site site) {
    String key = site.label();
    List<Place> places = places(entry.has(key) ? entry : venue, key);
    entry.require(
        !places.isEmpty() || hostAndPort.isPresent(),
        key,
        "%s has no address for %s; give the venue host and port, or give %s = [\"host:port\"]"
            .formatted(name, key, key));
    return new AtSite(places, SessionTable.fields(entry.table(key + "_tags")))
        .over(new AtSite(List.of(), SessionTable.fields(entry.table("header_tags"))));
  }

  static List<Place> places(Section table, String key) {
    List<Place> places = table.texts(key).stream().map(text -> place(table, key, text)).toList();
    table.require(
        !table.has(key) || (!places.isEmpty() && places.size() <= LoginSettings.MAX_ADDRESSES),
        key,
        key + " takes 1 to " + LoginSettings.MAX_ADDRESSES + " addresses");
    table.require(
        new HashSet<>(places).size() == places.size(), key, key + " has an address twice");
    return places;
  }

  private static Place place(Section table, String key, String text) {
    Matcher parts = ADDRESS.matcher(text);
    int port = parts.matches() ? Integer.parseInt(parts.group(3)) : 0;
    table.require(
        port >= 1 && port <= ClusterToml.MAX_PORT,
        key,
        Section.quote(text) + " is not a host and a port, such as \"fix.example.com:9001\"");
    return new Place(
        ClusterToml.host(table, key, parts.group(parts.group(1) == null ? 2 : 1)), port);
  }

  /** Two logins that were one session would each take the other's numbers for its own. */
  static void checkDistinct(Section table, FixSettings venue) {
    Map<List<Object>, String> users = new HashMap<>();
    for (String name : venue.allLogins()) {
      LoginSettings login = venue.settingsOf(name);
      for (Site site : Site.values()) {
        for (Place place : login.at(site).places()) {
          String other = users.putIfAbsent(List.of(login.sender(), login.target(), place), name);
          table.require(
              other == null || venue.plain(other).equals(venue.plain(name)),
              "logins",
              "%s and %s are one session, with the same CompIDs at %s"
                  .formatted(other, name, place));
        }
      }
    }
  }

  /** The gateway's log holds each order login's numbers under its name, for good. */
  static void checkChange(Section table, FixSettings was, List<FixSettings> after) {
    FixSettings is = after.get(was.number());
    for (String login : was.loginsWithRetired()) {
      String target = was.settingsOf(login).target();
      String sender = was.settingsOf(login).sender();
      table.require(
          !is.dataLogins().contains(login),
          "data_logins",
          login + " has been a login for orders, and cannot become one for data");
      table.require(
          !is.dropCopyLogins().contains(login),
          "drop_copy_logins",
          login + " has been a login for orders, and cannot become one for drop copies");
      table.require(
          sender.equals(is.settingsOf(login).sender()),
          "logins",
          "the sender of " + login + Changes.fixedAt(sender));
      table.require(
          target.equals(is.settingsOf(login).target()),
          table.has("target") ? "target" : "logins",
          "the target of %s%s. For another session, add a login of another name"
              .formatted(login, Changes.fixedAt(target)));
    }
    for (String login : is.logins()) {
      for (String former : was.loginsWithRetired()) {
        table.require(
            login.equals(former) || !is.plain(login).equals(was.plain(former)),
            "logins",
            "this login is known as %s; write it so, and give an earlier venue's as %s@VENUE"
                .formatted(former, was.plain(former)));
      }
    }
    for (FixSettings other : after) {
      for (String login : other.logins()) {
        table.require(
            other.number() == was.number() || !was.loginsWithRetired().contains(login),
            "logins",
            "%s is a login of %s; write the one of %s as %s"
                .formatted(
                    login, was.name(), other.name(), FixSettings.qualified(other.name(), login)));
      }
    }
  }
}
