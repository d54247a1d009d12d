package dev.twinlane.evidence;

import static dev.twinlane.evidence.Sample.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.evidence.check.Promise;
import dev.twinlane.evidence.check.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plants one breach in sound evidence, and expects exactly the named promises to break. */
class PlantedBreachTest {
  /** The first of {@code broken} must give {@code reason}. */
  record Plant(String name, String broken, String reason, Consumer<Sample> change) {
    @Override
    public String toString() {
      return broken + ": " + name;
    }
  }

  @ParameterizedTest
  @MethodSource({"p1", "p2", "p3", "p4", "p5", "p6", "p7", "p8"})
  void breaksThatPromiseForThatReason(Plant plant, @TempDir Path directory) throws IOException {
    Sample sample = new Sample();
    plant.change.accept(sample);
    Judgement judgement = sample.judge(directory);

    List<String> expected = List.of(plant.broken.split(" "));
    assertThat(judgement.passed()).isFalse();
    assertThat(judgement.verdicts())
        .filteredOn(verdict -> !verdict.held())
        .extracting(Verdict::promise)
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(judgement.verdicts().get(Promise.valueOf(expected.get(0)).ordinal()).reason())
        .contains(plant.reason);
  }

  static Stream<Plant> p1() {
    return Stream.of(
        new Plant(
            "hedge given up within its day",
            "P1",
            "lasts all day, yet was cancelled unsent within it",
            s -> {
              s.secondDay(1000).save("maker", "report", 300, NEVER, "cancelled-unsent");
              s.north(400, 402);
            }),
        new Plant(
            "hedge given up on the last day",
            "P1",
            "never expires, yet was cancelled unsent",
            s -> s.secondDay(1000).save("maker", "report", 1300, NEVER, "cancelled-unsent")),
        new Plant(
            "no outcome",
            "P1",
            "intents.csv line 4: an intent of maker was neither sent nor cancelled",
            s -> s.save(300, "none")),
        new Plant(
            "outcome without order",
            "P1",
            "the exchange never took it",
            s -> s.save(300, "accepted")),
        new Plant(
            "only refused",
            "P1",
            "the exchange never took it",
            s ->
                s.grant("maker", 20, "south", 301)
                    .send(s.save(300, "rejected"), 10, "north", 302, "stale-epoch")),
        new Plant(
            "cancelled yet taken",
            "P1",
            "has the outcome cancelled-unsent",
            s -> s.send(s.save(300, "cancelled-unsent"), 10, "north", 302, "accepted")),
        new Plant(
            "other outcome",
            "P1",
            "had an order rejected, but",
            s -> s.send(s.save(300, "accepted"), 10, "north", 302, "rejected")),
        new Plant(
            "hedge cancelled",
            "P1",
            "never expires",
            s -> s.save("maker", "report", 300, NEVER, "cancelled-unsent")),
        new Plant(
            "unsaved order",
            "P1",
            "the log never saved",
            s -> s.edit(Table.INTENTS, "^twap.*", "")),
        new Plant(
            "other price", "P1", "other terms", s -> s.edit(Table.EXCHANGE, "1234500", "1234600")),
        new Plant("other side", "P1", "other terms", s -> s.edit(Table.EXCHANGE, "buy", "sell")));
  }

  static Stream<Plant> p2() {
    return Stream.of(
        new Plant(
            "duplicate row",
            "P2",
            "exchange.csv line 7: maker resent the order ID103",
            s -> again(s, 10, "duplicate")),
        new Plant("taken twice", "P2", "taken twice", s -> again(s, 10, "accepted")),
        new Plant(
            "resent by a successor",
            "P2",
            "resent",
            s -> again(s.grant("maker", 20, "north", 303), 20, "duplicate")),
        new Plant(
            "resend hidden by a fence",
            "P2",
            "resent",
            s -> again(s.grant("maker", 20, "south", 303), 10, "stale-epoch")),
        new Plant(
            "superseded epoch",
            "P2",
            "superseded epoch 10",
            s -> s.grant("maker", 20, "south", 301).north(300, 302)),
        new Plant(
            "unfenced epoch",
            "P2",
            "unfenced epoch 20",
            s -> s.add(Table.GRANTS, "maker,20,south,1").trade("maker", 20, "south", 300, 302)),
        new Plant(
            "epoch lowered",
            "P2",
            "below its epoch 20",
            s -> s.grant("maker", 20, "south", 300).fence("maker", 10, "north", 301)),
        new Plant(
            "current epoch refused",
            "P2",
            "under its current epoch",
            s -> s.send(s.save(300, "cancelled-unsent"), 10, "north", 302, "stale-epoch")));
  }

