package dev.twinlane.node.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GranterTest {
  private static final long MS = 1_000_000;
  private static final long LEASE_MS = SoloLog.SETTINGS.leaseNs() / MS;
  private static final Entry.Grant TO_NORTH = new Entry.Grant(0, Site.NORTH, 1);
  private static final Entry.Grant TO_SOUTH = new Entry.Grant(0, Site.SOUTH, 2);

  private final SoloLog log = new SoloLog();
  private final WorkerHealth seats =
      new WorkerHealth(new Topology(1, 1, List.of(Site.SOUTH), SoloLog.SETTINGS));

  /** How far behind each site's worker is. One that is missing does not renew. */
  private final Map<Site, Long> lagsMs = new EnumMap<>(Map.of(Site.NORTH, 0L, Site.SOUTH, 0L));

  /** Whether the lags are those of the strategy alone, while its worker keeps up. */
  private boolean apart;

  private long nowNs = 1000 * MS;
  private final List<String> told = new ArrayList<>();
  private final GrantEvents chronicle = new GrantEvents((kind, atNs, text) -> told.add(text));
  private Granter granter = newLeader();

  GranterTest() {
    log.commit(SoloLog.deploy(0));
    runMs(500);
    assertThat(grants()).containsExactly(TO_NORTH);
  }

  @Test
  void silentHolderKeepsItsRightForAWholeLease() {
    lagsMs.remove(Site.NORTH);
    runMs(LEASE_MS - 1);
    assertThat(grants()).containsExactly(TO_NORTH);
    runMs(1);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void newLeaderWaitsAWholeLeaseOfItsOwn() {
    lagsMs.remove(Site.NORTH);
    runMs(LEASE_MS - 1);
    granter = newLeader();
    runMs(LEASE_MS - 1);
    assertThat(grants()).containsExactly(TO_NORTH);
    runMs(1);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void laggingHolderIsRecalledAndItsReleaseEndsTheWait() {
    lagsMs.put(Site.NORTH, 1000L);
    runMs(150);
    long epoch = log.hosted(0).right.epoch();
    assertThat(log.entries(Entry.Recall.class)).containsExactly(new Entry.Recall(0, epoch));
    assertThat(grants()).containsExactly(TO_NORTH);

    log.commit(new Entry.Release(0, epoch));
    granter.wake();
    runMs(1);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void holderThatIgnoresARecallIsRefusedRenewalsUntilItsLeaseRunsOut() {
    log.commit(new Entry.Handover(Site.NORTH, 0, true));
    runMs(2 * LEASE_MS);
    assertThat(granter.admit(lease(Site.NORTH), nowNs)).isFalse();
    assertThat(grants()).containsExactly(TO_NORTH);
    runMs(LEASE_MS);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void holderIsNotRecalledForATwinThatLagsToo() {
    lagsMs.putAll(Map.of(Site.NORTH, 3000L, Site.SOUTH, 1000L));
    runMs(2000);
    assertThat(log.entries(Entry.Recall.class)).isEmpty();
  }

  @Test
  void whenNeitherIsReadyTheOneLessBehindIsGranted() {
    lagsMs.putAll(Map.of(Site.NORTH, 3000L, Site.SOUTH, 1000L));
    runMs(100);
    log.commit(new Entry.Release(0, log.hosted(0).right.epoch()));
    runMs(100);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void strategyThatReplaysApartIsJudgedByItsOwnLag() {
    apart = true;
    lagsMs.put(Site.NORTH, 1000L);
    runMs(150);
    assertThat(log.entries(Entry.Recall.class)).hasSize(1);
    log.commit(new Entry.Release(0, log.hosted(0).right.epoch()));
    runMs(2000);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
    assertThat(log.entries(Entry.Recall.class)).as("it is not called home").hasSize(1);
  }

  @Test
  void emitterIsCalledHomeOnlyOnceHomeIsStable() {
    lagsMs.remove(Site.NORTH);
    runMs(500);
    lagsMs.put(Site.NORTH, 0L);
    runMs(900);
    assertThat(log.entries(Entry.Recall.class)).isEmpty();
    runMs(200);
    assertThat(log.entries(Entry.Recall.class)).hasSize(1);
  }

  @Test
  void emitterIsNotCalledHomeToASiteThatHasJustDied() {
    log.commit(new Entry.Handover(Site.NORTH, 0, true));
    lagsMs.remove(Site.NORTH);
    runMs(500);
    lagsMs.put(Site.NORTH, 0L);
    runMs(2000);

    // North's last renewal commits late, so its seat looks ready after its lease has run out.
    Entry.Lease last = lease(Site.NORTH);
    lagsMs.remove(Site.NORTH);
    runMs(LEASE_MS / 2);
    seats.at(Site.NORTH, 1).renew(last, nowNs, nowNs);
    runMs(LEASE_MS / 2 + 1);
    int recalls = log.entries(Entry.Recall.class).size();
    log.commit(new Entry.Handover(Site.NORTH, 0, false));
    granter.wake();
    runMs(LEASE_MS);

    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
    assertThat(log.entries(Entry.Recall.class)).hasSize(recalls);
  }

  @Test
  void suspendedStrategyIsGrantedToNobody() {
    log.commit(new Entry.Rebuild(0), new Entry.Release(0, log.hosted(0).right.epoch()));
    runMs(1000);
    assertThat(grants()).containsExactly(TO_NORTH);
  }

  @Test
  void failoverIsExplainedStepByStep() {
    confirmFence();
    assertThat(told())
        .containsExactly(
            "granted s0 to north.worker1 (home): nobody has held the right yet",
            "s0 may trade on north.worker1");
    lagsMs.remove(Site.NORTH);
    runMs(LEASE_MS + 20);
    confirmFence();
    assertThat(told())
        .satisfiesExactly(
            pause ->
                assertThat(pause)
                    .isEqualTo("s0 stopped trading on north.worker1: the holder's lease ran out"),
            grant -> assertThat(grant).startsWith("granted s0 to south.worker1 (its twin is down"),
            resume ->
                assertThat(resume)
                    .isEqualTo("s0 may trade on south.worker1 after " + (LEASE_MS + 21) + " ms"));
  }

  @Test
  void recallAndItsGrantNameTheCause() {
    confirmFence();
    told();
    lagsMs.put(Site.NORTH, 1000L);
    runMs(150);
    log.commit(new Entry.Release(0, log.hosted(0).right.epoch()));
    runMs(20);
    assertThat(told())
        .hasSize(2)
        .allMatch(line -> line.endsWith(": the emitter lags while its twin is ready"));
  }

  @Test
  void suspensionIsToldOnceHoweverLongItLasts() {
    confirmFence();
    told();
    log.commit(new Entry.Rebuild(0), new Entry.Release(0, log.hosted(0).right.epoch()));
    runMs(1000);
    assertThat(told())
        .containsExactly("s0 stopped trading on north.worker1: trading was suspended");
  }

  @Test
  void thousandsOfGrantsAreOneLine() {
    for (int strategy = 1; strategy < 4000; strategy++) {
      log.commit(SoloLog.deploy(strategy));
    }
    told();
    for (StrategyRecord hosted : log.state.strategies()) {
      chronicle.onFree(hosted, false, nowNs, nowNs);
      chronicle.onGrant(hosted, Site.SOUTH, GrantEvents.Why.TWIN_NOT_READY, nowNs);
    }
    chronicle.poll(nowNs + GrantEvents.GATHER_NS - 1);
    assertThat(told).isEmpty();
    chronicle.poll(nowNs + GrantEvents.GATHER_NS);
    assertThat(told)
        .singleElement()
        .asString()
        .startsWith("granted 4000 strategies (s0, s1, s2, ...) to south.worker1");
  }

  private void confirmFence() {
    log.commitReport(Report.Type.FENCED, 0, log.hosted(0).right.epoch());
    granter.wake();
    runMs(1);
  }

  /** Returns what has been told since the last call. */
  private List<String> told() {
    chronicle.tell();
    List<String> lines = List.copyOf(told);
    told.clear();
    return lines;
  }

  private Granter newLeader() {
    return new Granter(log.state, seats, log.appender, SoloLog.SETTINGS, chronicle, nowNs);
  }

  private List<Entry.Grant> grants() {
    return log.entries(Entry.Grant.class);
  }

  private Entry.Lease lease(Site site) {
    long appliedNs = nowNs - lagsMs.getOrDefault(site, 0L) * MS;
    List<Entry.Apart> own = apart ? List.of(new Entry.Apart(0, appliedNs)) : List.of();
    return new Entry.Lease(
        site, 1, site.ordinal() + 1, nowNs, apart ? nowNs : appliedNs, 0, new int[] {0}, own);
  }

  private void runMs(long durationMs) {
    for (int i = 0; i < durationMs; i++) {
      nowNs += MS;
      for (Site site : lagsMs.keySet()) {
        if (granter.admit(lease(site), nowNs)) {
          seats.at(site, 1).renew(lease(site), nowNs, nowNs);
        }
      }
      granter.poll(nowNs);
      log.commit();
    }
  }
}
