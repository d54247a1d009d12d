package dev.twinlane.admin.audit;

import dev.twinlane.api.TickKind;
import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.Batch;
import dev.twinlane.log.LogConfig;
import dev.twinlane.log.LogReader;
import dev.twinlane.log.Logs;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.log.Witness;
import dev.twinlane.log.frame.Packing;
import dev.twinlane.node.lane.feed.RecordPacking;
import dev.twinlane.trail.TrailKeeper;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * A real replicated log and both sites' trail keepers on fake disks. The test writes the entries.
 */
final class ScriptedLane {
  static final int CLUSTER = 7;
  static final int SEGMENT_BYTES = 64 << 10;
  static final long RETENTION_MS = 20_000;
  static final int SYMBOL = 3;

  final World world = new World(1);
  final FakeEndpoint<?> witness;

  /** 2031-03-14T00:00:00Z at the start. */
  long timeNs = 1_931_212_800L * World.SECOND_NS;

  private final Map<Site, FakeEndpoint<Member>> members = new EnumMap<>(Site.class);
  private final ExpandableArrayBuffer record = new ExpandableArrayBuffer();

  ScriptedLane() {
    LogConfig config =
        new LogConfig(
            CLUSTER,
            List.of(Site.NORTH),
            1,
            100_000_000,
            SEGMENT_BYTES,
            64 << 10,
            1 << 30,
            RETENTION_MS,
            Long.MAX_VALUE);
    witness = world.start(Names.WITNESS, environment -> new Witness(environment, config));
    for (Site site : Site.values()) {
      members.put(
          site,
          world.start(
              Names.endpoint(Names.logNode(site, 1), 0),
              environment -> new Member(environment, config, site)));
    }
    awaitLeader();
  }

  FakeEndpoint<?> at(Site site) {
    return members.get(site);
  }

  /** Returns the first file whose name ends so. */
  static String file(FakeDisk disk, String suffix) {
    return disk.list().stream().filter(name -> name.endsWith(suffix)).findFirst().orElseThrow();
  }

  void awaitLeader() {
    world.runUntil(() -> leader().leading(), 30 * World.SECOND_NS);
  }

  long add(Entry entry) {
    return append(Entry.CODEC.encode(entry, record, Records.body(0)), 1);
  }

  /** Logs a run of ticks whose sizes count from 1, and a clock. Returns the first's position. */
  long ticks(int count) {
    int run = Records.body(0);
    Ticks.putHeader(record, run, timeNs, 0, count);
    for (int i = 0; i < count; i++) {
      record.putLong(Ticks.at(run, i), Ticks.firstWord(TickKind.BID, SYMBOL, 123_400));
      record.putLong(Ticks.at(run, i) + Long.BYTES, Ticks.secondWord(i + 1, 0, i));
    }
    long first = append(Ticks.at(0, count), count);
    add(new Entry.Clock(timeNs, 0, 0));
    return first;
  }

  long report(Report report, Order... legs) {
    int length = report.write(record, Records.body(0));
    for (int i = 0; i < legs.length; i++) {
      legs[i].write(record, Records.body(0) + Report.legAt(i));
    }
    return append(Math.max(length, Report.legAt(legs.length)), 1);
  }

  /** Logs some segments' worth of ticks. */
  void fill(int segments) {
    for (int bytes = 0; bytes < segments * SEGMENT_BYTES; bytes += Ticks.at(0, 500)) {
      ticks(500);
    }
  }

  /** Lets the files show that all is committed, and the keepers save it. */
  void settle() {
    add(new Entry.Checkpoint());
    world.runFor(3 * World.SECOND_NS);
  }

  /** Moves all but the newest segment to the archive. */
  void trim() {
    members
        .values()
        .forEach(at -> at.call(member -> member.log.trim(member.position, new byte[1])));
    settle();
  }

  void expire() {
    trim();
    world.runFor(2 * RETENTION_MS * World.MILLISECOND_NS);
  }

  ReplicatedLog log(Site site) {
    return members.get(site).agent().log;
  }

  private ReplicatedLog leader() {
    return log(Site.NORTH);
  }

  private long append(int bodyLength, int positions) {
    long position = leader().lastPosition() + 1;
    int length = Records.putHeader(record, 0, position, bodyLength);
    members.get(Site.NORTH).call(member -> member.log.append(record, 0, length, positions));
    world.runUntil(() -> leader().commitPosition() >= position, World.SECOND_NS);
    return position;
  }

  private static final class Member implements Agent, ReplicatedLog.Owner {
    final ReplicatedLog log;
    final TrailKeeper keeper;
    private final Packing packing = new RecordPacking();
    private LogReader reader;
    long position;

    Member(Environment environment, LogConfig config, Site site) {
      keeper = new TrailKeeper(environment, CLUSTER, 0, SEGMENT_BYTES);
      log = Logs.open(environment, config, site, 0, this);
    }

    @Override
    public long poll(long nowNs) {
      log.setFit(true);
      long dueNs = log.poll(nowNs);
      if (!log.serving()) {
        return dueNs;
      }
      if (reader == null) {
        // As a log node does, it goes on from a summary that is well ahead of the trail.
        position = log.commitPosition();
        reader = log.reader(position + 1);
      }
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        keeper.offer(batch);
        position = batch.lastPosition();
        keeper.onCausesKnown(position);
      }
      return Math.min(dueNs, keeper.poll(log, position, nowNs));
    }

    @Override
    public Packing packing() {
      return packing;
    }

    @Override
    public void onForwarded(DirectBuffer buffer, int offset, int length) {}

    @Override
    public void checkSummary(byte[] summary) {}

    @Override
    public void beforeExpiry(long first, long last, Iterable<Batch> batches) throws IOException {
      keeper.beforeExpiry(first, last, batches);
    }
  }
}
