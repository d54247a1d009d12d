package dev.twinlane.evidence;

import static dev.twinlane.evidence.Sample.NEVER;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plants lost, repeated and misordered orders in sound evidence. */
class OrderBreachTest {
  @ParameterizedTest
  @MethodSource({"p1", "p2", "p3"})
  void breaksThatPromiseForThatReason(Plant plant, @TempDir Path directory) throws IOException {
    plant.assertCaught(directory);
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
}
