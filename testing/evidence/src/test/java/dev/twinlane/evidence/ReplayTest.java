package dev.twinlane.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.Site;
import dev.twinlane.log.Batch;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replays hand-made logs into evidence files. */
class ReplayTest {
  private static final long OPEN_NS = 1_000_000;

  /** Sends a linked pair at price 1, a hedge at price 2, and otherwise only counts. */
  static final class Pairs implements Strategy {
    private Cell ticks;

    @Override
    public void declare(Setup setup) {
      ticks = setup.cell();
    }

    @Override
    public void onTick(Context context, Tick tick) {
      ticks.add(1);
      if (tick.price() == 1) {
        context.order(Side.BUY, 0, 100, 50).linkedWith(Side.SELL, 1, 200, 60).send();
      } else if (tick.price() == 2) {
        context.order(Side.BUY, 0, 100, 50).mustSend().send();
      }
    }
  }

  record Stored(long firstPosition, long lastPosition, DirectBuffer buffer, int offset, int length)
      implements Batch {}

  @TempDir Path directory;
  private final List<Batch> batches = new ArrayList<>();
  private final List<Run.LastReplica> live = new ArrayList<>();
  private long position;

  @Test
  void aLinkedFollowerExpiresWithItsFirstAndNeverOnceThatIsTaken() throws IOException {
    start(1);
    long taken = ticks(1, 1);
    long cancelled = ticks(1, 1);
    ticks(1, 1);
    ticks(2, 1);
    report(Report.Type.REJECTED, taken);
    report(Report.Type.CANCELLED_UNSENT, cancelled);
    record(directory, 2);

    assertThat(rows(Table.INTENTS))
        .containsExactly(
            "'=s0,000070000000000000GW,4,0,new,\"A,B\",buy,100,50,tick,40,500000000,rejected",
            "'=s0,000070000000000000GX,4,1,new,C,sell,200,60,tick,40,,none",
            "'=s0,000070000000000000Ke,5,0,new,\"A,B\",buy,100,50,tick,50,500000000,cancelled-unsent",
            "'=s0,000070000000000000Kf,5,1,new,C,sell,200,60,tick,50,500000000,cancelled-unsent",
            "'=s0,000070000000000000Om,6,0,new,\"A,B\",buy,100,50,tick,60,500000000,none",
            "'=s0,000070000000000000On,6,1,new,C,sell,200,60,tick,60,500000000,none",
            "'=s0,000070000000000000Su,7,0,new,\"A,B\",buy,100,50,tick,70,,none");
    assertThat(rows(Table.GRANTS)).containsExactly("'=s0,2,north,1");
    assertThat(rows(Table.STRATEGIES)).singleElement().asString().endsWith(",9,,");
  }

  @Test
  void hashesOfAStrategyDeployedPastTheLogsEndAreLeftOut() throws IOException {
    start(1);
    try (HashLog log = HashLog.open(Files.createDirectories(run().hashLogs()), Site.NORTH)) {
      log.add(new HashLog.Row(7, position, 1));
      log.add(new HashLog.Row(8, position + 1, 2));
    }
    record(directory, 1);

    assertThat(rows(Table.HASHES)).singleElement().asString().endsWith(",north,3,1");
  }

  @Test
  void hashesAreNotedAtCheckpointsAndWhereLiveReplicasEnded() throws IOException {
    start(1);
    entry(new Entry.Checkpoint());
    ticks(3, 3);
    batches.add(new Stored(++position, position, new UnsafeBuffer(), 0, 0));
    entry(new Entry.Checkpoint());
    for (long at : new long[] {6, 8, 9, 99}) {
      live.add(new Run.LastReplica(0, Site.NORTH, at, 0, "", Map.of()));
    }
    record(directory, 1);

    List<String[]> hashes =
        rows(Table.REPLAY_HASHES).stream().map(row -> row.split(",", -1)).toList();
    assertThat(hashes).map(row -> row[1]).containsExactly("4", "8", "9");
    assertThat(hashes.get(1)[2]).isEqualTo(hashes.get(2)[2]).isNotEqualTo(hashes.get(0)[2]);
  }

  @Test
  void theFilesDoNotDependOnHowManyGroupsReplayALongLog(@TempDir Path other) throws IOException {
    start(3);
    for (int round = 0; round < 150; round++) {
      if (round == 100) {
        deploy(3);
        deploy(0);
      }
      ticks(3, Ticks.MAX_COUNT);
      ticks(2, 1);
      entry(new Entry.Checkpoint());
    }
    record(directory, 1);
    record(other, 3);

    long ticksPerRound = Ticks.MAX_COUNT + 1;
    assertThat(rows(Table.LANES).get(0))
        .startsWith("0," + position + "," + 150 * ticksPerRound + "," + 500 * ticksPerRound + ",");
    assertThat(rows(Table.INTENTS)).hasSize(500);
    for (Table table : List.of(Table.INTENTS, Table.REPLAY_HASHES, Table.STRATEGIES)) {
      assertThat(directory.resolve(table.file)).hasSameBinaryContentAs(other.resolve(table.file));
    }
  }

