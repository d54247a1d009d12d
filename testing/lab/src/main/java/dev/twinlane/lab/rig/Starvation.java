package dev.twinlane.lab.rig;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the processes that this machine keeps waiting for a core. Linux counts for each thread how
 * long it could have run and did not. A thread that sleeps, blocks or is stopped counts nothing, so
 * a cluster that stalls by itself is not starved.
 */
public final class Starvation {
  /** A thread starves if it waits for half the time between two looks, or for this long. */
  private static final long LONGEST_WAIT_NS = 200_000_000;

  private final Path proc;
  private Map<Path, Long> waitedNs = Map.of();
  private long lookedNs;

  public Starvation(Path proc) {
    this.proc = proc;
  }

  /** Takes processes by name, and returns those that starved since the last call. */
  public List<String> among(Map<String, Long> pids, long nowNs) {
    long limitNs = Math.min((nowNs - lookedNs) / 2, LONGEST_WAIT_NS);
    Map<Path, Long> now = new HashMap<>();
    List<String> starved = new ArrayList<>();
    pids.forEach(
        (name, pid) -> {
          Map<Path, Long> threads = waitsOf(pid);
          now.putAll(threads);
          if (threads.entrySet().stream()
              .anyMatch(
                  t -> t.getValue() - waitedNs.getOrDefault(t.getKey(), t.getValue()) > limitNs)) {
            starved.add(name);
          }
        });
    waitedNs = now;
    lookedNs = nowNs;
    return starved;
  }

  private Map<Path, Long> waitsOf(long pid) {
    Map<Path, Long> waits = new HashMap<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(proc.resolve(pid + "/task"))) {
      for (Path thread : threads) {
        String[] runWaitTurns = Files.readString(thread.resolve("schedstat")).split(" ", -1);
        waits.put(thread, Long.parseLong(runWaitTurns[1]));
      }
    } catch (IOException endedOrUncounted) {
      // What is not measured excuses nothing.
    }
    return waits;
  }
}
