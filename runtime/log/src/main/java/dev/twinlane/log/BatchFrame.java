package dev.twinlane.log;

import dev.twinlane.io.Link;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.store.BatchCursor;
import dev.twinlane.log.store.BatchView;
import dev.twinlane.log.store.LogStore;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A reusable frame of consecutive batches, with the state of the log that they come from. */
public final class BatchFrame {
  private static final int TERM = 0;
  private static final int ID = 1;
  private static final int PREVIOUS_POSITION = 2;
  private static final int PREVIOUS_TERM = 3;
  private static final int DURABLE = 4;
  private static final int COMMIT = 5;
  private static final int FLOOR = 6;
  private static final int SOURCE_LAST_TERM = 7;
  private static final int SOURCE_LAST = 8;
  private static final int HEADER_BYTES = Frames.offsetOf(9);

  private final BatchView view = new BatchView();
  private byte[] bytes = new byte[HEADER_BYTES];
  private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
  private int length;
  private int at;
  private long lastPosition;

  /**
   * Takes batches from a cursor, up to position {@code last}, until it has {@code wantedBytes}.
   * Returns false if the first is not loaded yet.
   */
  boolean load(LogStore store, BatchCursor cursor, long last, int wantedBytes) {
    BatchView batch = cursor.peek();
    if (batch == null && cursor.position() <= store.last()) {
      return false;
    }
    begin(store, batch);
    while (batch != null && batch.lastPosition() <= last && batchBytes() < wantedBytes) {
      add(batch);
      cursor.pass(batch);
      batch = cursor.peek();
    }
    return true;
  }

  /** Takes consecutive batches, of which there must be at least one. */
  void load(LogStore store, List<byte[]> batches) {
    begin(store, view.wrap(batches.get(0), 0));
    batches.forEach(batch -> add(view.wrap(batch, 0)));
  }

  private void begin(LogStore store, @Nullable BatchView first) {
    lastPosition = first == null ? store.last() : first.firstPosition() - 1;
    put(PREVIOUS_POSITION, lastPosition);
    put(PREVIOUS_TERM, first == null ? store.lastTerm() : first.previousTerm());
    put(DURABLE, store.durable());
    put(COMMIT, store.commit());
    put(FLOOR, store.floor());
    put(SOURCE_LAST_TERM, store.lastTerm());
    put(SOURCE_LAST, store.last());
    length = HEADER_BYTES;
  }

  private void add(BatchView batch) {
    bytes = batch.copyTo(bytes, length);
    buffer.wrap(bytes);
    length += batch.size();
    lastPosition = batch.lastPosition();
  }

  void send(Link link, int tag, long term, long id) {
    buffer.putByte(0, (byte) tag);
    put(TERM, term);
    put(ID, id);
    link.send(buffer, 0, length);
  }

  /** Copies a frame, and checks all of it before anything acts on any of it. */
  BatchFrame read(DirectBuffer frame, int offset, int frameLength) {
    MalformedException.check(frameLength >= HEADER_BYTES, "a frame of batches is cut short");
    if (bytes.length < frameLength) {
      bytes = new byte[frameLength + frameLength / 2];
      buffer.wrap(bytes);
    }
    frame.getBytes(offset, bytes, 0, frameLength);
    length = frameLength;
    for (int field = ID; field <= SOURCE_LAST; field++) {
      get(field);
    }
    lastPosition = previousPosition();
    long lastTerm = previousTerm();
    for (at = HEADER_BYTES; at < length; at += view.size()) {
      MalformedException.check(
          length - at >= BatchView.HEADER_BYTES
              && view.wrap(bytes, at).plausible()
              && view.size() <= length - at
              && view.checksumHolds(),
          "a batch is damaged");
      MalformedException.check(
          view.firstPosition() == lastPosition + 1 && view.previousTerm() == lastTerm,
          "a batch is out of sequence");
      lastPosition = view.lastPosition();
      lastTerm = view.term();
    }
    MalformedException.check(lastTerm <= term(), "a batch is from a term to come");
    return this;
  }

  public @Nullable BatchView first() {
    at = HEADER_BYTES;
    return next();
  }

  public @Nullable BatchView next() {
    if (at == length) {
      return null;
    }
    at += view.wrap(bytes, at).size();
    return view;
  }

  int batchBytes() {
    return length - HEADER_BYTES;
  }

  public long lastPosition() {
    return lastPosition;
  }

  long term() {
    return Frames.term(buffer, 0);
  }

  /** Returns the leader's attempt, or the pull that this answers. */
  long id() {
    return get(ID);
  }

  public long previousPosition() {
    return get(PREVIOUS_POSITION);
  }

  public long previousTerm() {
    return get(PREVIOUS_TERM);
  }

  long durable() {
    return get(DURABLE);
  }

  long commit() {
    return get(COMMIT);
  }

  long floor() {
    return get(FLOOR);
  }

  /** Returns whether the source's log was better than a store's is now. */
  boolean isAheadOf(LogStore store) {
    return store.isBehind(get(SOURCE_LAST_TERM), get(SOURCE_LAST));
  }

  private long get(int field) {
    return Frames.field(buffer, 0, field);
  }

  private void put(int field, long value) {
    buffer.putLong(Frames.offsetOf(field), value);
  }
}
