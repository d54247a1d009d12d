package dev.twinlane.sim;

import dev.twinlane.fakes.World;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What happens in one trial: counted, traced if asked for, and offered to faults to aim at. */
public final class Events {
  /** A point at which a fault is most likely to do harm. */
  public enum Moment {
    ELECTION,
    GRANT,
    FENCE,
    RESTART,
    SYNC,
    PROBE,
    ORDER,
    CANCELLATION,
    MOVE,
    CHANGE,
    DAY,
    NOTE
  }

  /** {@code peer} is the endpoint that a frame is for, or empty. */
  interface Watcher {
    void onMoment(Moment moment, String endpoint, String peer);
  }

  private final World world;
  private final @Nullable PrintStream trace;
  private final Map<String, Long> counts = new HashMap<>();
  private Watcher watcher = (moment, endpoint, peer) -> {};

  Events(World world, @Nullable PrintStream trace) {
    this.world = world;
    this.trace = trace;
  }

  /** Ends the trial. An error, so that it passes through the code under test. */
  public static AssertionError violation(Object... words) {
    return new AssertionError(join(words));
  }

  public long nowNs() {
    return world.nowNs();
  }

  public void count(String event) {
    count(event, 1);
  }

  public void count(String event, long times) {
    if (times > 0) {
      counts.merge(event, times, Long::sum);
    }
  }

  public Map<String, Long> counts() {
    return counts;
  }

  public void trace(String who, Object... words) {
    if (trace != null) {
      // An array prints as its identity, which would differ between two runs of a seed.
      String text = join(words).replaceAll("\\[[IJB]@\\p{XDigit}+", "...");
      trace.printf(Locale.ROOT, "%10.6f %-16s %s%n", world.nowNs() / 1e9, who, text);
    }
  }

  /** Counts and traces. */
  public void log(String who, String event, Object... details) {
    count(event);
    if (trace != null) {
      trace(who, event, join(details));
    }
  }

  void watch(Watcher watcher) {
    this.watcher = watcher;
  }

  public void reach(Moment moment, String endpoint) {
    reach(moment, endpoint, "");
  }

  public void reach(Moment moment, String endpoint, String peer) {
    watcher.onMoment(moment, endpoint, peer);
  }

  private static String join(Object... words) {
    return String.join(" ", Stream.of(words).map(String::valueOf).toList());
  }
}
