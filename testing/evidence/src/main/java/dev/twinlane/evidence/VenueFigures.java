package dev.twinlane.evidence;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How well the lab's FIX venues kept up, from {@code venues.csv}, and what a request cost. */
final class VenueFigures {
  private long messages;
  private long lateMessages;
  private long worstLateNs;
  private long ticksLeftOut;

  private VenueFigures() {}

  /** Call it once the report has the rate of orders and the busy threads. */
  static void writeTo(ObjectNode report, Path directory, Conditions run) throws IOException {
    if (!Files.exists(directory.resolve(MeterTable.VENUES.file))) {
      return;
    }
    VenueFigures all = new VenueFigures();
    MeterTable.VENUES.read(directory, all::add);
    report
        .putObject("fix_venues")
        .put("read_late_share", (double) all.lateMessages / (double) Math.max(1, all.messages))
        .put("read_late_max_us", all.worstLateNs / 1000)
        .put("ticks_left_out", all.ticksLeftOut)
        .put("stopped_by_a_fault", run.faults().stream().anyMatch(f -> f.hits(Names.EXCHANGE)));
    double requests = report.path("orders_per_second").asDouble();
    if (requests > 0 && report.hasNonNull("busy_cores")) {
      ObjectNode costs = report.putObject("cpu_us_per_request");
      for (Site site : Site.values()) {
        double cores = gatewayCores(report, run.gatewayNode(site));
        costs.put(site.label() + "_gateway", micros(cores, requests));
      }
      costs.put("nodes", micros(report.path("busy_cores").asDouble(), requests));
      double venues = report.path("processes").path(Names.EXCHANGE).path("busy_cores").asDouble();
      costs.put("venues", micros(venues, requests));
    }
  }

  /** Each venue counts the whole market's ticks that it has left out. */
  private void add(Row row) {
    messages += row.number("messages");
    lateMessages += row.number("late_messages");
    worstLateNs = Math.max(worstLateNs, row.number("worst_late_ns"));
    ticksLeftOut = Math.max(ticksLeftOut, row.number("ticks_left_out"));
  }

  /** The gateway's agent and its writer are named after its endpoint. */
  private static double gatewayCores(JsonNode report, String node) {
    String endpoint = Names.endpoint(node, Topology.GATEWAY_LOG);
    return report
        .path("processes")
        .path(node)
        .path("busy_threads")
        .propertyStream()
        .filter(thread -> thread.getKey().startsWith(endpoint))
        .mapToDouble(thread -> thread.getValue().asDouble())
        .sum();
  }

  private static double micros(double cores, double requestsPerSecond) {
    return Math.rint(cores * 1e7 / requestsPerSecond) / 10;
  }
}
