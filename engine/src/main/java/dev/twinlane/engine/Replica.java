package dev.twinlane.engine;

import dev.twinlane.api.Strategy;
import dev.twinlane.state.Memory;
import dev.twinlane.state.Stateful;
import dev.twinlane.wire.Deployment;
import java.util.Map;

/** One strategy's replicated state. */
public final class Replica implements Stateful {
  private Replica() {}

  /** Returns the size of the {@link Memory} that a deployment needs. */
  public static long memoryBytes(Deployment deployment) {
    throw new UnsupportedOperationException();
  }

  /**
   * Starts a strategy at the position of its deployment. Slow; any thread may call it. A strategy
   * that throws gives a replica with a {@link #fault}.
   */
  public static Replica start(Deployment deployment, long position, Strategy code) {
    throw new UnsupportedOperationException();
  }

  /** Continues from a snapshot. */
  public static Replica resume(Deployment deployment, long position, Strategy code, Memory memory) {
    throw new UnsupportedOperationException();
  }

  public Deployment deployment() {
    throw new UnsupportedOperationException();
  }

  @Override
  public int strategy() {
    throw new UnsupportedOperationException();
  }

  /** Returns the position up to which it has seen all that concerns it. */
  @Override
  public long position() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Memory memory() {
    throw new UnsupportedOperationException();
  }

  public long hash() {
    throw new UnsupportedOperationException();
  }

  public Outbox outbox() {
    throw new UnsupportedOperationException();
  }

  /** Returns the position of the last grant replayed, or 0. */
  public long epoch() {
    throw new UnsupportedOperationException();
  }

  /** Returns the highest epoch whose {@code FENCED} report was replayed, or 0. */
  public long fencedEpoch() {
    throw new UnsupportedOperationException();
  }

  /** Returns why the strategy's code gets no more events, or empty. Its outbox still counts. */
  public String fault() {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns how a report contradicted this replica (an unknown epoch or order, or other terms), or
   * empty. Such a replica must emit nothing. Fills are booked all the same.
   */
  public String contradiction() {
    throw new UnsupportedOperationException();
  }

  /** Returns its position in each symbol that it subscribes to. */
  public Map<Integer, Long> positions() {
    throw new UnsupportedOperationException();
  }
}
