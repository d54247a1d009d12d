package dev.twinlane.host;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.SocketProtocolFamily;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.ResourceLeakDetector;

/** Makes one host's sockets: on epoll where there is one, since its timers are finer than 1 ms. */
final class Sockets {
  /** With {@link #READS_PER_ROUND}, how much of a round one flooded link can take. */
  private static final int MAX_READ_BYTES = 128 << 10;

  private static final int READS_PER_ROUND = 2;

  /** Keeps a slow link's queue where its sender sees it, and can put a heartbeat ahead of data. */
  private static final long MAX_UNSENT_BYTES = 256 << 10;

  private static final int PAGE_BYTES = 8192;
  private static final int CHUNK_ORDER = 8;
  private static final int CACHED_BUFFERS = 64;

  static {
    // The detector takes a stack trace of one buffer in 128.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
  }

  /** One arena, as one thread uses it. */
  private final ByteBufAllocator allocator =
      new PooledByteBufAllocator(
          true, 1, 1, PAGE_BYTES, CHUNK_ORDER, CACHED_BUFFERS, CACHED_BUFFERS, false);

  static IoHandlerFactory ioHandler() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** Says why a socket failed, without the name of a system call that Netty puts first. */
  static String reason(Throwable failure) {
    return Failures.reason(failure).replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
  }

  ServerChannel newListener() {
    ServerChannel channel =
        Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    return channel;
  }

  Channel newConnection() {
    return configure(Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel());
  }

  DatagramChannel newDatagramSocket() {
    DatagramChannel channel =
        Epoll.isAvailable()
            ? new EpollDatagramChannel(SocketProtocolFamily.INET)
            : new NioDatagramChannel(SocketProtocolFamily.INET);
    channel.config().setAllocator(allocator);
    return channel;
  }

  Channel configure(Channel channel) {
    channel
        .config()
        .setAllocator(allocator)
        .setConnectTimeoutMillis(0) // the silence limit covers it
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(
                MAX_READ_BYTES / 4, MAX_READ_BYTES / 4, MAX_READ_BYTES));
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
    channel
        .config()
        .<AdaptiveRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(READS_PER_ROUND);
    return channel;
  }
}
