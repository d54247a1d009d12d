package dev.twinlane.log.store;

import dev.twinlane.log.Batch;
import dev.twinlane.log.LogReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Reads a site's log from as far back as its archive runs on into the live segments. */
public final class ArchivedLog {
  /** How many of the log's transfers are read at a time. Each read lists the archive anew. */
  private static final int TRANSFERS_A_LOAD = 4;

  private static final long RETRY_NS = 500_000_000L;
  private static final long PATIENCE_NS = 2_000_000_000L;

  private final LogStore store;
  private final LongFunction<LogReader> liveReaders;

  /** The highest archived position that turned out to be damaged or missing. */
  private long unreadable;

  /** Since when a read has been asked for and none has succeeded, or 0. */
  private long waitingSinceNs;

  private long retryAtNs;
  private int loads;

  public ArchivedLog(LogStore store, LongFunction<LogReader> liveReaders) {
    this.store = store;
    this.liveReaders = liveReaders;
  }

  /** Returns the lowest position from which every entry can be read, as far as is known. */
  public long oldestPosition() {
    return Math.max(store.archive.oldestPosition(), unreadable + 1);
  }

  /** Returns what can be read before the last gap, oldest first. */
  public List<Span> spansBeforeGap() {
    return store.archive.spansBeforeGap(unreadable);
  }

  private boolean holds(long position) {
    return position >= oldestPosition()
        || spansBeforeGap().stream().anyMatch(span -> span.holds(position));
  }

  private boolean failing() {
    return waitingSinceNs != 0 && store.archive.nowNs() - waitingSinceNs > PATIENCE_NS;
  }

  /**
   * Opens a reader that turns to the archive whenever the live log no longer has its place. While
   * the archive fails or hangs, it says that it is trimmed, so that the other site is asked, and
   * goes on trying.
   */
  public LogReader reader(long position) {
    return new Reader(position);
  }

  private final class Reader implements LogReader {
    private final BatchView view = new BatchView();
    private final ArrayDeque<byte[]> loaded = new ArrayDeque<>();
    private LogReader live;
    private long position;
    private boolean loading;
    private boolean closed;

    Reader(long position) {
      this.position = position;
      live = liveReaders.apply(position);
    }

    @Override
    public @Nullable Batch next() {
      Batch batch = closed || loading ? null : loaded.isEmpty() ? nextLive() : nextLoaded();
      position = batch == null ? position : batch.lastPosition() + 1;
      return batch;
    }

    private Batch nextLoaded() {
      view.wrap(loaded.remove(), 0);
      if (loaded.isEmpty()) {
        live.close();
        live = liveReaders.apply(view.lastPosition() + 1);
      }
      return view;
    }

    private @Nullable Batch nextLive() {
      Batch batch = live.next();
      if (batch == null
          && live.trimmed()
          && holds(position)
          && store.archive.nowNs() >= retryAtNs
          && (loads == 0 || !failing())) {
        loading = true;
        loads++;
        waitingSinceNs = waitingSinceNs == 0 ? store.archive.nowNs() : waitingSinceNs;
        int bytes = TRANSFERS_A_LOAD * store.limits.transferBytes;
        store.archive.fetch(position, store.commit(), bytes, this::onLoaded);
      }
      return batch;
    }

    private void onLoaded(Optional<List<byte[]>> found) {
      loading = false;
      loads--;
      waitingSinceNs = found.isEmpty() ? waitingSinceNs : 0;
      if (found.isEmpty()) {
        retryAtNs = store.archive.nowNs() + RETRY_NS;
      } else if (found.get().isEmpty()) {
        unreadable = Math.max(unreadable, position);
      } else {
        loaded.addAll(found.get());
      }
    }

    @Override
    public boolean trimmed() {
      return loaded.isEmpty() && live.trimmed() && (failing() || (!loading && !holds(position)));
    }

    @Override
    public void close() {
      closed = true;
      live.close();
    }
  }
}
