package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.RationEntry.Ration;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A strategy hears each tick, or is told of the gap. */
class UnheardTicksTest {
  private final Rig rig = new Rig();

  @Test
  void afterAFault() {
    rig.tick(
        context -> {
          throw new IllegalStateException();
        });
    ticks(3);
    rig.change(Entry.Change.Action.RESUME, draft -> {});
    ticks(2);

    assertThat(rig.heard).containsExactly("gap 3");
  }

  @Test
  void afterAFaultWhileARationHeldThem() {
    start();
    rig.apply(rig.log.entry(new Ration(Rig.STRATEGY, rig.replica.epoch(), 1)));
    rig.tick(
        context -> {
          throw new IllegalStateException();
        });
    rig.replica.ration().useUp();
    ticks(3);
    rig.apply(rig.log.entry(new Ration(Rig.STRATEGY, rig.replica.epoch(), Ration.EVERY_TICK)));
    rig.change(Entry.Change.Action.RESUME, draft -> {});
    ticks(1);

    assertThat(rig.replica.ration().heldTicks()).isPositive();
    assertThat(rig.heard).containsExactly("gap 3");
  }

  @Test
  void afterAChangeOfLanesThatIsCalledOff() {
    int lane = rig.replica.deployment().lane();
    rig.apply(rig.log.entry(new LaneChange.Leave(Rig.STRATEGY, lane + 1, "kim")));
    ticks(3);
    rig.apply(rig.log.entry(new LaneChange.Leave(Rig.STRATEGY, lane, "kim")));
    start();

    assertThat(rig.heard).containsExactly("gap 3");
  }

  @Test
  void afterItArrivesInAnOpenMarket() {
    rig.changeLanes(draft -> draft.data.put(SavedState.DATA_SET, "0".repeat(64)));
    rig.apply(rig.log.entry(new Entry.LateStart(Rig.STRATEGY, 2)));
    ticks(3);
    start();

    assertThat(rig.heard).containsExactly("gap 4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterItArrivesAtNightIfADayHasPassed(boolean dayPasses) {
    day(1);
    int lane = rig.replica.deployment().lane() + 1;
    rig.apply(rig.log.entry(new LaneChange.Leave(Rig.STRATEGY, lane, "kim")));
    if (dayPasses) {
      day(2);
    }
    rig.changeLanes();
    rig.clock(3000);

    assertThat(rig.heard.contains("gap 1")).isEqualTo(dayPasses);
  }

  private void day(int day) {
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(day), day * 1000L, true)));
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(day), day * 1000L + 500, false)));
  }

  @Test
  void butNotOfTicksFromBeforeItsStart() {
    rig.apply(rig.log.entry(new Entry.LateStart(Rig.STRATEGY, 2)));
    ticks(3);
    start();

    assertThat(rig.heard).isEmpty();
    assertThat(rig.<Boolean>ask(context -> true)).isTrue();
  }

  private void start() {
    rig.grant();
    Order none = new Order();
    none.strategy = Rig.STRATEGY;
    rig.report(Report.Type.FENCED, none);
    rig.clock(10);
  }

  private void ticks(int count) {
    for (int i = 0; i < count; i++) {
      rig.market(TickKind.TRADE, 0, 100, 1);
    }
  }
}
