package dev.twinlane.engine;

import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.ReplicaEntries;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies one lane's {@link Records} to a set of replicas. The records may be filtered down to what
 * those replicas need. A replica skips all that lies at or below its own position.
 */
public final class Replayer {
  /** What replay produces. Orders passed in are valid only during the call. */
  public interface Listener {
    /** An intent entered the outbox. Called once the event that caused it has ended well. */
    default void onIntent(Replica replica, Order order) {}

    /**
     * An intent left the outbox as {@code ACCEPTED}, {@code REJECTED} or {@code CANCELLED_UNSENT}.
     * The order is as the outbox last held it.
     */
    default void onOutcome(Replica replica, Order order, Report.Type outcome) {}

    /**
     * A replica's epoch, fenced epoch, fault or contradiction changed, a change stopped it, or its
     * usage is due.
     */
    default void onCondition(Replica replica) {}

    /** Every replica whose position is now exactly {@code position} is at a checkpoint. */
    default void onCheckpoint(long position) {}
  }

  private static final int CHECKPOINT = Entry.CODEC.tagOf(Entry.Checkpoint.class);

  private final ReplayCursor cursor;
  private final Runner[] runners;
  private final Int2ObjectHashMap<Replica> byStrategy = new Int2ObjectHashMap<>();
  private final Report report = new Report();
  private final List<Replica> replicas;

  // Made at the first tick, since a BacklogReader delivers its ticks itself.
  private @Nullable Subscribers subscribers;
  private @Nullable Prefetcher prefetcher;

  private long deliveries;

  /**
   * Starts after the lowest of the replicas' positions. The replicas leave any earlier replayer,
   * which must not be used again.
   */
  public Replayer(List<Replica> replicas, Listener listener) {
    cursor =
        new ReplayCursor(replicas.stream().mapToLong(Replica::position).min().orElse(0), listener);
    runners = replicas.stream().map(Replica::runner).toArray(Runner[]::new);
    this.replicas = List.copyOf(replicas);

    for (Replica replica : replicas) {
      if (byStrategy.put(replica.strategy(), replica) != null) {
        throw new IllegalArgumentException("strategy " + replica.strategy() + " is listed twice");
      }
      replica.runner().join(cursor);
    }
  }

  /** Applies the record that starts at {@code record}, and ignores kinds that do not concern it. */
  public void apply(DirectBuffer buffer, int record) {
    cursor.takeThreadsMeter();
    int tag = Records.tag(buffer, record);
    if (tag == Ticks.TAG) {
      applyTicks(buffer, record);
      return;
    }
    long position = Records.position(buffer, record);
    if (position <= cursor.position) {
      return;
    }
    cursor.position = position;
    if (tag == Report.TAG) {
      applyReport(buffer, record);
    } else if (tag == ReplicaEntries.CLOCK) {
      // Decoding the whole entry would make garbage.
      applyClock(ReplicaEntries.clockTimeNs(buffer, record));
    } else if (tag == CHECKPOINT) {
      cursor.listener.onCheckpoint(position);
    } else {
      applyRare(buffer, record);
    }
  }

  /** Applies a report that no log holds. What it causes counts to the present position. */
  public void applyBetweenRecords(Report unlogged) {
    cursor.takeThreadsMeter();
    Objects.requireNonNull(byStrategy.get(unlogged.order.strategy)).bookkeeper().report(unlogged);
  }

  /** Notes that nothing more up to {@code position} concerns these replicas. */
  public void advanceTo(long position) {
    cursor.position = Math.max(cursor.position, position);
  }

  public long position() {
    return cursor.position;
  }

  /** Returns the time of the last {@link Entry.Clock} applied, or 0. */
  public long timeNs() {
    return cursor.clockNs;
  }

  /** Returns how many ticks this replayer has handed to strategies. */
  public long deliveries() {
    return deliveries;
  }

