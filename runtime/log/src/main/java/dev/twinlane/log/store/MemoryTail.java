package dev.twinlane.log.store;

import dev.twinlane.io.MalformedException;
import dev.twinlane.log.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest batches, in chunks of slabs that are reused. It holds every batch that is not
 * committed, so the disk is only ever read for batches that can no longer change.
 */
final class MemoryTail {

  private final Limits limits;
  private final List<Chunk> chunks = new ArrayList<>();
  private final ArrayDeque<Chunk> freeChunks = new ArrayDeque<>();
  private final ArrayDeque<Slab> freeSlabs = new ArrayDeque<>();
  private final int slabBytes;
  private final BatchView view = new BatchView();
  private long heldBytes;
  private long slabsBytes;
  private long last;

  MemoryTail(Limits limits) {
    this.limits = limits;
    int chunksASlab = Math.min(Limits.SLAB_BYTES, limits.memoryBytes / 16) / limits.chunkBytes;
    slabBytes = Math.max(1, chunksASlab) * limits.chunkBytes;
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
      chunk = chunkAfter(chunk, Math.max(batch.size(), limits.chunkBytes));
      chunk.first = batch.firstPosition();
      chunks.add(chunk);
      heldBytes += chunk.capacity;
    }
    batch.copyTo(chunk.slab.bytes, chunk.end);
    chunk.end += batch.size();
    last = batch.lastPosition();
  }

  /** A busy lane's batches are larger than the usual chunk, and must make no garbage either. */
  private Chunk chunkAfter(@Nullable Chunk newest, int capacity) {
    int start = newest == null ? 0 : newest.start + newest.capacity;
    Slab slab = newest == null ? null : newest.slab;
    if (slab == null || start + capacity > slab.bytes.length) {
      slab = emptySlab(capacity);
      start = 0;
    }
    Chunk chunk = freeChunks.isEmpty() ? new Chunk() : freeChunks.pop();
    chunk.slab = slab;
    chunk.start = start;
    chunk.end = start;
    chunk.capacity = capacity;
    slab.chunks++;
    return chunk;
  }

  /** Those that are kept for good cover only what the tail usually holds. */
  private Slab emptySlab(int leastBytes) {
    if (leastBytes <= slabBytes && !freeSlabs.isEmpty()) {
      return freeSlabs.pop();
    } else if (leastBytes > slabBytes || slabsBytes + slabBytes > limits.memoryBytes / 4 * 5L) {
      return new Slab(leastBytes, false);
    }
    slabsBytes += slabBytes;
    return new Slab(slabBytes, true);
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
    if (--chunk.slab.chunks == 0 && chunk.slab.reused) {
      freeSlabs.push(chunk.slab);
    }
    chunk.slab = Slab.NONE;
    chunk.version++;
    freeChunks.push(chunk);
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
          || view.wrap(holder.slab.bytes, offset).firstPosition() > position) {
        chunk = holder;
        version = holder.version;
        offset = holder.start;
      }
      while (found.wrap(holder.slab.bytes, offset).lastPosition() < position) {
        offset += found.size();
      }
      return found;
    }
  }

  private static final class Slab {
    static final Slab NONE = new Slab(0, false);

    final byte[] bytes;

    /** Any other is dropped once it is empty. */
    final boolean reused;

    int chunks;

    Slab(int length, boolean reused) {
      bytes = new byte[length];
      this.reused = reused;
    }
  }

  /** Neighbouring batches, few enough to be searched one by one. */
  private static final class Chunk {
    Slab slab = Slab.NONE;
    int start;
    int capacity;
    long first;
    int end;

    /** Changes whenever offsets into the chunk lose their meaning. */
    long version;
  }
}
