package dev.twinlane.node.lane;

import dev.twinlane.io.About;
import dev.twinlane.io.Site;
import dev.twinlane.log.Batch;
import dev.twinlane.log.LogReader;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.lane.feed.LaneShare;
import dev.twinlane.node.lane.feed.RecentFeed;
import dev.twinlane.node.lane.grant.WorkerHealth;
import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.node.lane.sequence.Inputs;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.node.venue.Source;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Input;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A log that one member always leads, and whose batches a test commits when it likes. */
public final class SoloLog implements ReplicatedLog {
  public static final Settings SETTINGS = Settings.DEFAULTS.withFailureTimeoutMs(100);

  public final List<Stored> batches = new ArrayList<>();
  public final List<String> alarms = new ArrayList<>();
  public final LaneState.Listener listener = new Alarms();
  public final LaneState state = new LaneState(new byte[0], listener);
  public final Appender appender = new Appender(this, SETTINGS);
  int batchesRead;
  public boolean syncing;
  public boolean reserveIsShort;
  public PeerState peerState = PeerState.SERVING;
  private int committed;

  /** One batch. */
  public record Stored(
      long firstPosition, long lastPosition, DirectBuffer buffer, int offset, int length)
      implements Batch {}

  /** Returns the deployment of a strategy that is at home in North and trades the symbol 1. */
  public static Entry.Deploy deploy(int strategy) {
    return deploy(strategy, new int[] {1});
  }

  static Entry.Deploy deploy(int strategy, int[] symbols) {
    return new Entry.Deploy(
        new Deployment(
            strategy,
            "s" + strategy,
            0,
            Site.NORTH,
            1,
            "",
            "",
            Map.of(),
            symbols,
            4096,
            Deployment.Limits.DEFAULTS));
  }

  public static UnsafeBuffer report(Report.Type type, int strategy, long epoch, long sequence) {
    Report report = new Report();
    report.type = type;
    report.order.strategy = strategy;
    report.epoch = epoch;
    report.sequence = sequence;
    UnsafeBuffer buffer = new UnsafeBuffer(new byte[Report.BYTES]);
    report.write(buffer, 0);
    return buffer;
  }

  /** Adds entries, commits all that is pending, and returns the last position. */
  public long commit(Entry... entries) {
    Stream.of(entries).forEach(appender::add);
    appender.flush();
    while (committed < batches.size()) {
      state.apply(batches.get(committed++));
    }
    return state.position;
  }

  public void commitReport(Report.Type type, int strategy, long epoch) {
    appender.add(report(type, strategy, epoch, 0), 0, Report.BYTES);
    commit();
  }

  /** Commits the cancellation of an intent and of those linked behind it. */
  void commitCancellation(int strategy, long epoch, int legs) {
    UnsafeBuffer group = new UnsafeBuffer(new byte[Report.legAt(legs)]);
    group.putBytes(0, report(Report.Type.CANCELLED_UNSENT, strategy, epoch, 0), 0, Report.BYTES);
    appender.add(group, 0, group.capacity());
    commit();
  }

  /** Cancels the intents from 1 on, while the first is still in the holder's outbox. */
  void commitBurstOfCancellations(int strategy, long epoch, int count) {
    UnsafeBuffer frame = new UnsafeBuffer(new byte[Report.BYTES]);
    Report report = new Report();
    report.read(report(Report.Type.CANCELLED_UNSENT, strategy, epoch, 1), 0, Report.BYTES);
    for (int id = 1; id <= count; id++) {
      report.order.id = id;
      report.write(frame, 0);
      appender.add(frame, 0, frame.capacity());
      if (id % 100 == 0) {
        commit();
      }
    }
    commit();
  }

  /** Commits, and returns the log's entries of one type. */
  public <T extends Entry> List<T> entries(Class<T> type) {
    commit();
    return batches.stream().flatMap(batch -> entries(batch, type).stream()).toList();
  }

  public static <T extends Entry> List<T> entries(Stored batch, Class<T> type) {
    List<T> found = new ArrayList<>();
    for (int at = 0; at < batch.length; at += Records.length(batch.buffer, at)) {
      if (Records.tag(batch.buffer, at) == Entry.CODEC.tagOf(type)) {
        found.add(type.cast(Records.entry(batch.buffer, at)));
      }
    }
    return found;
  }

  public StrategyRecord strategy(int number) {
    return Objects.requireNonNull(state.find(number));
  }

  public static WorkerHealth health() {
    return new WorkerHealth(new Topology(1, 1, List.of(Site.SOUTH), SETTINGS));
  }

  public static Inputs inputs(Source feed, Source reports) {
    return new Inputs(
        input -> input == Input.FEED ? feed : reports,
        new LaneShare(new RecentFeed(SETTINGS), 0, () -> {}, 0));
  }

  @Override
  public void append(DirectBuffer payload, int offset, int length, int entryCount) {
    byte[] bytes = new byte[length];
    payload.getBytes(offset, bytes);
    long last = lastPosition();
    batches.add(new Stored(last + 1, last + entryCount, new UnsafeBuffer(bytes), 0, length));
  }

  @Override
  public long lastPosition() {
    return batches.isEmpty() ? 0 : batches.get(batches.size() - 1).lastPosition;
  }

  @Override
  public long commitPosition() {
    return state.position;
  }

  @Override
  public LogReader replayReader(long position) {
    return reader(position);
  }

  @Override
  public long firstPosition() {
    return 1;
  }

  @Override
  public long inheritedNs() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long inheritedPosition() {
    return lastPosition();
  }

  @Override
  public long term() {
    return 1;
  }

  @Override
  public boolean serving() {
    return true;
  }

  @Override
  public boolean leading() {
    return true;
  }

  @Override
  public PeerState peerState() {
    return peerState;
  }

  @Override
  public boolean syncing() {
    return syncing;
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public long poll(long nowNs) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void forward(DirectBuffer buffer, int offset, int length) {
    throw new UnsupportedOperationException();
  }

  @Override
  public LogReader reader(long position) {
    return new LogReader() {
      private int next = (int) batches.stream().filter(b -> b.lastPosition < position).count();

      @Override
      public Batch next() {
        if (next >= committed) {
          return null;
        }
        batchesRead++;
        return batches.get(next++);
      }

      @Override
      public boolean trimmed() {
        return false;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void trim(long keepFrom, byte[] summary) {
    throw new UnsupportedOperationException();
  }

  @Override
  public byte[] summary() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setInputDelayNs(long delayNs) {}

  @Override
  public void setFit(boolean fit) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setPeerGoneThrough(long position) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean peerActive() {
    return false;
  }

  @Override
  public String vouch(boolean moved) {
    throw new UnsupportedOperationException();
  }

  @Override
  public MemberStatus status() {
    throw new UnsupportedOperationException();
  }

  private final class Alarms implements LaneState.Listener {
    @Override
    public void onDeployed(StrategyRecord strategy) {}

    @Override
    public void onChanged(StrategyRecord strategy) {}

    @Override
    public void onPassing(Entry entry) {}

    @Override
    public void onCancelled(StrategyRecord strategy, long id) {}

    @Override
    public void onAlarm(About about, String message) {
      alarms.add(message);
    }
  }

  @Override
  public long dataRoomBytes() {
    return 1L << 40;
  }

  @Override
  public boolean reserveIsShort() {
    return reserveIsShort;
  }

  @Override
  public long archiveRoomBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public long oldestPosition() {
    return firstPosition();
  }
}
