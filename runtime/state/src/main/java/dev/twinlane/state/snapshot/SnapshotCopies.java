package dev.twinlane.state.snapshot;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.state.FrozenView;
import dev.twinlane.state.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Copies of workers' trusted snapshots, at most one of each strategy, on a node that runs no
 * replica. It fetches and serves them as a twin would.
 *
 * <p>A small copy can wait in memory, since often only the log that it replaces has the room for
 * it.
 */
public final class SnapshotCopies implements Agent {
  private static final long MOST_WAITING_BYTES = 32 << 20;

  private final SnapshotContext context;
  private final Fetcher fetcher;
  private final FetchServer server;
  private final Map<Integer, Long> positions = new HashMap<>();

  private final Map<Integer, Snapshots.Restored> waiting = new HashMap<>();

  /** Whether the disk is being changed. One thing is done at a time. */
  private boolean busy;

  public SnapshotCopies(Environment environment, Snapshots.Config config) {
    context = new SnapshotContext(environment, config);
    fetcher = new Fetcher(context, this::onFetched);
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

  /** Returns the position of a strategy's copy, or 0. */
  public long position(int strategy) {
    Snapshots.Restored inMemory = waiting.get(strategy);
    return inMemory != null ? inMemory.position() : positions.getOrDefault(strategy, 0L);
  }

  /** Returns whether a strategy's copy waits in memory for {@link #store}. */
  public boolean isWaiting(int strategy) {
    return waiting.containsKey(strategy);
  }

  /** Returns whether another copy of some size could. */
  public boolean couldWait(long bytes) {
    return bytes + waiting.values().stream().mapToLong(copy -> copy.memory().bytes()).sum()
        <= MOST_WAITING_BYTES;
  }

  /** Returns whether it can {@link #fetch}, {@link #store} or {@link #discard} now. */
  public boolean isIdle() {
    return !busy;
  }

  /** Tries once to replace a strategy's copy with a later one from the worker {@code donor}. */
  public void fetch(int strategy, String donor, boolean toDisk) {
    busy = true;
    var wanted = new Snapshots.Wanted(strategy, position(strategy) + 1, true, true);
    Restore restore = new Restore(new SnapshotAccount(strategy), wanted, donor, unused -> {});
    restore.loads = !toDisk;
    restore.stores = toDisk;
    fetcher.add(restore);
    context.wakeNs = 0;
  }

  public void discard(int strategy) {
    busy = true;
    positions.remove(strategy);
    stopWaiting(strategy);
    context.submit(
        () -> {
          context.store.shelf(strategy).deleteThrough(Long.MAX_VALUE);
          return strategy;
        },
        unused -> busy = false);
  }

  private void onFetched(Restore ended) {
    int strategy = ended.wanted.strategy();
    if (ended.result != null) {
      // The one on the disk stays until this is stored, but its log is not kept.
      stopWaiting(strategy);
      waiting.put(strategy, ended.result);
    }
    keepNewest(strategy);
  }

  /** Tries once to write the copy that waits in memory, over the one that it replaces. */
  public void store(int strategy) {
    busy = true;
    Snapshots.Restored copy = Objects.requireNonNull(waiting.get(strategy));
    context.submit(
        () -> write(strategy, copy),
        roomy -> {
          if (roomy) {
            stopWaiting(strategy);
          }
          keepNewest(strategy);
        });
  }

  /** Returns false if the disk did not take it. A copy that memory has damaged is not sealed. */
  private boolean write(int strategy, Snapshots.Restored copy) throws IOException {
    Memory memory = copy.memory();
    SlotPair shelf = context.store.shelf(strategy);
    shelf.deleteThrough(Long.MAX_VALUE);
    try {
      SlotWriter writer = new SlotWriter(shelf.toOverwrite(), memory.bytes());
      long hash = 0;
      for (long offset = 0; offset < memory.bytes(); offset += FrozenView.CHUNK_BYTES) {
        int length = Chunk.lengthAt(offset, memory.bytes(), FrozenView.CHUNK_BYTES);
        memory.copyTo(offset, context.store.chunk().content(length), length);
        hash += writer.write(offset, length);
      }
      if (hash == memory.hash()) {
        writer.seal(
            new Header(
                context.config.clusterId(),
                strategy,
                memory.bytes(),
                copy.position(),
                hash,
                copy.proof()));
      }
      return true;
    } catch (IOException full) {
      shelf.deleteThrough(Long.MAX_VALUE);
      return false;
    }
  }

  private void stopWaiting(int strategy) {
    Snapshots.Restored copy = waiting.remove(strategy);
    if (copy != null) {
      copy.memory().free();
    }
  }

  private void keepNewest(int strategy) {
    context.submit(
        () -> deleteAllButNewest(strategy),
        position -> {
          if (position >= position(strategy)) {
            stopWaiting(strategy);
          }
          positions.put(strategy, position);
          busy = false;
        });
  }

  private long deleteAllButNewest(int strategy) throws IOException {
    SlotPair shelf = context.store.shelf(strategy);
    SnapshotSlot slot = shelf.newest(0, Long.MAX_VALUE, Proof.ALONE);
    long position = slot == null ? 0 : Objects.requireNonNull(slot.header()).position();
    shelf.deleteThrough(Math.max(0, position - 1));
    return position;
  }

  @Override
  public long poll(long nowNs) {
    if (nowNs >= context.wakeNs) {
      context.wakeNs = Math.min(fetcher.poll(nowNs), server.poll(nowNs));
      for (String alarm; (alarm = context.store.nextAlarm()) != null; ) {
        context.environment.alarm(alarm);
      }
    }
    return context.wakeNs;
  }
}
