package dev.twinlane.host;

import dev.twinlane.io.Background;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Network;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One host's links. Only the host's thread touches it. */
@SuppressWarnings("FutureReturnValueIgnored") // outcomes arrive through listeners and pipelines
final class TlsNetwork implements Network {
  private static final long SWEEP_NS = 250_000_000L;

  /** Above what a cluster needs, and a bound on what strangers can make this process hold. */
  private static final int MAX_GREETING_LINKS = 1024;

  private record Service(Predicate<String> allowed, LinkHandler handler) {}

  private final Host host;
  private final HostConfig config;
  final EventLoop loop;
  final WatchedRings rings = new WatchedRings();
  private final Sockets sockets = new Sockets();
  private final AlarmLimiter alarms;
  private final Map<String, Service> services = new HashMap<>();
  private final ArrayList<TlsLink> links = new ArrayList<>();
  private final ArrayDeque<TlsLink> dirty = new ArrayDeque<>();
  private final ArrayDeque<TlsLink> closed = new ArrayDeque<>();
  private final Map<String, LongAdder> sentBytes = new ConcurrentHashMap<>();
  private @Nullable Background resolver;
  private @Nullable Channel listener;
  private @Nullable EventLoopGroup socketThreads;
  private long sweepAtNs;

  /** RFC 8446 advises at most about 360 GiB for one key of AES-GCM. */
  long bytesPerKey = 64L << 30;

  TlsNetwork(Host host, HostConfig config, EventLoop loop) {
    this.host = host;
    this.config = config;
    this.loop = loop;
    this.alarms = new AlarmLimiter(config.alarms());
  }

  @Override
  public void listen(String service, Predicate<String> allowed, LinkHandler handler) {
    if (services.put(service, new Service(allowed, handler)) != null) {
      throw new IllegalStateException("two handlers listen for " + service);
    }
  }

  @Override
  public Link connect(String endpoint, String service, LinkHandler handler) {
    return dial(new Greeting.Hello(identity().clusterId(), endpoint, service), handler);
  }

  TlsLink dial(Greeting.Hello hello, @Nullable LinkHandler handler) {
    Address address = config.addresses().apply(hello.endpoint());
    Channel channel = sockets.newConnection();
    TlsLink link = open(channel, Objects.toString(address, "no address"), hello, handler);
    if (address == null) {
      link.loseWithAlarm("this node's cluster.json does not list it yet");
      return link;
    }
    if (resolver == null) {
      resolver = host.background("names");
    }
    resolver.submit(() -> resolve(address), resolved -> connect(link, channel, resolved));
    return link;
  }

  void startSocketThreads(int count) {
    socketThreads = SocketThreads.start(config, count);
  }

  /** Any thread may ask. */
  @Override
  public Map<String, Long> sentBytes() {
    Map<String, Long> sums = new HashMap<>();
    sentBytes.forEach((peer, count) -> sums.put(peer, count.sum()));
    return sums;
  }

  LongAdder counterFor(String peer) {
    return sentBytes.computeIfAbsent(peer, name -> new LongAdder());
  }

  void bind(Address address) throws IOException {
    InetSocketAddress local = resolve(address);
    if (local.isUnresolved()) {
      throw new IOException("cannot listen at " + address + ": the host name is unknown");
    }
    Channel channel = sockets.newListener();
    listener = channel;
    channel.pipeline().addLast(new Acceptor());
    loop.register(channel);
    Throwable failure = channel.bind(local).cause();
    if (failure != null) {
      throw new IOException("cannot listen at " + address + ": " + failure.getMessage(), failure);
    }
  }

  /**
   * Reads shared memory, sends keep-alives and tells handlers of closed links.
   *
   * @param readNs a time since which every socket has been read, so that a process that wakes from
   *     a pause does not take its own absence for silence
   */
  void afterReading(long readNs) {
    rings.read();
    if (readNs >= sweepAtNs) {
      sweepAtNs = readNs + SWEEP_NS;
      for (int i = links.size() - 1; i >= 0; i--) {
        links.get(i).sweep(readNs);
      }
    }
    while (!closed.isEmpty() && isRunning()) {
      TlsLink link = closed.remove();
      links.remove(link);
      link.closeSocket();
      link.deliverClose();
    }
  }

  /** Flushes the round's frames and returns when the next round is due. */
  long endRound(long nowNs) {
    boolean again = false;
    while (!dirty.isEmpty()) {
      again |= dirty.remove().endRound();
    }
    return again || !closed.isEmpty() ? nowNs : sweepAtNs;
  }