  private static void again(Sample s, long epoch, String result) {
    Sample.Saved intent = s.save(300, "accepted");
    s.send(intent, 10, "north", 302, "accepted").send(intent, epoch, "north", 304, result);
  }

  static Stream<Plant> p3() {
    return Stream.of(
        new Plant(
            "swapped",
            "P3",
            "order 103.0 taken after its later order 104.0",
            s -> s.north(300, 310).north(301, 305)),
        new Plant(
            "swapped across a failover",
            "P3",
            "103.0 taken after",
            s ->
                s.grant("maker", 20, "south", 400)
                    .trade("maker", 20, "south", 300, 410)
                    .north(301, 305)),
        new Plant(
            "swapped within an entry",
            "P3",
            "103.0 taken after its later order 103.1",
            s ->
                s.north(300, 310)
                    .north(300, 305)
                    .edit(Table.INTENTS, ",104,0,", ",103,1,")
                    .edit(Table.EXCHANGE, ",104,0,", ",103,1,")));
  }

  static Stream<Plant> p4() {
    return Stream.of(
        new Plant(
            "one replica differs",
            "P4",
            "maker at south differs from a fresh replay at position 3000",
            s -> s.edit(Table.HASHES, "maker,south,3000,.*", "maker,south,3000,7")),
        new Plant(
            "both differ alike",
            "P4",
            "differs from a fresh replay",
            s -> s.edit(Table.HASHES, ",3000,.*", ",3000,7")),
        new Plant(
            "a restart differs",
            "P4",
            "at north differs",
            s -> s.add(Table.HASHES, "twap,north,2000,7")),
        new Plant(
            "no such checkpoint",
            "P4",
            "cannot confirm",
            s -> s.add(Table.HASHES, "twap,north,2001,7")),
        new Plant(
            "past the log's end",
            "P4",
            "differ at position 9500",
            s -> s.add(Table.HASHES, "twap,north,9500,1").add(Table.HASHES, "twap,south,9500,2")),
        new Plant(
            "one site silent",
            "P4",
            "0 hashes of twap in common",
            s -> s.edit(Table.HASHES, "twap,south.*", "")),
        new Plant(
            "token overlap",
            "P4",
            "1 hashes of twap in common",
            s -> s.edit(Table.HASHES, "twap,south,[2-9].*", "")));
  }

