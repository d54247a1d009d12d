package dev.twinlane.server;

import dev.twinlane.io.Agent;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Environment;
import java.util.Optional;
import java.util.ServiceLoader;

/** A venue that runs as one of a cluster's own nodes. Two with the same settings are equal. */
public interface HostedVenue extends Venue {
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

  /** Returns the {@link #socketThreads} of a cluster's venue, or 0 if it runs none. */
  static int socketThreadsOf(ClusterConfig config) {
    int logNodes = 2 * config.topology().logNodesPerSite();
    return of(config).map(venue -> venue.socketThreads(logNodes)).orElse(0);
  }

  Agent start(Environment environment);

  /**
   * Returns how many threads it needs for its sockets beside its own, to feed so many log nodes.
   */
  int socketThreads(int logNodes);

  /** Returns whether a running cluster can go from these settings to those of {@code next}. */
  boolean canBecome(HostedVenue next);
}
