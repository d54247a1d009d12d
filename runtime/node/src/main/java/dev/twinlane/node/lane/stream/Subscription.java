package dev.twinlane.node.lane.stream;

import dev.twinlane.io.Link;
import dev.twinlane.io.Site;
import dev.twinlane.log.Batch;
import dev.twinlane.log.LogReader;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.SlicedPass;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.node.link.Streaming;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.ReplicaEntries;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends one worker the committed records that some of its strategies need, as its credit allows.
 */
final class Subscription {

  /** How much log one poll reads, so that a worker far behind does not hold up the lane. */
  static final int SLICE_BYTES = 128 << 10;

  private static final long JUDGE_EVERY_NS = 5_000_000;
  private static final int GRANT_TAG = Entry.CODEC.tagOf(Entry.Grant.class);

  final Link link;

  /** When it is next served, if it is a standby. */
  long turnNs;

  /** The same, for as long as it {@link #isGathering}. */
  long latestTurnNs;

  private final Streaming.Subscribe request;
  private final LogReader.Source log;

  private final IntHashSet strategies = new IntHashSet();
  private final MutableDirectBuffer chunk = new ExpandableArrayBuffer();
  private int length = Streaming.CHUNK_HEADER_BYTES;
  private Symbols symbols = Symbols.NONE;
  private int[] symbolList = {};
  private boolean learned;
  private boolean inPack;
  private @Nullable LogReader reader;
  private long creditBytes;
  private long readThrough;
  private long judgeAtNs;
  private boolean emits;
  private boolean ended;

  /** Whether the unsent records include one for all replicas, such as a clock entry. */
  private boolean holdsOneForAll;

  Subscription(Link link, Streaming.Subscribe request, LogReader.Source log) {
    this.link = link;
    this.request = request;
    this.log = log;
    creditBytes = request.windowBytes();
    readThrough = request.from() - 1;
  }

  /** Returns whether one of its strategies lately had the right to emit from here. */
  boolean emits(LaneState state, Site site, long nowNs) {
    if (nowNs >= judgeAtNs) {
      judgeAtNs = nowNs + JUDGE_EVERY_NS + SlicedPass.restAfterNs(request.strategies().length);
      emits = false;
      for (int i = 0; i < request.strategies().length && !emits; i++) {
        StrategyRecord strategy = state.find(request.strategies()[i]);
        emits = strategy != null && strategy.right.holder() != 0 && strategy.right.site() == site;
      }
    }
    return emits;
  }

  /** Returns whether there may be something to send, and credit for it. */
  boolean isBehind(LaneState state) {
    return hasUnsent() || (!inPack && hasRoom() && readThrough < state.position);
  }

  /** Returns whether it is level with the log, and has nothing that a standby needs soon. */
  boolean isGathering() {
    return inPack && !holdsOneForAll && length < SLICE_BYTES;
  }

  /** Returns whether it reads for itself, though it is level with the log and could go on. */
  boolean couldJoinPack(LaneState state) {
    return learned && !inPack && hasRoom() && readThrough >= state.position;
  }

  /** Returns whether its credit allows another batch. */
  boolean hasRoom() {
    return !ended && length < creditBytes + Streaming.CHUNK_HEADER_BYTES;
  }

  long readThrough() {
    return readThrough;
  }

  /** Leaves the reading to a {@link SharedLogReader}, and returns the symbols that it wants. */
  int[] joinPack() {
    closeReader();
    inPack = true;
    return symbolList;
  }

  /** Returns the symbols that it wanted. */
  int[] leavePack() {
    inPack = false;
    return symbolList;
  }

  /** Notes that all it wants of the log up to a position has been added. */
  void passed(long position) {
    readThrough = position;
  }

  void credit(int bytes) {
    creditBytes += bytes;
  }

