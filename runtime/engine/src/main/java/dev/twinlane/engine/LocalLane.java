package dev.twinlane.engine;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RationEntry.Ration;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.SignalBatch;
import dev.twinlane.wire.SignalEntry;
import dev.twinlane.wire.Ticks;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Stands in for a lane's log, for one replica in a test or a backtest. It makes the records that a
 * leader would, and applies each at once.
 */
public final class LocalLane {
  private static final long CLOCK_NS = 5_000_000;
  private static final int BODY = Records.body(0);

  private final UnsafeBuffer record = new UnsafeBuffer(new byte[256]);
  private final Replica replica;
  private final Replayer replayer;
  private long nextClockNs;

  /** Continues from the replica's position, and gives it the right to emit as of {@code timeNs}. */
  public LocalLane(Replica replica, Replayer.Listener listener, long timeNs) {
    this.replica = replica;
    replayer = new Replayer(List.of(replica), listener);
    nextClockNs = clockFrom(timeNs + 1);
    append(new Entry.Rules(Entry.Rules.LATEST, timeNs));
    if (replica.epoch() == 0) {
      append(
          new LimitEntry.Binding(
              replica.strategy(),
              0,
              LimitEntry.Binding.FIRM,
              false,
              false,
              List.of(),
              List.of(),
              true));
    }
    append(new Entry.Grant(replica.strategy(), Site.NORTH, 1));
    Report fenced = new Report();
    fenced.type = Report.Type.FENCED;
    fenced.timeNs = timeNs;
    fenced.order.strategy = replica.strategy();
    append(fenced);
  }

  /** Returns a deployment that subscribes to the feed's {@code symbols}, in that order. */
  public static Deployment deployment(
      String className,
      Map<String, String> parameters,
      int[] symbols,
      long stateBytes,
      Deployment.Limits limits) {

    return new Deployment(
        0,
        className,
        0,
        Site.NORTH,
        1,
        "",
        className,
        new TreeMap<>(parameters),
        symbols,
        stateBytes,
        limits);
  }

  /**
   * Returns the time of the clock entry that will fire the next timer, if that is no later than
   * {@code limitNs}, and otherwise some later time.
   */
  public long nextTimerNs(long limitNs) {
    if (limitNs < nextClockNs) {
      return nextClockNs;
    }
    long timerNs = replica.nextTimerNs();
    return timerNs > limitNs ? timerNs : clockFrom(Math.max(timerNs, nextClockNs));
  }

  /**
   * Moves time on, to no later than {@link #nextTimerNs}. A clock entry that fires no timer changes
   * nothing that a strategy can see, so it is left out.
   */
  public void advanceTo(long timeNs) {
    if (timeNs >= nextClockNs) {
      if (nextTimerNs(timeNs) == timeNs) {
        append(new Entry.Clock(timeNs, 0, 0));
      }
      nextClockNs = clockFrom(timeNs + 1);
    }
  }

  /** Has the feed fall silent, or come back, and the strategy hear of it at {@code timeNs}. */
  public void setFeedSilent(boolean silent, long timeNs) {
    append(silent ? new FeedSilence(timeNs) : FeedSilence.OVER);
    append(new Entry.Clock(timeNs, 0, 0));
  }

  /**
   * Holds every tick back from a replica that accepts that, or gives it the latest and ends that.
   */
  public void setLate(boolean late) {
    append(new Ration(replica.strategy(), replica.epoch(), late ? 1 : Ration.EVERY_TICK));
    if (late) {
      replica.ration().useUp();
    }
  }

  /** Appends a tick whose kind, symbol and price are packed as {@link Ticks#firstWord} has it. */
  public void appendTick(long timeNs, long firstWord, long size) {
    replayer.applyTick(timeNs, firstWord, size);
  }

  /** Appends a signal, or throws as a cluster would refuse it. */
  public void appendSignal(long number, String publisher, Map<String, String> values) {
    SignalBatch batch =
        new SignalBatch(replica.strategy(), publisher, publisher, number, List.of(values));
    batch.check();
    append(batch.entry(0, number - 1));
  }

  public void append(Entry entry) {
    if (entry instanceof LimitEntry || entry instanceof SignalEntry) {
      // Only these can be large.
      record.wrap(new byte[Math.max(record.capacity(), BODY + Entry.CODEC.toBytes(entry).length)]);
    }
    apply(Entry.CODEC.encode(entry, record, BODY));
  }

  /** Appends a report, after giving it the current epoch. */
  public void append(Report report) {

    report.epoch = replica.epoch();
    report.write(record, BODY);
    apply(Report.BYTES);
  }

  private void apply(int bodyLength) {
    // What follows may bear the feed's time, so the clock entry that was left out now counts.
    replica.runner().advanceToClock(nextClockNs - CLOCK_NS);

    Records.putHeader(record, 0, replayer.position() + 1, bodyLength);
    replayer.apply(record, 0);
  }

  private static long clockFrom(long timeNs) {
    return (timeNs + CLOCK_NS - 1) / CLOCK_NS * CLOCK_NS;
  }
}
