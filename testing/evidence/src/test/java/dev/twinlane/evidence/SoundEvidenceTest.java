package dev.twinlane.evidence;

import static dev.twinlane.evidence.Sample.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.evidence.check.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What faults do to a correct cluster must not be taken for a breach. */
class SoundEvidenceTest {
  @TempDir Path directory;
  private final Sample s = new Sample();

  @Test
  void aQuietRunPassesAndSaysWhatWasChecked() throws IOException {
    assertThat(passes().lines())
        .anyMatch(line -> line.contains("Of 2 saved intents, the exchange took 2"))
        .anyMatch(line -> line.contains("36 live hashes"))
        .anyMatch(line -> line.contains("4 positions"))
        .endsWith("PASS: every promise held.");
  }

  @Test
  void aLogNodesDeathDoesNotCutOffAnothersLanes() throws IOException {
    s.twoLogNodes().fault("kill", "south.log", 1000, 9000).south(8000, 8002);
    passes();
  }

  @Test
  void bothSitesMayTradeWhileTheLogNodesThatAreLeftCanTalk() throws IOException {
    s.twoLogNodes().fault("kill", "south.log", 500, 9000).fault("kill", "north.log2", 500, 9000);
    s.north(4500, 4502).south(8000, 8002);
    passes();
  }

  @Test
  void aHedgeIsRejectedOrCancelledOnceItsDayHasEnded() throws IOException {
    s.secondDay(1000)
        .send(s.save("maker", "report", 900, NEVER, "rejected"), 10, "north", 1001, "rejected");
    s.save("maker", "report", 950, NEVER, "cancelled-unsent");
    s.north(1100, 1102);
    passes();
  }

  @Test
  void aRunThatDidNotSettleFails() throws IOException {
    s.unsettled = "twap is not trading";
    Judgement judgement = s.judge(directory);
    assertThat(judgement.verdicts()).allMatch(Verdict::held);
    assertThat(judgement.passed()).isFalse();
    assertThat(judgement.lines()).contains("The cluster did not settle: twap is not trading");
  }

  @Test
  void aSiteDiesForGoodAndAHedgeIsSentLate() throws IOException {
    s.fault("kill", "north", 5000, NEVER).without("north").grant("maker", 20, "south", 5900);
    s.save(4999, "cancelled-unsent");
    s.send(s.save("maker", "report", 5000, NEVER, "rejected"), 20, "south", 5902, "rejected");
    passes();
  }

  @Test
  void anEmitterPausedBeforeItsSendWakesAfterItsSuccessorSentTheOrder() throws IOException {
    Sample.Saved intent = s.save(1000, "accepted");
    s.fault("pause-at-send", "north.worker1", 1002, 6000).grant("maker", 20, "south", 1200);
    s.send(intent, 20, "south", 1203, "accepted").send(intent, 10, "north", 6001, "stale-epoch");
    passes();
  }

  @Test
  void aHeldOrderArrivesWhileItsSiteIsStillCutOff() throws IOException {
    s.fault("isolate", "north", 1001, 6000)
        .fault("kill", "north.log", 2000, 9000)
        .late("north", 1000, 6002);
    passes();
  }

  @Test
  void anIsolatedSiteStopsInTimeAndTheTimeIsReported() throws IOException {
    s.fault("isolate", "north", 1000, 9000, "exchange").north(1140, 1142).south(7000, 7002);
    s.north(9500, 9502);
    assertThat(passes().verdicts().get(4).reason()).contains("at most 142.00 ms");
  }

  @Test
  void theLoserOfALastingSplitStopsAndNeedNotCatchUp() throws IOException {
    s.cut("north", "south", false, 1000, NEVER)
        .north(1200, 1202)
        .south(8000, 8002)
        .without("north");
    assertThat(passes().verdicts().get(4).reason()).contains("at most 202.00 ms");
  }

  @Test
  void theOtherSiteTakesOverWhenTheChosenOneFailsDuringASplit() throws IOException {
    s.cut("north", "south", false, 1000, 19_000).north(5000, 5002);
    s.fault("disk-full", "north.log", 6000, 18_000).south(12_000, 12_002);
    passes();
  }

  @Test
  void aSiteWhoseLogDiskStaysFullNeedNotCatchUp() throws IOException {
    s.fault("disk-full", "north.log", 5000, NEVER).without("north");
    passes();
  }

  @Test
  void aWorkerWhoseDiskStaysFullNeedNotCatchUp() throws IOException {
    s.fault("disk-full", "north.worker1", 5000, NEVER).edit(Table.REPLICAS, "maker,north.*", "");
    passes();
  }

  @Test
  void faultsThatLeaveAMajorityCutNobodyOff() throws IOException {
    s.fault("kill", "witness", 1000, 9000).fault("isolate", "north.worker2", 1000, 9000);
    s.fault("vouch", "north.log", 500, NEVER).fault("site-gone", "south", 500, NEVER);
    s.north(8000, 8002).south(8000, 8002);
    passes();
  }

  @Test
  void theExchangeAndItsLinksMayHoldAnOrder() throws IOException {
    s.fault("pause", "exchange", 1001, 3000).late("north", 1000, 3050);
    s.fault("disk-stall", "exchange", 4000, 6000).late("north", 4500, 6001);
    s.delay("north", "exchange", 900, 7000, 8000)
        .late("north", 7990, 8892)
        .late("north", 8001, 8893);
    s.cut("south", "exchange", true, 10_000, 12_000).late("south", 10_050, 12_001);
    passes();
  }

  @Test
  void anOrderSentAtItsLimitHasTimeToArrive() throws IOException {
    s.late("north", 1000, 1603);
    assertThat(passes().verdicts().get(6).reason()).contains("103.00 ms over it");
  }

  @Test
  void aStrategyThatFaultsInTheReplayTooHasNotDiverged() throws IOException {
    s.fault("wipe", "south", 3000, 4000).edit(Table.STRATEGIES, "(twap.*),,", "$1,threw,");
    s.edit(Table.REPLICAS, "(twap.*)", "$1threw");
    assertThat(passes().lines())
        .anyMatch(line -> line.contains("return of south (wipe)"))
        .anyMatch(line -> line.contains("1 strategies faulted"));
  }

  private Judgement passes() throws IOException {
    Judgement judgement = s.judge(directory);
    assertThat(judgement.verdicts()).hasSize(8).allMatch(Verdict::held);
    assertThat(judgement.passed()).isTrue();
    return judgement;
  }
}
