package dev.twinlane.state;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.MutableDirectBuffer;

/**
 * A memory as it was at one instant, for a background thread to read from front to back while the
 * memory's own thread goes on writing. Neither waits for the other.
 *
 * <p>Before the first write to a line that the reader has not passed, the writer saves the line.
 * The reader copies a chunk of live memory and then lays the chunk's saved lines over the copy. A
 * line is published before it is overwritten, so a copy that caught any new byte is always patched.
 *
 * <p>Only the part of the room for saved lines that is used becomes resident. If that room runs
 * out, the writer goes on and the view is {@linkplain #overflowed spoiled}.
 */
public final class FrozenView {
  public static final int CHUNK_BYTES = 1 << 20;
  static final int LINE_BYTES = 64;

  /** A saved line follows a word that holds its chunk's previous entry and its own place. */
  private static final int ENTRY_BYTES = Long.BYTES + LINE_BYTES;

  /** Lasts a busy writer for seconds, in case the reader has to wait for its disk. */
  private static final int RESIDENT_AHEAD_BYTES = 32 << 20;

  private final Lines live;
  private final long bytes;
  private final long bitmapBytes;
  private final long capacityBytes;

  /** One bit for each line, set once it is saved; then the entries. */
  private final Block saved;

  /** For each chunk, where its newest entry starts, or 0. */
  private final AtomicLongArray newest;

  // The writer's.
  private long endOfEntries;
  private long passedBytes;
  private boolean overflowed;

  // The reader's.
  private long residentBytes;

  /** Prepares a view, on the reader's thread. The caller keeps {@code live} allocated. */
  public FrozenView(Lines live, long bytes, long mostSavedBytes) {
    long lines = (bytes + LINE_BYTES - 1) / LINE_BYTES;
    this.live = live;
    this.bytes = bytes;
    bitmapBytes = (lines / Long.SIZE + 1) * Long.BYTES;
    capacityBytes = bitmapBytes + Math.min(lines, mostSavedBytes / ENTRY_BYTES) * ENTRY_BYTES;
    saved = new Block(capacityBytes, bitmapBytes, bytes);
    newest = new AtomicLongArray((int) (bytes / CHUNK_BYTES + 1));
    endOfEntries = bitmapBytes;
    residentBytes = bitmapBytes;
    makeRoom(0);
    // The first use of an access mode links it, which takes too long for the writer's thread.
    newest.setRelease(0, newest.getPlain(0));
  }

  /** The writer calls this before it changes the word at {@code offset}. */
  void beforeWrite(long offset) {
    if (offset < passedBytes) {
      return;
    }
    long line = offset / LINE_BYTES;
    long bitsAt = line / Long.SIZE * Long.BYTES;
    long bits = saved.get(bitsAt);
    if ((bits & (1L << line)) == 0) {
      // In this order, so that a stack overflow cannot leave a line marked but not saved.
      save(line * LINE_BYTES);
      saved.put(bitsAt, bits | (1L << line));
    }
  }

  private void save(long lineOffset) {
    int chunk = (int) (lineOffset / CHUNK_BYTES);
    long entry = endOfEntries;
    if (entry == capacityBytes) {
      overflowed = true;
      return;
    }
    saved.put(entry, newest.getPlain(chunk) * CHUNK_BYTES + lineOffset % CHUNK_BYTES);
    for (int at = 0; at < LINE_BYTES; at += Long.BYTES) {
      saved.put(entry + Long.BYTES + at, live.get(lineOffset + at));
    }
    newest.setRelease(chunk, entry);
    endOfEntries += ENTRY_BYTES;
    VarHandle.storeStoreFence();
  }

  /** Tells the writer that the reader has finished with everything before {@code offset}. */
  public void passed(long offset) {
    passedBytes = offset;
  }

  /** Tells the writer how much it has saved. */
  public long savedBytes() {
    return endOfEntries - bitmapBytes;
  }

  /** Tells the writer whether it has changed a line that there was no room to save. */
  public boolean overflowed() {
    return overflowed;
  }

  /** Has the reader take the page faults for the lines that the writer will save next. */
  public void makeRoom(long savedBytes) {
    long aheadBytes = Math.min(RESIDENT_AHEAD_BYTES, bytes / 16) & -Long.BYTES;
    long end = Math.min(capacityBytes, bitmapBytes + savedBytes + aheadBytes);
    if (end > residentBytes) {
      saved.touch(residentBytes, end - residentBytes);
      residentBytes = end;
    }
  }

  /** Has the reader copy the chunk at {@code offset}, in whole blocks. */
  public void read(long offset, MutableDirectBuffer into) {
    live.copyTo(offset, into, (int) Math.min(CHUNK_BYTES, bytes - offset));
    VarHandle.fullFence();
    long entry = newest.getAcquire((int) (offset / CHUNK_BYTES));
    while (entry != 0) {
      long link = saved.get(entry);
      for (int at = 0; at < LINE_BYTES; at += Long.BYTES) {
        into.putLong((int) (link % CHUNK_BYTES) + at, saved.get(entry + Long.BYTES + at));
      }
      entry = link / CHUNK_BYTES;
    }
  }

  /** Has the reader free the view, once the writer has let go of it. */
  public void close() {
    saved.release();
  }
}
