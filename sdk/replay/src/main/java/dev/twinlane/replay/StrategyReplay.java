package dev.twinlane.replay;

import dev.twinlane.engine.Replica;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.Batch;
import dev.twinlane.log.store.History;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.TableWriter;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Replays one strategy from a log's files, on the caller's thread, and holds its hashes against
 * those that the live replicas logged.
 */
public final class StrategyReplay {
  /**
   * How it ended.
   *
   * @param agrees whether every logged hash was the replay's
   * @param lines a summary for a person
   */
  public record Result(Replica replica, boolean agrees, List<String> lines) {}

  /**
   * Any of one lane's directories.
   *
   * @param logs data and archive directories of its log nodes
   * @param snapshots data directories of its workers
   */
  public record Lane(List<Disk> logs, List<Disk> snapshots) {}

  /**
   * A candidate to run beside the strategy.
   *
   * @param from the position after which it takes over, or 0 for the replay's start
   */
  public record Trial(Candidate candidate, long from, Comparison comparison) {}

  private static final int HASHES_TAG = Entry.CODEC.tagOf(Entry.Hashes.class);

  /** Half a day of checkpoints, within which a replica that lags may still log its hash. */
  private static final int HASHES_KEPT = 100_000;

  private final Origin origin;
  private final ReplayGroup group;
  private final int strategy;
  private final long startPosition;
  private final long to;
  private final IntFunction<String> symbols;
  private final TableWriter orders;
  private final TableWriter hashes;
  private final TreeMap<Long, Long> recentHashes = new TreeMap<>();
  private final UnsafeBuffer one = new UnsafeBuffer(new byte[0]);
  private @Nullable Shadow shadow;
  private long takeOverAt = Long.MAX_VALUE;
  private long position;
  private long intents;
  private long matches;
  private String mismatch = "";

  private StrategyReplay(
      Origin origin, long to, IntFunction<String> symbols, TableWriter orders, TableWriter hashes) {
    this.origin = origin;
    this.to = to;
    this.symbols = symbols;
    this.orders = orders;
    this.hashes = hashes;
    group = origin.newGroup();
    strategy = origin.replica().strategy();
    startPosition = origin.replica().position();
    position = startPosition;
  }

  /**
   * Finds the strategy in one of the lanes, replays it up to and including the position {@code to},
   * and writes its orders, hashes, positions and state into {@code directory}.
   *
   * @param lanes all of them in order, or only the strategy's
   * @param to {@code Long.MAX_VALUE} for all that is committed
   */
  public static Result run(
      List<Lane> lanes,
      String name,
      long to,
      @Nullable Trial trial,
      IntFunction<String> symbols,
      Path directory)
      throws IOException {
    String columns = "position,ordinal,kind,symbol,side,quantity,price,cause,cause_time_ns,outcome";
    // A position means something in one lane only, which is the last unless another is named.
    boolean bound = to != Long.MAX_VALUE || (trial != null && trial.from != 0);
    int number =
        bound && lanes.size() > 1
            ? new OriginSearch(lanes, name, 0, Long.MAX_VALUE).lastNumber()
            : 0;
    while (true) {
      Origin origin = new OriginSearch(lanes, name, number, to).earliest();
      Files.createDirectories(directory);
      try (TableWriter orders = ReplicaTables.open(directory, "orders", columns);
          TableWriter hashes = ReplicaTables.open(directory, "hashes", "position,hash");
          TableWriter log = ReplicaTables.open(directory, "log", ReplicaTables.LOG_COLUMNS)) {
        ReplicaTables.follow(origin.replica(), log);
        StrategyReplay replay = new StrategyReplay(origin, to, symbols, orders, hashes);
        if (trial != null) {
          replay.prepare(trial);
        }
        replay.play();
        Result result = replay.finish(directory);
        number = result.replica.successor();

        if (!result.agrees || number == 0 || lanes.size() == 1 || bound) {
          if (trial != null) {
            trial.comparison.finish(result.replica, replay.candidate());
          }
          return result;
        }
        result.replica.memory().free();
      }
    }
  }

  private void prepare(Trial trial) {
    shadow = new Shadow(origin, group, trial.candidate, trial.comparison);
    if (trial.from == 0) {
      shadow.startAtOrigin();
    } else if (trial.from < startPosition) {
      throw new BadInputException("--from: the replay starts only at position " + startPosition);
    } else {
      takeOverAt = trial.from;
    }
  }

