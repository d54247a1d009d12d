package dev.twinlane.state.snapshot;

import dev.twinlane.io.Agent;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.state.BarrierWarmup;
import dev.twinlane.state.Memory;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One worker's snapshots for one lane: takes them, restores them, fetches them from the twin and
 * serves the twin's fetches. It also checks running hashes against memory. Its owner polls it,
 * between entries.
 */
public final class Snapshots implements Agent {
  /**
   * Settings.
   *
   * @param twin the endpoint of the same worker and lane at the other site
   * @param bytesPerSecond the pace at which snapshots are written and checked
   * @param sending the pace at which they are sent, which a worker's lanes share
   */
  public record Config(
      int clusterId, String twin, long intervalNs, long bytesPerSecond, Pace sending) {
    /** Makes settings that send as fast as they write. */
    public Config(int clusterId, String twin, long intervalNs, long bytesPerSecond) {
      this(clusterId, twin, intervalNs, bytesPerSecond, new Pace(bytesPerSecond));
    }

    public Config {
      if (intervalNs <= 0 || bytesPerSecond <= 0) {
        throw new BadInputException("the snapshot interval and pace must be above zero");
      }
    }
  }

  /**
   * What to restore: the newest sound snapshot from {@code minPosition} on.
   *
   * @param here the least proof that one on this disk must have
   * @param there the same of the twin's, which offers only trusted ones
   * @param askTwin whether to try the twin if this disk has none
   */
  public record Wanted(int strategy, long minPosition, Proof here, Proof there, boolean askTwin) {
    /** Makes one that counts a snapshot as trusted even if only one replica confirmed it. */
    public Wanted(int strategy, long minPosition, boolean trustedOnly, boolean askTwin) {
      this(strategy, minPosition, trustedOnly ? Proof.ALONE : Proof.NONE, Proof.ALONE, askTwin);
    }
  }

  /** A restored snapshot. */
  public record Restored(Memory memory, long position, Proof proof, boolean fetched) {}

  /** What the owner hears, always from inside {@link #poll}. */
  public interface Listener {
    /**
     * The positions of a tracked strategy's durable snapshots changed; 0 stands for none. Nothing
     * is said when the older one starts to be overwritten, only when that ends.
     *
     * @param trusted the newest of them that is durably marked as trusted
     */
    void onHeld(int strategy, long older, long newer, long trusted);

    /** A strategy's memory no longer matches its running hash. Its snapshots stop. */
    void onDamaged(int strategy);
  }

