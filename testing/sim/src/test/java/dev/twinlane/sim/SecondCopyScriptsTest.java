package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.MaintenanceCover;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.trail.StoredTrail;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What cannot be replaced has two checked copies, or the status says that it has not. */
class SecondCopyScriptsTest {
  private static final List<String> LOGS = List.of(NORTH_LOG, SOUTH_LOG);

  @Seeds
  void trailOutlastsBothLogMachinesBeingReplacedInTurn(long seed) throws IOException {
    Script script = afterTrims(seed);
    for (String log : LOGS) {
      awaitLeaveToLose(script, log);
      script.node(log).crash();
      script.node(log).data().wipe();
      script.node(log).archive().wipe();
      script.awaitHealth();
    }
    script.finish();
    script.runMs(3000);

    for (String log : LOGS) {
      assertWhole(script, log);
    }
  }

  @Test
  void logNodeCannotBeLostWhileTheOtherCannotStoreItsTrail() throws IOException {
    Script script = afterTrims(1);
    script.node(SOUTH_LOG).data().setCapacityBytes(1L << 30);
    script.node(SOUTH_LOG).data().setForeignBytes(3L << 28);
    FakeVolume archive = loseSouthsTrailAndFillItsArchive(script);
    assertThat(ifLost(script, NORTH_LOG)).anyMatch(why -> why.contains("lacks the audit trail"));
    assertThat(ifLost(script, SOUTH_LOG)).isEmpty();

    archive.setCapacityBytes(1L << 30);
    awaitLeaveToLose(script, NORTH_LOG);
    script.finish();
    script.runMs(3000);
    assertWhole(script, SOUTH_LOG);
  }

  @Test
  void trailThatAFullArchiveCannotTakeIsFetchedToTheDataDisk() {
    Script script = afterTrims(1);
    loseSouthsTrailAndFillItsArchive(script);

    assertThat(script.firstLane(SOUTH_LOG).disk().list())
        .anyMatch(name -> name.matches("lane0-at1-to.*trail1"));
    assertThat(ifLost(script, NORTH_LOG)).isEmpty();
  }

  @Test
  void trailThatBothSitesHaveLostKeepsNeitherFromBeingStopped() {
    Script script = afterTrims(1);
    for (String log : LOGS) {
      FakeDisk files = script.firstLane(log).archive();
      files.deleteAll("lane0-");
    }
    script.runMs(3000);

    LOGS.forEach(log -> awaitLeaveToLose(script, log));
  }

  @Test
  void damagedVolumeIsFetchedAgain() throws IOException {
    Setting setting = setting(1);
    setting.archiveRetentionMs = 500;
    setting.marketNs = 2 * SECOND_NS;
    Script script = new Script(setting);
    script.runMs(15_000);
    FakeDisk files = script.firstLane(SOUTH_LOG).archive();
    String first = "lane0-at1-to.*";
    assertThat(files.list()).noneMatch(name -> name.matches(first + "archive1"));
    files.list().stream()
        .filter(name -> name.matches(first + "trail1"))
        .forEach(name -> files.flipBit(name, 100, 0));
    script.runMs(1200L * (files.list().size() + 10));

    assertWhole(script, SOUTH_LOG);
  }

  @Seeds
  void outcomesOutlastArchivesThatAreFullForAWhile(long seed) throws IOException {
    Script script = afterTrims(seed);
    for (String log : LOGS) {
      script.node(log).data().setCapacityBytes(1536 << 10);
      script.node(log).archive().setCapacityBytes(1L << 30);
      script.node(log).archive().setForeignBytes(1L << 30);
    }
    script.runMs(20_000);
    assertThat(script.firstLane(NORTH_LOG).disk().list()).anyMatch(name -> name.endsWith("trail1"));
    LOGS.forEach(log -> script.node(log).archive().setForeignBytes(0));
    script.finish();
    script.runMs(5000);

    for (String log : LOGS) {
      assertWhole(script, log);
      assertThat(script.firstLane(log).disk().list()).noneMatch(name -> name.endsWith("trail1"));
    }
  }

