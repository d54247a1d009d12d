package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.engine.artifact.ArtifactFinder;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.KnownBug;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.DeployMessage.Prepare.Scrutiny;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.link.DataMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Operators change strategy 0 at chosen moments. */
class ChangeScriptsTest {
  private static final int ALL = Setting.KINDS.size();
  private static final int MARKET_MAKER = Setting.KINDS.indexOf("market-maker");
  private static final List<String> WORKERS = List.of(Script.NORTH_WORKER, Script.SOUTH_WORKER);

  private static String refusal(Script script, Entry entry) {
    AdminMessage command = new AdminMessage.Command(List.of(Entry.CODEC.toBytes(entry)));
    return ((AdminMessage.Answer) script.ask("south.log/0", command)).refusal();
  }

  private static String attach(Script script) {
    byte[] data = new byte[5 * DataMessage.PIECE_BYTES + 3];
    new Random(1).nextBytes(data);
    String hash = StrategyCode.hash(data);
    script.submit(
        script.change(draft -> draft.data.put(Juggler.NOISE, hash)),
        new Operator.Files(List.of(), List.of(data)));
    return ArtifactFinder.DATA_PREFIX + hash;
  }

  @Seeds
  void quickChangesMoveNoEmitterAndCancelNothing(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    for (int i = 1; i <= 5; i++) {
      long stateBytes = (32 << 10) + 4096L * (i / 2);
      script.command(script.change(draft -> draft.stateBytes = stateBytes));
      script.runMs(100);
    }

    script.finish();
    assertThat(script.count("change REVISE")).isEqualTo(5);
    assertThat(script.count("change took effect")).isEqualTo(5);
    assertThat(script.count("grant")).isEqualTo(ALL);
    assertThat(script.count("cancelled")).isZero();
  }

  /** Holding the workers' background threads for two seconds stands in for copying 2 GiB. */
  @Seeds
  void changeThatCopiesALargeStateCancelsNothing(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    Entry.Change change = grow(script, MARKET_MAKER);
    WORKERS.forEach(worker -> script.node(worker).stallDisk(true));
    script.command(change);
    for (String worker : WORKERS) {
      FakeNode node = script.node(worker);
      node.stallDisk(false);
      script.runUntil(() -> node.notes().stream().anyMatch(note -> note.contains("is copied")));
      node.stallDisk(true);
    }
    script.runMs(500);
    long copyingNs = script.nowNs();
    long agreed = agreedPosition(script);
    script.runMs(1500);
    assertThat(agreedPosition(script)).as("no hash while the copy is held").isEqualTo(agreed);
    assertThat(script.tap.sentSince(copyingNs))
        .anyMatch(seen -> seen.order().strategy == MARKET_MAKER);

    WORKERS.forEach(worker -> script.node(worker).stallDisk(false));
    script.finish();
    assertThat(agreedPosition(script)).isGreaterThan(agreed);
    assertThat(script.count("cancelled")).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "COPY: a long onUpgrade stops both twins",
      withExceptions = KnownBug.class)
  void changeThatTakesLongToMakeCancelsNothing() {
    Script script = new Script(Setting.northTrades(1));
    script.stage.checks.replicas().slowUpgrades(World.SECOND_NS);
    byte[] jar = {2};
    script.submit(
        script.change(draft -> draft.jarHash = StrategyCode.hash(jar)),
        new Operator.Files(List.of(jar), List.of()));
    script.runMs(2000);
    script.finish();

    assertThat(script.count("slow upgrade")).as("at both sites").isGreaterThanOrEqualTo(2);
    KnownBug.costs("expired intents", script.count("cancelled"), 60);
  }

  @Seeds
  void changeCopiesIntoTheMemoryThatWasReadied(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    Entry.Change change = grow(script, MARKET_MAKER);
    assertThat(prepare(script, change.deployment(), Scrutiny.COPY))
        .isEqualTo(AdminMessage.Answer.DONE);
    long agreed = agreedPosition(script);
    script.command(change);
    script.runMs(1500);
    assertThat(agreedPosition(script)).isGreaterThan(agreed);
    script.finish();
  }

