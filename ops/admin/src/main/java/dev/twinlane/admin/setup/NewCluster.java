package dev.twinlane.admin.setup;

import dev.twinlane.admin.client.Users;
import dev.twinlane.host.Certificates;
import dev.twinlane.io.Names;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes the directory of a cluster that did not exist. */
public final class NewCluster {
  private NewCluster() {}

  /**
   * Writes fresh certificates for every node, desk and operator, and the first user, then the
   * configuration, so that whoever finds the configuration finds everything.
   */
  public static void write(Path directory, ClusterConfig config) throws IOException {
    List<String> names = new ArrayList<>(config.nodes().keySet());
    names.add(Names.OPERATOR);
    names.addAll(config.desks().keySet());
    Certificates.generate(
        directory.resolve(ClusterFiles.CERTIFICATES), config.topology().clusterId(), names);
    Users.create(directory);
    ClusterFiles.writeConfig(directory, config);
  }
}
