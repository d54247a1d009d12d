package dev.twinlane.log.store;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads, without blocking, the batches that went to the archive before the other site had them. It
 * keeps a few loads, since both peers may be reading at different places.
 */
final class ArchiveWindow {
  private static final int LOADS = 3;
  private static final int TRANSFERS_A_LOAD = 2;
  private static final long RETRY_NS = 2_000_000_000L;

  private final LogStore store;
  private final BatchView view = new BatchView();

  /** Each load's batches by their last position, the newest load last. */
  private final ArrayDeque<NavigableMap<Long, byte[]>> loads = new ArrayDeque<>();

  private boolean loading;
  private long retryAtNs;
  private long unreadable;

  ArchiveWindow(LogStore store) {
    this.store = store;
  }

  /** Returns the highest position that turned out to be damaged or missing, or 0. */
  long unreadable() {
    return unreadable;
  }

  /** Returns whether the archive has lately failed, so that the witness should be asked instead. */
  boolean failing() {
    return store.archive.nowNs() < retryAtNs;
  }

  /** Returns the batch that holds a position, or null if it is not loaded yet. */
  @Nullable BatchView peek(long position) {
    for (NavigableMap<Long, byte[]> load : loads) {
      Map.Entry<Long, byte[]> batch = load.ceilingEntry(position);
      if (batch != null && view.wrap(batch.getValue(), 0).firstPosition() <= position) {
        return view;
      }
    }
    if (!loading && !failing()) {
      loading = true;
      int bytes = TRANSFERS_A_LOAD * store.limits.transferBytes;
      store.archive.fetch(position, store.commit(), bytes, found -> onLoaded(position, found));
    }
    return null;
  }

  void clear() {
    loads.clear();
  }

  private void onLoaded(long position, Optional<List<byte[]>> found) {
    loading = false;
    if (found.isEmpty()) {
      retryAtNs = store.archive.nowNs() + RETRY_NS;
    } else if (found.get().isEmpty()) {
      unreadable = Math.max(unreadable, position);
    } else {
      NavigableMap<Long, byte[]> load = new TreeMap<>();
      found.get().forEach(batch -> load.put(view.wrap(batch, 0).lastPosition(), batch));
      if (loads.size() == LOADS) {
        loads.remove();
      }
      loads.add(load);
    }
  }
}
