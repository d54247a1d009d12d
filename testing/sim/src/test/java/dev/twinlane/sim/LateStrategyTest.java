package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.engine.TickRation;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.StatusMessage.ReplicaStatus;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.VenueMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Both replicas of a strategy need more time than there is. */
class LateStrategyTest {
  private static final int MAKER = 3;

  @Seeds
  void itsQuotesArePulledWithinASecondAndNobodyElses(long seed) {
    Script script = script(seed);
    assertThat(resting(script, MAKER)).anyMatch(CancelScope.QUOTES::covers);
    List<Integer> pulled = new ArrayList<>();
    script.tap.watch(frame -> pulledBy(frame).ifPresent(pulled::add));
    slow(script, 100 * MILLISECOND_NS, Site.values());
    script.runMs(1000);

    assertThat(resting(script, MAKER)).noneMatch(CancelScope.QUOTES::covers);
    assertThat(pulled).containsOnly(MAKER);
    slow(script, 0, Site.values());
    script.awaitHealth();
    script.runUntil(() -> resting(script, MAKER).stream().anyMatch(CancelScope.QUOTES::covers));
    script.finish();
  }

  @Test
  void itsQuotesArePulledWithinASecondUnderATightAgeLimitToo() {
    Setting setting = setting(1);
    setting.ticksPerSecond = 3000;
    setting.marketNs = 12 * SECOND_NS;
    setting.maxAgeNs = 100 * MILLISECOND_NS;
    Script script = new Script(setting);
    List<Integer> pulled = new ArrayList<>();
    script.tap.watch(frame -> pulledBy(frame).ifPresent(pulled::add));
    slow(script, 2 * MILLISECOND_NS / 5, Site.values());
    script.runUntil(() -> script.count("cancelled") > 0);
    script.runMs(900);
    long expired = script.count("cancelled");
    script.runMs(200);

    assertThat(script.count("cancelled")).isGreaterThan(expired);
    assertThat(pulled).contains(MAKER);
  }

  @Seeds
  void aLateTwinPullsNothingUntilItTakesOver(long seed) {
    Script script = script(seed);
    List<Integer> pulled = new ArrayList<>();
    script.tap.watch(frame -> pulledBy(frame).ifPresent(pulled::add));
    slow(script, 100 * MILLISECOND_NS, Site.SOUTH);
    script.runMs(3000);
    assertThat(pulled).isEmpty();
    assertThat(resting(script, MAKER)).anyMatch(CancelScope.QUOTES::covers);

    script.powerOff(3000, Script.NORTH_WORKER);
    script.runMs(1000);
    assertThat(resting(script, MAKER)).noneMatch(CancelScope.QUOTES::covers);
    assertThat(pulled).containsOnly(MAKER);
  }

  @Test
  void oneThatIsFarBehindSinceItWasLoadedHasItsQuotesPulled() {
    Setting setting = setting(1);
    setting.snapshotIntervalMs = 60_000;
    setting.ticksPerSecond = 3000;
    setting.marketNs = 30 * SECOND_NS;
    setting.leftOut = 1;
    Script script = new Script(setting);
    script.stage.checks.replicas().starve(Site.NORTH, true);
    script.stage.operator.deploy(
        script.stage.plan.deployments().get(MAKER), Strategies.jar(), () -> {});
    script.runMs(3000);
    List<Integer> pulled = new ArrayList<>();
    script.tap.watch(frame -> pulledBy(frame).ifPresent(pulled::add));
    slow(script, 100 * MILLISECOND_NS, Site.NORTH);
    script.stage.checks.replicas().starve(Site.NORTH, false);
    script.runMs(3000);
    assertThat(pulled).as("while its twin trades").isEmpty();

    script.powerOff(20_000, Script.SOUTH_WORKER);
    script.runMs(1000);
    assertThat(pulled).containsOnly(MAKER);
  }