  static Stream<Plant> p5() {
    String lost = "3,002.00 ms after north.worker1 lost the majority";
    return Stream.of(
        new Plant(
            "isolated site",
            "P5",
            lost,
            s -> s.fault("isolate", "north", 1000, 9000, "exchange").north(4000, 4002)),
        new Plant(
            "its own lane's log node is down",
            "P5",
            "3,002.00 ms after south.worker2 lost the majority",
            s -> s.twoLogNodes().fault("kill", "south.log2", 1000, 9000).south(4000, 4002)),
        new Plant(
            "the worker that it moved to is isolated",
            "P5",
            "3,002.00 ms after north.worker2 lost the majority",
            s ->
                s.grant("maker", 20, "north", 2, 500)
                    .fault("isolate", "north.worker2", 1000, 9000, "exchange")
                    .trade("maker", 20, "north", 4000, 4002)),
        new Plant(
            "isolated for good",
            "P5",
            lost,
            s -> s.fault("isolate", "north", 1000, NEVER, "exchange").north(4000, 4002)),
        new Plant(
            "isolated worker",
            "P5",
            lost,
            s -> s.fault("isolate", "north.worker1", 1000, 9000, "exchange").north(4000, 4002)),
        new Plant(
            "dead log node",
            "P5",
            lost,
            s -> s.fault("kill", "north.log", 1000, 9000).north(4000, 4002)),
        new Plant(
            "both peers gone",
            "P5",
            lost,
            s ->
                s.fault("kill", "witness", 500, 9000)
                    .fault("pause", "south", 1000, 9000)
                    .north(4000, 4002)),
        new Plant(
            "two cuts, one of them one-way",
            "P5",
            lost,
            s ->
                s.cut("north", "south", false, 500, 9000)
                    .cut("witness", "north", true, 1000, 9000)
                    .north(4000, 4002)),
        new Plant(
            "overlapping faults",
            "P5",
            lost,
            s ->
                s.fault("pause", "north.log", 1000, 3000)
                    .fault("isolate", "north", 2500, 5000, "exchange")
                    .north(4000, 4002)),
        new Plant(
            "refused orders count",
            "P5",
            lost,
            s ->
                s.fault("isolate", "north", 1000, 9000, "exchange")
                    .grant("maker", 20, "south", 1500)
                    .send(s.save(4000, "cancelled-unsent"), 10, "north", 4002, "stale-epoch")),
        new Plant(
            "both trade in a split",
            "P5",
            "into a split",
            s -> s.cut("north", "south", false, 1000, 9000).north(4500, 4502).south(8000, 8002)),
        new Plant(
            "both trade in a one-way split",
            "P5",
            "into a split",
            s ->
                s.cut("south.log", "north.log", true, 1000, NEVER)
                    .south(4500, 4502)
                    .north(8000, 8002)),
        new Plant(
            "one epoch at both sites",
            "P5",
            "did not grant to that site",
            s -> s.trade("maker", 10, "south", 300, 302)),
        new Plant(
            "epochs interleave",
            "P5 P2",
            "after its successor 20",
            s ->
                s.grant("maker", 20, "south", 250)
                    .trade("maker", 20, "south", 300, 302)
                    .north(400, 402)));
  }

  static Stream<Plant> p6() {
    return Stream.of(
        new Plant(
            "never caught up",
            "P6",
            "stopped at position 2000, short of 8000",
            s -> wiped(s).edit(Table.REPLICAS, "north,.*", "north,2000,-2000,")),
        new Plant(
            "never came back",
            "P6",
            "maker has no live replica at north",
            s -> wiped(s).edit(Table.REPLICAS, "maker,north.*", "")),
        new Plant(
            "gave up on a stalled disk",
            "P6",
            "maker has no live replica at north",
            s ->
                s.fault("disk-stall", "north.worker1", 3000, Fault.NEVER)
                    .edit(Table.REPLICAS, "maker,north.*", "")),
        new Plant(
            "wrong final hash",
            "P6",
            "differs from a fresh replay",
            s -> wiped(s).edit(Table.REPLICAS, "north,9000,-9000", "north,9000,7")),
        new Plant(
            "diverged on the way",
            "P6 P4",
            "come back with a bad disk",
            s -> wiped(s).add(Table.HASHES, "twap,north,2000,7")),
        new Plant(
            "contradicted",
            "P6",
            "reports unknown order",
            s -> wiped(s).edit(Table.REPLICAS, "(maker,north.*)", "$1unknown order")),
        new Plant(
            "grant lost",
            "P6",
            "whose grant the log has lost",
            s -> wiped(s).fence("maker", 20, "south", 300)),
        new Plant(
            "intent lost",
            "P6 P1",
            "the log has lost",
            s -> wiped(s).edit(Table.INTENTS, "^twap.*", "")),
        new Plant(
            "log contradicts itself",
            "P6",
            "unknown epoch",
            s -> s.edit(Table.STRATEGIES, "(twap.*)", "$1unknown epoch")),
        new Plant(
            "lane halted",
            "P6",
            "halted lane 1",
            s -> wiped(s).member("south.log", 1, "leader", 9000, "lost history")),
        new Plant(
            "log went back",
            "P6",
            "ended at position 5000",
            s ->
                s.fault("rollback", "north.log", 3000, 4000)
                    .member("north.log", 0, "follower", 5000, "")),
        new Plant(
            "still recovering",
            "P6",
            "never finished recovering",
            s ->
                s.fault("corrupt", "witness", 3000, 4000)
                    .member("witness", 0, "recovering", 0, "")),
        new Plant("member silent", "P6", "did not answer", s -> wiped(s).members.remove(0)));
  }