  private Replica candidate() {
    return Objects.requireNonNull(shadow)
        .replica()
        .orElseThrow(
            () -> new BadInputException("--from: the replay ends at position " + position));
  }

  private void play() throws IOException {
    try {
      for (Batch batch : History.readCommitted(origin.logs(), startPosition + 1)) {
        MalformedException.check(!batch.packed(), "a replay cannot read the witness's files");
        DirectBuffer records = batch.buffer();
        int end = batch.offset() + batch.length();
        for (int at = batch.offset();
            at < end && Records.position(records, at) <= to;
            at += Records.length(records, at)) {
          apply(records, at);
        }
        drain(false);
        if (batch.lastPosition() >= to) {
          return;
        }
      }
    } catch (MalformedException e) {
      throw new BadInputException(
          "the log cannot be replayed past position " + position + "; " + e.getMessage());
    }
  }

  private void apply(DirectBuffer records, int at) {
    int tag = Records.tag(records, at);
    long first = Records.position(records, at);
    long last = first + (tag == Ticks.TAG ? ReplayGroup.tickCount(records, at) - 1 : 0);
    if (last <= startPosition) {
      return;
    } else if (shadow != null && position >= takeOverAt) {
      shadow.takeOver(position);
      takeOverAt = Long.MAX_VALUE;
    }
    position = last;
    one.wrap(records, at, Records.length(records, at));
    if (position > to) {
      // The end lies within a run of ticks.
      int bodyLength = Ticks.at(0, (int) (to - first + 1));
      one.wrap(new byte[Records.body(0) + bodyLength]);
      one.putBytes(0, records, at, one.capacity());
      Records.putHeader(one, 0, first, bodyLength);
      position = to;
    } else if (tag == HASHES_TAG) {
      drain(false);
      compare((Entry.Hashes) Records.entry(records, at));
    }
    group.apply(one, one.capacity());
    if (shadow != null) {
      shadow.apply(one, 0);
    }
  }

  private void compare(Entry.Hashes live) {
    Long replayed = recentHashes.get(live.checkpoint());
    for (Entry.Hash hash : live.hashes()) {
      if (hash.strategy() != strategy || replayed == null) {
        continue;
      }
      if (hash.hash() == replayed) {
        matches++;
      } else if (mismatch.isEmpty()) {
        mismatch = live.site().label() + " logged another hash at position " + live.checkpoint();
      }
    }
  }

  private void drain(boolean ended) {
    for (ReplayGroup.Member member : group.members()) {
      member.intents().drain(ended, line -> write(member.replica(), line.order, line.outcome()));
      member.hashByPosition().forEach(hashes::row);
      recentHashes.putAll(member.hashByPosition());
      member.hashByPosition().clear();
    }
    while (recentHashes.size() > HASHES_KEPT) {
      recentHashes.pollFirstEntry();
    }
  }

  private void write(Replica replica, Order order, String outcome) {
    Instrument instrument = ReplicaTables.instrument(replica, order.symbol, symbols);
    intents++;
    orders.row(
        OrderIds.position(order.id),
        OrderIds.ordinal(order.id),
        Spelling.of(order.kind),
        instrument.name(),
        Spelling.of(order.side),
        order.quantity,
        instrument.pricing().steps(order.price),
        Spelling.of(order.cause),
        order.causeTimeNs,
        outcome);
  }

  private Result finish(Path directory) throws IOException {
    if (position < to && to != Long.MAX_VALUE) {
      throw new BadInputException("the log is committed only up to position " + position);
    }
    group.finish(position);
    drain(true);
    Replica replica = group.members().iterator().next().replica();
    ReplicaTables.write(replica, symbols, directory, "");
    return new Result(
        replica,
        mismatch.isEmpty(),
        List.of(
            replica.deployment().name()
                + " at position "
                + position
                + " has the hash "
                + replica.hash()
                + "."
                + (!origin.isSnapshot()
                    ? ""
                    : " It was replayed from its snapshot at position " + startPosition + ".")
                + (replica.successor() == 0 ? "" : " It has left this lane."),
            "Intents " + Spelling.count(intents) + "; open orders " + replica.openOrderCount(),
            mismatch.isEmpty()
                ? "Hashes  all " + matches + " that the live replicas logged are the replay's"
                : "DIFFERS " + mismatch,
            "Files   orders.csv, hashes.csv, log.csv, positions.csv and state.csv in "
                + directory));
  }
}
