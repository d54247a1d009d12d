package dev.twinlane.state.snapshot;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Copies of workers' trusted snapshots, at most one of each strategy, on a node that runs no
 * replica. It fetches and serves them as a twin would.
 */
public final class SnapshotCopies implements Agent {
  private final SnapshotContext context;
  private final Fetcher fetcher;
  private final FetchServer server;
  private final Map<Integer, Long> positions = new HashMap<>();

  /** Whether the disk is being changed. One thing is done at a time. */
  private boolean busy;

  public SnapshotCopies(Environment environment, Snapshots.Config config) {
    context = new SnapshotContext(environment, config);
    fetcher = new Fetcher(context, ended -> keepNewest(ended.wanted.strategy()));
    server = new FetchServer(context, doubted -> {});
    environment.network().listen(FetchMessage.SERVICE, node -> Names.workerOf(node) > 0, server);
    try {
      for (String name : environment.disk().list()) {
        int strategy = SnapshotSlot.strategyOf(name);
        if (strategy >= 0) {
          positions.put(strategy, deleteAllButNewest(strategy));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the position of a strategy's copy, which is durable, or 0. */
  public long position(int strategy) {
    return positions.getOrDefault(strategy, 0L);
  }

  /** Returns whether it can {@link #fetch} or {@link #discard} now. */
  public boolean isIdle() {
    return !busy;
  }

  /** Tries once to get a snapshot at or past a position from the worker {@code donor}. */
  public void fetch(int strategy, long minPosition, String donor) {
    busy = true;
    var wanted = new Snapshots.Wanted(strategy, minPosition, true, true);
    Restore restore = new Restore(new SnapshotAccount(strategy), wanted, donor, unused -> {});
    restore.loads = false;
    fetcher.add(restore);
    context.wakeNs = 0;
  }

  public void discard(int strategy) {
    busy = true;
    positions.remove(strategy);
    context.submit(
        () -> {
          context.store.slotPair(strategy).deleteThrough(Long.MAX_VALUE);
          return strategy;
        },
        unused -> busy = false);
  }

  private void keepNewest(int strategy) {
    context.submit(
        () -> deleteAllButNewest(strategy),
        position -> {
          positions.put(strategy, position);
          busy = false;
        });
  }

  private long deleteAllButNewest(int strategy) throws IOException {
    SlotPair slotPair = context.store.slotPair(strategy);
    SnapshotSlot slot = slotPair.newest(0, Long.MAX_VALUE, Proof.ALONE);
    long position = slot == null ? 0 : Objects.requireNonNull(slot.header()).position();
    slotPair.deleteThrough(Math.max(0, position - 1));
    return position;
  }

  @Override
  public long poll(long nowNs) {
    if (nowNs >= context.wakeNs) {
      context.wakeNs = Math.min(fetcher.poll(nowNs), server.poll(nowNs));
      context.store.raiseAlarms(context.environment);
    }
    return context.wakeNs;
  }
}
