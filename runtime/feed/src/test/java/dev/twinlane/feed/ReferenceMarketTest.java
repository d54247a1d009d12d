package dev.twinlane.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.feed.mold.RecentMessages;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What lanes hear under seeded faults, against a plain list of orders. */
class ReferenceMarketTest {
  private static final List<String> NODES = List.of("north.log", "south.log");

  static final class Run {
    final Rig rig;
    final PlainMarket market;
    final SplittableRandom random;
    final List<String> faults = new ArrayList<>();
    final Lane roaming;

    Run(int seed) {
      this(seed, false);
    }

    Run(int seed, boolean withGlimpse) {
      rig = new Rig(seed, 0, withGlimpse, Rig.MOST_ORDERS);
      random = new SplittableRandom(seed);
      market = new PlainMarket(seed, rig.flow.writer);
      rig.stepNs = 4 * Rig.MS;
      rig.onStep = market::writeOne;
      rig.glimpse.books = market::writeAll;
      roaming = rig.startRoamingLane();
      rig.open();
      rig.run(300);
    }

    void strike() {
      String node = NODES.get(random.nextInt(2));
      int fault = random.nextInt(14);
      faults.add(fault + " " + node + " " + rig.timeNs());
      switch (fault) {
        case 0 -> rig.world.network().cut("north.log", "south.log");
        case 1 -> rig.world.network().cut(Names.EXCHANGE, node);
        case 2, 3 -> rig.world.network().healAll();
        case 4 -> rig.world.datagrams().disturb(random.nextDouble(0.1), 0.1, 6 * Rig.MS);
        case 5 -> rig.repeats = !rig.repeats;
        case 6 -> rig.world.node(node).pauseFor(random.nextLong(2000 * Rig.MS));
        case 7 -> lose(random.nextLong(50));
        case 8 -> restart(List.of(node));
        case 9 -> restart(NODES);
        case 10 -> rig.lineBLateNs = random.nextLong(300 * Rig.MS);
        case 11 -> turnSession();
        default -> {
          rig.close();
          if (fault == 12) {
            turnSession();
          }
          // No fault outlasts a night.
          rig.run(random.nextLong(1000));
          rig.world.network().healAll();
          rig.run(2000);
          rig.open();
        }
      }
      rig.run(100 + random.nextLong(1500));
    }

    void lose(long ms) {
      rig.lines = List.of();
      rig.run(ms);
      rig.lines = Rig.ACCESS.lines();
    }

    void restart(List<String> nodes) {
      nodes.stream().map(rig.world::node).forEach(FakeNode::crash);
      nodes.stream().map(rig.world::node).forEach(FakeNode::restart);
    }

    void turnSession() {
      boolean ends = random.nextInt(4) > 0;
      boolean renamed = random.nextInt(4) > 0;
      faults.add("ends " + ends + ", renamed " + renamed);
      if (ends) {
        rig.sendHeader(rig.session, rig.messages.next(), MoldPacket.END_OF_SESSION);
      }
      rig.session = renamed ? "DAY%-7d".formatted(faults.size()) : rig.session;
      rig.messages = new RecentMessages(1 << 15);
      market.startSession();
    }
  }

  static IntStream seeds() {
    IntStream finders = IntStream.of(62, 87, 93, 135, 151, 184, 250, 638);
    return IntStream.concat(IntStream.range(0, Integer.getInteger("feed.seeds", 20)), finders)
        .distinct();
  }

