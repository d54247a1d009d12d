package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.engine.artifact.ArtifactFinder;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.VenueMessage;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults across the end of a trading day, and what is deleted as days go by. */
class DayScriptsTest {
  /** The first day closes 2 s after its open and the second opens at 2.5 s. */
  private static Setting days(long seed, int count) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 2 * SECOND_NS;
    setting.nightNs = SECOND_NS / 2;
    setting.days = count;
    return setting;
  }

  @Seeds
  void aLeaderDiesWithTheLastReportsOfADayOnTheirWay(long seed) {
    Setting setting = days(seed, 3);
    setting.reportDelayNs = 800 * World.MILLISECOND_NS;
    Script script = new Script(setting);
    script.tap.strikeAt(
        frame ->
            frame.is(StreamMessage.FEED, StreamMessage.CODEC.tagOf(StreamMessage.DayEnd.class)),
        frame -> script.powerOff(1000, Script.SOUTH_LOG));
    script.finish();
    assertThat(script.count("later day opened")).isEqualTo(2);
  }

  @Seeds
  void bothSitesAreDownForAWholeDayAndStillBookEveryFill(long seed) {
    Script script = new Script(days(seed, 5));
    script.powerOff(
        4500, Script.NORTH_LOG, Script.SOUTH_LOG, Script.NORTH_WORKER, Script.SOUTH_WORKER);
    script.finish();
    assertThat(script.count("must-send cancelled by a halt or as its day ended")).isPositive();
    assertThat(script.count("order rejected as its day ended")).isZero();
  }

  @Seeds
  void ordersOnTheirWayAsADayEndsAreRejected(long seed) {
    Script script = new Script(days(seed, 3));
    script.runMs(700);
    int sent = script.tap.sent.size();
    script.runUntil(() -> script.tap.sent.size() > sent);
    script.network.cut(Script.NORTH_WORKER, Names.EXCHANGE);
    script.network.cut(Script.SOUTH_WORKER, Names.EXCHANGE);
    script.runMs(1000);
    // The right may have moved meanwhile, and South's fence would have them refused as stale.
    script.network.heal(Script.NORTH_WORKER, Names.EXCHANGE);
    script.runMs(5);
    script.network.healAll();
    script.finish();
    assertThat(script.count("order rejected as its day ended")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void logTimeDoesNotPassAnOpenThatIsNotLogged(boolean reportsFlow) {
    Script script = new Script(days(1, 4));
    long[] openNs = watchForTheNextOpen(script);
    for (String log : List.of(Script.NORTH_LOG, Script.SOUTH_LOG)) {
      if (reportsFlow) {
        script.network.stall(log, StreamMessage.FEED, 4 * SECOND_NS);
      } else {
        script.network.cut(log, Names.EXCHANGE);
      }
    }
    script.runMs(3500);

    for (String log : List.of(Script.NORTH_LOG, Script.SOUTH_LOG)) {
      assertThat(script.lane(log).timeNs()).isPositive().isLessThan(openNs[0]);
    }
    script.network.healAll();
    script.finish();
  }

  @Seeds
  void logTimeDoesNotPassAGatewaysOpenThatIsNotLogged(long seed) {
    Setting setting = Setting.longDay(seed, true);
    setting.marketNs = 2 * SECOND_NS;
    setting.nightNs = SECOND_NS / 2;
    setting.days = 4;
    Script script = new Script(setting);
    long[] openNs = watchForTheNextOpen(script);
    for (String log : List.of(Script.NORTH_LOG, Script.SOUTH_LOG)) {
      script.node(log).slowSyncs(10 * World.MILLISECOND_NS);
      script.network.stall(log, StreamMessage.FEED, 60 * SECOND_NS);
    }
    script.runUntil(() -> openNs[0] != 0);
    script.runMs(1000);

    for (String log : List.of(Script.NORTH_LOG, Script.SOUTH_LOG)) {
      assertThat(script.lane(log).timeNs()).isPositive().isLessThan(openNs[0]);
    }
  }

  private static long[] watchForTheNextOpen(Script script) {
    long[] openNs = new long[1];
    int echo = VenueMessage.CODEC.tagOf(VenueMessage.Echo.class);
    script.tap.watch(
        frame -> {
          if (openNs[0] == 0 && frame.is(VenueMessage.SERVICE, echo)) {
            var heard = VenueMessage.CODEC.decode(frame.buffer(), frame.offset(), frame.length());
            openNs[0] = ((VenueMessage.Echo) heard).dayEndedNs();
          }
        });
    return openNs;
  }

  @Seeds
  void aReplacedDataSetGoesOnceItsLogHasExpiredAndItsJarStays(long seed) {
    Script script = retainingBriefly(seed);
    byte[] data = {7, 7};
    String second = upgrade(script, "2", "", List.of(data));
    String forRollback = upgrade(script, "3", "", List.of());
    String fourth = upgrade(script, "4", "", List.of());
    List<String> spare = List.of(ArtifactFinder.DATA_PREFIX + StrategyCode.hash(data));
    assertThat(files(script, Script.NORTH_LOG)).containsAll(spare);

    script.runMs(6000);
    for (String node : List.of(Script.NORTH_LOG, Script.SOUTH_LOG)) {
      assertThat(files(script, node))
          .doesNotContainAnyElementsOf(spare)
          .contains(second, forRollback, fourth);
    }
    script.powerOff(300, Script.NORTH_LOG, Script.NORTH_WORKER, Script.SOUTH_WORKER);
    script.finish();
  }

  @Seeds
  void aJarStaysWhileAFailedUpgradeLeavesItInForce(long seed) {
    Script script = retainingBriefly(seed);
    byte[] data = {7, 7};
    String dataSet = ArtifactFinder.DATA_PREFIX + StrategyCode.hash(data);
    String running = upgrade(script, "2", "", List.of(data));
    script.runMs(300);
    String failed = upgrade(script, "3", "upgrade", List.of());
    upgrade(script, "3b", "upgrade", List.of());
    script.runMs(6000);
    assertThat(files(script, Script.NORTH_LOG)).contains(running, dataSet);

    script.powerOff(300, Script.NORTH_WORKER, Script.SOUTH_WORKER);
    upgrade(script, "4", "", List.of());
    script.runMs(6000);
    assertThat(files(script, Script.NORTH_LOG)).contains(running, failed);

    upgrade(script, "5", "", List.of());
    script.finish();
    script.runMs(6000);
    assertThat(files(script, Script.NORTH_LOG)).contains(running).doesNotContain(dataSet);
  }

  private static Script retainingBriefly(long seed) {
    // Log expires by the segment, so trading must go on until the last upgrade's is full.
    Setting setting = days(seed, 7);
    setting.archiveRetentionMs = 1000;
    setting.journalKeptNs = 3 * SECOND_NS;
    return new Script(setting);
  }

  private static List<String> files(Script script, String node) {
    return script.firstLane(node).archive().list();
  }

  /** Upgrades strategy 0, and returns the name of its new jar's file. */
  private static String upgrade(Script script, String version, String bug, List<byte[]> data) {
    byte[] jar = version.getBytes(StandardCharsets.UTF_8);
    Entry.Change change =
        script.change(
            draft -> {
              draft.jarHash = StrategyCode.hash(jar);
              draft.parameters.put(Juggler.BUG, bug);
              draft.data.clear();
              data.forEach(set -> draft.data.put(Juggler.NOISE, StrategyCode.hash(set)));
            });
    script.submit(change, new Operator.Files(List.of(jar), data));
    return ArtifactFinder.JAR_PREFIX + StrategyCode.hash(jar);
  }
}
