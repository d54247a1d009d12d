package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Job;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Walks a store's batches, from memory or, without blocking, from disk. */
public final class BatchCursor {
  private final LogStore store;
  private final MemoryTail.Place place;
  private final BatchView view = new BatchView();
  private final Load load = new Load();

  /** Whether it reads the disk even where memory has the batches. */
  private final boolean checksDisk;

  private long position;
  private boolean loading;
  private int loadedAt;
  private int loadedEnd;

  /** How many repairs there had been when this cursor ran into damage: it waits for the next. */
  private long blockedAtRepairs = -1;

  public BatchCursor(LogStore store, long position) {
    this(store, position, false);
  }

  /** Returns a cursor that reads only the disk, as far as the log there is committed. */
  public static BatchCursor overDisk(LogStore store, long position) {
    return new BatchCursor(store, position, true);
  }

  private BatchCursor(LogStore store, long position, boolean checksDisk) {
    this.checksDisk = checksDisk;
    this.store = store;
    this.place = store.memory.new Place();
    this.position = position;
  }

  public long position() {
    return position;
  }

  public void seek(long target) {
    if (target != position) {
      position = target;
      loadedAt = loadedEnd;
      blockedAtRepairs = -1;
    }
  }

  /** Returns the batch that holds the position, or null if it is not there or not loaded yet. */
  public @Nullable BatchView peek() {
    if (position < store.first() || position > store.last()) {
      return null;
    }
    if (position > lastOnDisk()) {
      return checksDisk ? null : place.find(position);
    }
    while (loadedAt < loadedEnd) {
      if (view.wrap(load.bytes, loadedAt).lastPosition() >= position) {
        return view;
      }
      loadedAt += view.size();
    }
    if (!loading && blockedAtRepairs != store.repairs()) {
      load.start();
    }
    return null;
  }

  /** Moves past the batch that {@link #peek} returned. */
  public void pass(BatchView batch) {
    position = batch.lastPosition() + 1;
  }

  /** Returns whether {@link #peek} would have to start a read. */
  public boolean needsRead() {
    return position <= lastOnDisk() && (loadedAt == loadedEnd || position >= load.spot.position());
  }

  private long lastOnDisk() {
    return checksDisk ? Math.min(store.commit(), store.durable()) : store.memory.first() - 1;
  }

  private final class Load implements Job {
    private byte[] bytes = new byte[0];
    private int length;
    private @Nullable Segment segment;
    private Segment.Spot spot = new Segment.Spot(0, 0);
    private int arrangement;
    private long repairs;
    private long wanted;
    private long last;
    private LogStore.@Nullable Damage damage;

    void start() {
      int index = store.segments.indexOf(position);
      Segment holder = store.segments.get(index);
      Segment.Spot indexed = holder.spotBefore(position);
      if (holder != segment
          || arrangement != holder.arrangement
          || spot.position() > position
          || spot.position() < indexed.position()) {
        spot = indexed;
      }
      segment = holder;
      arrangement = holder.arrangement;
      repairs = store.repairs();
      wanted = position;
      last = Math.min(store.segments.lastOf(index), lastOnDisk());
      loading = true;
      store.reads.submit(this);
    }

    @Override
    public void run() throws IOException {
      Segment holder = Objects.requireNonNull(segment);
      length = 0;
      damage = null;
      try (DiskFile file = store.disk.openDirect(holder.name)) {
        store.scanner.start(spot, last);
        long expected = spot.position();
        long offset = spot.offset();
        while (expected <= last) {
          BatchView batch = store.scanner.next(file);
          if (batch == null || batch.firstPosition() > Math.max(expected, wanted)) {
            long end = batch == null ? last + 1 : batch.firstPosition();
            damage = new LogStore.Damage(holder, new Segment.Spot(expected, offset), end);
            break;
          }
          if (batch.lastPosition() >= wanted) {
            // Leaving a block spare lets one read of the scanner fill one load.
            int room = store.limits.transferBytes - Disk.BLOCK_BYTES - 2 * batch.size();
            bytes = batch.copyTo(bytes, length);
            length += batch.size();
            if (length > room) {
              last = batch.lastPosition();
            }
          }
          expected = batch.lastPosition() + 1;
          offset = store.scanner.offset();
        }
        spot = new Segment.Spot(expected, offset);
      }
    }

    @Override
    public void done() {
      loading = false;
      loadedAt = 0;
      loadedEnd = wanted == position ? length : 0;
      if (damage != null && repairs == store.repairs()) {
        store.damageFound(damage);
        if (length == 0 && wanted == position) {
          blockedAtRepairs = repairs;
        }
      }
    }
  }
}
