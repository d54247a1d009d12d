package dev.twinlane.evidence.replay;

import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.evidence.Run;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.Batch;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.replay.ReplayGroup;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Replays one lane's log from its first entry. Each batch is read once, into a chunk that all
 * groups of strategies apply in parallel while the next chunk is read.
 */
public final class LaneReplay {
  private static final int CHUNK_BYTES = 4 << 20;
  private static final int DEPLOY_TAG = Entry.CODEC.tagOf(Entry.Deploy.class);
  private static final int GRANT_TAG = Entry.CODEC.tagOf(Entry.Grant.class);
  private static final int SESSION_TAG = Entry.CODEC.tagOf(Entry.Session.class);
  private static final int CLOCK_TAG = Entry.CODEC.tagOf(Entry.Clock.class);
  private static final int HALT_TAG = Entry.CODEC.tagOf(Entry.Halt.class);
  private static final int MOVE_TAG = Entry.CODEC.tagOf(Entry.Move.class);
  private static final int MOVED_TAG = Entry.CODEC.tagOf(Entry.Moved.class);

  private final ReplayTables tables;
  private final int lane;
  private final Turns turns;
  private final List<ReplayGroup> groups;
  private final Map<Integer, Integer> groupOfStrategy = new ConcurrentHashMap<>();
  private final Map<Integer, Long> lastReportPosition = new HashMap<>();
  private final Map<Integer, Integer> moveTargets = new HashMap<>();
  private final Map<Integer, Integer> movedTo = new HashMap<>();
  private final Report report = new Report();
  private CompletableFuture<?> applying = CompletableFuture.completedFuture(true);
  private Entry.@Nullable Session lastSession;
  private long endPosition;
  private long lastTickPosition;
  private long clockNs;
  private long ticks;
  private long logBytes;

  public LaneReplay(
      int lane,
      Turns turns,
      int groupCount,
      Function<Deployment, Artifacts> code,
      List<Run.LastReplica> live,
      ReplayTables tables) {
    this.lane = lane;
    this.turns = turns;
    this.tables = tables;
    List<ReplayGroup.Probe> probes =
        live.stream()
            .map(last -> new ReplayGroup.Probe(last.strategy(), last.position()))
            .sorted(Comparator.comparingLong(ReplayGroup.Probe::position))
            .toList();
    groups =
        IntStream.range(0, groupCount)
            .mapToObj(
                i -> new ReplayGroup(s -> groupOfStrategy.getOrDefault(s, -1) == i, code, probes))
            .toList();
  }

  /**
   * Writes the rows of the strategies whose turn it is, and returns whether others still wait. A
   * log that cannot be replayed to its end becomes the lane's problem.
   */
  public boolean run(Supplier<Iterable<Batch>> log) {
    String problem = "";
    try {
      replay(log.get());
    } catch (MalformedException
        | BadInputException
        | UncheckedIOException
        | CompletionException e) {
      Throwable cause = e instanceof CompletionException ? e.getCause() : e;
      problem = "after position " + endPosition + ": " + cause;
      applying.exceptionally(alreadyReported -> null).join();
    }
    long deliveries = groups.stream().mapToLong(group -> group.finish(endPosition)).sum();
    for (ReplayGroup.Member member : members()) {
      tables.drain(member, true);
      long lastReport = lastReportPosition.getOrDefault(member.replica().strategy(), 0L);
      tables.strategy(member.replica(), Math.max(lastTickPosition, lastReport));
      member.replica().memory().free();
    }
    if (turns.end(deliveries) && problem.isEmpty()) {
      return true;
    }
    tables.lanes.row(lane, endPosition, ticks, turns.deliveries(), logBytes, problem);
    return false;
  }

  private void replay(Iterable<Batch> log) {
    UnsafeBuffer[] chunks = {newChunk(), newChunk()};
    int filling = 0;
    int length = 0;
    for (Batch batch : log) {
      MalformedException.check(batch.firstPosition() == endPosition + 1, "the log has a gap");
      note(batch);
      chunks[filling].putBytes(length, batch.buffer(), batch.offset(), batch.length());
      length += batch.length();
      if (length >= CHUNK_BYTES) {
        startApplying(chunks[filling], length);
        filling ^= 1;
        length = 0;
      }
    }
    startApplying(chunks[filling], length);
    applying.join();
  }

  private static UnsafeBuffer newChunk() {
    return new UnsafeBuffer(new byte[CHUNK_BYTES + ReplicatedLog.MAX_PAYLOAD_BYTES]);
  }

  private void startApplying(DirectBuffer chunk, int length) {
    applying.join();
    members().forEach(member -> tables.drain(member, false));
    applying =
        CompletableFuture.runAsync(
            () -> groups.parallelStream().forEach(group -> group.apply(chunk, length)));
  }

  /** Returns all replicas by number, so that the files do not depend on the number of cores. */
  private List<ReplayGroup.Member> members() {
    return groups.stream()
        .flatMap(group -> group.members().stream())
        .sorted(Comparator.comparingInt(member -> member.replica().strategy()))
        .toList();
  }

  private void note(Batch batch) {
    DirectBuffer records = batch.buffer();
    int end = batch.offset() + batch.length();
    for (int record = batch.offset(); record < end; record += Records.length(records, record)) {
      int length = Records.length(records, record);
      MalformedException.check(
          length > Records.HEADER_BYTES && length <= end - record, "a record has a wrong length");
      note(records, record, Records.position(records, record));
    }
    endPosition = batch.lastPosition();
    logBytes += Batch.HEADER_BYTES + batch.length();
  }

  private void note(DirectBuffer records, int record, long position) {
    int tag = Records.tag(records, record);
    if (tag == Ticks.TAG) {
      int count = ReplayGroup.tickCount(records, record);
      ticks += count;
      lastTickPosition = position + count - 1;
    } else if (tag == Report.TAG) {
      report.read(records, Records.body(record), Records.bodyLength(records, record));
      // Emitters may still move while the lab gathers the last states.
      if (report.type != Report.Type.FENCED) {
        lastReportPosition.put(report.order.strategy, position);
      }
    } else if (tag == MOVE_TAG) {
      Entry.Move move = (Entry.Move) Records.entry(records, record);
      moveTargets.put(move.strategy(), move.worker());
    } else if (tag == MOVED_TAG) {
      int strategy = ((Entry.Moved) Records.entry(records, record)).strategy();
      movedTo.put(strategy, moveTargets.get(strategy));
    } else if (tag == GRANT_TAG && turns.isFirst()) {
      Entry.Grant grant = (Entry.Grant) Records.entry(records, record);
      tables.grant(grant, position, movedTo);
    } else if (tag == SESSION_TAG && turns.isFirst()) {
      Entry.Session session = (Entry.Session) Records.entry(records, record);
      // The open is logged again for a strategy that is deployed during the day.
      if (!session.equals(lastSession)) {
        tables.session(lane, position, session);
      }
      lastSession = session;
    } else if (tag == CLOCK_TAG) {
      clockNs = ((Entry.Clock) Records.entry(records, record)).timeNs();
    } else if (tag == HALT_TAG && turns.isFirst()) {
      tables.halt(lane, position, (Entry.Halt) Records.entry(records, record), clockNs);
    } else if (tag == DEPLOY_TAG) {
      Deployment deployment = ((Entry.Deploy) Records.entry(records, record)).deployment();
      tables.learn(deployment);
      if (turns.admit(deployment)) {
        groupOfStrategy.put(deployment.strategy(), groupOfStrategy.size() % groups.size());
      }
    }
  }
}
