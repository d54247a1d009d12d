package dev.twinlane.server;

import dev.twinlane.io.Agent;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Environment;
import dev.twinlane.wire.Instrument;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.ServiceLoader;

/** A venue that runs as one of a cluster's own nodes. Two with the same settings are equal. */
public interface HostedVenue {
  /** Sends one request to a service of a running node, and returns the answer. */
  interface Client {
    <T> T ask(String endpoint, String service, Codec<T> codec, T request, Duration timeout)
        throws IOException;
  }

  /** Returns the cluster's venue, if it runs one. */
  static Optional<HostedVenue> of(ClusterConfig config) {
    return Optional.ofNullable(config.exchange())
        .map(
            settings ->
                ServiceLoader.load(VenueProvider.class)
                    .findFirst()
                    .orElseThrow(() -> new BadInputException("this class path has no exchange"))
                    .read(settings));
  }

  Agent start(Environment environment);

  /** Returns the symbols' names, by number. It may have to read a file on the venue's host. */
  List<String> symbols();

  Instrument instrument(String symbol);

  /** Returns the feed's highest rate, if that is known beforehand. */
  OptionalDouble peakTicksPerSecond();

  /** Returns whether a running cluster can go from these settings to those of {@code next}. */
  boolean canBecome(HostedVenue next);

  /** Opens the next trading day unless one is open, and returns the day that is open. */
  int openDay(Client client, Duration timeout) throws IOException;

  /** Closes the present trading day, and returns it once it has closed. */
  int closeDay(Client client, Duration timeout) throws IOException;
}
