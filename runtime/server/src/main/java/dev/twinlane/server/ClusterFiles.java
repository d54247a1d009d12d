package dev.twinlane.server;

import dev.twinlane.host.CertificateFiles;
import dev.twinlane.host.Certificates;
import dev.twinlane.host.Identity;
import dev.twinlane.host.WholeFiles;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.OrderIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;

/** The files of a cluster's directory: {@code cluster.json} and {@code certificates/}. */
public final class ClusterFiles {
  public static final String CONFIG_FILE = "cluster.json";
  public static final String CERTIFICATES = "certificates";

  private ClusterFiles() {}

  /** Draws the id of a new cluster. */
  public static int newClusterId() {
    return new SecureRandom().nextInt(OrderIds.CLUSTER_IDS);
  }

  /** Replaces the configuration in one step. */
  public static void writeConfig(Path directory, ClusterConfig config) throws IOException {
    WholeFiles.replace(directory.resolve(CONFIG_FILE), Json.write(config), "rw-r--r--");
  }

  /** Reads the configuration, or throws {@link BadInputException}. */
  public static ClusterConfig read(Path directory) {
    Path file = directory.resolve(CONFIG_FILE);
    if (!Files.exists(file)) {
      throw new BadInputException(
          directory + " is not a cluster's directory: it has no " + CONFIG_FILE);
    }
    return Json.read(file, ClusterConfig.class);
  }

  /**
   * Returns whether a name's key can be read. Unlike {@link Certificates}, it loads no
   * cryptography.
   */
  public static boolean hasKey(Path directory, String name) {
    return Files.isReadable(directory.resolve(CERTIFICATES).resolve(name + ".key"));
  }

  /** Reads one name's credentials, or throws {@link BadInputException}. */
  public static Identity identity(Path directory, ClusterConfig config, String name) {
    Path certificates = directory.resolve(CERTIFICATES);
    Identity identity = new Identity(certificates, config.topology().clusterId(), name);
    if (config
        .revoked()
        .contains(CertificateFiles.serial(CertificateFiles.read(certificates, name)))) {
      throw new BadInputException(
          CertificateFiles.certificateFile(certificates, name) + ": it is revoked");
    }
    identity.revoke(config.revoked());
    return identity;
  }
}
