package dev.twinlane.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.feed.ReferenceMarketTest.Run;
import dev.twinlane.feed.mold.Soup;
import dev.twinlane.io.Site;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Books come back whole from a GLIMPSE server, and from no snapshot that is unsound. */
class SnapshotsTest {
  private static final List<String> NODES = List.of("north.log", "south.log");

  private final Run run = new Run(1, true);
  private final Rig rig = run.rig;

  @BeforeEach
  void tradeWithNoServerToRepeatMessages() {
    rig.run(3000);
    rig.repeats = false;
  }

  @Test
  void afterALossBothSitesHaveWholeBooksAndTheSameTicks() {
    run.lose(20);

    expectWholeBooksWithin(2500);
    assertThat(rig.lane(Site.NORTH).events).containsExactly("open", "gap");
    assertThat(rig.lane(Site.NORTH).ticks).isEqualTo(rig.lane(Site.SOUTH).ticks);
    assertThat(rig.status(Site.NORTH).lostMessages()).isPositive();
  }

  @Test
  void afterARestartOfBothSitesTheBooksAreWhole() {
    run.restart(NODES);

    expectWholeBooksWithin(3000);
  }

  @Test
  void aRepairThatCannotKeepUpGivesWayToASnapshot() {
    rig.repeats = true;
    rig.answerEveryNs = 400 * Rig.MS;
    run.lose(2000);

    expectWholeBooksWithin(2500);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100, 300, 900})
  void sitesWhoseSnapshotsDifferComeToOneNumbering(long laterMs) {
    rig.world.network().cut("north.log", "south.log");
    run.lose(20);
    rig.run(1000);
    rig.world.node("south.log").pauseFor(laterMs * Rig.MS);
    rig.run(2500);
    rig.world.network().healAll();

    expectWholeBooksWithin(2000);
    assertThat(rig.lane(Site.NORTH).ticks.lastEntry())
        .isEqualTo(rig.lane(Site.SOUTH).ticks.lastEntry());
  }

  @Test
  void aSiteTakesTheOthersBooksRatherThanASnapshot() {
    rig.run(9000);
    run.restart(NODES.subList(0, 1));

    expectWholeBooksWithin(2000);
    assertThat(rig.glimpse.logins).isZero();
    assertThat(rig.lane(Site.SOUTH).events).containsExactly("open");
  }

  @Test
  void aFeedThatHasFallenQuietStillGetsItsQuotesBack() {
    run.lose(20);
    rig.onStep = nowNs -> {};
    rig.run(2500);

    List<Lane.Heard> story = rig.lane(Site.NORTH).story;
    List<Object> heard = story.stream().map(Lane.Heard::what).toList();
    assertThat(heard.subList(heard.indexOf("gap"), heard.size()))
        .filteredOn(what -> what instanceof Lane.Tick tick && tick.size() > 0)
        .hasSize(4);
    rig.onStep = run.market::writeOne;
    expectWholeBooksWithin(0);
  }

  @ParameterizedTest
  @CsvSource({
    "refused, the server refused the login or its password",
    "old, which the feed has long passed",
    "early, which the feed has not reached",
    "cut, the snapshot did not come in time",
    "garbled, no snapshot from",
    "doubled, is added twice"
  })
  void anUnsoundSnapshotLeavesPartialBooksUntilASoundOneComes(String flaw, String alarm) {
    switch (flaw) {
      case "refused" -> rig.glimpse.accepts = false;
      case "old" -> rig.glimpse.numberError = -700;
      case "early" -> rig.glimpse.numberError = 100_000;
      case "cut" -> rig.glimpse.spoiler = bytes -> Arrays.copyOf(bytes, bytes.length - 1);
      case "garbled" ->
          rig.glimpse.spoiler = bytes -> "\0\0HTTP/1.1 400".getBytes(StandardCharsets.US_ASCII);
      default -> rig.glimpse.books = rig.glimpse.books.andThen(run.market::writeAll);
    }
    run.lose(20);
    rig.run(12_000);

    assertThat(rig.status(Site.NORTH).wholeBooks()).isFalse();
    assertThat(rig.lane(Site.NORTH).events).contains("gap");
    assertThat(rig.world.node("north.log").alarms()).anyMatch(text -> text.contains(alarm));

    rig.glimpse.accepts = true;
    rig.glimpse.numberError = 0;
    rig.glimpse.spoiler = bytes -> bytes;
    rig.glimpse.books = run.market::writeAll;
    expectWholeBooksWithin(12_000);
  }

  @Test
  void aLoginHasTheLayoutOfSoupBinTcp() {
    assertThat(new String(Soup.login("FIRM", "secret"), StandardCharsets.US_ASCII))
        .isEqualTo("\0/LFIRM  secret    " + " ".repeat(29) + "1");
  }

  /** Depth is known only from whole books, so the reference checks ten levels from then on. */
  private void expectWholeBooksWithin(long ms) {
    rig.run(ms);
    for (Site site : Site.values()) {
      assertThat(rig.status(site).wholeBooks()).isTrue();
      assertThat(rig.status(site).serving()).isTrue();
    }
    long before = new Hearer(run.market).hear(run.roaming.story).depthsRight;
    rig.run(4000);
    assertThat(new Hearer(run.market).hear(run.roaming.story).depthsRight)
        .isGreaterThan(before + 100);
    for (Site site : Site.values()) {
      new Hearer(run.market).hear(rig.lane(site).story);
    }
  }
}
