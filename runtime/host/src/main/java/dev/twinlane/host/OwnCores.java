package dev.twinlane.host;

import dev.twinlane.io.BadInputException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The cores that some of this process's threads have to themselves, as its command line says. The
 * rest, the compilers and the collector among them, stay off those cores.
 */
public final class OwnCores {
  private static final String PROPERTY = "twinlane.cores";
  private static final Map<String, Integer> BY_THREAD =
      Stream.of(System.getProperty(PROPERTY, "").split(",", -1))
          .filter(pair -> !pair.isEmpty())
          .map(pair -> pair.split("=", -1))
          .collect(Collectors.toMap(pair -> pair[0], pair -> Integer.valueOf(pair[1])));
  private static final BitSet SHARED = clearOwnCores();

  private OwnCores() {}

  /** Returns the JVM option that gives threads, by name, their cores. */
  public static String option(Map<String, Integer> coreByThread) {
    return coreByThread.entrySet().stream()
        .map(entry -> entry.getKey() + "=" + entry.getValue())
        .collect(Collectors.joining(",", "-D" + PROPERTY + "=", ""));
  }

  /** Like {@link #option(Map)}, for an operator's list. Throws {@link BadInputException}. */
  public static String option(List<String> threads, List<Integer> cores) {
    if (cores.size() != threads.size() || Set.copyOf(cores).size() < cores.size()) {
      throw new BadInputException(
          "name a different core for each of " + String.join(", ", threads));
    }
    BitSet allowed = Affinity.ofThisThread();
    Map<String, Integer> coreByThread = new TreeMap<>();
    for (int core : cores) {
      if (core < 0 || !allowed.get(core)) {
        throw new BadInputException("core " + core + " is not among this process's: " + allowed);
      }
      coreByThread.put(threads.get(coreByThread.size()), core);
    }
    if (allowed.cardinality() == cores.size()) {
      throw new BadInputException("leave a core for the node's other threads");
    }
    return option(coreByThread);
  }

  /** Returns whether a thread of this name has a core to itself. */
  public static boolean has(String thread) {
    return BY_THREAD.containsKey(thread);
  }

  /** Returns how many cores the process's other threads share, within its container's limit. */
  static int shared() {
    int available = Runtime.getRuntime().availableProcessors();
    return SHARED.isEmpty() ? available : Math.min(available, SHARED.cardinality());
  }

  /** Moves the calling thread to the core of the thread named, or off all owned cores. */
  public static void moveTo(String thread) {
    Integer core = BY_THREAD.get(thread);
    if (core != null) {
      BitSet only = new BitSet();
      only.set(core);
      Affinity.confineThisThread(only);
    } else if (!SHARED.isEmpty()) {
      Affinity.confineThisThread(SHARED);
    }
  }

  /** Moves the calling thread off the core that it has inherited from its maker. */
  public static void leave() {
    moveTo("");
  }

  private static BitSet clearOwnCores() {
    BitSet shared = BY_THREAD.isEmpty() ? new BitSet() : Affinity.ofThisThread();
    BY_THREAD.values().forEach(shared::clear);
    if (!shared.isEmpty()) {
      Affinity.confineProcess(shared);
    }
    return shared;
  }
}