  /** Closes every socket and sends nothing more. */
  void close() {
    for (TlsLink link : links) {
      link.lose("the host stopped");
      link.closeSocket();
    }
    if (listener != null) {
      listener.close();
    }
    if (socketThreads != null) {
      socketThreads.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  /** Returns the handler for a dialer, or throws {@link MalformedException} with the refusal. */
  LinkHandler admit(String peer, Greeting.Hello hello) {
    int clusterId = identity().clusterId();
    MalformedException.check(
        hello.clusterId() == clusterId,
        "cluster " + hello.clusterId() + " dialed cluster " + clusterId);
    MalformedException.check(
        hello.endpoint().equals(config.endpoint()),
        "a call for " + hello.endpoint() + " reached " + config.endpoint());
    MalformedException.check(
        Versions.OWN.overlap(hello.versions()),
        "%s runs %s, which shares no cluster version with %s at %s"
            .formatted(
                peer, hello.versions().describe(), Versions.OWN.describe(), config.endpoint()));
    Service service = services.get(hello.service());
    if (service == null) {
      throw new MalformedException(config.endpoint() + " has no service " + hello.service());
    }
    MalformedException.check(
        service.allowed.test(peer), peer + " may not use the service " + hello.service());
    return service.handler;
  }

  /** Returns the link that a dialer renews, or throws {@link MalformedException}. */
  TlsLink renewedBy(String peer, Greeting.Renewal renewal) {
    return links.stream()
        .filter(link -> link.isRenewedBy(peer, renewal))
        .findAny()
        .orElseThrow(() -> new MalformedException("it renews a link that is not open"));
  }

  /** Drops a link whose socket lives on in another. */
  void forget(TlsLink link) {
    links.remove(link);
  }

  /**
   * Only a host with a core of its own offers memory, and only within its site. A trial with both
   * sites on one machine must still be able to delay and cut what passes between them.
   */
  boolean sharesMemoryWith(String peer) {
    Optional<Site> site = Names.siteOf(peer);
    return config.spin()
        && site.isPresent()
        && site.equals(Names.siteOf(Names.nodeOf(config.endpoint())));
  }

  Identity identity() {
    return config.identity();
  }

  boolean isRunning() {
    return host.isRunning();
  }

  void fail(Throwable failure) {
    host.fail(failure);
  }

  void alarm(String message) {
    alarms.raise(Host.nowNs(), message);
  }

  void onDirty(TlsLink link) {
    dirty.add(link);
  }

  void onClosed(TlsLink link) {
    closed.add(link);
  }

  private TlsLink open(
      Channel channel,
      String address,
      Greeting.@Nullable Hello hello,
      @Nullable LinkHandler handler) {
    TlsLink link = new TlsLink(this, channel, address, hello, handler);
    links.add(link);
    (socketThreads == null || hello != null ? loop : socketThreads).register(channel);
    return link;
  }

  private static void connect(TlsLink link, Channel channel, InetSocketAddress address) {
    if (address.isUnresolved()) {
      link.loseWithAlarm("the host name is unknown");
    } else if (link.isGreeting()) {
      ChannelFuture attempt = channel.connect(address);
      attempt.addListener(
          done -> {
            if (!done.isSuccess()) {
              link.lose(Sockets.reason(done.cause()));
            }
          });
    }
  }

  private static InetSocketAddress resolve(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }

  private final class Acceptor extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      Channel channel = (Channel) accepted;
      try {
        String address =
            ((InetSocketAddress) channel.remoteAddress()).getAddress().getHostAddress();
        open(sockets.configure(channel), address, null, null);
      } catch (ChannelException resetAlready) {
        channel.unsafe().closeForcibly();
      }
      List<TlsLink> greeting = links.stream().filter(TlsLink::isGreeting).toList();
      if (greeting.size() > MAX_GREETING_LINKS) {
        greeting.get(0).loseWithAlarm("too many connections are waiting to be admitted");
      }
    }

    /**
     * Accepting fails when the process is out of file descriptors, and would fail again at once.
     */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      alarm("cannot accept a connection: " + Failures.reason(cause));
      context.channel().config().setAutoRead(false);
      loop.schedule(() -> context.channel().config().setAutoRead(true), 1, TimeUnit.SECONDS);
    }
  }
}
