package dev.twinlane.evidence;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plants replicas and positions that are wrong or behind in sound evidence. */
class StateBreachTest {
  @ParameterizedTest
  @MethodSource({"p4", "p6", "p8"})
  void breaksThatPromiseForThatReason(Plant plant, @TempDir Path directory) throws IOException {
    plant.assertCaught(directory);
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
            "member behind in a split that strands lanes",
            "P6",
            "lane 0 at north.log ended at position 5000",
            s -> stranded(s).member("north.log", 0, "leader", 5000, "")),
        new Plant(
            "witness recovering in a split that strands lanes",
            "P6",
            "lane 1 at witness never finished recovering",
            s -> stranded(s).member("witness", 1, "recovering", 0, "")),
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

  /** Each site has lost the log node of another lane, and the sites are apart, all for good. */
  private static Sample stranded(Sample sample) {
    return sample
        .twoLogNodes()
        .fault("kill", "south.log", 500, Sample.NEVER)
        .fault("kill", "north.log2", 500, Sample.NEVER)
        .cut("north", "south", false, 1000, Sample.NEVER);
  }

  private static Sample wiped(Sample s) {
    return s.fault("wipe", "north", 3000, 4000);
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
