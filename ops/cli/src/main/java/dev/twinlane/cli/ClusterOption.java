package dev.twinlane.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option by which a command finds its cluster. */
public final class ClusterOption {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's directory: the operator's, or on a node's host that node's.")
  public Path directory = Path.of("");
}
