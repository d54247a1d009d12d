package dev.twinlane.lab.shaper;

import dev.twinlane.host.OwnCores;
import dev.twinlane.host.Spinner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** One thread of the shaper, with the connections that it carries. Only a tap makes garbage. */
final class RelayThread implements Runnable {
  static final long MAX_ERROR_NS = 60_000_000_000L;

  /** A selector sleeps in whole milliseconds, so shorter waits are naps of at most this. */
  private static final long NAP_NS = 250_000;

  private static final long IMMINENT_NS = 5_000;
  private static final long MILLISECOND_NS = 1_000_000;
  private static final int FIRST_CHUNKS = 64;

  /** A listening port, where it leads, and from which address if that matters. */
  record Door(
      ServerSocketChannel listener,
      ShaperPlan.Route route,
      @Nullable Tap tap,
      @Nullable InetSocketAddress source,
      Leg forward,
      Leg backward) {}

  private final boolean spin;
  private final Selector selector = Selector.open();
  private final SplittableRandom random;
  private final ArrayDeque<ByteQueue.Chunk> pool = new ArrayDeque<>();
  private final List<Connection> connections = new ArrayList<>();
  private final SingleWriterRecorder errors = new SingleWriterRecorder(1, MAX_ERROR_NS, 2);
  private final Consumer<SelectionKey> onReady = this::onReady;
  private long blindSinceNs;
  private long drainedAtNs = System.nanoTime();
  private boolean asleep;
  private boolean worked;
  private volatile boolean stopped;

  RelayThread(boolean spin, long seed) throws IOException {
    this.spin = spin;
    this.random = new SplittableRandom(seed);
    for (int i = 0; i < FIRST_CHUNKS; i++) {
      pool.push(new ByteQueue.Chunk());
    }
  }

  void listen(
      ShaperPlan.Route route,
      @Nullable Tap tap,
      @Nullable InetSocketAddress source,
      Leg forward,
      Leg backward)
      throws IOException {
    ServerSocketChannel listener = ServerSocketChannel.open();
    listener
        .setOption(StandardSocketOptions.SO_REUSEADDR, true)
        .bind(Shaper.loopback(route.listenPort()));
    listener.configureBlocking(false);
    listener.register(
        selector,
        SelectionKey.OP_ACCEPT,
        new Door(listener, route, tap, source, forward, backward));
  }

  @Override
  public void run() {
    OwnCores.moveTo(Thread.currentThread().getName());
    Spinner spinner = new Spinner();
    try (selector) {
      long lookedNs = System.nanoTime();
      while (!stopped) {
        long nextNs = pollConnections();
        if (worked) {
          worked = false;
          spinner.stop();
        }
        blindSinceNs = lookedNs;
        long roundNs = System.nanoTime();
        long waitNs = spin ? 0 : nextNs - roundNs;
        asleep = waitNs >= MILLISECOND_NS;
        if (asleep) {
          selector.select(onReady, Math.min(waitNs / MILLISECOND_NS, 1000));
          lookedNs = asleep ? System.nanoTime() : blindSinceNs;
        } else {
          if (!spin) {
            LockSupport.parkNanos(Math.min(waitNs, NAP_NS));
          } else if (nextNs - System.nanoTime() > IMMINENT_NS) {
            spinner.idle();
          }
          lookedNs = System.nanoTime();
          selector.selectNow(onReady);
        }
        drainedAtNs = roundNs;
      }
      connections.forEach(Connection::close);
      selector.keys().forEach(key -> CloseHelper.quietClose(key.channel()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes the thread look at its legs again. Any thread may call it. */
  void wake() {
    selector.wakeup();
  }

  void stop() {
    stopped = true;
    wake();
  }

  /** Returns the errors since the last call. Any thread may call it. */
  Histogram takeErrors() {
    return errors.getIntervalHistogram();
  }

  void recordError(long lateNs) {
    worked = true;
    errors.recordValue(Math.min(lateNs, MAX_ERROR_NS));
  }

  /** Returns the earliest time at which what is being read now may have reached its socket. */
  long blindSinceNs() {
    return blindSinceNs;
  }

  /**
   * Like {@link #blindSinceNs}, but true even if the thread then waited for a core in its sleep.
   */
  long drainedAtNs() {
    return drainedAtNs;
  }

  Selector selector() {
    return selector;
  }

  RandomGenerator random() {
    return random;
  }

  ArrayDeque<ByteQueue.Chunk> pool() {
    return pool;
  }

  private long pollConnections() {
    long nextNs = Long.MAX_VALUE;
    for (int i = connections.size() - 1; i >= 0; i--) {
      Connection connection = connections.get(i);
      nextNs = Math.min(nextNs, connection.poll(System.nanoTime()));
      if (connection.isOver()) {
        connections.remove(i).close();
      }
    }
    return nextNs;
  }

  private void onReady(SelectionKey key) {
    worked = true;
    if (asleep) {
      asleep = false;
      blindSinceNs = System.nanoTime();
    }
    if (key.attachment() instanceof Door door) {
      accept(door);
    } else if (key.isValid()) {
      ((Connection) key.attachment()).onReady(key);
    }
  }

  private void accept(Door door) {
    try {
      SocketChannel client = door.listener().accept();
      if (client != null) {
        connections.add(new Connection(this, door, client));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
