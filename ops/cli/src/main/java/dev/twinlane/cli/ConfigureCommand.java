package dev.twinlane.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Users;
import dev.twinlane.admin.setup.ClusterToml;
import dev.twinlane.admin.setup.Setup;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.DeskConfig;
import dev.twinlane.wire.Settings;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes each node's configuration and certificates. */
@Command(
    name = "configure",
    description = {
      "Makes each node's configuration and certificates from a cluster.toml.",
      "Run it again after an edit: it keeps the cluster, and makes what is new."
    })
final class ConfigureCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The cluster.toml.")
  Path file = Path.of("");

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIR",
      description = "The operator's directory. Each node's goes to DIR/nodes/NAME.")
  Path cluster = Path.of("");

  @Option(
      names = "--renew",
      paramLabel = "NAME",
      description = "Revokes the certificate of a node or of the operator, and issues a new one.")
  List<String> renewed = new ArrayList<>();

  private final PrintStream out;

  ConfigureCommand(PrintStream out) {
    this.out = out;
  }

  @Override
  public Integer call() {
    Setup.Result result;
    try {
      result = new Setup(cluster).apply(file, renewed, ConfigureCommand::readMarket);
    } catch (IOException e) {
      throw new BadInputException("--cluster: " + Failures.reason(e));
    }
    ClusterConfig config = result.config();
    out.printf(
        "%s cluster %d in %s.%n",
        result.created() ? "Made" : "Updated", config.topology().clusterId(), cluster);
    for (String node : config.processes()) {
      String address = address(config, node);
      String news = "";
      if (result.formerHosts().containsKey(node)) {
        news =
            "has moved from %s, and has a new certificate: start it on %s"
                .formatted(result.formerHosts().get(node), config.host(node));
      } else if (!result.created() && result.issued().contains(node)) {
        news = "has a new certificate: start it";
      } else if (result.toRestart().contains(node)) {
        news = "has new settings: restart it";
      }
      out.println("  %-16s %-24s %s".formatted(node, address, news).stripTrailing());
    }
    for (FixSettings venue : config.venues()) {
      describe(venue, config.topology().hasListedFeed() && venue.session().pricesFrom().isEmpty());
    }
    if (config.venues().size() > 1 && !result.created()) {
      out.println("If another venue now lists a restricted ticker, restrict that ticker again.");
    }
    out.printf(
        "Copy each %s to its host, and keep the rest of %s to yourself.%n",
        Setup.nodeDirectory(cluster, "NAME"), cluster);
    out.println(
        result.created()
            ? "Start each node there with: twinlane node --cluster DIR NAME"
            : "A running node takes new addresses and revocations from its copy within a second.");
    if (result.created()) {
      out.printf(
          "The desks' first user is %s, whose secret is in %s.%n",
          Users.FIRST, cluster.resolve(Credentials.FILE));
    }
    return 0;
  }

  private void describe(FixSettings venue, boolean hasFeed) {
    String places =
        Stream.of(Site.values())
            .flatMap(site -> venue.addresses(site, Passwords.NONE).stream())
            .distinct()
            .map(Object::toString)
            .collect(Collectors.joining(" and "));
    out.printf(
        "It trades at %s, %s, %s TLS.%n", venue.name(), places, venue.tls() ? "with" : "without");
    if (venue.dataLogins().isEmpty() && !hasFeed) {
      String source = venue.session().pricesFrom();
      out.println(
          source.isEmpty()
              ? "Its symbols have no prices, so the risk limits deny nearly all orders. Give it data_logins, a [feed], or a venue with data."
              : "Its symbols have the prices of the same tickers at " + source + ".");
    }
    List<String> retired = new ArrayList<>(venue.loginsWithRetired());
    retired.removeAll(venue.logins());
    if (!retired.isEmpty()) {
      out.printf(
          "Retired there: %s. Each leaves the status once its orders have ended.%n",
          String.join(", ", retired));
    }
  }

  private static String address(ClusterConfig config, String node) {
    if (Names.isDesk(node)) {
      DeskConfig desk = config.desk(node);
      return desk.url() + (desk.usesTls() ? "" : " on " + desk.host());
    }
    List<String> endpoints = ClusterConfig.endpointsOf(config.topology(), node);
    List<Integer> ports =
        endpoints.stream().map(each -> config.endpoint(each).dial().port()).toList();
    StringBuilder text = new StringBuilder(config.endpoint(endpoints.get(0)).dial().toString());
    for (int i = 1; i < ports.size(); i++) {
      if (ports.get(i) != ports.get(i - 1) + 1) {
        text.append(',').append(ports.get(i));
      } else if (i == ports.size() - 1 || ports.get(i + 1) != ports.get(i) + 1) {
        text.append('-').append(ports.get(i));
      }
    }
    return text.toString();
  }

  private static JsonNode readMarket(
      Path file, boolean closes, Settings settings, @Nullable JsonNode earlier) {
    return ServiceLoader.load(ClusterToml.Markets.class)
        .findFirst()
        .orElseThrow(() -> new BadInputException("nothing on this class path reads a market"))
        .load(file.normalize(), closes, settings, earlier);
  }
}
