package dev.twinlane.server;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.gateway.GatewayControl.Status;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.SymbolTable;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** The venues outside the cluster, which the operator's tools reach through the gateway. */
public final class GatewayVenue implements Venue {
  private static final long RETRY_NS = 50_000_000;

  /** A silent site must leave time to ask the other. */
  private static final Duration PATIENCE_WITH_A_SITE = Duration.ofSeconds(2);

  private final Topology topology;
  private final List<FixSettings> venues;
  private final Map<String, Instrument> instruments;
  private volatile Site answeredLast = Site.NORTH;

  public GatewayVenue(Topology topology, List<FixSettings> venues) {
    this.topology = topology;
    this.venues = venues;
    instruments =
        venues.stream()
            .flatMap(venue -> venue.symbols().stream())
            .collect(Collectors.toMap(Instrument::name, i -> i));
  }

  @Override
  public List<String> symbols() {
    return listings().stream().flatMap(listing -> listing.symbols().stream()).toList();
  }

  @Override
  public List<Listing> listings() {
    return venues.stream()
        .map(
            one ->
                new Listing(
                    one.name(),
                    one.firstSymbol(),
                    one.symbols().stream().map(Instrument::name).toList()))
        .toList();
  }

  @Override
  public Instrument instrument(String symbol) {
    return Objects.requireNonNull(instruments.get(symbol), symbol);
  }

  @Override
  public SymbolTable.News symbolsAfter(long revision, Client client, Duration timeout)
      throws IOException {
    return ((GatewayControl.Symbols)
            askAnySite(client, new GatewayControl.GetSymbols(revision), timeout))
        .news();
  }

  @Override
  public void relist(int symbol, Instrument instrument, Client client, Duration timeout)
      throws IOException {
    ask(client, new GatewayControl.Relist(symbol, instrument), timeout);
  }

  /** One entry holds them all, so no day can open on a part of a split. */
  @Override
  public void relist(SymbolTable changes, Client client, Duration timeout) throws IOException {
    TreeMap<Integer, Instrument> others = new TreeMap<>(changes.instruments());
    if (others.size() < 2
        || status(client, timeout).version() < GatewayControl.Relist.OTHERS_SINCE) {
      Venue.super.relist(changes, client, timeout);
      return;
    }
    int symbol = others.firstKey();
    Instrument instrument = Objects.requireNonNull(others.remove(symbol));
    ask(client, new GatewayControl.Relist(symbol, instrument, others), timeout);
  }

  @Override
  public String whyTickersAreFixed() {
    return topology.hasListedFeed() ? "the feed handlers take their tickers from cluster.toml" : "";
  }

  @Override
  public OptionalDouble peakTicksPerSecond() {
    return OptionalDouble.empty();
  }

  @Override
  public int openDay(Client client, Duration timeout) throws IOException {
    Status status = status(client, timeout);
    int day = status.open() ? status.day() : status.day() + 1;
    if (ask(client, new GatewayControl.Open(day), timeout).day() < day) {
      throw new IOException("the gateway did not open day " + day);
    }
    return day;
  }

  @Override
  public int closeDay(Client client, Duration timeout) throws IOException {
    int day = status(client, timeout).day();
    if (day == 0) {
      throw new BadInputException("the market has not opened yet");
    }
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    for (Status status = ask(client, new GatewayControl.Close(day), timeout);
        status.day() == day && !status.settled();
        status = status(client, timeout)) {
      if (System.nanoTime() > deadlineNs) {
        throw new IOException(
            "day %d has closed, but %s has not confirmed that all its orders have ended"
                .formatted(day, unsettled(status)));
      }
      LockSupport.parkNanos(RETRY_NS);
    }
    return day;
  }

  private static String unsettled(Status status) {
    List<String> names =
        status.logins().stream()
            .filter(GatewayControl.LoginStatus::hasOrders)
            .map(login -> status.venues().get(login.venue()))
            .distinct()
            .toList();
    return String.join(" or ", names.isEmpty() ? status.venues() : names);
  }

  /** Returns the view of a member that is in touch with a leader. */
  public Status status(Client client, Duration timeout) throws IOException {
    return ask(client, new GatewayControl.GetStatus(), timeout);
  }

  /**
   * Asks one site and the other until one answers for the majority. Throws {@link
   * BadInputException} if the request is refused for good.
   */
  public Status ask(Client client, GatewayControl request, Duration timeout) throws IOException {
    return (Status) askAnySite(client, request, timeout);
  }

  private GatewayControl askAnySite(Client client, GatewayControl request, Duration timeout)
      throws IOException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    Duration patience =
        timeout.compareTo(PATIENCE_WITH_A_SITE) < 0 ? timeout : PATIENCE_WITH_A_SITE;
    Map<String, String> failures = new TreeMap<>();
    for (Site site = answeredLast; ; site = site.other()) {
      String endpoint = topology.gatewayEndpoint(site);
      try {
        GatewayControl answer =
            client.ask(endpoint, GatewayControl.SERVICE, GatewayControl.CODEC, request, patience);
        if (answer instanceof GatewayControl.Symbols
            || (answer instanceof Status status && status.current())) {
          answeredLast = site;
          return answer;
        } else if (answer instanceof GatewayControl.Refused refused && !refused.mayRetry()) {
          throw new BadInputException(refused.reason());
        }
        failures.put(
            endpoint,
            answer instanceof GatewayControl.Refused refused
                ? refused.reason()
                : "it is in touch with no leader");
      } catch (IOException silent) {
        failures.put(endpoint, String.valueOf(silent.getMessage()));
      }
      if (failures.size() == Site.values().length) {
        if (System.nanoTime() > deadlineNs) {
          throw new IOException(
              failures.entrySet().stream()
                  .map(failure -> failure.getKey() + ": " + failure.getValue())
                  .collect(Collectors.joining("; ", "the gateway does not answer. ", "")));
        }
        LockSupport.parkNanos(RETRY_NS);
      }
    }
  }
}
