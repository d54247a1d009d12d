package dev.twinlane.server;

import dev.twinlane.host.Console;
import dev.twinlane.host.Failures;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;

/**
 * Runs one node as this process. Start its JVM as {@link NodeJvm} says. A node has no orderly
 * shutdown: it is built to be killed at any moment, so stopping it is the same as a crash.
 */
public final class NodeProcess {
  private static final long LAST_WORDS_NS = 3_000_000_000L;

  private final Console console = new Console(System.out);
  private final AtomicBoolean stopping = new AtomicBoolean();

  /** Starts a process's threads. {@code onFailure} takes the part that failed, and why. */
  public interface Starter {
    Closeable start(Console console, BiConsumer<String, Throwable> onFailure) throws IOException;
  }

  private NodeProcess() {}

  /** Takes a cluster's directory and a node's name. */
  public static void main(String[] arguments) {
    run(Path.of(arguments[0]), arguments[1], Decorators.NONE);
  }

  /** Runs the node and never returns. Any failure prints one line and ends the process. */
  public static void run(Path clusterDirectory, String node, Decorators decorators) {
    run(
        node,
        (console, onFailure) ->
            new RunningNode(clusterDirectory, node, decorators, console, onFailure));
  }

  /** Likewise, for whatever {@code starter} starts. */
  public static void run(String node, Starter starter) {
    NodeProcess process = new NodeProcess();
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> process.stop(node, failure));
    Runtime.getRuntime().addShutdownHook(new Thread(process.console::close));
    try (Closeable running = starter.start(process.console, process::stop)) {
      while (true) {
        LockSupport.park(running);
      }
    } catch (IOException | RuntimeException e) {
      process.stop(node, e);
    }
  }

  private void stop(String source, Throwable failure) {
    if (stopping.getAndSet(true)) {
      return;
    }
    int exitCode = Failures.exitCode(failure);
    try {
      // A stalled output must not keep the node's other lanes running.
      new Thread(
              () -> {
                LockSupport.parkNanos(LAST_WORDS_NS);
                Runtime.getRuntime().halt(exitCode);
              })
          .start();
      console.close();
      System.err.println(Console.format(source, "STOPPED", Failures.reason(failure)));
      if (Failures.isBug(failure)) {
        failure.printStackTrace(System.err);
      }
    } finally {
      Runtime.getRuntime().halt(exitCode);
    }
  }
}
