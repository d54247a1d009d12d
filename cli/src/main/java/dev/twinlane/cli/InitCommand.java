package dev.twinlane.cli;

import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.host.Address;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Writes a new cluster's configuration and certificates. */
@Command(
    name = "init",
    sortOptions = false,
    description = "Writes a new cluster's configuration and certificates.")
final class InitCommand implements Callable<Integer> {
  private static final int MAX_WORKERS = 1000;

  @Option(names = "--cluster", required = true, paramLabel = "DIR", description = "Where they go.")
  Path cluster = Path.of("");

  @Option(
      names = "--north",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description =
          "North's log node, then its workers' hosts, used in turn. A single host runs them all.")
  List<String> north = new ArrayList<>();

  @Option(
      names = "--south",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "The same for South.")
  List<String> south = new ArrayList<>();

  @Option(
      names = "--witness",
      required = true,
      paramLabel = "HOST",
      description = "The witness's host.")
  String witness = "";

  @Option(
      names = "--exchange",
      required = true,
      paramLabel = "HOST",
      description = "The exchange's host.")
  String exchange = "";

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "Each node keeps its data in DIR/<node> on its host.")
  Path data = Path.of("");

  @Option(
      names = "--archive",
      required = true,
      paramLabel = "DIR",
      description = "The same for the archive, which should be on other storage.")
  Path archive = Path.of("");

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Workers a site (default: one for each worker's host).")
  @Nullable Integer workers;

  @Option(names = "--lanes", paramLabel = "N", description = "Lanes (default: ${DEFAULT-VALUE}).")
  int lanes = 2;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of the consecutive ports (default: ${DEFAULT-VALUE}).")
  int basePort = 7400;

  @Option(
      names = "--market",
      paramLabel = "FILE",
      description = "A scenario whose market the simulated exchange plays.")
  @Nullable Path market;

  @Option(
      names = "--closes",
      description = "Closes that market after the scenario's duration (default: never).")
  boolean closes;

  @Option(
      names = "--failure-timeout-ms",
      paramLabel = "N",
      description = "How long a silent peer is trusted (default: ${DEFAULT-VALUE}).")
  long failureTimeoutMs = Settings.DEFAULTS.failureTimeoutMs();

  private final PrintStream out;

  InitCommand(PrintStream out) {
    this.out = out;
  }

  @Override
  public Integer call() throws IOException {
    if (Files.exists(cluster.resolve(ClusterFiles.CONFIG_FILE))) {
      throw new BadInputException(cluster + " already holds a cluster; choose another directory");
    }
    ClusterConfig config = config();
    try {
      ClusterFiles.write(cluster, config);
    } catch (IOException e) {
      throw new BadInputException("--cluster: " + Failures.reason(e));
    }
    out.println("Wrote cluster " + config.topology().clusterId() + " to " + cluster + ".");
    for (String node : ClusterConfig.nodeNames(config.topology())) {
      String addresses =
          ClusterConfig.endpointsOf(config.topology(), node).stream()
              .map(endpoint -> config.endpoint(endpoint).dial().toString())
              .collect(Collectors.joining(" "));
      out.printf("  %-16s %s%n", node, addresses);
    }
    out.println(
        "Each host needs cluster.json, certificates/ca.crt, and its own nodes' .crt and .key files.");
    out.println("Start each node there with: twinlane node --cluster DIR NAME");
    return 0;
  }

  private ClusterConfig config() {
    if (closes && market == null) {
      throw new BadInputException("--closes needs --market");
    }
    int hosted = Math.max(1, Math.max(north.size(), south.size()) - 1);
    int workersPerSite = workers == null ? hosted : workers;
    Ranges.check("--workers", workersPerSite, hosted, MAX_WORKERS);
    Ranges.check("--lanes", lanes, 1, OrderIds.MAX_LANES);
    Ranges.check("--base-port", basePort, 1, 65_536 - 2 - 2L * lanes * (workersPerSite + 1));
    Topology topology =
        new Topology(
            ClusterFiles.newClusterId(),
            workersPerSite,
            Topology.crossedLanes(lanes),
            Settings.DEFAULTS.withFailureTimeoutMs(failureTimeoutMs));
    Map<String, ClusterConfig.Node> nodes = new TreeMap<>();
    Map<String, ClusterConfig.Endpoint> endpoints = new TreeMap<>();
    for (String node : ClusterConfig.nodeNames(topology)) {
      nodes.put(node, ClusterConfig.Node.under(data, archive, topology.clusterId(), node));
      for (String endpoint : ClusterConfig.endpointsOf(topology, node)) {
        Address address = new Address(hostOf(node), basePort + endpoints.size());
        endpoints.put(endpoint, new ClusterConfig.Endpoint(address, address));
      }
    }
    ExchangeConfig simulated =
        market == null ? null : simulatedExchange(market, topology.settings());
    return new ClusterConfig(ClusterConfig.VERSION, topology, nodes, endpoints, simulated);
  }

  private String hostOf(String node) {
    Site site = Names.siteOf(node).orElse(null);
    if (site == null) {
      return node.equals(Names.WITNESS) ? witness : exchange;
    }
    List<String> hosts = site == Site.NORTH ? north : south;
    if (hosts.isEmpty()) {
      throw new BadInputException("--" + site.label() + ": no host is named");
    }
    int worker = Names.workerOf(node);
    return hosts
        .get(worker == 0 || hosts.size() == 1 ? 0 : 1 + (worker - 1) % (hosts.size() - 1))
        .strip();
  }

  private ExchangeConfig simulatedExchange(Path file, Settings settings) {
    Scenario scenario = Scenario.load(file.toAbsolutePath());
    Scenario.Venue venue = scenario.venue();
    return ExchangeConfig.of(
        scenario.seed(),
        venue.market(),
        closes ? scenario.durationNs() : ExchangeConfig.ENDLESS,
        venue.reportDelayNs(),
        venue.rejectRatio(),
        settings,
        List.of());
  }
}