  private void applyTicks(DirectBuffer buffer, int record) {
    int run = Records.body(record);
    int count = Ticks.count(Records.bodyLength(buffer, record));
    long firstPosition = Records.position(buffer, record);
    cursor.cause = Order.Cause.TICK;
    prefetcher = prefetcher == null ? new Prefetcher() : prefetcher;
    int prefetched = 0;
    for (int i = 0; i < count; i++) {
      if (i == prefetched) {
        while (prefetched < count && prefetcher.hasRoom()) {
          cursor.readTick(buffer, run, prefetched++);
          hint(prefetcher);
        }
        prefetcher.fetch();
      }
      cursor.readTick(buffer, run, i);
      long position = firstPosition + Ticks.index(cursor.secondTickWord);
      if (position > cursor.position) {
        cursor.position = position;
        deliver();
      }
    }
  }

  /** Applies a tick at the next position. With no others to overlap with, it asks for no hints. */
  void applyTick(long tickNs, long firstWord, long size) {
    cursor.takeThreadsMeter();
    cursor.position++;
    cursor.causedBy(Order.Cause.TICK, tickNs);
    cursor.firstTickWord = firstWord;
    cursor.secondTickWord = Ticks.secondWord(size, 0, 0);
    deliver();
  }

  /** Applies a clock entry that is known to do nothing but move log time. */
  void passClock(long position, long clockNs) {
    cursor.position = position;
    cursor.clockNs = clockNs;
    for (Runner runner : runners) {
      runner.advanceToClock(clockNs);
    }
  }

  ReplayCursor cursor() {
    return cursor;
  }

  private Subscribers subscribers() {
    if (subscribers == null) {
      subscribers = new Subscribers(replicas.stream().map(Replica::subscription).toList());
    }
    return subscribers;
  }

  /** Asks the subscribers of the cursor's tick which state it will use. */
  private void hint(Prefetcher hints) {
    Subscribers all = subscribers();
    int id = Ticks.symbol(cursor.firstTickWord);
    for (int place = all.start(id), end = all.start(id + 1); place < end; place++) {
      cursor.symbol = all.symbols[place];
      Runner runner = runners[all.replicas[place]];
      if (runner.beginHints(1)) {
        runner.hint(hints);
        runner.endHints();
      }
    }
  }

  /** Hands the cursor's tick to its subscribers. */
  private void deliver() {
    Subscribers all = subscribers();
    int id = Ticks.symbol(cursor.firstTickWord);
    for (int place = all.start(id), end = all.start(id + 1); place < end; place++) {
      cursor.symbol = all.symbols[place];
      deliveries += runners[all.replicas[place]].tick() ? 1 : 0;
    }
  }

  private void applyReport(DirectBuffer buffer, int record) {
    report.read(buffer, Records.body(record), Records.bodyLength(buffer, record));
    Replica replica = awaiting(report.order.strategy);
    if (replica != null) {
      report.readAccounts(buffer, Records.body(record), Records.bodyLength(buffer, record));
      replica.bookkeeper().report(report);
    }
  }

  private void applyClock(long clockNs) {
    cursor.clockNs = clockNs;
    cursor.causedBy(Order.Cause.TIMER, clockNs);
    for (Runner runner : runners) {
      if (runner.isNew()) {
        runner.clock();
      }
    }
  }

  private void applyRare(DirectBuffer buffer, int record) {
    int addressee = ReplicaEntries.addressee(buffer, record);
    if (addressee == ReplicaEntries.ALL) {
      Entry entry = Records.entry(buffer, record);
      Arrays.stream(runners).filter(Runner::isNew).forEach(runner -> runner.apply(entry));
    } else {
      Replica replica = awaiting(addressee);
      if (replica != null) {
        replica.runner().apply(Records.entry(buffer, record));
      }
    }
  }

  /** Returns a strategy's replica, if it is here and has yet to see the cursor's entry. */
  private @Nullable Replica awaiting(int strategy) {
    Replica replica = byStrategy.get(strategy);
    return replica != null && replica.runner().isNew() ? replica : null;
  }
}
