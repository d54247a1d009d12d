package dev.twinlane.node.lane.grant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.SoloLog;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.node.link.Confirmation;
import dev.twinlane.node.link.Renewal;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GranterTest {
  private static final long MS = 1_000_000;
  private static final long LEASE_MS = SoloLog.SETTINGS.leaseNs() / MS;
  private static final Entry.Grant TO_NORTH = new Entry.Grant(0, Site.NORTH, 1);
  private static final Entry.Grant TO_SOUTH = new Entry.Grant(0, Site.SOUTH, 2);

  private final SoloLog log = new SoloLog();
  private final WorkerHealth health = SoloLog.health();

  /** How far behind each site's worker is. One that is missing does not renew. */
  private final Map<Site, Long> lagsMs = new EnumMap<>(Map.of(Site.NORTH, 0L, Site.SOUTH, 0L));

  /** The same for strategy 1, where it is loaded. */
  private final Map<Site, Long> newcomersLagsMs = new EnumMap<>(Site.class);

  private final Map<Site, Long> roundTripsMs = new EnumMap<>(Site.class);
  private final Map<Site, Long> holders = new EnumMap<>(Map.of(Site.NORTH, 1L, Site.SOUTH, 2L));
  private final Map<Site, Long> lengthsMs = new EnumMap<>(Site.class);
  private final EmitterChoice choice =
      new EmitterChoice(
          () -> log.state, health, new SoleSite(new TradingSide(), Site.SOUTH, 0, health));
  private long nowNs = 1000 * MS;
  private final List<String> told = new ArrayList<>();
  private final GrantEvents chronicle =
      new GrantEvents((kind, about, atNs, text) -> told.add(text));
  private Leases leases;
  private Granter granter;
  private boolean comparing = true;
  private int othersReady;

  GranterTest() {
    newLeader();
    log.commit(new Entry.Session(0, 0, true), SoloLog.deploy(0));
    runMs(500);
    assertThat(grants()).containsExactly(TO_NORTH);
  }

  @Test
  void newStrategyStaysAtAHomeThatLoadedItLast() {
    log.commit(SoloLog.deploy(1));
    newcomersLagsMs.put(Site.SOUTH, 0L);
    runMs(400);
    newcomersLagsMs.put(Site.NORTH, 400L);
    runMs(30);
    newcomersLagsMs.put(Site.NORTH, 0L);
    runMs(500);
    assertThat(recalls()).isZero();
    assertThat(grants()).containsExactly(TO_NORTH, new Entry.Grant(1, Site.NORTH, 1));
  }

  @Test
  void stallsOfLoadingMoveNothingUntilTheMarketOpens() {
    log.commit(new Entry.Session(1, 0, false), SoloLog.deploy(1));
    runMs(10);
    lagsMs.put(Site.NORTH, 300L);
    runMs(1000);
    assertThat(recalls()).isZero();

    log.commit(new Entry.Session(2, 0, true));
    assertThat(msUntilMove()).isLessThan(2 * LEASE_MS);
  }

  @Test
  void leasesThatLapseWhileLoadingDoNotDelayTheReturnHome() {
    log.commit(new Entry.Session(1, 0, false), SoloLog.deploy(1));
    for (int lapse = 0; lapse < 3; lapse++) {
      lagsMs.remove(Site.NORTH);
      runMs(250);
      assertThat(grants()).last().isEqualTo(TO_SOUTH);
      lagsMs.put(Site.NORTH, 0L);
      assertThat(msUntilMove()).isLessThan(2500);
    }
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
  void silentHolderOfThousandsIsGivenTheTimeOfACollection() {
    othersReady = 16_000;
    runMs(10);
    lagsMs.remove(Site.NORTH);
    runMs(99);
    assertThat(grants()).containsExactly(TO_NORTH);
    runMs(10);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void leaderWithALongerTimeoutLeavesAnInheritedLeaseCoveredByTheLog() {
    log.commit(
        new Entry.LeaseLimit(LEASE_MS / 2 * MS, 0), new Entry.LeaseLimit((100 + LEASE_MS) * MS, 1));
    lagsMs.clear();
    newLeader();
    runMs(100);
    assertThat(log.state.leaseLimits.longestNs()).isGreaterThanOrEqualTo(leases.endNs(1) - nowNs);
  }

  @Test
  void grantWaitsForNoCommitOfAnotherStrategy() {
    lagsMs.remove(Site.NORTH);
    runMs(LEASE_MS - 1);
    log.commit(SoloLog.deploy(1));
    long beforeGrants = log.appender.lastPosition();
    for (int ms = 0; ms < LEASE_MS / 2; ms++) {
      nowNs += MS;
      Renewal renewal = Renewals.of(Site.SOUTH, 1, 2, 0);
      if (ms > 0) {
        renewal.addReady(1, 0);
      }
      Renewals.deliver(renewal, health, nowNs);
      granter.poll(nowNs);
    }
    assertThat(log.state.position).isEqualTo(beforeGrants);

    log.commit();
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH, new Entry.Grant(1, Site.SOUTH, 2));
  }

  @Test
  void newLeaderWaitsAWholeLeaseOfItsOwn() {
    lagsMs.remove(Site.NORTH);
    runMs(LEASE_MS - 1);
    newLeader();
    runMs(LEASE_MS - 1);
    assertThat(grants()).containsExactly(TO_NORTH);
    runMs(1);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void newLeaderWhosePeerIsDownWaitsOneLeaseFromTheLastEntryThatItGot() {
    lagsMs.remove(Site.NORTH);
    runMs(LEASE_MS - 1);
    log.peerState = SoloLog.PeerState.DOWN;
    newLeader(nowNs - 30 * MS);
    runMs(LEASE_MS - 31);
    assertThat(grants()).containsExactly(TO_NORTH);
    runMs(1);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void laggingHolderIsRecalledAndItsReleaseEndsTheWait() {
    lagsMs.put(Site.NORTH, 1000L);
    runMs(LEASE_MS);
    long epoch = log.strategy(0).right.epoch();
    assertThat(log.entries(Entry.Recall.class)).containsExactly(new Entry.Recall(0, epoch));
    assertThat(grants()).containsExactly(TO_NORTH);

    log.commit(new Entry.Release(0, epoch));
    granter.wake();
    runMs(1);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void holderThatIgnoresARecallLosesItsRightALeaseLaterThoughItRenews() {
    log.commit(new Entry.Handover(Site.NORTH, 0, true));
    while (recalls() == 0) {
      runMs(1);
    }
    runMs(LEASE_MS - 1);
    assertThat(grants()).as("grants while the lease runs").containsExactly(TO_NORTH);
    runMs(1);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void holderIsNotRecalledForATwinThatLagsAlike() {
    lagsMs.putAll(Map.of(Site.NORTH, 1200L, Site.SOUTH, 1000L));
    runMs(20_000);
    assertThat(recalls()).isZero();
  }

  @Test
  void silentHolderKeepsItsRightWhileNobodyIsBetter() {
    lagsMs.clear();
    runMs(3000);
    lagsMs.put(Site.SOUTH, 0L);
    runMs(5);
    lagsMs.put(Site.NORTH, 0L);
    runMs(3000);
    assertThat(grants()).containsExactly(TO_NORTH);
  }

  /** The age limit is 500 ms, so the second twin could send no ordinary order. */
  @ParameterizedTest
  @CsvSource({"400, 200", "1000, 500"})
  void twinThatIsFarBehindReplacesASilentHolderOnlyAfterAWhile(long lagMs, long waitMs) {
    lagsMs.put(Site.SOUTH, lagMs);
    runMs(50);
    lagsMs.remove(Site.NORTH);
    runMs(waitMs - 10);
    assertThat(grants()).containsExactly(TO_NORTH);
    runMs(30);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void holderMayStallForAsLongAsItsTwinHasLately() {
    for (Site site : List.of(Site.SOUTH, Site.NORTH)) {
      lagsMs.remove(site);
      runMs(site == Site.SOUTH ? 150 : 120);
      lagsMs.put(site, 0L);
      runMs(300);
    }
    assertThat(grants()).containsExactly(TO_NORTH);
  }

  @ParameterizedTest
  @CsvSource({"150, 0", "0, 400"})
  void holderWhoseSiteIsDownGetsOnlyItsLease(long twinStalledMs, long twinLagMs) {
    lagsMs.remove(Site.SOUTH);
    runMs(twinStalledMs);
    lagsMs.put(Site.SOUTH, twinLagMs);
    runMs(300);
    lagsMs.remove(Site.NORTH);
    log.peerState = SoloLog.PeerState.DOWN;
    runMs(LEASE_MS - 1);
    assertThat(grants()).containsExactly(TO_NORTH);
    runMs(1);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void oneShortStallMovesNothingButManyDo() {
    stall();
    assertThat(recalls()).isZero();
    IntStream.range(0, 4).forEach(again -> stall());
    assertThat(recalls()).isOne();

    // Two stalls of the twin make them look alike, but home has yet to rest.
    release();
    for (int i = 0; i < 2; i++) {
      lagsMs.put(Site.SOUTH, 40L + 30L * i);
      runMs(20);
      lagsMs.put(Site.SOUTH, 0L);
      runMs(200);
    }
    assertThat(recalls()).as("recalls before home has rested").isOne();
  }

  @Test
  void stallsThatAreNoWorseThanTheTwinsMoveNothing() {
    for (int round = 0; round < 5; round++) {
      stall(Site.SOUTH, 60);
      runMs(700);
      IntStream.range(0, 8).forEach(again -> stall());
    }
    assertThat(recalls()).isZero();
  }

  @Test
  void lastingSlownessMovesTheRightToANoisyTwin() {
    stall(Site.SOUTH, 60);
    runMs(700);
    lagsMs.put(Site.NORTH, 30L);
    assertThat(msUntilMove()).isLessThan(1000);
  }

  private void stall() {
    stall(Site.NORTH, 30);
  }

  private void stall(Site site, long lagMs) {
    lagsMs.put(site, lagMs);
    runMs(30);
    lagsMs.put(site, 0L);
    runMs(300);
  }

  @Test
  void whenNeitherIsReadyTheOneLessBehindIsGranted() {
    lagsMs.putAll(Map.of(Site.NORTH, 3000L, Site.SOUTH, 1000L));
    runMs(100);
    release();
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void emitterIsNotCalledHomeWhileHomeIsSlower() {
    lagsMs.put(Site.NORTH, 25L);
    msUntilMove();
    runMs(30_000);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
    assertThat(recalls()).isOne();
  }

  @Test
  void twinThatIsSlightlySlowerIsKeptWhileHomeKeepsStalling() {
    lagsMs.put(Site.NORTH, 300L);
    msUntilMove();
    lagsMs.put(Site.SOUTH, 20L);
    for (int i = 0; i < 20; i++) {
      lagsMs.put(Site.NORTH, 300L);
      runMs(200);
      lagsMs.put(Site.NORTH, 0L);
      runMs(800);
    }
    assertThat(recalls()).isOne();
  }

  @Test
  void restartedHomeIsCalledOnlyOnceItIsStable() {
    lagsMs.remove(Site.NORTH);
    runMs(500);
    holders.put(Site.NORTH, 3L);
    lagsMs.put(Site.NORTH, 0L);
    assertThat(msUntilMove()).isBetween(1900L, 2100L);
  }

  @Test
  void guestRestsAtItsOwnLogNodeBeforeItEmitsAgain() {
    lagsMs.remove(Site.NORTH);
    runMs(1000);
    lagsMs.put(Site.NORTH, 0L);
    health.at(Site.NORTH, 1).setGuest(true, nowNs);
    runMs(5000);
    assertThat(recalls()).isZero();

    health.at(Site.NORTH, 1).setGuest(false, nowNs);
    assertThat(msUntilMove()).isBetween(1900L, 2100L);
  }

  @Test
  void eachReturnThatFailsLengthensTheWait() {
    for (long restMs : List.of(2000L, 8000L, 16_000L, 16_000L)) {
      lagsMs.put(Site.NORTH, 500L);
      msUntilMove();
      lagsMs.put(Site.NORTH, 0L);
      assertThat(msUntilMove()).isBetween(restMs - 50, restMs + 50);
      runMs(100);
    }
  }

  @Test
  void emitterIsNotCalledHomeToASiteThatHasJustDied() {
    log.commit(new Entry.Handover(Site.NORTH, 0, true));
    msUntilMove();
    runMs(3000);
    lagsMs.remove(Site.NORTH);
    runMs(LEASE_MS / 2 + 1);
    log.commit(new Entry.Handover(Site.NORTH, 0, false));
    granter.wake();
    runMs(LEASE_MS);

    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
    assertThat(recalls()).isOne();
  }

  /** In a lane of thousands, a stall can fall between two comparisons of one strategy's twins. */
  @Test
  void emitterIsNotCalledHomeJustAfterAStallThatNoComparisonSaw() {
    log.commit(new Entry.Handover(Site.NORTH, 0, true));
    msUntilMove();
    runMs(3000);
    comparing = false;
    lagsMs.remove(Site.NORTH);
    runMs(2 * LEASE_MS);
    lagsMs.put(Site.NORTH, 0L);
    runMs(1);
    comparing = true;
    log.commit(new Entry.Handover(Site.NORTH, 0, false));

    assertThat(msUntilMove()).isBetween(1900L, 2100L);
  }

  @Test
  void leaseOutlastsASlowRoundTripAndShrinksAfterIt() {
    roundTripsMs.putAll(Map.of(Site.NORTH, 400L, Site.SOUTH, 400L));
    runMs(100);
    assertThat(lengthsMs.get(Site.NORTH)).isBetween(500L, 800L);
    roundTripsMs.clear();
    runMs(4000);
    assertThat(lengthsMs.get(Site.NORTH)).isEqualTo(LEASE_MS);
    assertThat(log.state.leaseLimits.longestNs()).isEqualTo(LEASE_MS * MS);
    assertThat(grants()).containsExactly(TO_NORTH);
  }

  @Test
  void noLeaseComesNearThreeSeconds() {
    roundTripsMs.putAll(Map.of(Site.NORTH, 60_000L, Site.SOUTH, 60_000L));
    runMs(100);
    assertThat(lengthsMs.values()).containsOnly(1500L);
  }

  @Test
  void slowWorkerGetsNoLongLeaseWhileItsTwinIsSound() {
    roundTripsMs.put(Site.NORTH, 1000L);
    runMs(1);
    assertThat(lengthsMs.get(Site.NORTH)).isLessThan(2 * LEASE_MS);
  }

  @Test
  void longLeaseOfAnotherWorkerDelaysNoTakeover() {
    Renewal alone = Renewals.of(Site.SOUTH, 2, 7, 0);
    alone.roundTripNs = 400 * MS;
    leases.confirm(Renewals.deliver(alone, health, nowNs), nowNs);
    assertThat(lengthsMs.get(Site.SOUTH)).isGreaterThan(4 * LEASE_MS);

    lagsMs.remove(Site.NORTH);
    newLeader();
    runMs(LEASE_MS + 1);

    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void shortPauseOfTheLeaderIsNotTakenForTheLossOfASite() {
    nowNs += LEASE_MS * MS;
    Renewal first = Renewals.of(Site.NORTH, 1, 1, 0);
    first.waitingNs = LEASE_MS * MS;
    leases.confirm(Renewals.deliver(first, health, nowNs), nowNs);

    assertThat(lengthsMs.get(Site.NORTH)).isLessThan(2 * LEASE_MS);
  }

  @Test
  void newLeaderWaitsOutALongLeaseThatTheLastOneGave() {
    roundTripsMs.putAll(Map.of(Site.NORTH, 400L, Site.SOUTH, 400L));
    runMs(450);
    long lengthMs = lengthsMs.get(Site.NORTH);
    roundTripsMs.clear();
    lagsMs.remove(Site.NORTH);
    runMs(100);
    newLeader();
    runMs(lengthMs - 101);
    assertThat(grants()).as("grants while the lease runs").containsExactly(TO_NORTH);
    runMs(1000);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void longLeaseRunsOutWhileNobodyLeads() {
    roundTripsMs.putAll(Map.of(Site.NORTH, 400L, Site.SOUTH, 400L));
    runMs(450);
    long limitMs = log.state.leaseLimits.longestNs() / MS;
    roundTripsMs.clear();
    lagsMs.remove(Site.NORTH);
    nowNs += 300 * MS;
    newLeader(nowNs - 300 * MS);
    runMs(limitMs - 301);
    assertThat(grants()).as("grants while the lease runs").containsExactly(TO_NORTH);
    runMs(2);
    assertThat(grants()).containsExactly(TO_NORTH, TO_SOUTH);
  }

  @Test
  void suspendedStrategyIsGrantedToNobody() {
    log.commit(new Entry.Rebuild(0), new Entry.Release(0, log.strategy(0).right.epoch()));
    runMs(1000);
    assertThat(grants()).containsExactly(TO_NORTH);
  }

  @Test
  void failoverIsExplainedStepByStep() {
    confirmFence();
    assertThat(told())
        .containsExactly(
            "granted s0 to north.worker1: nobody has held the right yet",
            "s0 may trade on north.worker1");
    lagsMs.remove(Site.NORTH);
    runMs(LEASE_MS + 20);
    confirmFence();
    assertThat(told())
        .satisfiesExactly(
            pause ->
                assertThat(pause)
                    .isEqualTo("s0 stopped trading on north.worker1: the holder's lease ran out"),
            grant ->
                assertThat(grant)
                    .isEqualTo("granted s0 to south.worker1: the holder's lease ran out"),
            resume ->
                assertThat(resume)
                    .isEqualTo("s0 may trade on south.worker1 after " + (LEASE_MS + 21) + " ms"));
  }

  @Test
  void recallAndItsGrantNameTheCause() {
    confirmFence();
    told();
    lagsMs.put(Site.NORTH, 1000L);
    msUntilMove();
    assertThat(told())
        .hasSize(2)
        .allMatch(line -> line.endsWith(": its orders would arrive sooner from its twin"));
  }

  @Test
  void suspensionIsToldOnceHoweverLongItLasts() {
    confirmFence();
    told();
    log.commit(new Entry.Rebuild(0), new Entry.Release(0, log.strategy(0).right.epoch()));
    runMs(1000);
    assertThat(told())
        .containsExactly("s0 stopped trading on north.worker1: trading was suspended");
  }

  @Test
  void thousandsOfGrantsAreOneLine() {
    for (int number = 1; number < 4000; number++) {
      log.commit(SoloLog.deploy(number));
    }
    told();
    for (StrategyRecord strategy : log.state.strategies()) {
      chronicle.onFree(strategy, false, nowNs, nowNs);
      chronicle.onGrant(strategy, Site.SOUTH, nowNs);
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
    log.commitReport(Report.Type.FENCED, 0, log.strategy(0).right.epoch());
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

  private void newLeader() {
    newLeader(nowNs);
  }

  private void newLeader(long inheritedNs) {
    leases =
        new Leases(
            log,
            log.state,
            health,
            log.appender,
            SoloLog.SETTINGS,
            this::onConfirmed,
            inheritedNs,
            nowNs);
    granter = new Granter(log.state, choice, leases, log.appender, SoloLog.SETTINGS, chronicle);
  }

  private void onConfirmed(Site site, Confirmation confirmation) {
    assertThat(confirmation.position)
        .as("the position to wait for")
        .isGreaterThan(log.appender.lastPosition());
    long limitNs = Math.max(LEASE_MS * MS, log.state.leaseLimits.longestNs());
    log.commit();
    assertThat(confirmation.lengthNs)
        .as("a length that the log allows")
        .isLessThanOrEqualTo(Math.max(limitNs, log.state.leaseLimits.longestNs()));
    lengthsMs.put(site, confirmation.lengthNs / MS);
  }

  private List<Entry.Grant> grants() {
    return log.entries(Entry.Grant.class).stream()
        .map(grant -> new Entry.Grant(grant.strategy(), grant.site(), grant.holder()))
        .toList();
  }

  private int recalls() {
    return log.entries(Entry.Recall.class).size();
  }

  private void release() {
    log.commit(new Entry.Release(0, log.strategy(0).right.epoch()));
    granter.wake();
    runMs(1);
  }

  /** Runs until there is another recall, obeys it, and returns how long that took. */
  private long msUntilMove() {
    long fromNs = nowNs;
    for (int before = recalls(); recalls() == before; runMs(1)) {
      assertThat(nowNs - fromNs).as("the wait for a recall").isLessThan(60_000 * MS);
    }
    release();
    return (nowNs - fromNs) / MS;
  }

  private void runMs(long durationMs) {
    for (int i = 0; i < durationMs; i++) {
      nowNs += MS;
      lagsMs.forEach(
          (site, lagMs) -> {
            Renewal renewal = Renewals.of(site, 1, holders.get(site), lagMs * MS);
            if (newcomersLagsMs.containsKey(site)) {
              renewal.addReady(1, newcomersLagsMs.get(site) * MS);
            }
            for (int other = 1; other <= othersReady; other++) {
              renewal.addReady(other, renewal.delayNs);
            }
            renewal.roundTripNs = roundTripsMs.getOrDefault(site, 0L) * MS;
            renewal.waitingNs = renewal.roundTripNs;
            leases.confirm(Renewals.deliver(renewal, health, nowNs), nowNs);
          });
      if (comparing) {
        choice.weigh(nowNs);
      }
      leases.poll(nowNs);
      granter.poll(nowNs);
      log.commit();
    }
  }
}
