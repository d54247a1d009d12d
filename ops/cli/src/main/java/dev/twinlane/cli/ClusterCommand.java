package dev.twinlane.cli;

import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What all commands to a running cluster share. */
public abstract class ClusterCommand implements Callable<Integer> {
  @Mixin protected ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the cluster (default: ${DEFAULT-VALUE}).")
  protected int timeoutSeconds;

  public final PrintStream out;

  protected ClusterCommand(PrintStream out, int timeoutSeconds) {
    this.out = out;
    this.timeoutSeconds = timeoutSeconds;
  }

  protected Duration timeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }
}
