package dev.twinlane.log.store;

import dev.twinlane.io.MalformedException;
import dev.twinlane.log.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest batches, in chunks that are reused. It holds every batch that is not committed, so the
 * disk is only ever read for batches that can no longer change.
 */
final class MemoryTail {

  private final Limits limits;
  private final List<Chunk> chunks = new ArrayList<>();
  private final ArrayDeque<Chunk> free = new ArrayDeque<>();
  private final BatchView view = new BatchView();
  private long heldBytes;
  private long slabsBytes;
  private long last;

  MemoryTail(Limits limits) {
    this.limits = limits;
  }

  long first() {
    return chunks.isEmpty() ? last + 1 : chunks.get(0).first;
  }

  long last() {
    return last;
  }

  void add(BatchView batch) {
    Chunk chunk = chunks.isEmpty() ? null : chunks.get(chunks.size() - 1);
    if (chunk == null || chunk.end + batch.size() > chunk.start + chunk.capacity) {
      chunk = emptyChunk(batch.size());
      chunk.first = batch.firstPosition();
      chunks.add(chunk);
      heldBytes += chunk.capacity;
    }
    batch.copyTo(chunk.bytes, chunk.end);
    chunk.end += batch.size();
    last = batch.lastPosition();
  }

  private Chunk emptyChunk(int leastBytes) {
    if (free.isEmpty()) {
      addSlab();
    }
    if (leastBytes <= limits.chunkBytes && !free.isEmpty()) {
      return free.pop();
    }
    int capacity = Math.max(leastBytes, limits.chunkBytes);
    return new Chunk(new byte[capacity], 0, capacity, false);
  }

  /** Slabs are kept for good, so they cover only what the tail usually holds. */
  private void addSlab() {
    long wantedBytes = limits.memoryBytes + limits.memoryBytes / 8 - slabsBytes;
    int count = (int) (Math.min(Limits.SLAB_BYTES, wantedBytes) / limits.chunkBytes);
    byte[] slab = new byte[count * limits.chunkBytes];
    slabsBytes += slab.length;
    for (int i = 0; i < count; i++) {
      free.add(new Chunk(slab, i * limits.chunkBytes, limits.chunkBytes, true));
    }
  }

  /** Frees the oldest chunks, as far as they are committed and memory is short. */
  void evict(long commit) {
    while (heldBytes > limits.memoryBytes
        && chunks.size() > 1
        && chunks.get(1).first <= commit + 1) {
      release(chunks.remove(0));
    }
  }

  /** Drops the batches after {@code position}, which must end a batch. */
  void truncate(long position) {
    Place cut = new Place();
    MalformedException.check(
        cut.find(position + 1).firstPosition() == position + 1, "a batch would be split");
    while (!chunks.isEmpty() && chunks.get(chunks.size() - 1).first > position) {
      release(chunks.remove(chunks.size() - 1));
    }
    Chunk chunk = cut.chunk;
    if (chunk != null && chunk.first <= position) {
      chunk.end = cut.offset;
      chunk.version++;
    }
    last = position;
  }

  /** Drops everything. The next batch starts after {@code position}. */
  void reset(long position) {
    chunks.forEach(this::release);
    chunks.clear();
    last = position;
  }

  private void release(Chunk chunk) {
    heldBytes -= chunk.capacity;
    chunk.end = chunk.start;
    chunk.version++;
    if (chunk.reused) {
      free.push(chunk);
    }
  }

  private Chunk chunkOf(long position) {
    int low = 0;
    int high = chunks.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (chunks.get(middle).first <= position) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return chunks.get(low);
  }

  /** Remembers where its last batch was, so that reading on from there costs no search. */
  final class Place {
    private final BatchView found = new BatchView();
    private @Nullable Chunk chunk;
    private long version;
    private int offset;

    /** Returns the batch that holds a position from {@link #first} to {@link #last}. */
    BatchView find(long position) {
      Chunk holder = chunkOf(position);
      if (holder != chunk
          || holder.version != version
          || view.wrap(holder.bytes, offset).firstPosition() > position) {
        chunk = holder;
        version = holder.version;
        offset = holder.start;
      }
      while (found.wrap(holder.bytes, offset).lastPosition() < position) {
        offset += found.size();
      }
      return found;
    }
  }

  private static final class Chunk {
    final byte[] bytes;
    final int start;
    final int capacity;

    /** Whether it is part of a slab. Any other is dropped once it is empty. */
    final boolean reused;

    long first;
    int end;

    /** Changes whenever offsets into the chunk lose their meaning. */
    long version;

    Chunk(byte[] bytes, int start, int capacity, boolean reused) {
      this.bytes = bytes;
      this.start = start;
      this.capacity = capacity;
      this.reused = reused;
      end = start;
    }
  }
}
