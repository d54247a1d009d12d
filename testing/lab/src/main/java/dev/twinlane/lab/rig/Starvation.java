package dev.twinlane.lab.rig;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Finds the processes that this machine keeps waiting for a core. Linux counts for each thread how
 * long it could have run and did not. A thread that sleeps, blocks or is stopped counts nothing, so
 * a cluster that stalls by itself is not starved.
 */
public final class Starvation {
  /** Any machine's scheduler takes this much between two looks. */
  private static final long NOTICED_NS = 10_000_000;

  /** How the names begin of the threads for which no order and no status waits. */
  private static final Pattern BYSTANDER =
      Pattern.compile(
          "C[12] Compiler|Sweeper|Service Thread|Monitor Defl|VM Periodic|Notification|Finalizer"
              + "|Reference Hand|(Common-|JNA )?Cleaner|console|addresses|hash-log|trace|meter|AsyncLog");

  private final Path proc;
  private Map<Path, Long> waitedNs = Map.of();

  public Starvation(Path proc) {
    this.proc = proc;
  }

  /** Takes processes by name, and returns each one's longest wait since the last call, if any. */
  public Map<String, Long> among(Map<String, Long> pids) {
    Map<Path, Long> now = new HashMap<>();
    Map<String, Long> starved = new TreeMap<>();
    pids.forEach(
        (name, pid) ->
            waitsOf(pid)
                .forEach(
                    (thread, totalNs) -> {
                      now.put(thread, totalNs);
                      long sinceNs = totalNs - waitedNs.getOrDefault(thread, totalNs);
                      if (sinceNs >= NOTICED_NS) {
                        starved.merge(name, sinceNs, Math::max);
                      }
                    }));
    waitedNs = now;
    return starved;
  }

  private Map<Path, Long> waitsOf(long pid) {
    Map<Path, Long> waits = new HashMap<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(proc.resolve(pid + "/task"))) {
      threads.forEach(thread -> read(thread, waits));
    } catch (IOException | DirectoryIteratorException ended) {
      // What is not measured excuses nothing.
    }
    return waits;
  }

  private static void read(Path thread, Map<Path, Long> waits) {
    try {
      if (!BYSTANDER.matcher(Files.readString(thread.resolve("comm"))).lookingAt()) {
        String[] runWaitTurns = Files.readString(thread.resolve("schedstat")).split(" ", -1);
        waits.put(thread, Long.parseLong(runWaitTurns[1]));
      }
    } catch (IOException endedOrUncounted) {
      // Likewise.
    }
  }
}
