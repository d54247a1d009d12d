package dev.twinlane.admin.client;

import dev.twinlane.admin.setup.NewCluster;
import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.host.Address;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.Json;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The files of a small cluster on loopback. */
public final class TestCluster {
  private TestCluster() {}

  public static ClusterConfig write(Path directory, int clusterId) throws IOException {
    return write(directory, clusterId, List.of());
  }

  static ClusterConfig write(Path directory, int clusterId, List<FixSettings> venues)
      throws IOException {
    Settings usual = Settings.DEFAULTS;
    Settings settings =
        new Settings(
            1000,
            1 << 20,
            1 << 20,
            64 << 20,
            usual.archiveRetentionMs(),
            usual.archiveLimitBytes(),
            usual.snapshotIntervalMs(),
            usual.snapshotBytesPerSecond(),
            Settings.MAX_STREAM_RATE,
            false);
    Topology plain = new Topology(clusterId, 1, Topology.crossedLanes(2), settings);
    Topology topology = venues.isEmpty() ? plain : plain.withGateway();
    Map<String, ClusterConfig.Node> nodes = new TreeMap<>();
    Map<String, ClusterConfig.Endpoint> endpoints = new TreeMap<>();
    for (String node : ClusterConfig.nodeNames(topology)) {
      Path home = directory.resolve(node);
      nodes.put(
          node,
          new ClusterConfig.Node(
              home.resolve("data"), home.resolve("archive"), home.resolve("scratch"), Map.of()));
      for (String endpoint : ClusterConfig.endpointsOf(topology, node)) {
        Address address = Address.loopback(reservePort());
        endpoints.put(endpoint, new ClusterConfig.Endpoint(address, address));
      }
    }
    ExchangeConfig exchange =
        ExchangeConfig.of(
            1, MarketConfig.steady(10, 100), ExchangeConfig.ENDLESS, 0, 0, settings, List.of());
    ClusterConfig config =
        new ClusterConfig(
            ClusterConfig.VERSION,
            topology,
            nodes,
            endpoints,
            venues.isEmpty() ? Json.tree(exchange) : null,
            List.of(),
            Map.of(),
            venues,
            List.of(),
            List.of());
    NewCluster.write(directory, config);
    return config;
  }

  /**
   * Returns a port that is left in TIME_WAIT. A server can still listen on it, but for a minute the
   * system gives it to no test that runs beside this one.
   */
  private static int reservePort() throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket caller = new Socket(free.getInetAddress(), free.getLocalPort())) {
      free.accept().close();
      return caller.getPort();
    }
  }
}
