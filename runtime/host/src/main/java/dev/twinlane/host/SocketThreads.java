package dev.twinlane.host;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Makes threads that take TLS and the socket calls off a host's own. */
public final class SocketThreads implements ThreadFactory {
  private final String endpoint;
  private final AtomicInteger made = new AtomicInteger();

  private SocketThreads(String endpoint) {
    this.endpoint = endpoint;
  }

  /** Returns the name of one, by which it may have a core of its own. They count from 1. */
  public static String name(String endpoint, int number) {
    return endpoint + " sockets-" + number;
  }

  static EventLoopGroup start(HostConfig config, int count) {
    boolean spins =
        config.spin() && OwnCores.has(name(config.endpoint(), count)) && Epoll.isAvailable();
    return new MultiThreadIoEventLoopGroup(
        count,
        new SocketThreads(config.endpoint()),
        spins ? EpollIoHandler.newFactory(0, Spinning::new) : Sockets.ioHandler());
  }

  @Override
  public Thread newThread(Runnable loop) {
    String name = name(endpoint, made.incrementAndGet());
    Runnable awayFromTheHost =
        () -> {
          OwnCores.moveTo(name);
          loop.run();
        };
    Thread thread = new FastThreadLocalThread(awayFromTheHost, name);
    thread.setDaemon(true);
    return thread;
  }

  /** To wake a thread costs the host about as much as to send a small frame itself. */
  private static final class Spinning implements SelectStrategy {
    private @Nullable Spinner spinner;

    @Override
    public int calculateStrategy(IntSupplier readySockets, boolean hasTasks) throws Exception {
      if (spinner == null) {
        spinner = new Spinner();
      }
      int ready = readySockets.get();
      if (ready == 0 && !hasTasks) {
        spinner.idle();
      } else {
        spinner.stop();
      }
      return ready;
    }
  }
}