  @Test
  void strategiesThatDoNotFitTogetherTakeTurnsAndGiveTheSameRows(@TempDir Path other)
      throws IOException {
    start(3);
    ticks(3, 5);
    deploy(3);
    deploy(0);
    ticks(2, 1);
    entry(new Entry.Checkpoint());
    record(directory, 2);
    AtomicInteger reads = new AtomicInteger();
    Iterable<Batch> counted =
        () -> {
          reads.incrementAndGet();
          return batches.iterator();
        };
    new Recorder(run(), other, LaneSupply.IN_PLACE)
        .write(lane -> counted, deployment -> new Artifacts(Pairs::new, Map.of()), 2, 1);

    assertThat(reads).hasValue(4);
    for (Table table :
        List.of(Table.INTENTS, Table.REPLAY_HASHES, Table.STRATEGIES, Table.GRANTS, Table.LANES)) {
      assertThat(Files.readAllLines(other.resolve(table.file)).stream().skip(1))
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(rows(table));
    }
  }

  @Test
  void everySourceHasARowForEverySymbol() throws IOException {
    start(1);
    live.add(new Run.LastReplica(0, Site.SOUTH, position, 0, "", Map.of(0, 0L)));
    record(directory, 1);
    assertThat(rows(Table.POSITIONS))
        .containsExactly(
            "'=s0,\"A,B\",exchange,0",
            "'=s0,\"A,B\",south,0",
            "'=s0,C,exchange,-200",
            "'=s0,C,south,0");
  }

  @Test
  void aLogWithAGapBreaksEveryPromise() throws IOException {
    start(1);
    batches.remove(1);
    record(directory, 1);
    assertAllBroken("could not be replayed after position 1");
  }

  @Test
  void aStrategyThatCannotBeLoadedBreaksEveryPromise() throws IOException {
    start(2);
    new Recorder(run(), directory, LaneSupply.IN_PLACE)
        .write(
            lane -> batches,
            deployment ->
                new Artifacts(() -> new StrategyCode(new byte[1]).create("Pairs"), Map.of()),
            2,
            Long.MAX_VALUE);
    assertAllBroken("could not be replayed");
  }

  private void assertAllBroken(String reason) throws IOException {
    assertThat(Evidence.judge(directory).verdicts())
        .hasSize(9)
        .allMatch(v -> !v.held() && v.reason().contains(reason));
  }

  private void start(int strategies) {
    IntStream.range(0, strategies).forEach(this::deploy);
    entry(new Entry.Grant(0, Site.NORTH, 1));
    entry(new Entry.Session(0, OPEN_NS, true));
  }

  private void deploy(int strategy) {
    entry(
        new Entry.Deploy(
            new Deployment(
                strategy,
                "=s" + strategy,
                0,
                Site.NORTH,
                1,
                "",
                "Pairs",
                Map.of(),
                new int[] {0, 1},
                4096,
                Deployment.Limits.DEFAULTS.with(Guards.DEFAULTS.withBand(Guards.MOST_BPS)))));
  }

  private void entry(Entry entry) {
    append(1, buffer -> Entry.CODEC.encode(entry, buffer, Records.HEADER_BYTES));
  }

  /** Appends a run whose time is ten times its position, and returns that position. */
  private long ticks(long price, int count) {
    long first = position + 1;
    append(
        count,
        buffer -> {
          Ticks.putHeader(buffer, Records.HEADER_BYTES, OPEN_NS + 10 * first, 0, count);
          for (int i = 0; i < count; i++) {
            int at = Ticks.at(Records.HEADER_BYTES, i);
            buffer.putLong(at, Ticks.firstWord(TickKind.TRADE, 0, price));
            buffer.putLong(at + Long.BYTES, Ticks.secondWord(1, 0, i));
          }
          return Ticks.at(0, count);
        });
    return first;
  }

  private void report(Report.Type type, long pairPosition) {
    Report report = new Report();
    report.type = type;
    report.epoch = 2;
    report.order.id = OrderIds.former(pairPosition, 0);
    report.order.rootId = report.order.id;
    report.order.quantity = 100;
    report.order.price = 50;
    append(
        1,
        buffer -> {
          report.write(buffer, Records.HEADER_BYTES);
          return Report.BYTES;
        });
  }

  private void append(int positions, ToIntFunction<MutableDirectBuffer> body) {
    ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    int length = Records.putHeader(buffer, 0, position + 1, body.applyAsInt(buffer));
    batches.add(new Stored(position + 1, position + positions, buffer, 0, length));
    position += positions;
  }

  private Run run() {
    return new Run(
        new Sample().conditions(),
        7,
        OPEN_NS,
        List.of("A,B", "C"),
        List.of(new Run.LaneLog(List.of(), position)),
        Map.of(),
        directory.resolve("hashes"),
        live,
        Map.of(0, Map.of(1, -200L)));
  }

  private void record(Path into, int groups) throws IOException {
    new Recorder(run(), into, LaneSupply.IN_PLACE)
        .write(
            lane -> batches,
            deployment -> new Artifacts(Pairs::new, Map.of()),
            groups,
            Long.MAX_VALUE);
  }

  private List<String> rows(Table table) throws IOException {
    return Files.readAllLines(directory.resolve(table.file)).stream().skip(1).toList();
  }
}
