package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North's orders go by way of the log to South's login. A commit takes about 10 ms. */
class WithdrawalTest {
  private static final int LATE = 30;

  private final Rig rig = Rig.scripted("A");

  /** With a step, each order runs out while the one before it is being withdrawn. */
  @ParameterizedTest
  @ValueSource(longs = {0, 4 * MS})
  void manyOrdersThatAreTooOldDoNotMakeTheNextTooOld(long stepNs) {
    for (int strategy = 1; strategy <= LATE + 1; strategy++) {
      rig.grant(strategy, Site.NORTH);
    }
    rig.world.runFor(SECOND);
    rig.world.network().delay("north.log", "south.log", 5 * MS, 0);
    rig.world.network().delay("north.log", Names.WITNESS, 5 * MS, 0);
    rig.world.network().delay("south.log", Names.WITNESS, 5 * MS, 0);
    rig.world.runFor(SECOND);

    for (int strategy = 1; strategy <= LATE; strategy++) {
      save(strategy, 4 * MS + (strategy - 1) * stepNs);
    }
    String fresh = FakeLane.text(save(LATE + 1, 100 * MS));
    rig.world.runFor(SECOND);

    assertThat(rig.lane.strategy(1).released).as("the first was withdrawn").isTrue();
    assertThat(rig.market().consumed).extracting(order -> order.get(11)).contains(fresh);
  }

  private Order save(int strategy, long maxAgeNs) {
    return rig.lane.save(strategy, Order.Kind.NEW, 0, 100, rig.timeNs(), maxAgeNs);
  }
}
