package dev.twinlane.gateway;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.VenueSymbols;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * How to reach a FIX venue. The name of a login or a symbol is unique in the cluster, and may end
 * in {@code @} and the venue's name to be so.
 *
 * @param number its place among the cluster's venues, from 0
 * @param name what operators call the venue
 * @param target the venue's CompID
 * @param logins our CompIDs for orders
 * @param dataLogins our CompIDs for market data, of which one is in use at a time, or none with a
 *     feed
 * @param symbols by their numbers, so the list may only grow
 * @param trustedPem with TLS, the certificates that vouch for the venue, or empty for the JDK's
 * @param ownSettings of the logins that differ from the venue, and of the retired ones
 */
public record FixSettings(
    int number,
    String name,
    String host,
    int port,
    boolean tls,
    String target,
    List<String> logins,
    List<String> dataLogins,
    int heartbeatSeconds,
    List<Instrument> symbols,
    String trustedPem,
    OrderSettings orders,
    SessionRules session,
    List<LoginSettings> ownSettings) {
  public static final int MAX_LOGINS = 16;
  public static final int MAX_NAME_LENGTH = 32;
  public static final int MAX_HEARTBEAT_SECONDS = 300;

  public FixSettings {
    logins = List.copyOf(logins);
    dataLogins = List.copyOf(dataLogins);
    symbols = List.copyOf(symbols);
    ownSettings = List.copyOf(ownSettings);
    check(
        number >= 0 && number < VenueSymbols.MAX_VENUES,
        "a cluster has at most " + VenueSymbols.MAX_VENUES + " venues");
    check(!host.isBlank(), "a venue needs a host");
    check(port >= 1 && port <= 65535, "a venue's port is from 1 to 65535");
    check(
        heartbeatSeconds >= 1 && heartbeatSeconds <= MAX_HEARTBEAT_SECONDS,
        "a venue's heartbeat is from 1s to " + MAX_HEARTBEAT_SECONDS + "s");
    check(
        !logins.isEmpty() && Math.max(logins.size(), dataLogins.size()) <= MAX_LOGINS,
        "a venue needs from 1 to " + MAX_LOGINS + " logins, and at most as many for data");
    check(
        !symbols.isEmpty() && symbols.size() <= VenueSymbols.PER_VENUE,
        "a venue needs from 1 to " + VenueSymbols.PER_VENUE + " symbols");
    checkNames("CompID", List.of(target));
    checkNames(
        "login",
        Stream.of(logins, dataLogins, session.failover().dropCopyLogins())
            .flatMap(List::stream)
            .map(login -> plain(name, login))
            .toList());
    checkNames("symbol", symbols.stream().map(symbol -> plain(name, symbol.name())).toList());
  }

  /** Makes settings for a first venue, which trust the JDK's own authorities. */
  public FixSettings(
      String name,
      String host,
      int port,
      boolean tls,
      String target,
      List<String> logins,
      List<String> dataLogins,
      int heartbeatSeconds,
      List<Instrument> symbols) {
    this(
        0,
        name,
        host,
        port,
        tls,
        target,
        logins,
        dataLogins,
        heartbeatSeconds,
        symbols,
        "",
        OrderSettings.STANDARD,
        SessionRules.NONE,
        List.of());
  }

  /** Returns a login's settings, with the venue's where it has none of its own. */
  public LoginSettings settingsOf(String login) {
    LoginSettings.AtSite usual =
        new LoginSettings.AtSite(
            List.of(new LoginSettings.Place(host, port)), session.headerTags());
    return ownSettings.stream()
        .filter(own -> own.name().equals(login))
        .findAny()
        .orElse(LoginSettings.usual(login))
        .over(new LoginSettings(login, plain(login), target, session.logonTags(), usual, usual));
  }

  /** Returns the logins for orders, and then those that once were. */
  public List<String> loginsWithRetired() {
    return Stream.concat(logins.stream(), ownSettings.stream().map(LoginSettings::name))
        .filter(login -> !dataLogins.contains(login) && !dropCopyLogins().contains(login))
        .distinct()
        .toList();
  }

  /** Returns the logins that are listed, for orders, for data and for drop copies. */
  public List<String> loginsInUse() {
    return Stream.of(logins, dataLogins, dropCopyLogins()).flatMap(List::stream).toList();
  }

  public List<String> dropCopyLogins() {
    return session.failover().dropCopyLogins();
  }

  /** Returns every login that may connect. */
  public List<String> allLogins() {
    return Stream.of(loginsWithRetired(), dataLogins, dropCopyLogins())
        .flatMap(List::stream)
        .toList();
  }

  public List<ByteStream.Target> addresses(String login, Site site, Passwords secrets) {
    return settingsOf(login).at(site).places().stream()
        .map(
            one ->
                new ByteStream.Target(
                    one.host(), one.port(), tls, trustedPem, secrets.identityFile(name)))
        .toList();
  }

  /** Returns the addresses at which a site reaches any login that is in use. */
  public List<ByteStream.Target> addresses(Site site, Passwords secrets) {
    return loginsInUse().stream()
        .flatMap(login -> addresses(login, site, secrets).stream())
        .distinct()
        .toList();
  }

  /** Returns the same venue as a site that has its own way to it sees it. */
  public FixSettings at(String otherHost, int otherPort) {
    return with(number, otherHost, otherPort, orders, session, ownSettings);
  }

  public FixSettings with(OrderSettings otherOrders) {
    return with(number, host, port, otherOrders, session, ownSettings);
  }

  private FixSettings with(
      int otherNumber,
      String otherHost,
      int otherPort,
      OrderSettings otherOrders,
      SessionRules rules,
      List<LoginSettings> own) {
    return new FixSettings(
        otherNumber,
        name,
        otherHost,
        otherPort,
        tls,
        target,
        logins,
        dataLogins,
        heartbeatSeconds,
        symbols,
        trustedPem,
        otherOrders,
        rules,
        own);
  }

  public FixSettings with(SessionRules rules) {
    return with(number, host, port, orders, rules, ownSettings);
  }

  public FixSettings with(List<LoginSettings> own) {
    return with(number, host, port, orders, session, own);
  }

  public FixSettings numbered(int otherNumber) {
    return with(otherNumber, host, port, orders, session, ownSettings);
  }

  /** Returns what the venue itself calls one of its logins or symbols. */
  public String plain(String listed) {
    return plain(name, listed);
  }

  /** Likewise. */
  public static String plain(String venue, String listed) {
    return listed.endsWith(qualified(venue, ""))
        ? listed.substring(0, listed.lastIndexOf('@'))
        : listed;
  }

  public static String qualified(String venue, String plain) {
    return plain + "@" + venue;
  }

  /** Returns the symbols under the venue's own names. */
  public List<Instrument> tickers() {
    return symbols.stream().map(one -> one.called(plain(one.name()))).toList();
  }

  /** Returns whether this venue only takes orders, and its symbols get another's ticks. */
  public boolean borrowsPricesOf(FixSettings other) {
    return session.pricesFrom().equals(other.name);
  }

  public int firstSymbol() {
    return VenueSymbols.first(number);
  }

  /** Throws {@link BadInputException} unless the names differ and each fits a FIX field. */
  public static void checkNames(String kind, List<String> names) {
    HashSet<String> seen = new HashSet<>();
    for (String name : names) {
      check(
          !name.isEmpty()
              && name.length() <= MAX_NAME_LENGTH
              && name.chars().allMatch(c -> c >= ' ' && c <= '~'),
          "the %s \"%s\" must be 1 to %d printable ASCII characters"
              .formatted(kind, name, MAX_NAME_LENGTH));
      check(seen.add(name), "the " + kind + " " + name + " is listed twice");
    }
  }

  private static void check(boolean condition, String problem) {
    if (!condition) {
      throw new BadInputException(problem);
    }
  }
}
