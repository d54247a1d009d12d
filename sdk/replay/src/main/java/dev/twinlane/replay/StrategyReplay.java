package dev.twinlane.replay;

import dev.twinlane.api.Prices;
import dev.twinlane.engine.NamedState;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.ArtifactFinder;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.Batch;
import dev.twinlane.log.store.History;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.TableWriter;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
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

  private static final int DEPLOY_TAG = Entry.CODEC.tagOf(Entry.Deploy.class);
  private static final int HASHES_TAG = Entry.CODEC.tagOf(Entry.Hashes.class);

  /** Half a day of checkpoints, within which a replica that lags may still log its hash. */
  private static final int HASHES_KEPT = 100_000;

  private final String name;

  /** The number that the strategy got when it changed lanes, or 0 for any. */
  private final int wantedNumber;

  private final long to;
  private final IntFunction<String> symbols;
  private final TableWriter orders;
  private final TableWriter hashes;
  private final TreeSet<String> otherNames = new TreeSet<>();
  private final TreeMap<Long, Long> recentHashes = new TreeMap<>();
  private final UnsafeBuffer one = new UnsafeBuffer(new byte[0]);
  private final Set<String> obstacles = new LinkedHashSet<>();
  private boolean expired;
  private long snapshotPosition;
  private int strategy = -1;
  private long position;
  private long intents;
  private long matches;
  private String mismatch = "";

  private StrategyReplay(
      String name,
      int wantedNumber,
      long to,
      IntFunction<String> symbols,
      TableWriter orders,
      TableWriter hashes) {
    this.wantedNumber = wantedNumber;
    this.name = name;
    this.to = to;
    this.symbols = symbols;
    this.orders = orders;
    this.hashes = hashes;
  }

  /**
   * Finds the strategy in one of the lanes, replays it up to and including the position {@code to},
   * and writes its orders, hashes, positions and state into {@code directory}.
   *
   * @param lanes all of them in order, or only the strategy's
   * @param to {@code Long.MAX_VALUE} for all that is committed
   */
  public static Result run(
      List<Lane> lanes, String name, long to, IntFunction<String> symbols, Path directory)
      throws IOException {
    Result result = run(lanes, name, 0, to, symbols, directory);
    // A position means something in one lane only.
    while (result.agrees
        && result.replica.successor() != 0
        && lanes.size() > 1
        && to == Long.MAX_VALUE) {
      int successor = result.replica.successor();
      result.replica.memory().free();
      result = run(lanes, name, successor, to, symbols, directory);
    }
    return result;
  }

  private static Result run(
      List<Lane> lanes,
      String name,
      int number,
      long to,
      IntFunction<String> symbols,
      Path directory)
      throws IOException {
    Files.createDirectories(directory);
    String columns = "position,ordinal,kind,symbol,side,quantity,price,cause,cause_time_ns,outcome";
    try (TableWriter orders = table(directory, "orders", columns);
        TableWriter hashes = table(directory, "hashes", "position,hash")) {
      StrategyReplay replay = new StrategyReplay(name, number, to, symbols, orders, hashes);
      ReplayGroup group = replay.fromDeployment(lanes);
      group = group == null ? replay.fromSnapshot(lanes) : group;
      if (group == null) {
        throw replay.notFound();
      }
      return replay.finish(group, directory);
    }
  }

  private @Nullable ReplayGroup fromDeployment(List<Lane> lanes) throws IOException {
    for (Lane lane : lanes) {
      ReplayGroup group = newGroup(new ArtifactFinder(Map.of(), lane.logs)::of);
      play(group, lane.logs, History.unbrokenFrom(lane.logs, to));
      if (strategy >= 0) {
        return group;
      }
    }
    return null;
  }

  private @Nullable ReplayGroup fromSnapshot(List<Lane> lanes) throws IOException {
    for (int i = 0; i < lanes.size(); i++) {
      Lane lane = lanes.get(i);
      int number = i;
      long logStart = History.unbrokenFrom(lane.logs, to);
      if (logStart == 1) {
        continue;
      }
      expired = true;
      obstacles.add("a lane's log starts at position " + logStart);
      Function<Deployment, Artifacts> code = new ArtifactFinder(Map.of(), lane.logs)::of;
      Optional<Replica> replica =
          SnapshotStart.find(
              lane.snapshots,
              its -> isWanted(its) && (lanes.size() == 1 || its.lane() == number),
              logStart,
              to,
              code,
              obstacles::add);
      if (replica.isPresent()) {
        ReplayGroup group = newGroup(code);
        group.add(replica.get());
        strategy = replica.get().strategy();
        snapshotPosition = replica.get().position();
        play(group, lane.logs, snapshotPosition + 1);
        position = Math.max(position, snapshotPosition);
        return group;
      }
    }
    return null;
  }

  private boolean isWanted(Deployment deployment) {
    return deployment.name().equals(name)
        && (wantedNumber == 0 || deployment.strategy() == wantedNumber);
  }

  private ReplayGroup newGroup(Function<Deployment, Artifacts> code) {
    return new ReplayGroup(number -> number == strategy, code, List.of());
  }

  private BadInputException notFound() {
    String upTo = to == Long.MAX_VALUE ? "" : " up to position " + to;
    String what =
        expired
            ? "what is left of the log holds no deployment of "
                + name
                + upTo
                + ", and no snapshot of it here fits; give a worker's directory of its lane with --snapshots"
            : "the log on this machine deploys no strategy named " + name + upTo;
    return new BadInputException(
        what
            + someOtherNames()
            + obstacles.stream().map("; "::concat).collect(Collectors.joining()));
  }

  private String someOtherNames() {
    List<String> first = otherNames.stream().limit(10).toList();
    return first.isEmpty() ? "" : "; its names include " + String.join(", ", first);
  }

  private void play(ReplayGroup group, List<Disk> disks, long from) throws IOException {
    position = 0;
    try {
      for (Batch batch : History.readCommitted(disks, from)) {
        MalformedException.check(!batch.packed(), "a replay cannot read the witness's files");
        DirectBuffer records = batch.buffer();
        int end = batch.offset() + batch.length();
        for (int at = batch.offset();
            at < end && Records.position(records, at) <= to;
            at += Records.length(records, at)) {
          apply(group, records, at);
        }
        drain(group, false);
        if (batch.lastPosition() >= to) {
          return;
        }
      }
    } catch (MalformedException e) {
      if (strategy >= 0) {
        throw new BadInputException(
            "the log cannot be replayed past position " + position + "; " + e.getMessage());
      }
      obstacles.add(String.valueOf(e.getMessage()));
    }
  }

  private void apply(ReplayGroup group, DirectBuffer records, int at) {
    int tag = Records.tag(records, at);
    long first = Records.position(records, at);
    position = first + (tag == Ticks.TAG ? ReplayGroup.tickCount(records, at) - 1 : 0);
    one.wrap(records, at, Records.length(records, at));
    if (position > to) {
      // The end lies within a run of ticks.
      int bodyLength = Ticks.at(0, (int) (to - first + 1));
      one.wrap(new byte[Records.body(0) + bodyLength]);
      one.putBytes(0, records, at, one.capacity());
      Records.putHeader(one, 0, first, bodyLength);
      position = to;
    } else if (tag == DEPLOY_TAG) {
      Deployment deployment = ((Entry.Deploy) Records.entry(records, at)).deployment();
      if (!deployment.name().equals(name)) {
        otherNames.add(deployment.name());
      } else if (strategy < 0 && isWanted(deployment)) {
        strategy = deployment.strategy();
      }
    } else if (tag == HASHES_TAG) {
      drain(group, false);
      compare((Entry.Hashes) Records.entry(records, at));
    }
    group.apply(one, one.capacity());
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

  private void drain(ReplayGroup group, boolean ended) {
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
    Instrument instrument = instrument(replica, order.symbol);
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

  private Result finish(ReplayGroup group, Path directory) throws IOException {
    if (position < to && to != Long.MAX_VALUE) {
      throw new BadInputException("the log is committed only up to position " + position);
    }
    group.finish(position);
    drain(group, true);
    Replica replica = group.members().iterator().next().replica();
    dump(replica, directory);
    return new Result(
        replica,
        mismatch.isEmpty(),
        List.of(
            name
                + " at position "
                + position
                + " has the hash "
                + replica.hash()
                + "."
                + (snapshotPosition == 0
                    ? ""
                    : " It was replayed from its snapshot at position " + snapshotPosition + ".")
                + (replica.successor() == 0 ? "" : " It has left this lane."),
            "Intents " + Spelling.count(intents) + "; open orders " + replica.openOrderCount(),
            mismatch.isEmpty()
                ? "Hashes  all " + matches + " that the live replicas logged are the replay's"
                : "DIFFERS " + mismatch,
            "Files   orders.csv, hashes.csv, positions.csv and state.csv in " + directory));
  }

  private void dump(Replica replica, Path directory) throws IOException {
    try (TableWriter state = table(directory, "state", "name,value");
        TableWriter held = table(directory, "positions", "symbol,position,cost,realized_pnl")) {
      for (NamedState piece : replica.state()) {
        for (long cell = 0; cell < piece.cells(); cell++) {
          piece.visitUnlessZero(cell, (place, value) -> state.row(piece.name() + place, value));
        }
      }
      for (Holding in : replica.holdings()) {
        held.row(
            instrument(replica, in.symbolId()).name(),
            in.quantity(),
            fixed(in.paid()),
            fixed(in.realized()));
      }
    }
  }

  private Instrument instrument(Replica replica, int symbol) {
    return replica.deployment().instruments().isEmpty()
        ? Instrument.named(symbols.apply(symbol))
        : replica.subscription().instrument(replica.subscription().symbol(symbol));
  }

  /** Returns money as a strategy sees it. */
  private static BigDecimal fixed(BigDecimal money) {
    return money.multiply(BigDecimal.valueOf(Prices.UNIT)).setScale(0, RoundingMode.HALF_EVEN);
  }

  private static TableWriter table(Path directory, String name, String columns) throws IOException {
    return new TableWriter(directory.resolve(name + ".csv"), List.of(columns.split(",")));
  }
}
