package dev.twinlane.host;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;

/** Makes threads that take TLS and the socket calls off a host's own. */
final class SocketThreads implements ThreadFactory {
  private final String endpoint;
  private final AtomicInteger made = new AtomicInteger();

  private SocketThreads(String endpoint) {
    this.endpoint = endpoint;
  }

  static EventLoopGroup start(String endpoint, int count) {
    return new MultiThreadIoEventLoopGroup(count, new SocketThreads(endpoint), Sockets.ioHandler());
  }

  @Override
  public Thread newThread(Runnable loop) {
    Runnable awayFromTheHost =
        () -> {
          OwnCores.leave();
          loop.run();
        };
    Thread thread =
        new FastThreadLocalThread(awayFromTheHost, endpoint + " sockets-" + made.incrementAndGet());
    thread.setDaemon(true);
    return thread;
  }
}