  @Test
  void jarThatVanishesOrRotsUnderARunningNodeIsFetchedAgain() throws IOException {
    Script script = new Script(setting(1));
    FakeDisk files = script.firstLane(SOUTH_LOG).archive();
    String jar = files.list().stream().filter(name -> name.startsWith("jar")).findAny().get();
    files.delete(jar);
    script.runUntil(() -> files.sizes().containsKey(jar));

    script.runMs(100);
    files.flipBit(jar, 5, 0);
    script.runUntil(() -> isSound(files, jar));
  }

  @Test
  void readBackEndsOnlyOnceRotInTheTrailAndInALargeDataSetIsFound() {
    Script script = afterTrims(1);
    byte[] data = new byte[6 << 20];
    script.submit(
        script.change(draft -> draft.data.put("large", StrategyCode.hash(data))),
        new Operator.Files(List.of(), List.of(data)));
    script.runMs(3000);
    FakeDisk files = script.firstLane(SOUTH_LOG).archive();
    List<String> rotten =
        files.list().stream().filter(name -> name.matches("data.*|lane0-at1-to.*trail1")).toList();
    rotten.forEach(name -> files.flipBit(name, name.startsWith("data") ? 5 << 20 : 100, 0));

    script.ask(SOUTH_LOG + "/0", new AdminMessage.ReadBack(false));
    script.runMs(10);
    for (int looks = 0; !cover(script, NORTH_LOG).unread().isEmpty(); looks++) {
      assertThat(looks).isLessThan(500);
    }
    assertThat(rotten)
        .hasSize(2)
        .allMatch(name -> script.node(SOUTH_LOG).alarms().stream().anyMatch(a -> a.contains(name)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"rotten", "removed"})
  void logNodeStaysUntilTheOtherHasWhatItsArchivedSegmentsLack(String harm) throws IOException {
    Script script = afterTrims(1);
    FakeDisk files = script.firstLane(SOUTH_LOG).archive();
    if (harm.equals("removed")) {
      files.deleteAll("lane0-");
    } else {
      files.list().stream()
          .filter(name -> name.endsWith("archive1"))
          .forEach(name -> IntStream.range(1, 500).forEach(i -> files.flipBit(name, 50 * i, 0)));
    }

    script.ask(SOUTH_LOG + "/0", new AdminMessage.ReadBack(true));
    for (int looks = 0; !cover(script, NORTH_LOG).unread().isEmpty(); looks++) {
      assertThat(looks).isLessThan(500);
    }
    awaitLeaveToLose(script, NORTH_LOG);
    script.node(NORTH_LOG).crash();
    script.node(NORTH_LOG).data().wipe();
    script.node(NORTH_LOG).archive().wipe();
    script.finish();
    script.runMs(3000);

    assertWhole(script, SOUTH_LOG);
  }

  @Test
  void workerGetsAJarThatItsSiteHasLostAndCannotStore() {
    Script script = new Script(setting(1));
    script.node(SOUTH_LOG).archive().wipe();
    script.node(SOUTH_LOG).archive().setCapacityBytes(1);
    script.runMs(2000);
    assertThat(ifLost(script, NORTH_LOG)).anyMatch(why -> why.contains("lacks a jar"));

    script.node(SOUTH_WORKER).crash();
    script.node(SOUTH_WORKER).data().wipe();
    script.runMs(500);
    script.awaitHealth();
  }

  @Test
  void replicaIsRebuiltThroughTheOtherSiteWhileItsArchiveCannotBeRead() {
    Setting setting = setting(1);
    setting.snapshotIntervalMs = Integer.MAX_VALUE;
    Script script = new Script(setting);
    script.node(SOUTH_LOG).data().setCapacityBytes(768 << 10);
    script.runUntil(() -> script.count("log trimmed") > 0);
    script.runMs(1000);
    script.node(SOUTH_LOG).archive().failReads(true);
    script.node(SOUTH_WORKER).crash();
    script.node(SOUTH_WORKER).data().wipe();
    script.runMs(500);
    script.awaitHealth();

    assertThat(script.node(SOUTH_LOG).notes()).anyMatch(note -> note.contains("reading the log"));
    assertThat(script.count("stopped by its disk")).isZero();
  }

  @Test
  void siteCannotBeLostWhileTheWitnessIsTooSlowForTheOrders() {
    Script script = new Script(setting(1));
    script.network.delay(Names.WITNESS, SOUTH_LOG, 300 * MILLISECOND_NS, 0);
    script.runMs(4000);

    assertThat(ifLost(script, NORTH_LOG)).anyMatch(why -> why.contains("would expire"));
    assertThat(ifLost(script, SOUTH_LOG)).noneMatch(why -> why.contains("would expire"));
  }

  /** Orders by way of it are in time, but a takeover needs three round trips. */
  @Test
  void siteCannotBeLostWhileTheWitnessIsTooFarForATakeover() {
    Script script = new Script(setting(1));
    script.network.delay(Names.WITNESS, SOUTH_LOG, 60 * MILLISECOND_NS, 0);
    script.runMs(4000);

    assertThat(ifLost(script, NORTH_LOG)).singleElement().asString().contains("a takeover would");
    assertThat(ifLost(script, SOUTH_LOG)).isEmpty();
  }

  @Test
  void siteCannotBeLostWhileTheWitnessWouldBeFullAtOnce() {
    Script script = new Script(setting(1));
    script.node(Names.WITNESS).data().setCapacityBytes(200 << 10);
    script.runMs(2000);

    assertThat(ifLost(script, NORTH_LOG)).anyMatch(why -> why.contains("would be full within"));
  }

  @Test
  void statusForeseesThatCopiesOfSnapshotsWillNotFit() {
    Script script = SmallDisks.onSmallDisks(setting(1));
    script.command(script.change(draft -> draft.stateBytes = 2 << 20));
    script.powerOff(20_000, Script.SOUTH_WORKER);
    script.runMs(10_000);

    assertThat(script.health().alerts())
        .anyMatch(alert -> alert.text().contains("then ticks pause"));
  }

  private static FakeVolume loseSouthsTrailAndFillItsArchive(Script script) {
    FakeVolume archive = script.node(SOUTH_LOG).archive();
    FakeDisk files = script.firstLane(SOUTH_LOG).archive();
    files.deleteAll("lane0-");
    archive.setCapacityBytes(archive.usedBytes());
    script.runMs(3000);
    return archive;
  }

  private static boolean isSound(Disk disk, String name) {
    try {
      return SmallFiles.read(disk, name).isPresent();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Requires that one site by itself has every accepted order, and what caused it. */
  static void assertWhole(Script script, String log) throws IOException {
    List<Disk> disks = List.of(script.firstLane(log).disk(), script.firstLane(log).archive());
    Trail trail = new StoredTrail(disks, 7, 0);
    List<Order> recorded = RecoveryScriptsTest.reports(trail, Report.Type.ACCEPTED);
    Set<String> missing = new HashSet<>();
    script.tap.reports(Report.Type.ACCEPTED).forEach(at -> missing.add(name(at.report().order)));
    recorded.forEach(order -> missing.remove(name(order)));
    assertThat(missing.size()).as("accepted orders that %s has no record of", log).isZero();
    for (int i = 0; i < recorded.size(); i += recorded.size() / 40) {
      Order order = recorded.get(i);
      assertThat(trail.about(order.strategy, order.id).cause()).as(name(order)).isNotEmpty();
    }
  }

  private static String name(Order order) {
    return order.strategy + "/" + order.id;
  }

  static List<String> ifLost(Script script, String node) {
    return cover(script, node).ifLost();
  }

  private static MaintenanceCover cover(Script script, String node) {
    script.health();
    return new MaintenanceCover(script.stage.plan.topology(), node, script.stage.operator.survey());
  }

  private static void awaitLeaveToLose(Script script, String node) {
    long endNs = script.nowNs() + Script.PATIENCE_NS;
    for (var why = ifLost(script, node); !why.isEmpty(); why = ifLost(script, node)) {
      assertThat(script.nowNs()).as("%s", why).isLessThan(endNs);
    }
  }

  private static Script afterTrims(long seed) {
    Script script = new Script(setting(seed));
    script.runUntil(() -> script.count("log trimmed") > 0);
    script.runMs(2000);
    return script;
  }

  private static Setting setting(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 30 * SECOND_NS;
    return setting;
  }
}
