package dev.twinlane.gateway;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.ByteStream;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.VenueSymbols;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * How to reach a FIX 4.4 venue. The sites may differ in the address alone. The name of a login or a
 * symbol is unique in the cluster, and may end in {@code @} and the venue's name to be so.
 *
 * @param number its place among the cluster's venues, from 0
 * @param name what operators call the venue
 * @param target the venue's CompID
 * @param logins our CompIDs for orders
 * @param dataLogins our CompIDs for market data, of which one is in use at a time, or none with a
 *     feed
 * @param symbols by their numbers, so the list may only grow
 * @param trustedPem with TLS, the certificates that vouch for the venue, or empty for the JDK's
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
    SessionRules session) {
  public static final int MAX_LOGINS = 16;
  public static final int MAX_NAME_LENGTH = 32;
  public static final int MAX_HEARTBEAT_SECONDS = 300;

  public FixSettings {
    logins = List.copyOf(logins);
    dataLogins = List.copyOf(dataLogins);
    symbols = List.copyOf(symbols);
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
        Stream.concat(logins.stream(), dataLogins.stream())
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
        SessionRules.NONE);
  }

  public ByteStream.Target address() {
    return address(Passwords.NONE);
  }

  public ByteStream.Target address(Passwords secrets) {
    return new ByteStream.Target(host, port, tls, trustedPem, secrets.identityFile(name));
  }

  /** Returns the same venue as a site that has its own way to it sees it. */
  public FixSettings at(String otherHost, int otherPort) {
    return with(number, otherHost, otherPort, orders, session);
  }

  public FixSettings with(OrderSettings otherOrders) {
    return with(number, host, port, otherOrders, session);
  }

  private FixSettings with(
      int otherNumber,
      String otherHost,
      int otherPort,
      OrderSettings otherOrders,
      SessionRules rules) {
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
        rules);
  }

  public FixSettings with(SessionRules rules) {
    return with(number, host, port, orders, rules);
  }

  public FixSettings numbered(int otherNumber) {
    return with(otherNumber, host, port, orders, session);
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
