package dev.twinlane.lab.stages;

import dev.twinlane.evidence.Disturbance;
import dev.twinlane.evidence.MeterTable;
import dev.twinlane.lab.child.Meter;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.TableWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes {@code busy.csv} and {@code disturbances.csv}, from what each process noted of itself. */
public final class MeterTables {
  /** How long the queues that a burst leaves are still blamed on it. */
  private static final long AFTER_BURST_NS = 5_000_000;

  private static final Pattern FILE = Pattern.compile("(.+)\\.(meter|pauses-\\d+)");
  private static final Pattern SAFEPOINT =
      Pattern.compile("\\[(\\d+)ns\\] Safepoint \"(\\w+)\".*Total: (\\d+) ns");
  private static final Pattern OF_COLLECTOR = Pattern.compile("Collect|GC|^(G1|Shenandoah|[XZ])");

  private final long openNanoTime;
  private final TableWriter busy;
  private final TableWriter disturbances;

  private MeterTables(long openNanoTime, TableWriter busy, TableWriter disturbances) {
    this.openNanoTime = openNanoTime;
    this.busy = busy;
    this.disturbances = disturbances;
  }

  /** Returns the JVM options that have a process take its notes in {@code traces}. */
  public static List<String> options(Path traces, String process) {
    return List.of(
        "-D" + Meter.FILE + "=" + traces.resolve(process + ".meter"),
        "-Xlog:async",
        "-Xlog:safepoint:file=\"" + traces.resolve(process + ".pauses-%p") + "\":timenanos");
  }

  /** Writes both files into {@code run}. The open's time is that of the monotonic clock. */
  public static void write(
      Path traces, Path run, long openNanoTime, MarketConfig.@Nullable Bursts bursts, long endNs)
      throws IOException {
    try (TableWriter busy = MeterTable.BUSY.writerIn(run);
        TableWriter disturbances = MeterTable.DISTURBANCES.writerIn(run);
        Stream<Path> files = Files.list(traces)) {
      MeterTables tables = new MeterTables(openNanoTime, busy, disturbances);
      for (long atNs = 0; bursts != null && atNs < endNs; atNs += bursts.everyNs()) {
        tables.add(atNs, atNs + bursts.forNs() + AFTER_BURST_NS, Disturbance.BURST, "");
      }
      for (Path file : files.sorted().toList()) {
        Matcher name = FILE.matcher(file.getFileName().toString());
        if (name.matches()) {
          // A process that is killed may leave half a line.
          String text = Files.readString(file);
          Stream<String> lines = text.substring(0, text.lastIndexOf('\n') + 1).lines();
          lines.forEach(
              name.group(2).equals("meter")
                  ? line -> tables.addReading(name.group(1), line)
                  : line -> tables.addPause(name.group(1), line));
        }
      }
    }
  }

  private void addReading(String process, String line) {
    String[] cells = line.split(Meter.SEPARATOR, -1);
    long fromNs = Long.parseLong(cells[0]) - openNanoTime;
    long toNs = Long.parseLong(cells[1]) - openNanoTime;
    if (cells.length == 3) {
      add(fromNs, toNs, Disturbance.valueOf(cells[2]), process);
    } else {
      busy.row(fromNs, toNs, process, cells[2], Long.parseLong(cells[3]));
    }
  }

  private void addPause(String process, String line) {
    Matcher pause = SAFEPOINT.matcher(line);
    if (pause.lookingAt()) {
      long toNs = Long.parseLong(pause.group(1)) - openNanoTime;
      Disturbance kind =
          OF_COLLECTOR.matcher(pause.group(2)).find()
              ? Disturbance.COLLECTION
              : Disturbance.SAFEPOINT;
      add(toNs - Long.parseLong(pause.group(3)), toNs, kind, process);
    }
  }

  private void add(long fromNs, long toNs, Disturbance kind, String process) {
    disturbances.row(fromNs, toNs, Spelling.of(kind), process);
  }
}
