package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeTest {
  private final Rig rig = new Rig();

  @Test
  void timersFireOnceAtClockEntriesInDeadlineOrderAndShareTheOrdinals() {
    rig.onTimer = (context, timer) -> context.buy(0, 1, 5);
    rig.tick(
        context -> {
          context.setTimer(0, 5_000);
          context.setTimer(9, 10);
          context.setTimer(4, 5_000);
          context.setTimer(2, 5_001);
        });
    rig.tick(context -> {});
    assertThat(rig.heard).isEmpty();
    rig.clock(5_000);
    assertThat(rig.heard).containsExactly("timer 9", "timer 0", "timer 4");
    assertThat(rig.intents)
        .extracting(o -> o.id - OrderIds.of(rig.log.position, 0))
        .containsExactly(0L, 1L, 2L);
    assertThat(rig.intents).allMatch(o -> o.cause == Order.Cause.TIMER && o.causeTimeNs == 5_000);
    rig.clock(9_000);
    rig.clock(9_500);
    assertThat(rig.heard).hasSize(4).endsWith("timer 2");
    assertThat(rig.replayer.timeNs()).isEqualTo(9_500);
  }

  @Test
  void aTimerCanCancelAnotherAndOneSetAgainWaitsForTheNextEntry() {
    rig.onTimer =
        (context, timer) -> {
          context.cancelTimer(1);
          context.setTimer(0, 0);
        };
    rig.tick(context -> List.of(0, 1).forEach(timer -> context.setTimer(timer, 0)));
    rig.clock(2_000);
    assertThat(rig.heard).containsExactly("timer 0");
    rig.clock(3_000);
    assertThat(rig.heard).containsExactly("timer 0", "timer 0");
  }

  @Test
  void logTimeNeverGoesBackButALateTickKeepsItsOwnTime() {
    rig.clock(50_000);
    assertThat(rig.ask(Context::timeNs)).isEqualTo(50_000);
    assertThat(rig.buy(1).causeTimeNs).isEqualTo(rig.log.timeNs).isLessThan(50_000);
  }

  @Test
  void aStrategyHearsEachDayOpenAndCloseAndKnowsItsNumber() {
    assertThat(rig.ask(Context::tradingDay)).isZero();
    for (int day = 1; day <= 2; day++) {
      rig.apply(rig.log.entry(new Entry.Session(Sequences.first(day), 10, true)));
      rig.apply(rig.log.entry(new Entry.Session(Sequences.first(day) + 9, 20, false)));
      assertThat(rig.ask(Context::tradingDay)).isEqualTo(day);
    }
    assertThat(rig.heard).containsExactly("open true", "close false", "open true", "close false");
  }

  @Test
  void sessionsAndGapsReachTheStrategyAndARepeatedOpenDoesNot() {
    rig.apply(rig.log.entry(new Entry.Session(0, 10, true)));
    rig.apply(rig.log.entry(new Entry.Session(0, 20, true)));
    rig.apply(rig.log.entry(new Entry.FeedGap(5, 12)));
    rig.apply(rig.log.entry(new Entry.HistoryLost("not for replicas")));
    rig.apply(rig.log.entry(new Entry.Session(13, 30, false)));
    assertThat(rig.heard).containsExactly("open true", "gap 7", "close false");
    assertThat(rig.replica.position()).isEqualTo(rig.log.position);
  }

  @Test
  void timeDoesNotGoBackInAnotherLane() {
    Rig mover = new Rig();
    mover.clock(5000);
    int lane = mover.replica.deployment().lane() + 1;
    mover.apply(mover.log.entry(new LaneChange.Leave(Rig.STRATEGY, lane, "kim")));
    mover.clock(6000);
    mover.onRestore = context -> mover.heard.add("at " + context.timeNs());

    mover.changeLanes();

    assertThat(mover.heard).containsExactly("at 5000");
  }

  @ParameterizedTest
  @CsvSource({"9000, 9000", "10, 5000"})
  void aRestoreShowsItsOwnTimeButNoneBeforeTheBackups(long nowNs, long shownNs) throws IOException {
    List<Long> timesNs = new ArrayList<>();
    rig.clock(5000);
    rig.onRestore = context -> timesNs.add(context.timeNs());

    rig.restore(SymbolTable.EMPTY, nowNs);

    assertThat(timesNs).containsExactly(shownNs);
    rig.clock(7000);
    assertThat(rig.replica.timeNs()).as("in a cluster whose clock is behind").isEqualTo(7000);
  }
}
