package dev.twinlane.host;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.JobPool;
import dev.twinlane.io.Network;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.util.ArrayList;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One thread that owns an agent and its sockets. Each round it reads the sockets, finishes jobs,
 * polls the agent and flushes; then it waits for a socket, a job or the agent's deadline. After any
 * failure the agent is never called again and nothing more is sent.
 */
public final class Host implements AutoCloseable {
  /** Time starts at a day, so that zero always lies far in the past. */
  private static final long ORIGIN_NS = System.nanoTime() - TimeUnit.DAYS.toNanos(1);

  private static final long CLOSE_WAIT_MS = 5000;

  /** Makes the agent, on the host's thread. */
  public interface AgentMaker {
    Agent make(Host host) throws IOException;
  }

  private final HostConfig config;

  private final Thread thread;
  private final ManualIoEventLoop loop;
  private final TlsNetwork network;
  private final SocketStreams streams;
  private final DatagramSockets datagrams;
  private final ArrayList<BackgroundThread> backgrounds = new ArrayList<>();
  private final ConcurrentLinkedQueue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean running = new AtomicBoolean(true);

  /** Set by other threads before they wake the loop; cleared before it looks for their work. */
  private volatile boolean woken;

  private boolean urgent = true;
  private @Nullable HostJobPool pool;
  private @Nullable Spinner spinner;

  private Host(HostConfig config, AgentMaker maker) {
    this.config = config;

    thread = new FastThreadLocalThread(() -> run(maker), config.endpoint());
    thread.setDaemon(true);
    loop =
        new ManualIoEventLoop(thread, Sockets.ioHandler()) {
          @Override
          protected boolean canBlock() {
            return !woken;
          }
        };
    network = new TlsNetwork(this, config, loop);
    Sockets outside = new Sockets();
    streams = new SocketStreams(this, loop, outside);
    datagrams = new DatagramSockets(this, loop, outside);
  }

  public static Host start(HostConfig config, AgentMaker maker) {
    Host host = new Host(config, maker);
    host.thread.start();
    return host;
  }

  public static long nowNs() {
    return System.nanoTime() - ORIGIN_NS;
  }

  /** Returns the network, for the host's thread alone. */
  public Network network() {
    return network;
  }

  /**
   * Has other threads do the TLS and the socket calls of the links that it accepts from now on.
   * That delays each frame by a wake-up, and reads a peer's frames ahead without bound, so it is
   * only for the simulated exchange. For the host's thread alone.
   */
  public void startSocketThreads(int count) {
    network.startSocketThreads(count);
  }

  /** Starts to connect to something outside the cluster. For the host's thread alone. */
  public ByteStream openStream(ByteStream.Target target, ByteStream.Handler handler) {
    return streams.open(target, handler);
  }

  /** Starts a thread for the agent's jobs. For the host's thread alone. */
  public Background background(String name) {
    return start(name, "");
  }

  /**
   * Like {@link #background}, but on this host's own core if it has one, where waking is quickest.
   */
  public Background urgentBackground(String name) {
    if (spinner != null) {
      spinner.share();
    }
    return start(name, config.endpoint());
  }

  private Background start(String name, String coreOwner) {
    BackgroundThread background =
        new BackgroundThread(this, config.endpoint() + " " + name, coreOwner);
    backgrounds.add(background);
    return background;
  }

  /** Returns the agent's way to the process's pool of threads. For the host's thread alone. */
  public JobPool jobPool() {
    if (pool == null) {
      pool = new HostJobPool(this, PoolThreads.ofProcess());
    }
    return pool;
  }

  /** Runs a task on the host's thread, before a poll. Callers bound what they queue. */
  public void execute(Runnable task) {
    tasks.add(task);
    wake();
  }

  /** Stops the agent, closes its sockets and waits for its jobs. */
  @Override
  public void close() {
    running.set(false);
    wake();
    Threads.join(thread, CLOSE_WAIT_MS);
  }

  DatagramSockets datagrams() {
    return datagrams;
  }

  void setUrgent(boolean value) {
    urgent = value;
  }

  boolean isRunning() {
    return running.get();
  }

  void wake() {
    woken = true;
    loop.wakeup();
  }

  void fail(Throwable failure) {
    if (running.getAndSet(false)) {
      config.onFailure().accept(failure);
      wake();
    }
  }

  private void run(AgentMaker maker) {
    try {
      if (config.listen() != null) {
        network.bind(config.listen());
      }
      spinner = config.spin() ? new Spinner() : null;
      Agent agent = maker.make(this);
      OwnCores.moveTo(config.endpoint());
      long dueNs = 0;
      while (isRunning()) {
        dueNs = round(agent, dueNs);
      }
    } catch (IOException | RuntimeException | Error e) {
      fail(e);
    } finally {
      release();
    }
  }

  /** Returns when the next round is due. */
  private long round(Agent agent, long dueNs) {
    long startNs = nowNs();
    WatchedRings rings = network.rings;
    rings.setWatching(spinner != null && urgent);
    if (dueNs <= startNs || rings.haveFrames()) {
      loop.runNow();
    } else if (spinner != null && urgent) {
      while (!rings.haveFrames() && loop.runNow() == 0 && !woken && nowNs() < dueNs) {
        spinner.idle();
      }
      spinner.stop();
    } else {
      loop.run(dueNs - startNs);
    }
    if (woken) {
      woken = false;
      takeWorkOfOtherThreads();
    }
    network.afterReading(startNs);
    streams.afterReading(startNs);
    if (!isRunning()) {
      return 0;
    }
    long nowNs = nowNs();
    long agentDueNs = agent.poll(nowNs);
    if (!isRunning()) {
      return 0;
    }
    return Math.min(agentDueNs, Math.min(streams.endRound(), network.endRound(nowNs)));
  }

  private void takeWorkOfOtherThreads() {
    if (pool != null) {
      pool.collect();
    }
    for (int i = 0; i < backgrounds.size(); i++) {
      backgrounds.get(i).deliver();
    }
    for (int count = tasks.size(); count > 0 && isRunning(); count--) {
      tasks.remove().run();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void release() {
    network.close();
    streams.close();
    datagrams.close();
    if (pool != null) {
      pool.close();
    }
    backgrounds.forEach(background -> background.join(CLOSE_WAIT_MS));
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!loop.isTerminated()) {
      loop.runNow();
    }
  }
}
