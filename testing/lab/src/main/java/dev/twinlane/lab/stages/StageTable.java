package dev.twinlane.lab.stages;

import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.io.CsvCells;
import dev.twinlane.io.LogNodes;
import dev.twinlane.io.Milestone;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.CSVRecord;

/**
 * Writes {@code stages.csv}: each tick-caused order's wait, split at the milestones that its entry
 * passed on the way to the site that sent it. An order whose way was not traced whole, or whose
 * position was used twice across a change of leader, has no row.
 */
public final class StageTable {
  private static final CSVFormat OUT =
      CSVFormat.DEFAULT
          .builder()
          .setRecordSeparator('\n')
          .setHeader(
              ("strategy,position,cause_time_ns,to_leader_ns,to_follower_ns,sync_ns,other_copy_ns,"
                      + "to_worker_ns,replay_ns,to_exchange_ns")
                  .split(","))
          .get();
  private static final CSVFormat IN = CSVFormat.DEFAULT.builder().setHeader().get();

  private final Path traces;
  private final long openNs;
  private final LogNodes logNodes;
  private final Map<String, Deployment> deployments = new HashMap<>();
  private final Map<String, Passages> endpoints = new HashMap<>();

  public StageTable(Path traces, long openNs, LogNodes logNodes, List<Deployment> deployments) {
    this.traces = traces;
    this.openNs = openNs;
    this.logNodes = logNodes;
    deployments.forEach(each -> this.deployments.put(CsvCells.text(each.name()), each));
  }

  /** Reads the orders in a run's directory, if the exchange wrote any, and writes beside them. */
  public void write(Path run) throws IOException {
    Path orders = run.resolve(ExchangeControl.CSV_FILE);
    if (Files.exists(orders)) {
      try (CSVParser in = IN.parse(Files.newBufferedReader(orders));
          CSVPrinter out = OUT.print(run.resolve("stages.csv"), StandardCharsets.UTF_8)) {
        for (CSVRecord order : in) {
          Deployment strategy = deployments.get(order.get("strategy"));
          if (strategy != null && order.get("cause").equals("tick")) {
            writeRow(out, order, strategy);
          }
        }
      }
    }
  }

  private void writeRow(CSVPrinter out, CSVRecord order, Deployment strategy) throws IOException {
    long position = Long.parseLong(order.get("position"));
    long causeNs = Long.parseLong(order.get("cause_time_ns"));
    Site site = Site.valueOf(order.get("site").toUpperCase(Locale.ROOT));
    Passages log = at(logNodes.endpoint(site, strategy.lane()));
    Passages otherLog = at(logNodes.endpoint(site.other(), strategy.lane()));
    Passages worker = at(Names.endpoint(Names.worker(site, strategy.worker()), strategy.lane()));

    long replicatedNs = log.timeNs(Milestone.REPLICATED, position);
    long ledHereNs = log.timeNs(Milestone.SEQUENCED, position);
    long startNs = at(Names.EXCHANGE).fromExchangeTime(openNs + causeNs);
    long[] timesNs = {
      startNs,
      ledHereNs < replicatedNs ? ledHereNs : otherLog.timeNs(Milestone.SEQUENCED, position),
      Math.min(ledHereNs, replicatedNs),
      log.timeNs(Milestone.DURABLE, position),
      log.timeNs(Milestone.COMMITTED, position),
      worker.timeNs(Milestone.STREAMED, position),
      worker.timeNs(Milestone.SENT, position),
      startNs + Long.parseLong(order.get("time_ns")) - causeNs
    };
    long[] stagesNs = new long[timesNs.length - 1];
    Arrays.setAll(stagesNs, i -> timesNs[i + 1] - timesNs[i]);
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
