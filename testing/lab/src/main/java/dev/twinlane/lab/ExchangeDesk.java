package dev.twinlane.lab;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.exchange.hosted.SimulatedExchange;
import dev.twinlane.io.Names;
import dev.twinlane.lab.faults.Timeline;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.GatewayVenue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/** The lab's line to the exchange. */
final class ExchangeDesk {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration CSV_PATIENCE = Duration.ofMinutes(5);
  private static final int CLOCK_SAMPLES = 8;

  private final Operator operator;
  private final Optional<GatewayVenue> gateway;

  ExchangeDesk(Operator operator) {
    this.operator = operator;
    gateway = operator.config().gateway();
  }

  /** Returns the exchange's status, unless it does not answer in time. */
  Optional<ExchangeControl.Status> status(boolean withPositions, Duration timeout) {
    try {
      return Optional.of(askStatus(new ExchangeControl.GetStatus(withPositions), timeout));
    } catch (IOException down) {
      return Optional.empty();
    }
  }

  /** Opens the market, and returns the exchange's time of the open. */
  long open() throws IOException {
    return askStatus(new ExchangeControl.Open(), PATIENCE).openTimeNs();
  }

  /** The FIX venue goes by this machine's wall clock, so its ticks need wait for no reading. */
  Timeline timeline(long openNs) throws IOException {
    if (gateway.isEmpty()) {
      return timeline();
    }
    Instant now = Instant.now();
    long nanoTime = System.nanoTime();
    return new Timeline(nanoTime - (ChronoUnit.NANOS.between(Instant.EPOCH, now) - openNs));
  }

  /** Reads the exchange's clock. An answer is never early, so the quickest is the truest. */
  Timeline timeline() throws IOException {
    long openNanoTime = Long.MAX_VALUE;
    for (int i = 0; i < CLOCK_SAMPLES; i++) {
      ExchangeControl.Status status = askStatus(new ExchangeControl.GetStatus(false), PATIENCE);
      long sinceOpenNs = status.timeNs() - status.openTimeNs();
      openNanoTime = Math.min(openNanoTime, System.nanoTime() - sinceOpenNs);
    }
    return new Timeline(openNanoTime);
  }

  /** Has the FIX venues take no more, and returns whether there are any and they did. */
  boolean stopFixVenues() {
    try {
      if (gateway.isPresent()) {
        new FixVenueLine(operator, gateway.get()).askVenue(new ExchangeControl.Close(1), PATIENCE);
      }
      return gateway.isPresent();
    } catch (IOException down) {
      return false;
    }
  }

  /** Has the exchange write its record into its archive, with these names of the strategies. */
  void writeCsv(List<String> strategyNames) throws IOException {
    ask(new ExchangeControl.WriteCsv(strategyNames), CSV_PATIENCE);
  }

  /** Moves that record into {@code directory}, from the archive where {@code layout} has it. */
  static void takeCsv(ClusterConfig layout, Path directory) throws IOException {
    for (String name : ExchangeControl.CSV_FILES) {
      Files.move(
          layout.archiveDirectory(Names.EXCHANGE).resolve(name),
          directory.resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private ExchangeControl.Status askStatus(ExchangeControl request, Duration timeout)
      throws IOException {
    return (ExchangeControl.Status) ask(request, timeout);
  }

  private ExchangeControl ask(ExchangeControl request, Duration timeout) throws IOException {
    return gateway.isPresent()
        ? new FixVenueLine(operator, gateway.get()).ask(request, timeout)
        : SimulatedExchange.ask(operator::ask, request, timeout);
  }
}
