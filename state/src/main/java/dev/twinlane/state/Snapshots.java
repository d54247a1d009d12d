package dev.twinlane.state;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One worker's snapshots for one lane: takes them, restores them, fetches them from the twin and
 * serves the twin's fetches. It also checks running hashes against memory. Its owner polls it,
 * between entries.
 */
public final class Snapshots implements Agent {
  /**
   * Settings.
   *
   * @param twin the endpoint of the same worker and lane at the other site
   */
  public record Config(int clusterId, String twin, long intervalNs, long bytesPerSecond) {}

  /**
   * What to restore: the newest sound snapshot from {@code minPosition} to {@code maxPosition}.
   *
   * @param askTwin whether to try the twin if this disk has none
   */
  public record Wanted(
      int strategy, long bytes, long minPosition, long maxPosition, boolean askTwin) {}

  /** A restored snapshot. */
  public record Restored(Memory memory, long position) {}

  /** What the owner hears. */
  public interface Listener {
    /** The positions of a tracked strategy's durable snapshots changed; 0 stands for none. */
    void onHeld(int strategy, long older, long newer);

    /** A strategy's memory no longer matches its running hash. */
    void onDamaged(int strategy);
  }

  public Snapshots(Environment environment, Config config, Listener listener) {}

  /**
   * Restores in the background, and always ends: with nothing if no snapshot fits or the twin does
   * not answer. Snapshots past {@code maxPosition} are deleted, as they may hold diverged state.
   */
  public void restore(Wanted wanted, Consumer<Optional<Restored>> done) {
    throw new UnsupportedOperationException();
  }

  /** Starts to take snapshots of {@code source}, and reports those held. */
  public void track(Stateful source) {
    throw new UnsupportedOperationException();
  }

  /** Stops, abandoning any snapshot under way. The caller may then free the memory. */
  public void untrack(int strategy) {
    throw new UnsupportedOperationException();
  }

  /**
   * Says up to where a strategy's state is trusted. The older snapshot is overwritten only once the
   * newer one is at or below this.
   */
  public void trust(int strategy, long position) {
    throw new UnsupportedOperationException();
  }

  /** Makes a snapshot of every tracked strategy due now. */
  public void takeAll() {
    throw new UnsupportedOperationException();
  }

  /** Returns what has been done since the process started. */
  public Counts counts() {
    throw new UnsupportedOperationException();
  }

  /**
   * Counters.
   *
   * @param pending snapshots that are due or under way
   * @param longestStallNs the longest that snapshot work has held the agent's thread at one time
   */
  public record Counts(
      long taken, long fetched, long bytesWritten, int pending, long longestStallNs) {}

  @Override
  public long poll(long nowNs) {
    throw new UnsupportedOperationException();
  }
}
