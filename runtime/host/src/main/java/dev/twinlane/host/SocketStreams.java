package dev.twinlane.host;

import dev.twinlane.io.Background;
import dev.twinlane.io.ByteStream;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One host's byte streams. Only the host's thread touches it. */
final class SocketStreams {
  /** The blocking part of a connection: the look-up of the name, and the reading of authorities. */
  private record Route(InetSocketAddress address, @Nullable SslContext tls, String failure) {}

  private final Host host;
  private final EventLoop loop;
  private final Sockets sockets;
  private final ArrayList<SocketStream> streams = new ArrayList<>();
  private @Nullable Background preparer;

  SocketStreams(Host host, EventLoop loop, Sockets sockets) {
    this.host = host;
    this.loop = loop;
    this.sockets = sockets;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  ByteStream open(ByteStream.Target target, ByteStream.Handler handler) {
    Channel channel = sockets.newConnection();
    SocketStream stream = new SocketStream(host, channel, handler);
    streams.add(stream);
    loop.register(channel);
    if (preparer == null) {
      preparer = host.background("streams");
    }
    preparer.submit(
        () -> prepare(target),
        route -> {
          if (route.failure.isEmpty()) {
            stream.dial(route.address, encryption(route.tls, channel, target));
          } else {
            stream.lose(route.failure);
          }
        });
    return stream;
  }

  /** Tells handlers of the streams that have ended. */
  void afterReading(long readNs) {
    for (int i = streams.size() - 1; i >= 0; i--) {
      if (streams.get(i).settle(readNs)) {
        streams.remove(i);
      }
    }
  }

  /** Flushes the round's bytes and returns when the next round is due. */
  long endRound() {
    long dueNs = Long.MAX_VALUE;
    for (int i = 0; i < streams.size(); i++) {
      streams.get(i).flush();
      dueNs = Math.min(dueNs, streams.get(i).dueNs());
    }
    return dueNs;
  }

  /** Closes every socket and sends nothing more. */
  void close() {
    streams.forEach(stream -> stream.lose("the host stopped"));
    afterReading(Host.nowNs());
  }

  private static Route prepare(ByteStream.Target target) {
    InetSocketAddress address = resolve(target);
    if (!target.tls()) {
      return new Route(address, null, "");
    }
    try {
      SslContextBuilder tls =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .endpointIdentificationAlgorithm("HTTPS");
      if (!target.trustedPem().isEmpty()) {
        tls.trustManager(
            new ByteArrayInputStream(target.trustedPem().getBytes(StandardCharsets.UTF_8)));
      }
      if (!target.identityFile().isEmpty()) {
        File both = new File(target.identityFile());
        tls.keyManager(both, both);
      }
      return new Route(address, tls.build(), "");
    } catch (SSLException | IllegalArgumentException e) {
      return new Route(address, null, "the certificates are unusable: " + e.getMessage());
    }
  }

  private static InetSocketAddress resolve(ByteStream.Target target) {
    try {
      return pick(InetAddress.getAllByName(target.host()), target);
    } catch (UnknownHostException e) {
      return InetSocketAddress.createUnresolved(target.host(), target.port());
    }
  }

  static InetSocketAddress pick(InetAddress[] all, ByteStream.Target target) {
    return new InetSocketAddress(all[Math.floorMod(target.turn(), all.length)], target.port());
  }

  private static @Nullable SslHandler encryption(
      @Nullable SslContext tls, Channel channel, ByteStream.Target target) {
    return tls == null ? null : tls.newHandler(channel.alloc(), target.host(), target.port());
  }
}
