package dev.twinlane.evidence;

import static dev.twinlane.evidence.Sample.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.evidence.check.Promise;
import dev.twinlane.evidence.check.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** P9. Where a test has one intent expire, it is the maker's, from 8 s. */
class KeepsTradingTest {
  @TempDir Path directory;
  private final Sample s = new Sample();

  KeepsTradingTest() {
    s.failureTimeoutMs = 40;
    s.fault("clock-jump", "witness", 100, 200);
  }

  static Stream<Named<Consumer<Sample>>> leaveAWay() {
    return Stream.of(
        named("a fault that is long past", s -> {}),
        named("a slow link between the sites", s -> s.delay("north", "south", 900, 4000, NEVER)),
        named("a slow worker's link", s -> s.delay("north.log", "north.worker1", 900, 0, NEVER)),
        named("one starved site", s -> s.starved("north.log", 200, 7000, 9000)),
        named("waits for a core that are too short", s -> s.starved("shaper", 30, 7000, 9000)),
        named(
            "small waits for a core at every process",
            s ->
                Stream.of("shaper", "exchange", "witness", "north.log", "south.log")
                    .forEach(process -> s.starved(process, 90, 0, 20_000))),
        named("waits for a core that are long past", s -> s.starved("shaper", 200, 6000, 6600)),
        named("a slow log disk", s -> s.slow("slow-disk", "south.log", "", 1000, 4000, NEVER)),
        named("hiccups", s -> s.slow("hiccup", "north", "exchange", 900, 4000, NEVER)),
        named("the moment of a site's death", s -> s.fault("kill", "north", 8001, 9000)),
        named(
            "a far witness and one site",
            s -> s.fault("kill", "north", 4000, 9000).delay("witness", "south", 150, 0, NEVER)),
        named(
            "a late feed at both sites",
            s ->
                s.delay("exchange", "north", 202, 0, NEVER)
                    .delay("exchange", "south", 202, 0, NEVER)),
        named(
            "a site that has caught up",
            s -> s.fault("kill", "south", 1000, 2000).fault("kill", "north", 7000, 9000)),
        named(
            "a site that says for too long that it is behind",
            s ->
                s.fault("pause", "south", 1000, 2000)
                    .found("behind", "south.worker1", 1000, 9000)
                    .fault("kill", "north", 7000, 9000)),
        named(
            "a long timeout, long after the fault",
            s -> s.fault("kill", "north", 4000, 9000).failureTimeoutMs = 500));
  }

  static Stream<Named<Consumer<Sample>>> leaveNone() {
    return Stream.of(
        named(
            "two members down",
            s -> s.fault("kill", "north", 4000, 9000).fault("pause", "witness", 8400, 9000)),
        named(
            "both workers slow",
            s ->
                s.fault("slow", "north", 0, NEVER)
                    .delay("south.worker1", "south.log", 300, 0, NEVER)),
        named("a slow exchange", s -> s.slow("slow-disk", "exchange", "", 200, 0, NEVER)),
        named(
            "a site that is still catching up",
            s ->
                s.fault("kill", "south", 1000, 2000)
                    .found("behind", "south.worker1", 1000, 7600)
                    .fault("kill", "north", 7000, 9000)),
        named(
            "the chosen site fails during a split",
            s ->
                s.cut("north", "south", false, 1000, 9000)
                    .found("behind", "south.worker1", 1400, 7600)
                    .fault("kill", "north", 7000, 9000)),
        named(
            "a timeout as long as the age limit",
            s -> s.fault("kill", "north", 7900, 9000).failureTimeoutMs = 500),
        named(
            "a machine that starves both sites",
            s -> s.starved("north.log", 200, 7800, 8200).starved("south.worker1", 200, 8200, 8600)),
        named("a backlog from waits for a core", s -> s.starved("shaper", 200, 5000, 7000)),
        named(
            "an exchange that is still starting",
            s -> s.fault("kill", "exchange", 1000, 2000).found("behind", "exchange", 1000, 7600)),
        named(
            "a fence behind late reports",
            s -> s.fault("kill", "north", 6000, 9000).reportDelayMs = 2000),
        named("a halt", s -> s.fault("halt", "all", 8001, 9000)),
        named("the day's end", s -> s.secondDay(8100)),
        named("a full witness", s -> s.found("alert", "WitnessFull", 8000, 9000)),
        named("code too slow for any worker", s -> s.found("slow-code", "maker", 6000, 9000)));
  }

  @ParameterizedTest
  @MethodSource("leaveAWay")
  void anIntentThatExpiresBesideAHealthyWayBreaksIt(Consumer<Sample> faults) throws IOException {
    faults.accept(s);
    s.save(8000, "cancelled-unsent");

    assertThat(broken()).contains("maker from 8.00 s was never sent", "was healthy");
    assertThat(directory.resolve("report.json")).content().contains("\"P9\" : false");
  }

  @ParameterizedTest
  @MethodSource("leaveNone")
  void anIntentMayExpireWhenNoWayIsHealthy(Consumer<Sample> faults) throws IOException {
    faults.accept(s);
    s.save(8000, "cancelled-unsent");

    assertThat(s.judge(directory).passed()).isTrue();
  }

