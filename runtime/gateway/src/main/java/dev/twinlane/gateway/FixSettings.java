package dev.twinlane.gateway;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.ByteStream;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Ticks;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * How to reach a FIX 4.4 venue. The sites may differ in the address alone.
 *
 * @param name what operators call the venue
 * @param target the venue's CompID
 * @param logins our CompIDs for orders
 * @param dataLogins our CompIDs for market data, of which one is in use at a time, or none with a
 *     feed
 * @param symbols by their numbers, so the list may only grow
 * @param trustedPem with TLS, the certificates that vouch for the venue, or empty for the JDK's
 */
public record FixSettings(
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
    check(!host.isBlank(), "a venue needs a host");
    check(port >= 1 && port <= 65535, "a venue's port is from 1 to 65535");
    check(
        heartbeatSeconds >= 1 && heartbeatSeconds <= MAX_HEARTBEAT_SECONDS,
        "a venue's heartbeat is from 1s to " + MAX_HEARTBEAT_SECONDS + "s");
    check(
        !logins.isEmpty() && Math.max(logins.size(), dataLogins.size()) <= MAX_LOGINS,
        "a venue needs from 1 to " + MAX_LOGINS + " logins, and at most as many for data");
    check(
        !symbols.isEmpty() && symbols.size() <= Ticks.MAX_SYMBOLS,
        "a venue needs from 1 to " + Ticks.MAX_SYMBOLS + " symbols");
    checkNames("CompID", List.of(target));
    checkNames("login", Stream.concat(logins.stream(), dataLogins.stream()).toList());
    checkNames("symbol", symbols.stream().map(Instrument::name).toList());
  }

  /** Makes settings that trust the JDK's own authorities. */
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
    return new ByteStream.Target(host, port, tls, trustedPem);
  }

  /** Returns the same venue as a site that has its own way to it sees it. */
  public FixSettings at(String otherHost, int otherPort) {
    return with(otherHost, otherPort, orders);
  }

  public FixSettings with(OrderSettings otherOrders) {
    return with(host, port, otherOrders);
  }

  private FixSettings with(String otherHost, int otherPort, OrderSettings otherOrders) {
    return new FixSettings(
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
        session);
  }

  public FixSettings with(SessionRules rules) {
    return new FixSettings(
        name,
        host,
        port,
        tls,
        target,
        logins,
        dataLogins,
        heartbeatSeconds,
        symbols,
        trustedPem,
        orders,
        rules);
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
