package dev.twinlane.bench;

import dev.twinlane.bench.floor.FloorHosts;
import dev.twinlane.bench.floor.FloorRun;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Where {@code bench floor} runs, and with which sites. */
final class FloorOptions {
  @Option(
      names = "--host",
      paramLabel = "NODE=HOST",
      split = ",",
      description = "Each node's machine, if there are several.")
  Map<String, String> hosts = new LinkedHashMap<>();

  @Option(
      names = "--as",
      paramLabel = "NODE",
      split = ",",
      description = "The nodes that this machine plays.")
  List<String> here = new ArrayList<>();

  @Option(names = "--port", paramLabel = "N", description = "The first port (default 7600).")
  int port = 7600;

  @Option(names = "--down", paramLabel = "SITE", description = "Leaves a site out.")
  String down = "";

  FloorRun of(Scenario scenario) {
    Site site = Stream.of(Site.values()).filter(s -> s.label().equals(down)).findAny().orElse(null);
    if (site == null && !down.isEmpty()) {
      throw new BadInputException("--down: " + down + " is neither north nor south");
    }
    return new FloorRun(scenario, new FloorHosts(hosts, here, port), site);
  }
}