  /** It needs three cores for 5 s. */
  @Seeds
  void oneForWhichTheLatestPricesWillDoTradesOnAndThenGetsEveryTickAgain(long seed) {
    Script script = skipping(seed);
    slow(script, MILLISECOND_NS, Site.values());
    script.runMs(5000);

    assertThat(script.health().alerts()).anyMatch(alert -> alert.name() == AlertKind.TICKS_SKIPPED);
    assertThat(rations(script))
        .hasSize(Setting.KINDS.size())
        .filteredOn(ration -> ration.skipped() > 0)
        .hasSize(1);
    assertThat(script.tap.sentSince(script.nowNs() - SECOND_NS))
        .anyMatch(seen -> seen.order().strategy == MAKER && seen.order().cause == Order.Cause.TICK);
    assertThat(script.count("cancelled")).isZero();

    slow(script, 0, Site.values());
    script.runMs(4000);
    assertThat(rations(script)).allMatch(ration -> ration.ticksPerSecond() == 0);
    script.finish();
  }

  @Seeds
  void aRationOutlastsItsEmitterAndIsReplayedFromASnapshot(long seed) {
    Script script = skipping(seed);
    slow(script, MILLISECOND_NS, Site.values());
    script.runMs(2000);
    script.powerOff(1000, Script.NORTH_WORKER);
    script.awaitTradingFrom(Site.SOUTH);
    script.runMs(1500);
    slow(script, 0, Site.values());
    script.runMs(4000);

    assertThat(rations(script))
        .allMatch(ration -> ration.ticksPerSecond() == 0)
        .anyMatch(ration -> ration.skipped() > 0);
    script.finish();
  }

  @Test
  void aChangeThatWithdrawsTheDeclarationEndsTheRation() {
    Script script = skipping(1);
    slow(script, MILLISECOND_NS, Site.values());
    script.runMs(1000);
    script.command(
        script.change(MAKER, draft -> draft.parameters.put(Strategies.SKIPS_TICKS, "false")));
    script.runMs(1000);
    TickRation.Summary ended = rations(script).get(MAKER);
    script.runMs(1000);

    assertThat(ended.ticksPerSecond()).isZero();
    assertThat(ended.skipped()).isPositive();
    assertThat(rations(script).get(MAKER)).isEqualTo(ended);
  }

  @Seeds
  void oneSickStandbyCostsNoTick(long seed) {
    Script script = skipping(seed);
    slow(script, MILLISECOND_NS, Site.SOUTH);
    script.runMs(2000);

    assertThat(rations(script)).containsOnly(TickRation.Summary.NONE);
  }

  private static List<TickRation.Summary> rations(Script script) {
    return script.worker(Script.NORTH_WORKER).replicas().stream()
        .map(ReplicaStatus::ration)
        .toList();
  }

  private static Script skipping(long seed) {
    Setting setting = setting(seed);
    setting.ticksPerSecond = 3000;
    setting.marketNs = 12 * SECOND_NS;
    setting.skippingTicks = Set.of(0, MAKER);
    return new Script(setting);
  }

  private static Script script(long seed) {
    return new Script(setting(seed));
  }

  private static Setting setting(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.timeoutMs = 40;
    setting.maxAgeNs = Deployment.Limits.DEFAULTS.maxAgeNs();
    return setting;
  }

  private static void slow(Script script, long entryNs, Site... sites) {
    List.of(sites).forEach(site -> script.stage.checks.replicas().slow(site, MAKER, entryNs));
  }

  private static Optional<Integer> pulledBy(Tap.Frame frame) {
    int tag = VenueMessage.CODEC.tagOf(VenueMessage.CancelAll.class);
    return Optional.of(frame)
        .filter(any -> frame.is(VenueMessage.SERVICE, tag))
        .map(any -> VenueMessage.CODEC.decode(frame.buffer(), frame.offset(), frame.length()))
        .map(message -> ((VenueMessage.CancelAll) message).strategy());
  }

  private static Collection<Order> resting(Script script, int strategy) {
    return script.tap.resting().stream().filter(order -> order.strategy == strategy).toList();
  }
}
