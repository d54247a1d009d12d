package dev.twinlane.lab.stages;

import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.host.DirectoryDisk;
import dev.twinlane.io.CsvCells;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Milestone;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * Writes {@code stages.csv}: each tick-caused order's wait, split at the milestones that its entry
 * passed on the way to the site that sent it, and in the gateway's log. An order whose way was not
 * traced whole, or whose position was used twice across a change of leader, has no row.
 */
public final class StageTable {
  private static final String TO_EMITTER =
      "strategy,position,cause_time_ns,to_leader_ns,to_follower_ns,sync_ns,other_copy_ns,to_worker_ns,replay_ns,";
  private static final String THROUGH_GATEWAY =
      "to_gateway_ns,gateway_follower_ns,gateway_sync_ns,gateway_other_copy_ns,";
  private static final String LAST = "to_exchange_ns";

  private static final CSVFormat IN = CSVFormat.DEFAULT.builder().setHeader().get();

  private final Path traces;
  private final long openNs;
  private final Topology topology;
  private final @Nullable GatewayPositions gateway;
  private final Map<String, Deployment> deployments = new HashMap<>();
  private final Map<String, Passages> endpoints = new HashMap<>();

  /** The nodes must have stopped. */
  public StageTable(Path traces, long openNs, ClusterConfig layout, List<Deployment> deployments)
      throws IOException {
    this.traces = traces;
    this.openNs = openNs;
    topology = layout.topology();
    gateway = topology.hasGateway() ? new GatewayPositions(gatewayDisks(layout)) : null;
    deployments.forEach(each -> this.deployments.put(CsvCells.text(each.name()), each));
  }

  /** Reads the orders in a run's directory, if the exchange wrote any, and writes beside them. */
  public void write(Path run) throws IOException {
    Path orders = run.resolve(ExchangeControl.CSV_FILE);
    if (Files.exists(orders)) {
      String header = TO_EMITTER + (gateway == null ? "" : THROUGH_GATEWAY) + LAST;
      CSVFormat format =
          CSVFormat.DEFAULT.builder().setRecordSeparator('\n').setHeader(header.split(",")).get();
      try (CSVParser in = IN.parse(Files.newBufferedReader(orders));
          CSVPrinter out = format.print(run.resolve("stages.csv"), StandardCharsets.UTF_8)) {
        for (CSVRecord order : in) {
          Deployment strategy = deployments.get(order.get("strategy"));
          if (strategy != null && order.get("cause").equals("tick")) {
            writeRow(out, order, strategy);
          }
        }
      }
    }
  }

  private static List<Disk> gatewayDisks(ClusterConfig layout) throws IOException {
    List<Disk> disks = new ArrayList<>();
    for (Site site : Site.values()) {
      String endpoint = layout.topology().gatewayEndpoint(site);
      disks.add(new DirectoryDisk(layout.dataDirectory(endpoint)));
      disks.add(new DirectoryDisk(layout.archiveDirectory(endpoint)));
    }
    return disks;
  }

  private void writeRow(CSVPrinter out, CSVRecord order, Deployment strategy) throws IOException {
    long position = Long.parseLong(order.get("position"));
    long causeNs = Long.parseLong(order.get("cause_time_ns"));
    Site sender = Site.valueOf(order.get("site").toUpperCase(Locale.ROOT));
    Site emitter = gateway == null ? sender : emitterOf(strategy, position);
    long startNs = at(Names.EXCHANGE).fromExchangeTime(openNs + causeNs);
    LongArrayList timesNs = new LongArrayList();
    timesNs.addLong(startNs);
    throughLog(strategy.lane(), position, emitter, timesNs);
    timesNs.addLong(worker(emitter, strategy).timeNs(Milestone.STREAMED, position));
    timesNs.addLong(worker(emitter, strategy).timeNs(Milestone.SENT, position));
    if (gateway != null) {
      long id = OrderIds.of(position, Integer.parseInt(order.get("ordinal")));
      throughLog(topology.gatewayLog(), gateway.of(strategy.strategy(), id), sender, timesNs);
    }
    timesNs.addLong(startNs + Long.parseLong(order.get("time_ns")) - causeNs);
    long[] stagesNs = new long[timesNs.size() - 1];
    Arrays.setAll(stagesNs, i -> timesNs.getLong(i + 1) - timesNs.getLong(i));
    if (startNs != Passages.UNKNOWN && LongStream.of(stagesNs).allMatch(ns -> ns >= 0)) {
      out.print(order.get("strategy"));
      out.print(position);
      out.print(causeNs);
      for (long ns : stagesNs) {
        out.print(ns);
      }
      out.println();
    }
  }

  /** A FIX venue sees only the site that holds the login. */
  private Site emitterOf(Deployment strategy, long position) {
    long sentNs = worker(strategy.home(), strategy).timeNs(Milestone.SENT, position);
    return sentNs == Passages.UNKNOWN ? strategy.home().other() : strategy.home();
  }

  /**
   * Adds when an entry was sequenced, reached a site, was synced there, and was committed there.
   */
  private void throughLog(int log, long position, Site site, LongArrayList timesNs) {
    Passages here = at(topology.logNodes().endpoint(site, log));
    Passages there = at(topology.logNodes().endpoint(site.other(), log));
    long replicatedNs = here.timeNs(Milestone.REPLICATED, position);
    long ledHereNs = here.timeNs(Milestone.SEQUENCED, position);
    timesNs.addLong(
        ledHereNs < replicatedNs ? ledHereNs : there.timeNs(Milestone.SEQUENCED, position));
    timesNs.addLong(Math.min(ledHereNs, replicatedNs));
    timesNs.addLong(here.timeNs(Milestone.DURABLE, position));
    timesNs.addLong(here.timeNs(Milestone.COMMITTED, position));
  }

  private Passages worker(Site site, Deployment strategy) {
    return at(Names.endpoint(Names.worker(site, strategy.worker()), strategy.lane()));
  }

  private Passages at(String endpoint) {
    return endpoints.computeIfAbsent(
        endpoint,
        key -> {
          try {
            return new Passages(traces, key);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
