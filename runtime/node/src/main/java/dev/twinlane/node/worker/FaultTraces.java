package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.SmallFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/**
 * The stack trace of each faulted strategy. A trace differs between JVMs, so it is no part of the
 * replicated state. It is kept in a file instead, for a replica that resumes behind its fault.
 */
final class FaultTraces {
  private static final String FILE_PREFIX = "fault-";

  private final Environment environment;
  private final Background background;

  /** By strategy: a line with the fault that it belongs to, and then the trace. */
  private final Map<Integer, String> kept = new HashMap<>();

  FaultTraces(Environment environment, Background background) {
    this.environment = environment;
    this.background = background;
  }

  /** Takes note of a replica's fault, if it has a new one. */
  void look(Replica replica) {
    int strategy = replica.strategy();
    String heading = replica.fault() + "\n";
    if (replica.fault().isEmpty() || kept.getOrDefault(strategy, "").startsWith(heading)) {
      return;
    }
    String text = heading + replica.faultTrace();
    kept.put(strategy, text);
    Disk disk = environment.disk();
    background.submit(
        () -> exchange(disk, FILE_PREFIX + strategy, heading, text),
        stored -> kept.replace(strategy, text, stored));
  }

  /** Returns the trace of a replica's present fault, or empty if this worker never saw it. */
  String of(Replica replica) {
    String heading = replica.fault() + "\n";
    String text = kept.getOrDefault(replica.strategy(), "");
    return text.startsWith(heading) ? text.substring(heading.length()) : "";
  }

  /** Stores a text that has a trace. For one that has none, it looks for the stored one. */
  private static String exchange(Disk disk, String file, String heading, String text) {
    try {
      if (!text.equals(heading)) {
        SmallFiles.write(disk, file, text.getBytes(StandardCharsets.UTF_8));
        return text;
      }
      return SmallFiles.read(disk, file)
          .map(bytes -> new String(bytes, StandardCharsets.UTF_8))
          .filter(stored -> stored.startsWith(heading))
          .orElse(text);
    } catch (IOException e) {
      return text; // Trading does not need the file, and a failing disk raises its own alarm.
    }
  }
}