  void close() {
    ended = true;
    closeReader();
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  /** Sends at most one chunk. Returns whether there may be more to send at once. */
  boolean pump(LaneState state) {
    boolean more = !inPack && hasRoom() && (learned || learn(state)) && read();
    if (hasUnsent()) {
      chunk.putByte(0, (byte) Streaming.CHUNK_TAG);
      chunk.putInt(1, request.number());
      chunk.putByte(Records.body(length), (byte) Streaming.PROGRESS_TAG);
      length = Records.putHeader(chunk, length, readThrough, 1);
      link.send(chunk, 0, length);
      link.flush();
      creditBytes -= length - Streaming.CHUNK_HEADER_BYTES;
      length = Streaming.CHUNK_HEADER_BYTES;
      holdsOneForAll = false;
    }
    if (reader != null && reader.trimmed()) {
      Streaming.CODEC.send(link, new Streaming.Trimmed(request.number(), log.oldestPosition()));
      close();
    }
    return more;
  }

  private boolean hasUnsent() {
    return !ended && length > Streaming.CHUNK_HEADER_BYTES;
  }

  /** Reads one slice of the log for itself. Returns whether there may be more. */
  private boolean read() {
    if (reader == null) {
      reader = log.replayReader(readThrough + 1);
    }
    int readBytes = 0;
    Batch batch;
    while (readBytes < SLICE_BYTES && hasRoom() && (batch = reader.next()) != null) {
      addWanted(batch);
      readBytes += batch.length();
      readThrough = batch.lastPosition();
    }
    return readBytes >= SLICE_BYTES;
  }

  /** Returns whether this node has come far enough to know what the worker is asking for. */
  private boolean learn(LaneState state) {
    if (state.position < Math.max(request.from() - 1, request.furthest())) {
      return false;
    }
    IntStream.Builder wanted = IntStream.builder();
    for (int number : request.strategies()) {
      StrategyRecord strategy = state.find(number);
      if (strategy == null) {
        return false;
      }
      strategies.add(number);
      // A replica stops at a later change, and subscribes anew.
      IntStream.of(strategy.current().symbols()).forEach(wanted);
    }
    symbolList = wanted.build().toArray();
    symbols = Symbols.of(symbolList);
    learned = true;
    return true;
  }

  private void addWanted(Batch batch) {
    DirectBuffer buffer = batch.buffer();
    int end = batch.offset() + batch.length();
    for (int record = batch.offset(); record < end; record += Records.length(buffer, record)) {
      if (Records.tag(buffer, record) == Ticks.TAG) {
        int count = Ticks.count(Records.bodyLength(buffer, record));
        int run = Records.body(record);
        endRun(buffer, record, symbols.filter(buffer, run, count, chunk, Records.body(length)));
      } else {
        addIfWanted(buffer, record);
      }
    }
  }

  /** Adds a record that holds no ticks, if its strategies need it. */
  void addIfWanted(DirectBuffer buffer, int record) {
    int addressee = ReplicaEntries.addressee(buffer, record);
    if (addressee == ReplicaEntries.ALL || strategies.contains(addressee)) {
      chunk.putBytes(length, buffer, record, Records.length(buffer, record));
      length += Records.length(buffer, record);
      holdsOneForAll |= addressee == ReplicaEntries.ALL;
      // A new holder sends nothing until it has replayed its grant.
      judgeAtNs = Records.tag(buffer, record) == GRANT_TAG ? 0 : judgeAtNs;
    }
  }

  /** Adds those ticks of a record that were sorted out for it. */
  void addSorted(DirectBuffer buffer, int record, TickSorter sorter, int taker) {
    int run = Records.body(record);
    endRun(buffer, record, sorter.copy(taker, buffer, run, chunk, Records.body(length)));
  }

  private void endRun(DirectBuffer buffer, int record, int kept) {
    if (kept > 0) {
      chunk.putBytes(Records.body(length), buffer, Records.body(record), Ticks.HEADER_BYTES);
      length =
          Records.putHeader(chunk, length, Records.position(buffer, record), Ticks.at(0, kept));
    }
  }
}
