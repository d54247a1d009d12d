package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A replica's state depends on the log alone, however that is filtered, grouped or resumed. */
class ReplayTest {
  private static final Deployment.Limits LIMITS = new Deployment.Limits(1_000, 100, 1_000, 32, 32);
  private static final int STRATEGIES = 5;
  private static final int SYMBOLS = 12;

  /** What each strategy produced, and its hash at each checkpoint. */
  private static final class Trace implements Replayer.Listener {
    final Map<Integer, List<String>> lines = new TreeMap<>();
    List<Replica> replicas = List.of();
    private final Set<String> hashed = new HashSet<>();

    @Override
    public void onIntent(Replica replica, Order order) {
      note(replica, "intent", order);
    }

    @Override
    public void onOutcome(Replica replica, Order order, Report.Type outcome) {
      note(replica, outcome.name(), order);
    }

    @Override
    public void onCheckpoint(long position) {
      for (Replica replica : replicas) {
        if (replica.position() == position && hashed.add(replica.strategy() + " " + position)) {
          linesOf(replica).add(position + " hash " + replica.hash());
        }
      }
    }

    private void note(Replica replica, String what, Order order) {
      UnsafeBuffer bytes = new UnsafeBuffer(new byte[Order.BYTES]);
      order.write(bytes, 0);
      linesOf(replica)
          .add(replica.position() + " " + what + " " + HexFormat.of().formatHex(bytes.byteArray()));
    }

    private List<String> linesOf(Replica replica) {
      return lines.computeIfAbsent(replica.strategy(), strategy -> new ArrayList<>());
    }

    Replayer replayer(List<Replica> members) {
      replicas = members;
      return new Replayer(members, this);
    }
  }

  /** Strategies start at different positions, most of them inside a run of ticks. */
  private static List<Replica> startAll() {
    return IntStream.range(0, STRATEGIES)
        .mapToObj(
            s ->
                Replica.start(
                    TestLog.deployment(s, LIMITS, s + 3, s, 0), 1 + 17L * s, new Restless()))
        .toList();
  }

  /** Writes a random log while replaying it whole, so that its reports answer real intents. */
  private static TestLog record(Random random, Trace trace) {
    TestLog log = new TestLog();
    List<Replica> replicas = startAll();
    Replayer replayer = trace.replayer(replicas);
    for (int step = 0; step < 600; step++) {
      Replica replica = replicas.get(random.nextInt(STRATEGIES));
      Order intent = new Order();
      boolean pending = replica.outbox().next(0, intent);
      int dice = random.nextInt(20);
      if (dice < 12 && pending) {
        Report.Type[] outcomes = {
          Report.Type.ACCEPTED, Report.Type.REJECTED, Report.Type.CANCELLED_UNSENT
        };
        long epoch = random.nextInt(4) == 0 ? 0 : replica.epoch();
        replayer.apply(log.report(outcomes[dice % 3], intent, epoch, 0, 0), 0);
        if (dice % 3 == 0 && intent.kind == Order.Kind.NEW) {
          long filled = random.nextBoolean() ? 10 : 4;
          replayer.apply(log.report(Report.Type.FILL, intent, epoch, filled, 10 - filled), 0);
        }
      } else {
        replayer.apply(other(log, random, replica), 0);
      }
    }
    replayer.apply(log.entry(new Entry.Checkpoint()), 0);
    assertThat(replicas).allMatch(replica -> replica.contradiction().isEmpty());
    return log;
  }