  private static Sample wiped(Sample s) {
    return s.fault("wipe", "north", 3000, 4000);
  }

  static Stream<Plant> p7() {
    String late = "past its limit of 500.00 ms";
    return Stream.of(
        new Plant(
            "hedge accepted on the next day",
            "P7",
            "accepted after its trading day had ended",
            s ->
                s.secondDay(1000)
                    .send(
                        s.save("maker", "report", 900, NEVER, "accepted"),
                        10,
                        "north",
                        1001,
                        "accepted")),
        new Plant("late", "P7", "sent a decision 604.00 ms old", s -> s.north(1000, 1604)),
        new Plant(
            "late and refused",
            "P7",
            late,
            s ->
                s.grant("maker", 20, "south", 1100)
                    .send(s.save(1000, "cancelled-unsent"), 10, "north", 2000, "stale-epoch")),
        new Plant(
            "sent by a successor",
            "P7",
            late,
            s ->
                s.fault("kill", "north", 1001, 9000)
                    .grant("maker", 20, "south", 1900)
                    .trade("maker", 20, "south", 1000, 1902)),
        new Plant(
            "decided during the pause",
            "P7",
            late,
            s -> s.fault("pause", "north", 1000, 4000).north(2000, 4002)),
        new Plant(
            "fenced after the cut",
            "P7",
            late,
            s ->
                s.cut("north", "exchange", false, 1001, 4000)
                    .grant("maker", 20, "north", 4010)
                    .trade("maker", 20, "north", 1000, 4020)),
        new Plant(
            "another worker paused",
            "P7",
            late,
            s -> s.fault("pause", "north.worker2", 1001, 4000).north(1000, 4002)),
        new Plant(
            "its log node paused",
            "P7",
            late,
            s -> s.fault("pause", "north.log", 1001, 3000).north(1000, 3002)),
        new Plant(
            "its link was spared",
            "P7",
            late,
            s -> s.fault("isolate", "north", 1001, 3000, "exchange").north(1000, 3002)),
        new Plant(
            "only the way back was cut",
            "P7",
            late,
            s -> s.cut("exchange", "north", true, 1001, 3000).north(1000, 3002)),
        new Plant(
            "later than the delay explains",
            "P7",
            late,
            s -> s.delay("north", "exchange", 300, 0, NEVER).north(1000, 2000)),
        new Plant(
            "overlapping holds count once",
            "P7",
            late,
            s ->
                s.fault("pause", "north", 1001, 2000)
                    .cut("north", "exchange", false, 1001, 2000)
                    .north(1000, 2900)),
        new Plant(
            "slowness is no excuse",
            "P7",
            late,
            s ->
                s.fault("slow", "north", 500, 4000)
                    .fault("disk-stall", "north", 500, 4000)
                    .north(1000, 3000)));
  }

  static Stream<Plant> p8() {
    return Stream.of(
        new Plant(
            "a fill counted twice",
            "P8",
            "south has 400 for maker in AAPL, but the exchange has 300",
            s -> s.edit(Table.POSITIONS, "(maker,AAPL,south),300", "$1,400")),
        new Plant(
            "both sites missed a fill",
            "P8",
            "the exchange has 500",
            s -> s.edit(Table.POSITIONS, "exchange,300", "exchange,500")),
        new Plant(
            "a symbol unknown to the sites",
            "P8",
            "twap in MSFT is missing for either site",
            s -> s.add(Table.POSITIONS, "twap,MSFT,exchange,100")),
        new Plant(
            "a symbol unknown to the exchange",
            "P8",
            "missing for the exchange",
            s -> s.add(Table.POSITIONS, "twap,MSFT,north,100")),
        new Plant(
            "a live site left out",
            "P8",
            "missing for north",
            s -> s.edit(Table.POSITIONS, ".*north.*", "")),
        new Plant(
            "a strategy left out",
            "P8",
            "twap traded, but has no positions",
            s -> s.edit(Table.POSITIONS, "twap.*", "")));
  }
}
