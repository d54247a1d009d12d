package dev.twinlane.server;

import dev.twinlane.wire.OrderIds;
import java.io.IOException;
import java.nio.file.Path;

/** The files of a cluster's directory: {@code cluster.json} and {@code certificates/}. */
public final class ClusterFiles {
  private ClusterFiles() {}

  /** Draws the id of a new cluster. */
  public static int newClusterId() {
    return new java.security.SecureRandom().nextInt(OrderIds.CLUSTER_IDS);
  }

  /** Writes the configuration, and fresh certificates for every node and the operator. */
  public static void write(Path directory, ClusterConfig config) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Reads the configuration, or throws {@link BadInputException}. */
  public static ClusterConfig read(Path directory) {
    throw new UnsupportedOperationException();
  }
}
