package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.SymbolLookup;
import java.io.Flushable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;

/**
 * Every committed report behind a {@link Cursor}, once, and each lane's in log order. It holds no
 * queue: it reads only as fast as its one thread takes the rows.
 */
public final class OrderStream implements AutoCloseable {
  /** A lane may be out of reach for this long before the reader is sent to the other desk. */
  static final long PATIENCE_NS = 2_000_000_000L;

  private static final long LONGEST_WAIT_NS = 20_000_000;

  /** What a stream reads. {@code led} says whether a lane has a leader in reach. */
  record Cluster(int id, List<LiveLane> lanes, SymbolLookup symbols, IntPredicate led) {}

  public final SymbolHistory symbols = new SymbolHistory();

  private final Cluster cluster;
  private final Cursor cursor;
  private final List<LaneStream> lanes = new ArrayList<>();
  private final Runnable onClose;

  OrderStream(Cluster cluster, String after, Filter filter, Runnable onClose) {
    this.cluster = cluster;
    this.onClose = onClose;
    cursor = new Cursor(after, cluster.id, cluster.lanes.size());
    for (Cursor.Place place : cursor.places) {
      lanes.add(new LaneStream(cluster, lanes.size(), place, filter, symbols));
    }
  }

  /**
   * Passes on a bounded number of rows, and returns whether more may be ready at once.
   *
   * @throws BadInputException if the cursor is of no use at any desk
   * @throws IOException if this desk cannot go on for now
   */
  public boolean poll(Selection.Rows rows, long nowNs) throws IOException {
    if (cluster.lanes.size() > lanes.size()) {
      throw new IOException("the cluster has gained lanes; go on from the last cursor");
    }
    for (LaneStream lane : lanes) {
      lane.watch(nowNs);
    }
    boolean busy = false;
    if (hasCursor()) {
      for (LaneStream lane : lanes) {
        busy |= lane.step(rows, nowNs);
      }
    }
    return busy;
  }

  /** Like {@link #poll}, but waits a moment for news if there is none. */
  public void read(Selection.Rows rows, Flushable output) throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("the desk is stopping");
    }
    boolean busy = poll(rows, System.nanoTime());
    output.flush();
    if (!busy) {
      LockSupport.parkNanos(LONGEST_WAIT_NS);
    }
  }

  /** Returns false while a stream that starts {@link Cursor#NOW} has yet to hear from a lane. */
  public boolean hasCursor() {
    return cursor.places.stream().allMatch(place -> place.position > 0);
  }

  /** Returns whether every lane has a log node and a leader in reach. */
  public boolean reachesAll() {
    return lanes.stream().allMatch(LaneStream::isReached);
  }

  /** Returns the place behind the last row, also while that row is being taken. */
  public String cursor() {
    return cursor.text();
  }

  @Override
  public void close() {
    onClose.run();
  }
}
