package dev.twinlane.server;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Codec;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;

/** Where a cluster trades, as the operator's tools see it. */
public interface Venue {
  /** Sends one request to a service of a running node, and returns the answer. */
  interface Client {
    <T> T ask(String endpoint, String service, Codec<T> codec, T request, Duration timeout)
        throws IOException;
  }

  /** Returns the cluster's venue, unless it was made without one. */
  static Optional<Venue> of(ClusterConfig config) {
    return config.gateway().map(Venue.class::cast).or(() -> HostedVenue.of(config));
  }

  /** Returns the symbols' names, in order. It may have to read a file on the venue's host. */
  List<String> symbols();

  /** The symbols of one of several venues, which are numbered from {@code first} on. */
  record Listing(String venue, int first, List<String> symbols) {}

  default List<Listing> listings() {
    return List.of(new Listing("", 0, symbols()));
  }

  /** Returns one of the configured symbols. */
  Instrument instrument(String symbol);

  /** Returns the changes of its table of symbols after a revision. */
  SymbolTable.News symbolsAfter(long revision, Client client, Duration timeout) throws IOException;

  /**
   * Lists a symbol, or changes it, durably. Throws {@link BadInputException} if that is refused.
   */
  void relist(int symbol, Instrument instrument, Client client, Duration timeout)
      throws IOException;

  /** Likewise for several. Unless a venue can take them as one, it takes them in their order. */
  default void relist(SymbolTable changes, Client client, Duration timeout) throws IOException {
    List<String> taken = new ArrayList<>();
    for (Map.Entry<Integer, Instrument> one : changes.inOrder()) {
      try {
        relist(one.getKey(), one.getValue(), client, timeout);
      } catch (BadInputException | IOException failure) {
        if (taken.isEmpty()) {
          throw failure;
        }
        throw new IOException(
            "%s changed, but %s perhaps not, so give the same command again: %s"
                .formatted(String.join(", ", taken), one.getValue().name(), failure.getMessage()),
            failure);
      }
      taken.add(one.getValue().name());
    }
  }

  /** Returns why its tickers cannot change while it runs, or empty. */
  String whyTickersAreFixed();

  /** Returns the feed's highest rate, if that is known beforehand. */
  OptionalDouble peakTicksPerSecond();

  /** Opens the next trading day unless one is open, and returns the day that is open. */
  int openDay(Client client, Duration timeout) throws IOException;

  /** Closes the present trading day, and returns it once it has closed. */
  int closeDay(Client client, Duration timeout) throws IOException;
}
