package dev.twinlane.gateway.session;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.state.Feed;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.io.Agent;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Site;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.SymbolTable;
import dev.twinlane.wire.Topology;
import java.util.Objects;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's way to its site's {@link FixDataHandler} of one venue. The gateway's log still says
 * which site holds a data login, and when it may log on. The handler has the socket, so no tick
 * comes near the gateway's thread or log.
 */
public final class DataLine implements Agent, LinkHandler {
  private final Supplier<GatewayState> state;
  private final @Nullable Dialer dialer;
  private @Nullable Tunnel tunnel;
  private @Nullable SymbolTable listed;

  /** Makes the line of a gateway that reads the data itself. */
  public DataLine(Supplier<GatewayState> state) {
    this.state = state;
    dialer = null;
  }

  public DataLine(
      Environment environment,
      Topology topology,
      Site site,
      FixSettings venue,
      Supplier<GatewayState> state) {
    this.state = state;
    dialer =
        topology
            .handledFeeds()
            .filter(feed -> feed > 0 && FixDataHandler.isFor(topology.feed(feed), venue))
            .mapToObj(
                feed ->
                    new Dialer(
                        environment, topology.feedEndpoint(site, feed), DataTalk.SERVICE, this))
            .findAny()
            .orElse(null);
  }

  /** Returns whether the handler reads the data, and not the gateway. */
  boolean isInUse() {
    return dialer != null && state.get().version() >= NamedFeed.SINCE;
  }

  Connection dial(SiteContext context, Route route) {
    Tunnel next = new Tunnel(route);
    next.connection = new HandledConnection(context, route, next);
    tunnel = next;
    next.dial();
    return next.connection;
  }

  @Override
  public long poll(long nowNs) {
    tellListings();
    return dialer == null ? Long.MAX_VALUE : dialer.poll(nowNs);
  }

  @SuppressWarnings("ReferenceEquality") // A table is replaced when it changes.
  private void tellListings() {
    if (tunnel != null && listed != state.get().symbols()) {
      listed = state.get().symbols();
      send(new DataTalk.Listed(tunnel.id(), listed));
    }
  }

  private void send(DataTalk message) {
    DataTalk.CODEC.send(Objects.requireNonNull(dialer).link(), message);
  }

  @Override
  public void onOpen(Link link) {
    listed = null;
    if (tunnel != null) {
      tunnel.dial();
    }
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    DataTalk news = DataTalk.CODEC.decode(buffer, offset, length);
    if (tunnel != null && news.connection() == tunnel.id()) {
      tunnel.connection().take(news);
    }
  }

  @Override
  public void onClose(Link link) {
    if (tunnel != null) {
      tunnel.connection().onClose(tunnel, "the link to its handler has closed");
    }
  }

  /** Stands for the handler's socket. Only the Logon is written to it. */
  final class Tunnel implements ByteStream {
    private final String login;
    private final ByteStream.Target address;
    private @Nullable HandledConnection connection;

    private Tunnel(Route route) {
      login = route.login;
      address = route.address();
    }

    private HandledConnection connection() {
      return Objects.requireNonNull(connection);
    }

    private long id() {
      return connection().id;
    }

    private void dial() {
      tellListings();
      send(new DataTalk.Dial(id(), login, address));
    }

    @Override
    public void write(DirectBuffer buffer, int offset, int length) {
      byte[] logon = new byte[length];
      buffer.getBytes(offset, logon);
      Feed feed = state.get().feed();
      boolean late = Sequences.number(feed.next()) > 1;
      send(new DataTalk.LogOn(id(), logon, feed.day(feed.today()).openNs(), late));
    }

    void say(Outgoing.Word word, String argument) {
      send(new DataTalk.Say(id(), word, argument));
    }

    @Override
    public void flush() {}

    @Override
    public long backlogBytes() {
      return 0;
    }

    @Override
    public void close() {
      send(new DataTalk.HangUp(id(), !state.get().feed().isOpen()));
      tunnel = equals(tunnel) ? null : tunnel;
    }
  }
}
