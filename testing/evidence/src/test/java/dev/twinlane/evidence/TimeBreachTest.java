package dev.twinlane.evidence;

import static dev.twinlane.evidence.Sample.NEVER;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plants orders that were sent too late in sound evidence. */
class TimeBreachTest {
  @ParameterizedTest
  @MethodSource({"p5", "p7"})
  void breaksThatPromiseForThatReason(Plant plant, @TempDir Path directory) throws IOException {
    plant.assertCaught(directory);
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
            "its own lane's log node is down, and the other site's out of its reach",
            "P5",
            "3,002.00 ms after south.worker2 lost the majority",
            s ->
                s.twoLogNodes()
                    .fault("kill", "south.log2", 1000, 9000)
                    .cut("south.worker2", "north.log2", false, 1000, 9000)
                    .south(4000, 4002)),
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
            "dead log node, and no way to the other",
            "P5",
            lost,
            s ->
                s.fault("kill", "north.log", 1000, 9000)
                    .cut("north", "south", false, 1000, 9000)
                    .north(4000, 4002)),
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
                s.fault("pause", "north.worker1", 1000, 3000)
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
            "both trade in a split that leaves no lane with both log nodes",
            "P5",
            "into a split",
            s ->
                s.twoLogNodes()
                    .fault("kill", "south.log", 500, 9000)
                    .fault("kill", "north.log2", 500, 9000)
                    .cut("north", "south", false, 1000, 9000)
                    .north(4500, 4502)
                    .south(8000, 8002)),
        new Plant(
            "both trade in a split in which other faults come and go",
            "P5",
            "into a split",
            s -> {
              s.cut("north", "south", false, 1000, 12_000);
              s.fault("pause", "north.worker2", 3000, 5000)
                  .fault("pause", "north.worker2", 7000, 9500);
              for (long atMs = 1000; atMs < 12_000; atMs += 500) {
                s.north(atMs, atMs + 2).south(atMs, atMs + 4);
              }
            }),
        new Plant(
            "a worker that could be a guest sends on a lapsed lease",
            "P5",
            "lost the majority",
            s ->
                s.fault("kill", "north.log", 1000, 9000)
                    .send(
                        s.save("maker", "report", 900, NEVER, "accepted"),
                        10,
                        "north",
                        4200,
                        "accepted")),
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

  static Stream<Plant> p7() {
    String late = "past its limit of 500.00 ms";
    return Stream.of(
        new Plant("sent stale, though refused", "P7", late, s -> s.late("north", 1000, 3000)),
        new Plant(
            "refused though fresh", "P7", "within its limit", s -> s.late("north", 1000, 1400)),
        new Plant(
            "held by a fault, and accepted",
            "P7",
            "accepted at the age of",
            s -> s.fault("pause", "exchange", 1001, 3000).north(1000, 3050)),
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
}