  static IntStream seedsWithSnapshots() {
    IntStream finders = IntStream.of(73, 95, 134, 145, 200, 305, 338, 344, 352, 398, 455, 458, 767);
    return IntStream.concat(IntStream.range(0, Integer.getInteger("feed.seeds", 10)), finders)
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachLaneHearsTheTruthOrAGap(int seed) {
    Run run = new Run(seed);
    for (int fault = 0; fault < 6; fault++) {
      run.strike();
    }
    settleAndJudge(seed, run);
  }

  @ParameterizedTest
  @MethodSource("seedsWithSnapshots")
  void withSnapshotsTheBooksAlsoEndWhole(int seed) {
    Run run = new Run(seed, true);
    run.rig.repeats = seed % 3 == 0;
    for (int fault = 0; fault < 6; fault++) {
      run.rig.glimpse.takesNs = run.random.nextLong(700 * Rig.MS);
      run.rig.glimpse.accepts = run.random.nextInt(5) > 0;
      run.lose(run.random.nextInt(3) == 0 ? 20 : 0);
      run.strike();
    }
    run.rig.glimpse.accepts = true;
    run.rig.world.network().healAll();
    run.rig.repeats = true;
    run.rig.run(6000);
    settleAndJudge(seed, run);

    for (Site site : Site.values()) {
      assertThat(run.rig.status(site).wholeBooks()).isTrue();
    }
  }

  private static void settleAndJudge(int seed, Run run) {
    run.rig.world.network().healAll();
    run.rig.repeats = true;
    run.rig.run(6000);

    for (Lane lane : List.of(run.rig.lane(Site.NORTH), run.rig.lane(Site.SOUTH), run.roaming)) {
      assertThatCode(
              () -> {
                new Hearer(run.market).hear(lane.story);
                assertThat(run.rig.timeNs() - lane.timeNs).as("lag").isLessThan(500 * Rig.MS);
                assertThat(run.rig.timeNs() - lane.story.get(lane.story.size() - 1).timeNs())
                    .isLessThan(1500 * Rig.MS);
              })
          .as(
              "seed %d, lane of %s, heard %s, faults %s, notes %s",
              seed,
              lane.handlers,
              IntStream.range(1, lane.story.size())
                  .filter(i -> lane.story.get(i).what() instanceof String)
                  .mapToObj(i -> lane.story.get(i - 1).timeNs() + " " + lane.story.get(i).what())
                  .toList(),
              run.faults,
              NODES.stream().map(node -> run.rig.world.node(node).notes()).toList())
          .doesNotThrowAnyException();
    }
  }

  @Test
  void afterALossThatNobodyRepairsQuotesComeBackAsTradesProveThem() {
    Run run = new Run(1);
    run.rig.run(2000);
    run.rig.repeats = false;
    run.lose(20);
    run.rig.run(6000);
    run.restart(NODES.subList(0, 1));
    run.rig.run(6000);

    assertThat(run.rig.status(Site.NORTH).wholeBooks()).isFalse();
    for (Site site : Site.values()) {
      assertThat(new Hearer(run.market).hear(run.rig.lane(site).story).quotesRightAfterAGap)
          .isGreaterThan(500);
    }
    assertThat(run.rig.lane(Site.SOUTH).ticks).containsAllEntriesOf(run.rig.lane(Site.NORTH).ticks);
  }

  @ParameterizedTest
  @CsvSource({
    "'TRADE,', 0, a lost trade",
    "'TRADE,', 2, a repeated trade",
    "'BID,', 0, a false quote",
    "'ASK_LEVEL,', 0, a false depth",
    "'STATUS,', 0, a false status"
  })
  void aPlantedBreachIsCaught(String kind, int copies, String breach) {
    Run run = new Run(1);
    run.rig.run(8000);
    List<Lane.Heard> story = run.roaming.story;
    Hearer sound = new Hearer(run.market).hear(story);
    assertThat(Math.min(sound.quotesRight, sound.depthsRight)).isGreaterThan(500);

    List<Lane.Heard> spoiled = new ArrayList<>(story.subList(0, story.size() / 2));
    for (Lane.Heard heard : story.subList(story.size() / 2, story.size())) {
      spoiled.addAll(Collections.nCopies(heard.toString().contains(kind) ? copies : 1, heard));
    }
    assertThatThrownBy(() -> new Hearer(run.market).hear(spoiled)).hasMessageContaining(breach);
  }
}
