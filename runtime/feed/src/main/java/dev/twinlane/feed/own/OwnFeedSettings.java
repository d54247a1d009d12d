package dev.twinlane.feed.own;

import dev.twinlane.adapter.Adapters;
import dev.twinlane.adapter.FeedAdapter;
import dev.twinlane.adapter.FeedDecoder;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Instrument;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A feed that a firm's own {@link FeedAdapter} decodes.
 *
 * @param jar where the adapter is, or empty if it is built in
 * @param tickers in the order of the cluster's numbers for them, under their venues' names
 * @param heartbeatNs for how long the source may say nothing
 * @param oneConnection whether only one site may be connected at a time
 * @param trustedPem with TLS, the certificates that vouch for the source, or empty for the JDK's
 */
public record OwnFeedSettings(
    String kind,
    String jar,
    Map<String, String> options,
    List<Instrument> tickers,
    long heartbeatNs,
    boolean oneConnection,
    boolean tls,
    String trustedPem,
    Access north,
    Access south) {
  /**
   * How one site gets the feed. It has servers or lines, or neither if the decoder connects.
   *
   * @param servers to be dialled in turn
   * @param lines where datagrams arrive
   * @param networkInterface on which groups are joined, or empty if no line is one
   */
  public record Access(
      List<Server> servers, List<Datagrams.Place> lines, String networkInterface) {}

  public record Server(String host, int port) {}

  public Access at(Site site) {
    return site == Site.NORTH ? north : south;
  }

  /** Throws {@link BadInputException} if the adapter is not there, or refuses the options. */
  public Supplier<FeedDecoder> loadDecoders() {
    List<String> names = tickers.stream().map(Instrument::name).toList();
    try {
      FeedAdapter adapter = Adapters.findFeed(kind, jar);
      adapter.decoder(options, names);
      return () -> adapter.decoder(options, names);
    } catch (RuntimeException | Error e) {
      throw new BadInputException(
          e instanceof IllegalArgumentException
              ? String.valueOf(e.getMessage())
              : kind + " failed: " + e);
    }
  }
}