  @Test
  void dataSetThatIsToReplaceAnotherCountsInItsPlace() {
    Script script = new Script(Setting.northTrades(1));
    attach(script);
    script.runMs(1000);
    long formerBytes = script.worker(Script.NORTH_WORKER).dataBytes();
    for (long bytes : new long[] {100, formerBytes + 1}) {
      byte[] data = new byte[(int) bytes];
      script.submit(
          new Entry.TakeSnapshots(Site.SOUTH, 0), new Operator.Files(List.of(), List.of(data)));
      Deployment next =
          script
              .change(draft -> draft.data.put(Juggler.NOISE, StrategyCode.hash(data)))
              .deployment();
      prepare(script, next, Scrutiny.LOAD);
      script.runMs(1000);
      assertThat(script.worker(Script.NORTH_WORKER).dataBytes())
          .isEqualTo(Math.max(formerBytes, bytes));
    }
  }

  private static AdminMessage prepare(Script script, Deployment next, Scrutiny scrutiny) {
    return script.ask(
        "north.worker1/0", new DeployMessage.Prepare(next, Optional.empty(), scrutiny));
  }

  private static Entry.Change grow(Script script, int strategy) {
    Deployment first = script.stage.plan.deployments().get(strategy);
    return new Entry.Change(
        Entry.Change.Action.REVISE, first.with(draft -> draft.stateBytes += 4096), 1, "kim");
  }

  private static long agreedPosition(Script script) {
    return status(script, MARKET_MAKER).twins().agreedPosition();
  }

  private static StatusMessage.StrategyStatus status(Script script, int strategy) {
    return script.lane(Script.SOUTH_LOG).strategies().stream()
        .filter(one -> one.strategy() == strategy)
        .findAny()
        .orElseThrow();
  }

  @Seeds
  void changeThatKeepsTheSymbolsRestartsNoStream(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    int before = script.tap.subscriptions;

    script.command(script.change(draft -> draft.parameters.put("seed", "1")));
    script.command(script.change(draft -> draft.stateBytes += 4096));
    script.runMs(500);
    assertThat(script.tap.subscriptions).isEqualTo(before);

    script.command(script.change(draft -> draft.unsubscribe(1)));
    script.finish();
    assertThat(script.tap.subscriptions).isGreaterThan(before);
  }

  @Seeds
  void strategyDeployedWhileItsWorkersAreAwayCancelsNothing(long seed) {
    Setting setting = new Setting(seed);
    setting.leftOut = 1;
    Script script = new Script(setting);
    Deployment late = script.stage.plan.deployments().get(ALL - 1);

    script.powerOff(1500, Script.NORTH_WORKER, Script.SOUTH_WORKER);
    script.stage.operator.deploy(late, Strategies.jar(), () -> {});
    script.finish();

    assertThat(script.tap.sent).anyMatch(seen -> seen.order().strategy == late.strategy());
    assertThat(script.tap.reports(Report.Type.CANCELLED_UNSENT))
        .isNotEmpty()
        .noneMatch(heard -> heard.report().order.strategy == late.strategy());
  }

  @Seeds
  void leaderThatWasDeposedInItsSleepRefusesNothing(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    // It follows a change that only the next leader will know.
    var second =
        new Entry.Change(
            Entry.Change.Action.PAUSE, script.stage.plan.deployments().get(0), 2, "kim");
    assertSleeperSaysToRetry(script, List.of(Entry.CODEC.toBytes(second)));
    script.command(second);
  }

  @Seeds
  void leaderThatWasDeposedInItsSleepDoesNotConfirmThatItLeads(long seed) {
    assertSleeperSaysToRetry(new Script(Setting.northTrades(seed)), List.of());
  }

