package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Denial;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.trail.StoredTrail;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Both sites' audit trails count a strategy's denied orders by cause. */
class DenialRecordTest {
  @Test
  void countsOutlastTheLogAndAddUpToTheReplicasOwnAcrossAChange() throws IOException {
    Setting setting = Setting.northTrades(1);
    setting.archiveRetentionMs = 500;
    Script script = new Script(setting);
    script.command(new Entry.ReduceOnly(Entry.Halt.ALL, true, false, "kim"));
    script.runMs(1000);
    script.command(script.change(draft -> draft.stateBytes += 4096));
    script.runMs(30_000);

    long denied =
        script.worker(Script.NORTH_WORKER).replicas().stream()
            .filter(replica -> replica.strategy() == 0)
            .map(StatusMessage.ReplicaStatus::denials)
            .findAny()
            .orElseThrow()
            .count();
    for (String log : SmallDisks.LOGS) {
      Map<String, Long> counts = countsIn(script.firstLane(log));
      assertThat(counts).containsKey("REDUCE_ONLY");
      assertThat(counts.values().stream().mapToLong(Long::longValue).sum()).isEqualTo(denied);
    }
  }

  @Test
  void aRestraintIsInTheTrailsFilesWithinAMoment() throws IOException {
    Setting setting = Setting.northTrades(1);
    setting.segmentBytes = 4 << 20; // Small volumes would fill, and so be written, at once.
    Script script = new Script(setting);
    for (int i = 0; i < 4; i++) {
      Entry order = new Entry.ReduceOnly(Entry.Halt.ALL, true, false, "kim" + i);
      script.command(order);
      script.runMs(300);

      assertThat(entriesIn(script.firstLane(Script.NORTH_LOG))).contains(order);
    }
  }

  @Test
  void aReplicaThatIsLetGoLogsItsLastDenials() throws IOException {
    Setting setting = Setting.northTrades(1);
    setting.archiveRetentionMs = 500;
    setting.workers = 2;
    Script script = new Script(setting);
    script.command(new Entry.ReduceOnly(Entry.Halt.ALL, true, false, "kim"));
    script.runMs(3000);

    script.command(new Entry.ReduceOnly(Entry.Halt.ALL, false, false, "kim"));

    script.command(new Entry.Move(0, 2));
    script.runMs(30_000);

    long denied = script.worker("north.worker2").replicas().get(0).denials().count();
    assertThat(
            countsIn(script.firstLane(Script.NORTH_LOG)).values().stream()
                .mapToLong(Long::longValue)
                .sum())
        .isEqualTo(denied);
  }

  @Test
  void denialsOutlastTheDeathOfBothTwins() throws IOException {
    Setting setting = Setting.northTrades(1);
    setting.archiveRetentionMs = 500;
    Script script = new Script(setting);
    script.command(new Entry.ReduceOnly(Entry.Halt.ALL, true, false, "kim"));
    script.runMs(3000);
    script.command(new Entry.ReduceOnly(Entry.Halt.ALL, false, false, "kim"));
    long denied = script.worker(Script.NORTH_WORKER).replicas().get(0).denials().count();

    script.powerOff(100, Script.NORTH_WORKER, Script.SOUTH_WORKER);
    script.runMs(30_000);

    assertThat(
            countsIn(script.firstLane(Script.NORTH_LOG)).values().stream()
                .mapToLong(Long::longValue)
                .sum())
        .isGreaterThanOrEqualTo(denied);
  }

  @Test
  void denialsOutlastItThoughNoProposalFollowsTheLastSnapshot() throws IOException {
    Setting setting = Setting.northTrades(1);
    setting.archiveRetentionMs = 500;
    Script script = new Script(setting);
    script.command(new Entry.ReduceOnly(Entry.Halt.ALL, true, false, "kim"));
    script.runMs(3000);
    // The twins are cut off while they write snapshots, each of which covers further denials.
    List<String> workers = List.of(Script.NORTH_WORKER, Script.SOUTH_WORKER);
    workers.forEach(worker -> script.node(worker).slowSyncs(World.SECOND_NS / 2));
    script.runMs(1000);
    script.command(new Entry.ReduceOnly(Entry.Halt.ALL, false, false, "kim"));
    long denied = script.worker(Script.NORTH_WORKER).replicas().get(0).denials().count();
    workers.forEach(script.network::isolate);
    script.runMs(10_000);
    workers.forEach(worker -> script.node(worker).slowSyncs(0));

    script.powerOff(100, Script.NORTH_WORKER, Script.SOUTH_WORKER);
    script.network.healAll();
    script.runMs(12_000);

    Map<String, Long> logged = countsIn(script.firstLane(Script.NORTH_LOG));
    logged.remove(Denial.OPEN_ORDERS.name()); // These come after the restart.
    long kept = logged.values().stream().mapToLong(Long::longValue).sum();
    assertThat(kept).isGreaterThanOrEqualTo(denied);
  }

  @Test
  void aRebuildDoesNotRenumberTheDenialsThatWereCounted() throws IOException {
    Setting setting = Setting.northTrades(1);
    setting.archiveRetentionMs = 500;
    Script script = new Script(setting);
    script.command(new Entry.ReduceOnly(Entry.Halt.ALL, true, false, "kim"));
    script.runMs(3000);
    script.command(new Entry.Rebuild(0));
    script.runMs(5000);

    assertThat(entriesIn(script.firstLane(Script.NORTH_LOG)))
        .filteredOn(AuditEntry.Denied.class::isInstance)
        .extracting(entry -> ((AuditEntry.Denied) entry).before())
        .isNotEmpty()
        .allMatch(before -> before >= 0);
  }

  /** Adds up the last word of each of North's replicas of strategy 0. */
  private static Map<String, Long> countsIn(FakeEndpoint<?> lane) throws IOException {
    Map<Long, Map<String, Long>> byStart = new HashMap<>();
    for (Entry entry : entriesIn(lane)) {
      if (entry instanceof AuditEntry.Denied one
          && one.strategy() == 0
          && one.site() == Site.NORTH) {
        byStart.put(one.before(), one.counts());
      }
    }
    Map<String, Long> counts = new HashMap<>();
    byStart.values().forEach(some -> some.forEach((cause, n) -> counts.merge(cause, n, Long::sum)));
    return counts;
  }

  static List<Entry> entriesIn(FakeEndpoint<?> lane) throws IOException {
    List<Entry> found = new ArrayList<>();
    Trail trail = new StoredTrail(List.of(lane.archive()), 7, 0);
    Trail.Query entries = new Trail.Query(1, new int[0], 0, 0, 0, false);
    Trail.Visitor visitor = (timeNs, buffer, record) -> found.add(Records.entry(buffer, record));
    for (Trail.Step step = trail.read(entries, visitor); step.next() <= step.end(); ) {
      step = trail.read(entries.at(step.next()), visitor);
    }
    return found;
  }
}
