package dev.twinlane.state.snapshot;

import static dev.twinlane.state.snapshot.RealSnapshotTest.config;
import static dev.twinlane.state.snapshot.Twins.NORTH;
import static dev.twinlane.state.snapshot.Twins.SOUTH;

import dev.twinlane.host.Certificates;
import dev.twinlane.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Prints what snapshots cost a busy strategy. Arguments: an empty directory, the size in MiB,
 * writes a second, the number of snapshots and, optionally, {@code fetch}.
 */
public final class SnapshotBenchmark {
  private SnapshotBenchmark() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Path root = Path.of(args[0]);
    long bytes = Long.parseLong(args[1]) << 20;
    Certificates.generate(root, 1, List.of(NORTH, SOUTH));
    try (RealWorker north = new RealWorker(root, NORTH, config(SOUTH), bytes, null);
        RealWorker south = new RealWorker(root, SOUTH, config(NORTH), bytes, north.address)) {
      north.run(Long.parseLong(args[2]));
      Thread.sleep(1000);
      System.gc(); // so that no later collection has to copy what start-up left
      Thread.sleep(3000);
      north.takeLongestGap();
      long startNs = System.nanoTime();
      Thread.sleep(10_000);
      report("no snapshot", north, startNs, "");
      for (int i = Integer.parseInt(args[3]); i > 0; i--) {
        snapshot(north);
      }
      if (args.length > 4) {
        startNs = System.nanoTime();
        south.restore().memory().free();
        report("fetch by the twin", north, startNs, "");
        startNs = System.nanoTime();
        south.restore().memory().free();
        report("twin's own restore", north, startNs, "");
      }
    }
  }

  private static void snapshot(RealWorker worker) throws InterruptedException {
    long beforeMib = residentMib();
    long[] peakMib = {beforeMib};
    long startNs = System.nanoTime();
    worker.snapshot(() -> peakMib[0] = Math.max(peakMib[0], residentMib()));
    Thread.sleep(100);
    String memory =
        "; extra MiB: peak " + (peakMib[0] - beforeMib) + ", after " + (residentMib() - beforeMib);
    report("snapshot", worker, startNs, memory);
  }

  private static void report(String what, RealWorker worker, long startNs, String more) {
    Snapshots.Counts counts = worker.ask(owner -> owner.snapshots.counts());
    RealWorker.Gap gap = worker.takeLongestGap();
    System.out.printf(
        "%s: %.1f s, longest gap %d us (CPU %d us); so far: longest stall %d us, %d MiB written%s%n",
        what,
        (System.nanoTime() - startNs) / 1e9,
        gap.clockNs() / 1000,
        gap.cpuNs() / 1000,
        counts.longestStallNs() / 1000,
        counts.bytesWritten() >> 20,
        more);
  }

  private static long residentMib() {
    try {
      String statm = Files.readString(Path.of("/proc/self/statm"));
      return (Long.parseLong(statm.split(" ", -1)[1]) * Disk.BLOCK_BYTES) >> 20;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
