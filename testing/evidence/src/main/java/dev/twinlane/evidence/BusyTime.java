package dev.twinlane.evidence;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.io.Names;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** One process's CPU time without spinning, from {@code busy.csv}. */
final class BusyTime {
  private final Map<String, Long> inWindowNsByThread = new TreeMap<>();
  private final Set<Span> readings = new HashSet<>();
  private long totalNs;

  /** Returns whether a process stands in for the outside world, and so is not the product's. */
  static boolean isOfLab(String process) {
    return process.equals(Names.EXCHANGE) || process.equals(HealthLog.SHAPER);
  }

  static void writeTo(ObjectNode report, Path directory, Span window) throws IOException {
    Map<String, BusyTime> byProcess = new TreeMap<>();
    MeterTable.BUSY.read(
        directory,
        row ->
            byProcess.computeIfAbsent(row.text("process"), any -> new BusyTime()).add(row, window));
    double productCores = 0;
    for (Map.Entry<String, BusyTime> process : byProcess.entrySet()) {
      if (report.path("processes").get(process.getKey()) instanceof ObjectNode usage) {
        double cores = process.getValue().describe(usage);
        productCores += isOfLab(process.getKey()) ? 0 : cores;
      }
    }
    report.put("busy_cores", productCores > 0 ? Double.valueOf(rounded(productCores)) : null);
  }

  private void add(Row row, Span window) {
    Span reading = new Span(row.number("from_ns"), row.number("to_ns"));
    long busyNs = row.number("busy_ns");
    totalNs += busyNs;
    if (window.contains(reading.fromNs()) && window.contains(reading.toNs())) {
      readings.add(reading);
      inWindowNsByThread.merge(row.text("thread"), busyNs, Long::sum);
    }
  }

  /** Returns the busy cores. */
  private double describe(ObjectNode usage) {
    usage.put("busy_cpu_seconds", rounded((double) totalNs / 1e9));
    double coveredNs = (double) readings.stream().mapToLong(r -> r.toNs() - r.fromNs()).sum();
    if (coveredNs <= 0) {
      return 0;
    }
    double cores = inWindowNsByThread.values().stream().mapToDouble(ns -> ns / coveredNs).sum();
    ObjectNode threads = usage.put("busy_cores", rounded(cores)).putObject("busy_threads");
    inWindowNsByThread.forEach((thread, ns) -> threads.put(thread, rounded(ns / coveredNs)));
    return cores;
  }

  private static double rounded(double value) {
    return Math.rint(value * 1000) / 1000;
  }
}