  private static DirectBuffer other(TestLog log, Random random, Replica replica) {
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> log.entry(new Entry.Clock(log.timeNs + random.nextInt(30), 0, 0));
      case 3 -> log.entry(new Entry.Grant(replica.strategy(), Site.SOUTH, 1));
      case 4 -> log.entry(new Entry.Session(0, log.timeNs, random.nextBoolean()));
      case 5 -> log.entry(new Entry.FeedGap(1, 4));
      case 6, 7 -> log.entry(new Entry.Checkpoint());
      default ->
          log.ticks(
              random
                  .ints(1 + random.nextInt(20), 0, SYMBOLS)
                  .mapToObj(symbol -> new TestLog.Quote(symbol, 90 + random.nextInt(20)))
                  .toList());
    };
  }

  /** Feeds the whole log from its start up to a position, without the ticks that nobody wants. */
  private static void replay(TestLog log, Replayer replayer, List<Replica> members, long until) {
    Predicate<long[]> wanted =
        tick ->
            tick[0] <= until
                && members.stream().anyMatch(r -> r.subscription().symbol((int) tick[1]) >= 0);
    for (byte[] record : log.records) {
      if (Records.position(new UnsafeBuffer(record), 0) <= until) {
        replayer.apply(TestLog.filter(record, wanted), 0);
      }
    }
    replayer.advanceTo(until);
    assertThat(replayer.position()).isGreaterThanOrEqualTo(until);
  }

  @Property(seed = "4", tries = 40)
  void h4FailoversAndRegroupingNeitherSkipNorDoubleAnIntentOrTimer(@ForAll long seed) {
    Random random = new Random(seed);
    Trace expected = new Trace();
    TestLog log = record(random, expected);
    Trace actual = new Trace();
    List<Replica> replicas = new ArrayList<>(startAll());
    for (int round = 0; round < 30; round++) {
      Collections.shuffle(replicas, random);
      List<Replica> group = List.copyOf(replicas.subList(0, 1 + random.nextInt(STRATEGIES)));
      long from = group.stream().mapToLong(Replica::position).min().orElseThrow();
      replay(
          log, actual.replayer(group), group, Math.min(log.position, from + random.nextInt(300)));
      replicas.set(0, TestLog.resumeCopy(replicas.get(0), new Restless()));
    }
    replay(log, actual.replayer(replicas), replicas, log.position);
    assertThat(actual.lines).isEqualTo(expected.lines);
    assertThat(
            expected.lines.values().stream()
                .flatMap(List::stream)
                .filter(l -> l.contains("intent")))
        .hasSizeGreaterThan(50);
  }

  @Property(seed = "9", tries = 40)
  void backlogsGiveTheSameIntentsAndStateHoweverTheyAreDealtAndRead(@ForAll long seed) {
    Random random = new Random(seed);
    TestLog log = record(random, new Trace());
    Trace expected = new Trace();
    List<Replica> together = startAll();
    replay(log, new Replayer(together, expected), together, log.position);

    Trace actual = new Trace();
    List<Replica> replicas = startAll();
    Backlog.Blocks blocks = new Backlog.Blocks();
    List<Backlog> backlogs = replicas.stream().map(r -> new Backlog(r, blocks, () -> {})).toList();
    List<BacklogReader> readers =
        replicas.stream()
            .map(r -> new BacklogReader(r, backlogs.get(r.strategy()), actual))
            .toList();
    Prefetcher prefetcher = new Prefetcher();
    for (int round = 30; round >= 0; round--) {
      boolean last = round == 0;
      List<Backlog> group = backlogs.stream().filter(any -> last || random.nextBoolean()).toList();
      RecordRouter router = new RecordRouter(group);
      long limit = last ? Long.MAX_VALUE : random.nextInt(300);
      for (byte[] record : log.records) {
        if (router.dealt() >= limit || !router.deal(new UnsafeBuffer(record), 0, limit)) {
          break;
        }
      }
      group.forEach(backlog -> backlog.passed(router.position()));
      for (BacklogReader reader : readers) {
        reader.refill();
        reader.hint(prefetcher);
        reader.replay(last ? Integer.MAX_VALUE : random.nextInt(60), prefetcher);
        reader.recycle();
      }
    }
    assertThat(actual.lines).isEqualTo(expected.lines).isNotEmpty();
    assertThat(replicas.stream().map(Replica::hash))
        .containsExactlyElementsOf(together.stream().map(Replica::hash).toList());
  }

  @Property(seed = "10", tries = 40)
  void replicaThatRestsAlwaysCatchesUpToTheSameState(@ForAll long seed) {
    Random random = new Random(seed);
    TestLog log = record(random, new Trace());
    int strategy = random.nextInt(STRATEGIES);
    Trace expected = new Trace();
    Replica wakeful = startAll().get(strategy);
    Replayer replayer = new Replayer(List.of(wakeful), expected);
    Trace actual = new Trace();
    Replica resting = startAll().get(strategy);
    Backlog backlog = new Backlog(resting, new Backlog.Blocks(), () -> {});
    BacklogReader reader = new BacklogReader(resting, backlog, actual);
    RecordRouter router = new RecordRouter(List.of(backlog));
    Prefetcher prefetcher = new Prefetcher();

    for (byte[] record : log.records) {
      replayer.apply(new UnsafeBuffer(record), 0);
      router.deal(new UnsafeBuffer(record), 0, Long.MAX_VALUE);
      reader.refill();
      reader.replay(Integer.MAX_VALUE, prefetcher);
      reader.recycle();
      reader.rest();
      if (random.nextInt(4) == 0) {
        backlog.catchUp();
        assertThat(resting.hash()).isEqualTo(wakeful.hash());
      }
    }
    assertThat(actual.lines).isEqualTo(expected.lines);
  }

  @Test
  void replicaThatRestsGetsOnlyTheClockEntryAtWhichItsTimerIsDue() {
    Rig rig = new Rig();
    rig.tick(context -> context.setTimer(2, 1_000_150));
    rig.clock(1_000_000);
    Backlog backlog = new Backlog(rig.replica, new Backlog.Blocks(), () -> {});
    BacklogReader reader = new BacklogReader(rig.replica, backlog, rig);
    RecordRouter router = new RecordRouter(List.of(backlog));
    reader.rest();

    for (int i = 1; i <= 150; i++) {
      router.deal(rig.log.entry(new Entry.Clock(1_000_000 + i, 0, 0)), 0, Long.MAX_VALUE);
    }
    reader.refill();

    assertThat(reader.replay(Integer.MAX_VALUE, new Prefetcher())).isOne();
    assertThat(rig.heard).containsExactly("timer 2");
  }

  @Property(seed = "5", tries = 40)
  void h5SnapshotsAtOnePositionAreIdenticalWhateverSurroundsTheReplica(@ForAll long seed) {
    Random random = new Random(seed);
    TestLog log = record(random, new Trace());
    long position = 100 + random.nextLong(log.position - 100);
    List<Replica> together = startAll();
    replay(log, new Trace().replayer(together), together, position);
    for (Replica alone : startAll()) {
      replay(
          log, new Replayer(List.of(alone), new Replayer.Listener() {}), List.of(alone), position);
      Replica twin = together.get(alone.strategy());
      assertThat(List.of(alone.position(), twin.position())).containsOnly(position);
      assertThat(words(alone.memory())).isEqualTo(words(twin.memory()));
    }
  }

  private static long[] words(Memory memory) {
    long[] words = new long[(int) (memory.bytes() / Long.BYTES)];
    Arrays.setAll(words, i -> memory.getLong((long) i * Long.BYTES));
    return words;
  }

  @Test
  void smallLimitsTakeLittleMemory() {
    Deployment deployment = TestLog.deployment(0, LIMITS, 1, 2, 3);
    assertThat(Replica.memoryBytes(deployment) - deployment.stateBytes()).isLessThan(26_100);
  }

  @Test
  void ticksOrdersReportsAndTimersAllocateNothing() {
    Trace trace = new Trace();
    TestLog log = record(new Random(1), trace);
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    List<UnsafeBuffer> records = log.records.stream().map(UnsafeBuffer::new).toList();
    Set<Integer> steadyTags = Set.of(Ticks.TAG, Report.TAG, Entry.CODEC.tagOf(Entry.Clock.class));
    Replayer replayer = new Replayer(startAll(), new Replayer.Listener() {});
    int measured = 0;
    int allocating = 0;
    for (UnsafeBuffer record : records) {
      long before = threads.getCurrentThreadAllocatedBytes();
      replayer.apply(record, 0);
      long bytes = threads.getCurrentThreadAllocatedBytes() - before;
      if (steadyTags.contains(Records.tag(record, 0))) {
        measured++;
        allocating += bytes > 0 ? 1 : 0;
      }
    }
    assertThat(measured).isGreaterThan(500);
    // Each replica grows its ticket, its group of updates and its undo log, and may fault.
    assertThat(allocating).isLessThanOrEqualTo(6 * STRATEGIES);
  }
}
