package dev.twinlane.exchange.hosted;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.exchange.Exchange;
import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.exchange.ExchangeControl.Status;
import dev.twinlane.io.Agent;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.market.Market;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.market.Reading;
import dev.twinlane.market.RecordedMarket;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.HostedVenue;
import dev.twinlane.server.Json;
import dev.twinlane.server.VenueProvider;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The simulated exchange, as a cluster's nodes and its operator's tools see it.
 *
 * @param pinned null for a generated market, and in what earlier releases configured
 */
public record SimulatedExchange(ExchangeConfig config, @Nullable PinnedFile pinned)
    implements HostedVenue {
  private static final String PINNED = "pinnedFile";
  private static final long LOOK_EVERY_NS = 20_000_000;

  /** The ticks a second, over all log nodes, that the exchange's thread has time to send itself. */
  private static final double SENT_ALONE = 5e6;

  private static final ExchangeControl GET_STATUS = new ExchangeControl.GetStatus(false);

  /**
   * It is stored only if it is not 0, so that the settings of earlier releases stay as they are.
   */
  private static final String SURPRISES = "surpriseRatio";

  /** Reads its part of {@code cluster.json}. */
  public static final class Provider implements VenueProvider {
    @Override
    public SimulatedExchange read(JsonNode settings) {
      JsonNode stored = settings.deepCopy();
      JsonNode pinned = stored instanceof ObjectNode all ? all.remove(PINNED) : null;
      if (stored instanceof ObjectNode all && !all.has(SURPRISES)) {
        all.put(SURPRISES, 0.0);
      }
      // Earlier releases wrote none of these, and pinned no file.
      if (stored.path("market") instanceof ObjectNode market) {
        market.putIfAbsent("listings", market.arrayNode());
        if (market.path("options") instanceof ObjectNode options) {
          if (market.hasNonNull("file")) {
            Reading unpinned = options.has("timeZone") ? Reading.SECOND : Reading.FIRST;
            options.putIfAbsent("reading", Json.tree(pinned == null ? unpinned : Reading.THIRD));
          } else {
            // A generated market reads no file, so it is the same market under every reading.
            options.set("reading", Json.tree(Reading.LATEST));
          }
          options.putIfAbsent("timeZone", options.textNode(""));
        }
      }
      String place = ClusterFiles.CONFIG_FILE + ", exchange";
      return new SimulatedExchange(
          Json.read(stored, place, ExchangeConfig.class),
          pinned == null ? null : Json.read(pinned, place, PinnedFile.class));
    }
  }

  /** Returns its part of {@code cluster.json}, for which it reads the market's file, if any. */
  public static JsonNode settings(ExchangeConfig config) {
    ObjectNode settings = (ObjectNode) Json.tree(config);
    if (config.surpriseRatio() == 0) {
      settings.remove(SURPRISES);
    }
    if (config.market().file() != null && config.loadMarket() instanceof RecordedMarket recorded) {
      settings.set(PINNED, Json.tree(PinnedFile.of(recorded)));
    }
    return settings;
  }

  public static ExchangeControl ask(Client client, ExchangeControl request, Duration timeout)
      throws IOException {
    return client.ask(
        Names.EXCHANGE, ExchangeControl.SERVICE, ExchangeControl.CODEC, request, timeout);
  }

  @Override
  public Agent start(Environment environment) {
    Market market = config.loadMarket();
    if (pinned != null
        && market instanceof RecordedMarket recorded
        && !pinned.equals(PinnedFile.of(recorded))) {
      throw new BadInputException(
          config.market().file()
              + " is not the file that this cluster was configured with; put that back, or make a new cluster");
    }
    return new Exchange(environment, config, market);
  }

  @Override
  public List<String> symbols() {
    return pinned == null ? config.loadMarket().symbols() : pinned.symbols();
  }

  @Override
  public Instrument instrument(String symbol) {
    return config.market().instrument(symbol);
  }

  @Override
  public SymbolTable.News symbolsAfter(long revision, Client client, Duration timeout)
      throws IOException {
    return ((ExchangeControl.Symbols)
            ask(client, new ExchangeControl.GetSymbols(revision), timeout))
        .news();
  }

  @Override
  public void relist(int symbol, Instrument instrument, Client client, Duration timeout)
      throws IOException {
    if (ask(client, new ExchangeControl.Relist(symbol, instrument), timeout)
            instanceof ExchangeControl.Relisted answer
        && !answer.refusal().isEmpty()) {
      throw new BadInputException(answer.refusal());
    }
  }

  @Override
  public String whyTickersAreFixed() {
    return config.market().file() == null ? "" : "the market's file names its symbols";
  }

  @Override
  public OptionalDouble peakTicksPerSecond() {
    return config.market().rates().stream()
        .mapToDouble(MarketConfig.Rate::ticksPerSecond)
        .filter(rate -> rate > 0)
        .max();
  }

  @Override
  public int socketThreads(int logNodes) {
    return logNodes * peakTicksPerSecond().orElse(0) > SENT_ALONE ? logNodes : 0;
  }

  @Override
  public boolean canBecome(HostedVenue next) {
    return next instanceof SimulatedExchange other
        && config.hasSameMarket(other.config)
        && (pinned == null || pinned.equals(other.pinned));
  }

  @Override
  public int openDay(Client client, Duration timeout) throws IOException {
    Status status = (Status) ask(client, GET_STATUS, timeout);
    int day = status.day() == 0 || status.closed() ? status.day() + 1 : status.day();
    if (((Status) ask(client, new ExchangeControl.Open(day), timeout)).day() < day) {
      throw new IOException("the exchange did not open day " + day);
    }
    return day;
  }

  @Override
  public int closeDay(Client client, Duration timeout) throws IOException {
    int day = ((Status) ask(client, GET_STATUS, timeout)).day();
    if (day == 0) {
      throw new BadInputException("the market has not opened yet");
    }
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    for (Status status = (Status) ask(client, new ExchangeControl.Close(day), timeout);
        status.day() == day && !status.closed();
        status = (Status) ask(client, GET_STATUS, timeout)) {
      if (System.nanoTime() > deadlineNs) {
        throw new IOException("the exchange has not finished closing day " + day);
      }
      LockSupport.parkNanos(LOOK_EVERY_NS);
    }
    return day;
  }
}
