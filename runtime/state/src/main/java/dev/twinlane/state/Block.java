package dev.twinlane.state;

import dev.twinlane.io.Disk;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Raw storage, with no bounds checks. It is freed when its last user releases it, or by the garbage
 * collector if it is abandoned.
 *
 * <p>The blocks of a small memory are Java arrays: the collector feels their weight, so a process
 * that abandons them by the thousand, as the simulator does, reclaims them in time. A worker turns
 * that off, since its heap is small and it may host thousands.
 */
@SuppressWarnings("ReachabilityFenceUsage") // no access can throw once it has begun
public final class Block {
  static final int LARGEST_ON_HEAP_BYTES = 640 << 10;

  /**
   * It keeps many small strategies from filling the heap, as 4,000 did; its speed was not measured.
   * It is off for the simulator's sake, as told above. Every node turns it on, and so should any
   * other process that keeps thousands of replicas. See journal/desk.md.
   */
  private static final boolean ALL_OFF_HEAP = Boolean.getBoolean("twinlane.offHeap");

  private static final int UPPER_HALF_AT =
      ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN) ? Integer.BYTES : 0;

  private static final int PIECE_BYTES = 1 << 20;
  private static final Cleaner CLEANER = Cleaner.create();

  private final long @Nullable [] array;
  private final long start;
  private final Cleaner.@Nullable Cleanable cleanable;
  private final AtomicInteger users = new AtomicInteger(1);

  /**
   * Allocates {@code bytes}, of which the first {@code zeroedBytes} are zero and resident.
   *
   * @param memoryBytes the size of the memory that the block serves
   */
  public Block(long bytes, long zeroedBytes, long memoryBytes) {
    this(bytes, zeroedBytes, memoryBytes, 0);
  }

  /**
   * Likewise for a memory's own words, which take {@code budgetBytes} from the {@link MemoryBudget}
   * if they lie off the heap.
   */
  Block(long bytes, long zeroedBytes, long memoryBytes, long budgetBytes) {
    if (!ALL_OFF_HEAP && memoryBytes <= LARGEST_ON_HEAP_BYTES) {
      array = new long[(int) ((bytes + Long.BYTES - 1) / Long.BYTES)];
      start = UnsafeApi.arrayBaseOffset(long[].class);
      cleanable = null;
      return;
    }
    PageSupply supply = PageSupply.installed();
    long roomBytes = bytes + BitUtil.CACHE_LINE_LENGTH;
    long address = allocate(supply, roomBytes, budgetBytes);
    array = null;
    start = (address + BitUtil.CACHE_LINE_LENGTH - 1) & -BitUtil.CACHE_LINE_LENGTH;
    cleanable = CLEANER.register(this, () -> free(supply, address, roomBytes, budgetBytes));
    supply.populate(start, zeroedBytes);
    // In pieces, because a collection cannot start while any thread is inside the call.
    for (long at = 0; at < zeroedBytes; at += PIECE_BYTES) {
      UnsafeApi.setMemory(start + at, Math.min(PIECE_BYTES, zeroedBytes - at), (byte) 0);
    }
  }

  private static long allocate(PageSupply supply, long bytes, long budgetBytes) {
    if (budgetBytes == 0) {
      return UnsafeApi.allocateMemory(bytes);
    }
    MemoryBudget.take(budgetBytes);
    try {
      return supply.allocateState(bytes);
    } catch (OutOfMemoryError e) {
      MemoryBudget.give(budgetBytes);
      throw e;
    }
  }

  private static void free(PageSupply supply, long address, long bytes, long budgetBytes) {
    supply.discard(address, bytes);
    if (budgetBytes == 0) {
      UnsafeApi.freeMemory(address);
    } else {
      supply.freeState(address, bytes);
      MemoryBudget.give(budgetBytes);
    }
  }

  /** Returns the array that holds its words, or null if they lie off the heap. */
  long @Nullable [] array() {
    return ALL_OFF_HEAP ? null : array;
  }

  /** Returns the address of its first byte, for the static methods. It starts a line. */
  long origin() {
    return array() == null ? start : 0;
  }

  public long get(long offset) {
    long value = get(array(), origin() + offset);
    Reference.reachabilityFence(this);
    return value;
  }

  public void put(long offset, long value) {
    put(array(), origin() + offset, value);
    Reference.reachabilityFence(this);
  }

  static boolean isOffHeap(long @Nullable [] array) {
    return ALL_OFF_HEAP || array == null;
  }

  /** Reads a word of a block that the caller keeps reachable. */
  static long get(long @Nullable [] array, long address) {
    return ALL_OFF_HEAP || array == null
        ? UnsafeApi.getLong(address)
        : array[(int) (address >>> 3)];
  }

  /** Returns a word's upper half, in fewer instructions than a shift of the whole takes. */
  static long upperHalf(long @Nullable [] array, long address) {
    return isOffHeap(array)
        ? Integer.toUnsignedLong(UnsafeApi.getInt(address + UPPER_HALF_AT))
        : get(array, address) >>> Integer.SIZE;
  }

  static void put(long @Nullable [] array, long address, long value) {
    if (ALL_OFF_HEAP || array == null) {
      UnsafeApi.putLong(address, value);
    } else {
      array[(int) (address >>> 3)] = value;
    }
  }

  /** Makes a range resident without changing it, even while another thread writes it. */
  void touch(long offset, long bytes) {
    if (array == null) {
      PageSupply.installed().populate(start + offset, bytes);
      for (long at = 0; at < bytes; at += Disk.BLOCK_BYTES) {
        UnsafeApi.getAndAddLong(null, start + offset + at, 0);
      }
    }
    Reference.reachabilityFence(this);
  }

  void copyTo(long offset, byte @Nullable [] to, long address, long bytes) {
    UnsafeApi.copyMemory(array, start + offset, to, address, bytes);
    Reference.reachabilityFence(this);
  }

  void retain() {
    users.incrementAndGet();
  }

  public void release() {
    if (users.decrementAndGet() == 0 && cleanable != null) {
      cleanable.clean();
    }
  }
}
