package dev.twinlane.cli;

import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The option by which a command finds its cluster. */
public final class ClusterOption {
  private static final String VARIABLE = "TWINLANE_CLUSTER";

  @Option(
      names = "--cluster",
      required = true,
      defaultValue = "${env:" + VARIABLE + "}",
      paramLabel = "DIR",
      description =
          "The cluster's directory, or on a node's host the node's directory (default: $"
              + VARIABLE
              + ").")
  public Path directory = Path.of("");

  /**
   * Returns the default directory, for the commands that can also read files. They take it only
   * when given no files, since those may be of another cluster.
   */
  public static Optional<Path> fromEnvironment() {
    return Optional.ofNullable(System.getenv(VARIABLE)).map(Path::of);
  }
}
