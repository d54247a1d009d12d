package dev.twinlane.admin.setup;

import dev.twinlane.admin.client.Users;
import dev.twinlane.host.CertificateFiles;
import dev.twinlane.host.Certificates;
import dev.twinlane.host.WholeFiles;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes the operator's directory, and below it one for each node. Only the operator's holds the
 * authority's key, and a node's holds no key but its own. A run that was cut short can be repeated.
 */
public final class Setup {
  private static final String NODES = "nodes";
  private static final String MOUNTS_FILE = "mounts.conf";

  /**
   * What a run did.
   *
   * @param created whether the cluster is new
   * @param issued the names that got a new certificate
   * @param toRestart the nodes that take their new settings only when restarted
   * @param formerHosts of the nodes and desks that have moved
   */
  public record Result(
      ClusterConfig config,
      boolean created,
      List<String> issued,
      List<String> toRestart,
      Map<String, String> formerHosts) {}

  private final Path directory;
  private final Path certificates;

  public Setup(Path directory) {
    this.directory = directory;
    this.certificates = directory.resolve(ClusterFiles.CERTIFICATES);
  }

  /** Returns the directory that a node's host needs. */
  public static Path nodeDirectory(Path directory, String node) {
    return directory.resolve(NODES).resolve(node);
  }

  /**
   * Makes the cluster that a file describes, or brings it up to date with the file.
   *
   * @param renewed names whose certificates are to be revoked and replaced
   * @throws BadInputException before anything is written
   */
  public Result apply(Path file, List<String> renewed, ClusterToml.Markets markets)
      throws IOException {
    ClusterConfig before =
        Files.exists(directory.resolve(ClusterFiles.CONFIG_FILE))
            ? ClusterFiles.read(directory)
            : null;
    int clusterId = before == null ? ClusterFiles.newClusterId() : before.topology().clusterId();
    ClusterToml toml = new ClusterToml(file, clusterId, markets, before);
    renewed.stream().filter(name -> !Names.mayOperate(name)).forEach(toml.config()::node);
    if (before == null) {
      if (Files.exists(directory.resolve(NODES))) {
        throw new BadInputException(
            directory
                + " has "
                + NODES
                + " but no "
                + ClusterFiles.CONFIG_FILE
                + "; copy that back from any node, or choose another directory");
      }
      Certificates authority = Certificates.generate(certificates, clusterId, List.of());
      authority.saveKey(certificates);
      return new Result(toml.config(), true, write(toml.config(), authority), List.of(), Map.of());
    }
    Certificates authority = Certificates.open(certificates, clusterId);
    Changes changes = new Changes(before, toml);
    Set<String> revoked = new TreeSet<>(before.revoked());
    for (List<String> names : List.of(changes.moved(), renewed)) {
      names.stream().filter(this::certified).forEach(name -> revoked.add(serial(name)));
    }
    ClusterConfig config = toml.config().withRevoked(List.copyOf(revoked));
    return new Result(
        config,
        false,
        write(config, authority),
        changes.toRestart(),
        changes.moved().stream().collect(Collectors.toMap(name -> name, before::host)));
  }

  /** The configuration goes first: it alone says which certificates are still to be issued. */
  private List<String> write(ClusterConfig config, Certificates authority) throws IOException {
    ClusterFiles.writeConfig(directory, config);
    List<String> issued = new ArrayList<>();
    if (lacksCertificate(config, Names.OPERATOR)) {
      authority.issue(Names.OPERATOR, certificates, certificates);
      issued.add(Names.OPERATOR);
    }
    if (!Files.exists(directory.resolve(Users.FILE))) {
      Users.create(directory);
    }
    for (String node : config.processes()) {
      Path home = nodeDirectory(directory, node);
      Path own = Files.createDirectories(home.resolve(ClusterFiles.CERTIFICATES));
      if (lacksCertificate(config, node)) {
        List<String> hosts = Names.isDesk(node) ? List.of(config.host(node)) : List.of();
        authority.issue(node, hosts, own, certificates);
        issued.add(node);
      }
      for (String name : List.of(CertificateFiles.AUTHORITY, node)) {
        WholeFiles.replace(
            CertificateFiles.certificateFile(own, name),
            Files.readString(CertificateFiles.certificateFile(certificates, name)),
            "rw-r--r--");
      }
      ClusterFiles.writeConfig(home, config);
      WholeFiles.replace(home.resolve(MOUNTS_FILE), mounts(config, node), "rw-r--r--");
    }
    writeUsers(Users.read(directory));
    return issued;
  }

  /** Returns the systemd drop-in that keeps a node from starting on a bare mount point. */
  private static String mounts(ClusterConfig config, String node) {
    Stream<Path> directories =
        Names.isDesk(node)
            ? Stream.of(config.desk(node).data())
            : Stream.of(config.node(node).data(), config.node(node).archive());
    return directories
        .map(path -> path.toString().replaceAll("[\\\\\"]", "\\\\$0").replace("%", "%%"))
        .map(path -> "RequiresMountsFor=\"" + path + "\"\n")
        .collect(Collectors.joining("", "[Unit]\n", ""));
  }

  /** Replaces the operator's list of users, and the copy in each desk's directory. */
  public void writeUsers(Users users) throws IOException {
    users.write(directory);
    for (Site site : Site.values()) {
      Path home = nodeDirectory(directory, Names.desk(site));
      if (Files.isDirectory(home)) {
        users.write(home);
      }
    }
  }

  private boolean lacksCertificate(ClusterConfig config, String name) {
    return !certified(name) || config.revoked().contains(serial(name));
  }

  private boolean certified(String name) {
    return Files.exists(CertificateFiles.certificateFile(certificates, name));
  }

  private String serial(String name) {
    return CertificateFiles.serial(CertificateFiles.read(certificates, name));
  }
}