  /** Leaves a command in a sleeping leader's socket, while its successor commits a change. */
  private static void assertSleeperSaysToRetry(Script script, List<byte[]> entries) {
    var line =
        script.world.start(
            script.extraEndpoint(Names.OPERATOR),
            env -> new AdminLine<>(env, "south.log/0", AdminMessage.SERVICE, AdminMessage.CODEC));
    script.runMs(100);
    script.node(Script.SOUTH_LOG).pauseFor(1000 * World.MILLISECOND_NS);
    List.of(Script.NORTH_LOG, Names.WITNESS)
        .forEach(peer -> script.network.cut(Script.SOUTH_LOG, peer));
    List<AdminMessage> answers = new ArrayList<>();
    var command = new AdminMessage.Command(entries);
    line.call(operator -> operator.ask(command, answers::add));
    script.runMs(600);
    script.command(script.change(draft -> {}));

    script.runUntil(() -> !answers.isEmpty());
    assertThat(((AdminMessage.Answer) answers.get(0)).retry()).as("%s", answers).isTrue();
    script.network.healAll();
  }

  @Seeds
  void aRepeatHasNoEffectAndAChangeFromOldKnowledgeIsRefused(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    Entry.Change first = script.change(draft -> draft.parameters.put("seed", "1"));
    Entry.Change rival = script.change(draft -> draft.parameters.put("seed", "2"));
    script.command(first);
    script.command(first);

    assertThat(refusal(script, rival)).contains("changed meanwhile by kim");
    assertThat(refusal(script, script.change(draft -> draft.jarHash = "f00")))
        .contains("a jar that was not uploaded");
    assertThat(refusal(script, script.change(draft -> draft.data.put("x", "f00"))))
        .contains("a data set that was not uploaded");
    assertThat(refusal(script, script.change(draft -> draft.limits = draft.limits.withRoomFor(8))))
        .contains("open orders can only grow");
    assertThat(script.count("entry Change")).isEqualTo(1);
    script.finish();
  }

  @Seeds
  void changeIsPendingThroughABlackoutUntilAReplicaSaysThatItFailed(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    byte[] jar = {1};
    Entry.Change upgrade =
        script.change(
            draft -> {
              draft.jarHash = StrategyCode.hash(jar);
              draft.className = "juggler";
              draft.parameters.put(Juggler.BUG, "upgrade");
            });
    script.submit(
        new Entry.TakeSnapshots(Site.SOUTH, 0), new Operator.Files(List.of(jar), List.of()));
    script.powerOff(3000, Script.NORTH_WORKER, Script.SOUTH_WORKER);
    script.command(upgrade);
    script.runMs(100);
    assertThat(status(script, 0).code()).isEqualTo("pending");

    script.powerOff(300, Script.NORTH_LOG, Script.SOUTH_LOG);
    script.runUntil(() -> script.count("change failed") > 0);
    script.runMs(100);
    assertThat(status(script, 0).code())
        .isEqualTo(script.stage.plan.deployments().get(0).version());
  }

  @Seeds
  void aDamagedDataSetIsNeverUsedAndComesAgainFromTheOtherSite(long seed) {
    Script script = new Script(Setting.northTrades(seed));
    String file = attach(script);
    script.runMs(500);
    script.firstLane(Script.NORTH_LOG).archive().flipBit(file, 3 * DataMessage.PIECE_BYTES, 2);
    script.powerOff(100, Script.NORTH_WORKER);
    script.runMs(1000);
    assertThat(script.node(Script.NORTH_WORKER).alarms())
        .anyMatch(alarm -> alarm.contains("does not match its hash"));

    script.awaitHealth();
    assertThat(script.worker(Script.NORTH_WORKER).replicas()).hasSize(ALL);
  }

  @Seeds
  void aSnapshotFromBeforeTwoUpgradesResumesAfterABlackout(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.snapshotIntervalMs = 60_000;
    Script script = new Script(setting);
    attach(script);
    script.runMs(300);
    script.command(new Entry.TakeSnapshots(Site.NORTH, 0));
    script.runMs(1200);
    for (byte version = 1; version <= 2; version++) {
      byte[] jar = {version};
      Consumer<Draft> upgrade =
          draft -> {
            draft.jarHash = StrategyCode.hash(jar);
            draft.data.clear();
          };
      script.submit(script.change(upgrade), new Operator.Files(List.of(jar), List.of()));
    }
    script.powerOff(
        300, Script.NORTH_LOG, Script.SOUTH_LOG, Script.NORTH_WORKER, Script.SOUTH_WORKER);

    script.finish();
  }
}
