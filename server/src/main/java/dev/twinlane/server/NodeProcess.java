package dev.twinlane.server;

import java.nio.file.Path;

/** Runs one node as this process. Start its JVM as {@link NodeJvm} says. */
public final class NodeProcess {
  private NodeProcess() {}

  /** Runs the node and never returns. Any failure prints one line and ends the process. */
  public static void run(Path clusterDirectory, String node, Decorators decorators) {
    throw new UnsupportedOperationException();
  }
}
