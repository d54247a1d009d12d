package dev.twinlane.sim;

import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Entry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator adopts North's replica of strategy 0, whose replicas differ even when rebuilt. */
class AdoptionTest {
  private static final Entry ADOPT = new ChangeEntry.Adopt(0, Site.NORTH, "kim");

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600, 700, 800, 1100})
  void bothGoOnFromItThoughAllNodesRestartMeanwhile(int blackoutAtMs) {
    Script script = suspendedForGood();
    String name = status(script).name();
    script.command(new Entry.TakeSnapshots(Site.SOUTH, 0));
    new HaltFaults(script.stage)
        .give(0, new Entry.Halt(7, name, true, "kim", ""), List.of(NORTH_LOG));
    script.runMs(200);

    script.command(ADOPT);
    if (blackoutAtMs > 0) {
      script.runMs(blackoutAtMs);
      script.powerOff(200, NORTH_LOG, SOUTH_LOG, NORTH_WORKER, SOUTH_WORKER);
    }
    script.runMs(6000);
    assertThat(status(script).suspended()).isEmpty();
    if (blackoutAtMs == 0) {
      // A restart cures South of what was planted, and it may then have North's state as its own.
      assertThat(script.node(SOUTH_WORKER).alarms())
          .anyMatch(alarm -> alarm.contains("no twin has checked"));
    }

    script.command(new Entry.Lift(name, Long.MAX_VALUE, "kim"));
    long liftedNs = script.nowNs();
    script.command(new Entry.Rebuild(0));
    script.finish();
    assertThat(script.tap.sentSince(liftedNs)).anyMatch(seen -> seen.order().strategy == 0);
  }

  @Test
  void itIsRefusedUnlessTheStrategyIsSuspendedAndHalted() {
    assertThat(refusal(new Script(Setting.northTrades(1)))).contains("is not suspended");
    assertThat(refusal(suspendedForGood())).contains("must be halted");
  }

  private static String refusal(Script script) {
    AdminMessage command = new AdminMessage.Command(List.of(Entry.CODEC.toBytes(ADOPT)));
    return ((AdminMessage.Answer) script.ask(SOUTH_LOG + "/0", command)).refusal();
  }

  private static Script suspendedForGood() {
    Setting setting = Setting.northTrades(1);
    setting.marketNs = 16_000_000_000L;
    Script script = new Script(setting);
    LogLeftToOneSiteTest.spoilDuringARebuild(script);
    return script;
  }

  private static StatusMessage.StrategyStatus status(Script script) {
    return script.lane(SOUTH_LOG).strategies().stream()
        .filter(one -> one.strategy() == 0)
        .findAny()
        .orElseThrow();
  }
}