  static Stream<Named<Consumer<Sample>>> overloads() {
    return Stream.of(
        named("nothing", s -> {}),
        named("too few cores", s -> s.starved("shaper", 200, 5000, 9000)),
        named("slow code", s -> s.found("slow-code", "maker", 6000, 9000)),
        named("a full witness", s -> s.found("alert", "WitnessFull", 8000, 9000)));
  }

  @ParameterizedTest
  @MethodSource("overloads")
  void nothingExcusesAnExpiryInARunWithNoFault(Consumer<Sample> overload) throws IOException {
    s.faults.clear();
    overload.accept(s);
    s.save(8000, "cancelled-unsent");

    assertThat(broken()).contains("maker from 8.00 s was never sent, though the run had no fault");
    assertThat(s.judge(directory).lines())
        .endsWith(
            "FAIL. Of 3 intents, 1 expired: 1 beside a healthy way, 0 with none, and 0 excused.");
  }

  @Test
  void theLastLineCountsTheIntentsThatExpiredAndThoseThatWereExcused() throws IOException {
    assertThat(s.judge(directory).lines())
        .endsWith("PASS: every promise held. Of 2 intents, none expired.");

    s.fault("pause", "exchange", 3000, 3200).starved("shaper", 200, 7000, 9000);
    s.save(3000, "cancelled-unsent");
    s.save(3100, "cancelled-unsent");
    s.save(8000, "cancelled-unsent");

    String line =
        "PASS: every promise held. Of 5 intents, 3 expired: 0 beside a healthy way, 2 with none,"
            + " and 1 excused.";
    assertThat(s.judge(directory).lines()).endsWith(line);
    assertThat(directory.resolve("report.html")).content().contains(line);
  }

  @Test
  void splitThatStrandsLanesMayCostTheIntentsOfOnlyOneSite() throws IOException {
    s.twoLogNodes().fault("kill", "south.log", 500, 9000).fault("kill", "north.log2", 500, 9000);
    s.cut("north", "south", false, 1000, 9000).save(8000, "cancelled-unsent");
    assertThat(s.judge(directory).passed()).isTrue();

    s.save("twap", "tick", 8000, 500, "cancelled-unsent");
    assertThat(broken()).contains("was never sent");
  }

  @Test
  void aHedgeMayNotWaitForSecondsThoughItNeverExpires() throws IOException {
    s.send(s.save("maker", "report", 4000, NEVER, "accepted"), 10, "north", 6100, "accepted");

    assertThat(broken()).contains("waited 2,100.00 ms");
    s.reportDelayMs = 2000;
    assertThat(s.judge(directory).passed()).isTrue();
  }

  @Test
  void anOutageNeedsBothTheStatusAndAnAlertWithinTwoSeconds() throws IOException {
    s.fault("kill", "north", 4000, 9000).fault("kill", "witness", 4000, 9000);
    for (long causeMs = 4000; causeMs < 9000; causeMs += 500) {
      s.save(causeMs, "cancelled-unsent");
    }

    assertThat(broken()).contains("maker could send nothing from 4.00 s to 9.00 s");
    s.found("not-trading", "", 4200, 9000).found("alert", "LaneWithoutLeader", 6200, 9000);
    s.found("alert", "PartSlow", 4200, 9000).starved("exchange", 200, 4200, 9000);
    assertThat(broken()).contains("by 6.00 s");
    s.found("alert", "LaneWithoutLeader", 6000, 6200).found("untold", "twap", 6000, 9000);
    assertThat(s.judge(directory).passed()).isTrue();
    s.found("untold", "maker", 6000, 6200);
    assertThat(broken()).contains("by 6.00 s");
  }

  @Test
  void aRunThatStarvedForMostOfItsIntentsProvesNothing() throws IOException {
    s.starved("shaper", 200, 4000, 9000);
    for (long causeMs = 5000; causeMs < 8000; causeMs += 100) {
      s.save(causeMs, "cancelled-unsent");
    }

    assertThat(broken()).contains("too few cores for 30 intents");
  }

  @Test
  void evidenceThatLacksTheLengthsOfWaitsCountsAWholeLookForEach() throws IOException {
    s.starved("shaper", 1, 8000, 8600).save(8000, "cancelled-unsent");
    s.write(directory);
    Path health = directory.resolve(Table.HEALTH.file);
    Files.writeString(health, Files.readString(health).replaceAll("(?m),[^,\n]*$", ""));

    assertThat(Evidence.judge(directory).passed()).isTrue();
  }

  @Test
  void evidenceOfVersionOneIsJudgedWithoutIt() throws IOException {
    s.write(directory);
    Path run = directory.resolve(Json.RUN);
    Files.writeString(
        run,
        Files.readString(run)
            .replace("\"version\" : 2", "\"version\" : 1")
            .replaceAll(".*(failure_timeout|report_delay)_ns.*", ""));
    Files.delete(directory.resolve(Table.HEALTH.file));

    assertThat(Evidence.judge(directory).verdicts()).hasSize(8).allMatch(Verdict::held);
  }

  /** Returns why P9, and nothing else, broke. */
  private String broken() throws IOException {
    Judgement judgement = s.judge(directory);
    assertThat(judgement.passed()).isFalse();
    assertThat(judgement.verdicts().stream().filter(v -> !v.held()).map(Verdict::promise))
        .containsExactly("P9");
    return judgement.verdicts().get(Promise.P9.ordinal()).reason();
  }

  private static Named<Consumer<Sample>> named(String name, Consumer<Sample> faults) {
    return Named.of(name, faults);
  }
}
