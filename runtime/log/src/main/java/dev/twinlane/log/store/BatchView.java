package dev.twinlane.log.store;

import dev.twinlane.log.Batch;
import dev.twinlane.log.ReplicatedLog;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The layout of a batch, which is the same in memory and on both sites' disks.
 *
 * <p>Besides its own place, a batch names the term before it, so that it proves which log it
 * continues, and the leader's commit position and floor, so that a restart finds both without their
 * ever being written apart.
 */
public final class BatchView implements Batch {
  public static final long MAX_TERM = Integer.MAX_VALUE;
  public static final long MAX_POSITION = 1L << 62;

  private static final int CHECKSUM = 0;
  private static final int LENGTH = 4;
  private static final int FIRST = 8;
  private static final int FLOOR = 16;
  private static final int TERM = 24;
  private static final int PREVIOUS_TERM = 28;
  private static final int COUNT = 32;
  private static final int COMMIT_LAG = 36;
  private static final int LAG_UNKNOWN = -1;

  /** A bit of the floor that no position has. */
  private static final long PACKED = MAX_POSITION;

  private final CRC32C crc = new CRC32C();
  private byte[] bytes = new byte[0];
  private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
  private int start;

  public BatchView wrap(byte[] array, int at) {
    if (array != bytes) {
      bytes = array;
      buffer.wrap(array);
    }
    start = at;
    return this;
  }

  /** Starts a batch here. {@link #seal} completes it. */
  public BatchView place(long firstPosition, int entryCount, long term, long previousTerm) {
    buffer.putLong(start + FIRST, firstPosition);
    buffer.putInt(start + COUNT, entryCount);
    buffer.putInt(start + TERM, Math.toIntExact(term));
    buffer.putInt(start + PREVIOUS_TERM, Math.toIntExact(previousTerm));
    return this;
  }

  public BatchView seal(long commit, long floor, DirectBuffer payload, int offset, int length) {
    return seal(commit, floor, false, payload, offset, length);
  }

  public BatchView seal(
      long commit, long floor, boolean packed, DirectBuffer payload, int offset, int length) {
    long lag = firstPosition() - 1 - commit;
    buffer.putInt(start + COMMIT_LAG, lag > Integer.MAX_VALUE ? LAG_UNKNOWN : (int) lag);
    buffer.putLong(start + FLOOR, packed ? floor | PACKED : floor);
    buffer.putInt(start + LENGTH, length);
    buffer.putBytes(offset(), payload, offset, length);
    buffer.putInt(start + CHECKSUM, checksum());
    return this;
  }

  /** Returns whether the header could be a batch's. Only then may {@link #size} be trusted. */
  public boolean plausible() {
    return term() > 0
        && length() >= 0
        && length() <= ReplicatedLog.MAX_PAYLOAD_BYTES
        && firstPosition() > 0
        && firstPosition() < MAX_POSITION
        && buffer.getInt(start + COUNT) > 0
        && previousTerm() >= 0
        && previousTerm() <= term();
  }

  /** Returns how far a search may move on from a header that is not {@link #plausible}. */
  int searchStep() {
    // Eight zeros rule out every header whose term would lie among them.
    return buffer.getLong(start + TERM) == 0 ? Long.BYTES - Integer.BYTES + 1 : 1;
  }

  public boolean checksumHolds() {
    return storedChecksum() == checksum();
  }

  public int storedChecksum() {
    return buffer.getInt(start + CHECKSUM);
  }

  private int checksum() {
    crc.reset();
    crc.update(bytes, start + LENGTH, size() - LENGTH);
    return (int) crc.getValue();
  }

  public int size() {
    return HEADER_BYTES + length();
  }

  public long term() {
    return buffer.getInt(start + TERM);
  }

  public long previousTerm() {
    return buffer.getInt(start + PREVIOUS_TERM);
  }

  /** Returns a position up to which the log before this batch is committed. */
  public long commit() {
    int lag = buffer.getInt(start + COMMIT_LAG);
    return lag < 0 ? 0 : firstPosition() - 1 - lag;
  }

  public long floor() {
    return buffer.getLong(start + FLOOR) & ~PACKED;
  }

  @Override
  public boolean packed() {
    return (buffer.getLong(start + FLOOR) & PACKED) != 0;
  }

  /** Copies the whole batch to {@code at}. Returns {@code target}, or a larger copy of it. */
  public byte[] copyTo(byte[] target, int at) {
    int end = at + size();
    byte[] fitting =
        end <= target.length ? target : Arrays.copyOf(target, Math.max(end, 2 * target.length));
    System.arraycopy(bytes, start, fitting, at, size());
    return fitting;
  }

  public void copyTo(ByteBuffer target) {
    target.put(bytes, start, size());
  }

  @Override
  public long firstPosition() {
    return buffer.getLong(start + FIRST);
  }

  @Override
  public long lastPosition() {
    return firstPosition() + buffer.getInt(start + COUNT) - 1;
  }

  @Override
  public DirectBuffer buffer() {
    return buffer;
  }

  @Override
  public int offset() {
    return start + HEADER_BYTES;
  }

  @Override
  public int length() {
    return buffer.getInt(start + LENGTH);
  }
}
