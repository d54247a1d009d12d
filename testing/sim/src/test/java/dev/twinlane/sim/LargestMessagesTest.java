package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.lane.command.LaneRoom;
import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RiskGroup;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Each story takes a documented limit to its end, so that the entries, summaries and messages
 * between nodes are as large as they get. Other strategies must trade on meanwhile.
 */
class LargestMessagesTest {
  private static final int LARGEST_DEPLOYMENT_BYTES = Appender.MAX_BODY_BYTES - 512;
  private static final int TRADERS = Setting.KINDS.size();
  private static final int MOST_POSITION_LIMITS = 1000;
  private static final int MOST_RESTRICTED = 50_000;

  /** The symbols from here on never tick. */
  private static final int FIRST_QUIET_SYMBOL = 100;

  @Test
  void laneThatIsFullOfTheLargestDeploymentsReachesAWipedSite() {
    int count = (int) (LaneRoom.MAX_BYTES / LARGEST_DEPLOYMENT_BYTES);
    Script script = new Script(setting(count, LargestMessagesTest::padded));
    script.runMs(3000);
    script.powerOff(500, NORTH_LOG, NORTH_WORKER);
    script.node(NORTH_LOG).data().wipe();
    script.node(NORTH_WORKER).data().wipe();
    script.awaitHealth();
    assertThat(script.count("log restarted from a summary")).isPositive();
    restartEveryNode(script);
  }

  @Test
  void widestStrategyIsBoundByTheLargestGroupThroughARestart() {
    Script script = new Script(setting(1, quiet -> padded(subscribed(quiet, MOST_RESTRICTED))));
    setGroups(script, 1, firm(symbols(MOST_RESTRICTED).boxed().toList()));
    script.runMs(2000);
    assertThat(script.count("share raised")).isGreaterThanOrEqualTo(2 * MOST_POSITION_LIMITS);
    restartEveryNode(script);
  }

  /** Their workers are down, so the lane must keep for each strategy what it may have used. */
  @Test
  void allotterHearsOfFourHundredStrategiesUnderTheMostLimitsOnPositions() {
    Setting setting = setting(400, quiet -> subscribed(quiet, MOST_POSITION_LIMITS).withWorker(2));
    setting.workers = 2;
    setting.leftOut = setting.quiet;
    Script script = new Script(setting);
    script.powerOff(60_000, Names.worker(Site.NORTH, 2), Names.worker(Site.SOUTH, 2));
    List<Deployment> wide = script.stage.plan.deployments().stream().skip(TRADERS).toList();
    wide.forEach(one -> script.submit(new Entry.Deploy(one), Operator.Files.NONE));
    setGroups(script, 1, firm(List.of()));
    script.runUntil(() -> script.count("entry Binding") >= TRADERS + wide.size());

    script.powerOff(500, SOUTH_LOG);
    script.awaitTradingFrom(Site.NORTH);
    RiskGroup juggler = group("juggler", "juggler-0", 1_000_000_000, Map.of(), List.of());
    setGroups(script, 2, firm(List.of()), juggler);
    script.runUntil(() -> script.count("share raised") > 0);
  }

  private static Setting setting(int count, UnaryOperator<Deployment> fromQuiet) {
    Setting setting = Setting.northTrades(1);
    setting.sitesAlike = true;
    setting.marketNs = 60 * SECOND_NS;
    setting.ticksPerSecond = 50;
    setting.timeoutMs = 400;
    setting.segmentBytes = 1 << 20;
    setting.logMemoryBytes = 8 << 20;
    setting.snapshotIntervalMs = 2000;
    setting.quiet = count;
    setting.fromQuiet = fromQuiet;
    return setting;
  }

  private static void restartEveryNode(Script script) {
    script.powerOff(500, NORTH_LOG, NORTH_WORKER, SOUTH_LOG, SOUTH_WORKER, Names.WITNESS);
    script.awaitHealth();
    script.awaitTradingFrom(Site.NORTH);
  }

  private static void setGroups(Script script, long number, RiskGroup... groups) {
    script.submit(new LimitEntry.Policy(number, List.of(groups), "kim"), Operator.Files.NONE);
  }

  private static RiskGroup firm(List<Integer> restricted) {
    Map<Integer, Long> limits =
        symbols(MOST_POSITION_LIMITS)
            .boxed()
            .collect(Collectors.toMap(symbol -> symbol, symbol -> 1_000_000L));
    return group("firm", "*", 0, limits, restricted);
  }

  private static RiskGroup group(
      String name,
      String members,
      long maxGross,
      Map<Integer, Long> maxPosition,
      List<Integer> restricted) {
    return new RiskGroup(
        name,
        List.of(members),
        maxGross,
        0,
        maxPosition,
        0,
        restricted,
        RiskGroup.SelfTrade.UNSAID,
        RiskGroup.LossStop.NONE);
  }

  private static IntStream symbols(int count) {
    return IntStream.range(FIRST_QUIET_SYMBOL, FIRST_QUIET_SYMBOL + count);
  }

  private static Deployment subscribed(Deployment quiet, int count) {
    return quiet.with(
        draft -> {
          symbols(count).forEach(draft::subscribe);
          draft.className = "stacker";
        });
  }

  private static Deployment padded(Deployment deployment) {
    Deployment bare = deployment.with(draft -> draft.parameters.put("padding", ""));
    String padding = "x".repeat(LARGEST_DEPLOYMENT_BYTES - bare.toBytes().length);
    return bare.with(draft -> draft.parameters.put("padding", padding));
  }
}