  static {
    // Loading a class can take a millisecond, which a snapshot may not cost the agent.
    for (Class<?> type :
        List.of(
            CheckPass.class,
            Pass.Step.class,
            SnapshotPass.class,
            SnapshotPass.Release.class,
            Trust.Marking.class,
            Header.class,
            Proof.class,
            FetchMessage.class)) {
      try {
        MethodHandles.lookup().ensureInitialized(type);
      } catch (IllegalAccessException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /** A read-back's result stays valid for this many times as long as it took. */
  private static final int READ_BACK_HOLDS_FOR = 10;

  /** Each step of any strategy asks for a walk over all, so a large lane rests between two. */
  private static final int ACCOUNTS_A_REST = 256;

  private static final long REST_NS = 2_500_000;

  private static final String PROBE_FILE = "probe";
  private static final long UNDER_WAY = Long.MAX_VALUE;

  private final SnapshotContext context;
  private final Listener listener;
  private final Map<Integer, SnapshotAccount> accounts = new TreeMap<>();
  private final ArrayDeque<Restore> endedRestores = new ArrayDeque<>();
  private final SnapshotLoader loader;
  private final Fetcher fetcher;
  private final FetchServer server;
  private final SnapshotSchedule schedule;
  private long restUntilNs;
  private long readBackAskedNs;
  private long readBackHoldsNs = Long.MIN_VALUE;

  public Snapshots(Environment environment, Config config, Listener listener) {
    BarrierWarmup.require();
    this.listener = listener;
    context = new SnapshotContext(environment, config);
    fetcher = new Fetcher(context, endedRestores::add);
    loader = new SnapshotLoader(context, this::onLoaded);
    server = new FetchServer(context, strategy -> account(strategy).doubted = true);
    schedule = new SnapshotSchedule(context, accounts.values(), server);
    environment
        .network()
        .listen(
            FetchMessage.SERVICE,
            node -> Names.workerOf(node) > 0 || Names.isLogNode(node),
            server);
  }

  /**
   * Restores in the background, and always ends: with nothing if no snapshot fits or the twin does
   * not answer.
   */
  public void restore(Wanted wanted, Consumer<Optional<Restored>> done) {
    restore(wanted, context.config.twin(), done);
  }

  /** Restores likewise, with the worker at the endpoint {@code donor} in the twin's place. */
  public void restore(Wanted wanted, String donor, Consumer<Optional<Restored>> done) {
    SnapshotAccount account = account(wanted.strategy());
    Restore restore = new Restore(account, wanted, donor, done);
    schedule.abandon(account);
    account.refused = false;
    account.restores.add(restore);
    if (account.restores.size() == 1) {
      loader.add(restore);
    }
  }

  /** Returns whether the donor said in a strategy's last restore that it has nothing that fits. */
  public boolean refused(int strategy) {
    return account(strategy).refused;
  }

  /** Returns whether a strategy's last restore found a snapshot, and no memory to load it into. */
  public boolean lackedMemory(int strategy) {
    return account(strategy).lackedMemory;
  }

  private void onLoaded(Restore restore) {
    if (restore.result == null && restore.wanted.askTwin() && !restore.account.lackedMemory) {
      fetcher.add(restore);
    } else {
      endedRestores.add(restore);
    }
  }

  /**
   * Starts to take snapshots of {@code source}, and reports those held. Those that are neither
   * trusted nor of its present state are deleted, as they may hold diverged state.
   */
  public void track(Stateful source) {
    track(source, Proof.ALONE);
  }

  /** Likewise, but only a snapshot with the proof {@code kept} counts as trusted. */
  public void track(Stateful source, Proof kept) {
    trackAgain(source);
    Trust.adopt(context, account(source.strategy()), source, kept);
  }

  /** Goes on with the source that was tracked last, whose snapshots all stay. */
  public void trackAgain(Stateful source) {
    untrack(source.strategy());
    SnapshotAccount account = account(source.strategy());

    account.source = source;
    account.trustedPosition = 0;
    account.provenPosition = 0;
    account.trustedNs = context.nowNs();
    schedule.enroll(account);
  }

  /** Stops, abandoning any snapshot under way. The caller may then free the memory. */
  public void untrack(int strategy) {
    SnapshotAccount account = account(strategy);
    schedule.abandon(account);
    account.source = null;
    account.reported = null;
    account.damaged = false;
    account.damageReported = false;
    context.wakeNs = 0;
  }

  /**
   * Says that the tracked source itself had an agreed hash at {@code position}, which makes its
   * snapshots up to there trusted. The only trusted one is never overwritten.
   */
  public void trust(int strategy, long position, Proof proof) {
    SnapshotAccount account = account(strategy);
    account.trustedPosition = position;
    account.provenPosition = proof == Proof.TWINS ? position : account.provenPosition;
    account.trustedNs = context.nowNs();
    if (account.gainsTrust()) {
      context.wakeNs = 0;
    }
  }

  /** Notes the lowest position from which the owner could replay. */
  public void logStartsAt(long position) {
    context.wakeNs = position < context.logStart ? 0 : context.wakeNs;
    context.logStart = position;
  }

  /**
   * Deletes the snapshots up to {@code position} of a strategy that is neither tracked nor being
   * restored.
   */
  public void discard(int strategy, long position) {
    SnapshotAccount account = account(strategy);
    context.submit(
        () -> {
          context.store.slotPair(strategy).deleteThrough(position);
          return HeldSnapshots.UNKNOWN;
        },
        held -> account.held = held);
  }

  /** Makes a snapshot of one tracked strategy due now. */
  public void take(int strategy) {
    SnapshotAccount account = account(strategy);
    account.dueNs = Math.min(account.dueNs, context.nowNs());
    context.wakeNs = 0;
  }

  /** Makes a snapshot of every tracked strategy due now, as an operator asks. */
  public void takeAll() {
    for (SnapshotAccount account : accounts.values()) {
      account.demanded = true;
      take(account.strategy);
    }
  }

  /**
   * Has the snapshots of every tracked strategy read back. That may take longer than a command
   * waits, so a repeat neither restarts it, nor starts it again soon after.
   */
  public void readBack() {
    if (context.nowNs() >= readBackHoldsNs) {
      readBackAskedNs = context.nowNs();
      readBackHoldsNs = UNDER_WAY;
      accounts.values().forEach(account -> account.doubted = true);
      context.wakeNs = 0;
    }
  }

  /** Calls back once a write has ended, well or not. On a disk that hangs, it never does. */
  public void probeDisk(Runnable answered) {
    Disk disk = context.environment.disk();
    context.submit(
        () -> {
          try {
            SmallFiles.write(disk, PROBE_FILE, new byte[0]);
            disk.delete(PROBE_FILE);
          } catch (IOException fullOrReadOnly) {
            // A disk that refuses the write has still answered, and a replica can be loaded from
            // it.
          }
          return true;
        },
        unused -> answered.run());
  }

  private int unread() {
    return (int) accounts.values().stream().filter(SnapshotAccount::isUnread).count();
  }

  /** Returns what has been done since the process started. */
  public Counts counts() {
    return new Counts(
        context.taken,
        context.fetched,
        context.bytesWritten,
        schedule.pending(context.nowNs()),
        unread(),
        context.longestStallNs);
  }

  /**
   * Counters.
   *
   * @param pending snapshots that are due or under way
   * @param unread strategies whose snapshots are still to be read back, or to be reported
   * @param longestStallNs the longest that snapshot work has held the agent's thread at one time,
   *     by the clock, so with any preemption or collection that fell within it
   */
  public record Counts(
      long taken, long fetched, long bytesWritten, int pending, int unread, long longestStallNs) {
    public static final Counts NONE = new Counts(0, 0, 0, 0, 0, 0);

    public Counts plusUnread(int more) {
      return new Counts(taken, fetched, bytesWritten, pending, unread + more, longestStallNs);
    }
  }

  @Override
  public long poll(long nowNs) {
    if (nowNs >= context.wakeNs) {
      long startNs = context.nowNs();
      long wakeNs = Math.min(fetcher.poll(nowNs), server.poll(nowNs));
      boolean walks = nowNs >= restUntilNs;
      wakeNs = Math.min(wakeNs, walks ? markTrust(nowNs) : restUntilNs);
      if (walks || schedule.hasPass()) {
        wakeNs = Math.min(wakeNs, schedule.poll(nowNs));
      }
      context.worked(startNs);
      context.wakeNs = wakeNs;
      endRestores();
      if (walks) {
        restUntilNs = nowNs + accounts.size() / ACCOUNTS_A_REST * REST_NS;
        tellOwner(nowNs);
      }
    }
    return context.wakeNs;
  }

  private long markTrust(long nowNs) {
    long wakeNs = Long.MAX_VALUE;
    for (SnapshotAccount account : accounts.values()) {
      wakeNs = Math.min(wakeNs, Trust.mark(context, account, nowNs));
    }
    return wakeNs;
  }

  /** This and {@link #tellOwner} come last in a poll, so callbacks may call anything. */
  private void endRestores() {
    context.store.raiseAlarms(context.environment);
    for (Restore restore; (restore = endedRestores.poll()) != null; ) {
      ArrayDeque<Restore> waiting = restore.account.restores;
      waiting.remove();
      if (!waiting.isEmpty()) {
        loader.add(waiting.element());
      }
      context.wakeNs = 0;
      restore.done.accept(Optional.ofNullable(restore.result));
    }
  }

  private void tellOwner(long nowNs) {
    for (SnapshotAccount account : new ArrayList<>(accounts.values())) {
      if (account.takeNewsOfHeld()) {
        HeldSnapshots held = account.held;
        listener.onHeld(account.strategy, held.older(), held.newer(), held.trusted());
      }
      if (account.takeNewsOfDamage()) {
        listener.onDamaged(account.strategy);
      }
    }
    if (readBackHoldsNs == UNDER_WAY && unread() == 0) {
      readBackHoldsNs = nowNs + READ_BACK_HOLDS_FOR * (nowNs - readBackAskedNs);
    }
  }

  private SnapshotAccount account(int strategy) {
    return accounts.computeIfAbsent(strategy, SnapshotAccount::new);
  }
}
