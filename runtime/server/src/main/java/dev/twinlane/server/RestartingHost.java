package dev.twinlane.server;

import dev.twinlane.host.Failures;
import dev.twinlane.host.Host;
import dev.twinlane.host.HostConfig;
import dev.twinlane.io.Agent;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hosts an agent that holds nothing which cannot be fetched again, and makes it anew whenever it
 * fails. Both sites read the same feeds, so a message that stopped one log node would stop both.
 *
 * <p>A thread that the agent has started, such as that of a vendor's library, counts as part of it.
 * Only a failure to make the first agent is the node's own, since its settings are then wrong.
 */
final class RestartingHost implements Closeable {
  private static final long FIRST_PAUSE_MS = 50;
  private static final long LONGEST_PAUSE_MS = 5_000;

  /** An agent that has run for so long is not failing over and over. */
  private static final long LASTING_NS = TimeUnit.SECONDS.toNanos(30);

  /** Makes the agent, on its host's thread. One that is {@link AutoCloseable} is closed at last. */
  interface Maker {
    /** {@code failure} says why the agent before this one ended, and is empty for the first. */
    Agent make(Host host, String failure) throws IOException;
  }

  private final HostConfig config;
  private final Maker maker;
  private final Thread keeper;

  /** Holds the first failure of the present agent. Those that follow from it are dropped. */
  private final BlockingQueue<Throwable> failures = new ArrayBlockingQueue<>(1);

  private volatile boolean hasStarted;
  private volatile @Nullable Agent agent;

  RestartingHost(HostConfig config, Maker maker) {
    this.config = config;
    this.maker = maker;
    // A new thread joins the group of the thread that starts it.
    ThreadGroup threads =
        new ThreadGroup(config.endpoint()) {
          @Override
          public void uncaughtException(Thread thread, Throwable failure) {
            failures.offer(failure);
          }
        };
    keeper = new Thread(threads, this::keep, config.endpoint() + " keeper");
    keeper.setUncaughtExceptionHandler((thread, failure) -> config.onFailure().accept(failure));
    keeper.setDaemon(true);
    keeper.start();
  }

  private void keep() {
    String reason = "";
    long pauseMs = 0;
    try {
      while (true) {
        long startNs = Host.nowNs();
        Throwable failure = runUntilFailure(reason);
        if (!hasStarted) {
          config.onFailure().accept(failure);
          return;
        }
        reason = Failures.reason(failure);
        tell("it has failed, and starts anew: ", failure);
        boolean lasted = Host.nowNs() - startNs > LASTING_NS;
        pauseMs = Math.min(LONGEST_PAUSE_MS, Math.max(FIRST_PAUSE_MS, lasted ? 0 : 2 * pauseMs));
        Thread.sleep(pauseMs);
        failures.clear();
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private Throwable runUntilFailure(String formerFailure) throws InterruptedException {
    Consumer<Throwable> onFailure = failures::offer;
    Host host =
        Host.start(
            new HostConfig(
                config.endpoint(),
                config.identity(),
                config.listen(),
                config.addresses(),
                config.spin(),
                config.alarms(),
                onFailure),
            started -> {
              Agent made = maker.make(started, formerFailure);
              agent = made;
              hasStarted = true;
              return made;
            });
    try {
      return failures.take();
    } finally {
      host.close();
      closeAgent();
    }
  }

  private void closeAgent() {
    Agent ended = agent;
    agent = null;
    try {
      if (ended instanceof AutoCloseable closeable) {
        closeable.close();
      }
    } catch (Exception | Error e) {
      tell("it has failed to close: ", e);
    }
  }

  private void tell(String what, Throwable failure) {
    config.alarms().accept(what + Failures.reason(failure));
    if (Failures.isBug(failure)) {
      failure.printStackTrace(System.err);
    }
  }

  @Override
  public void close() {
    keeper.interrupt();
  }
}
