package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.VenueSymbols;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many strategies ask for more than the way to a venue carries. Strategy 0 is quiet. */
class CrowdTest {
  private static final int CROWD = 200;
  private static final long STEP_NS = 5 * MS;

  /** About 30,000 orders. */
  private static final long BYTES_A_SECOND = 5_400_000;

  private final Rig rig =
      Rig.scripted(
          new Rig(
              1, OrderSettings.STANDARD, SessionRules.NONE, List.of(VenuesTest.FAR_VENUE), "A"));
  private final Map<String, Long> quietCausesNs = new HashMap<>();
  private long longestQuietWaitNs;
  private int seen;
  private int turn;

  @BeforeEach
  void narrowTheWay() {
    rig.market().answering = true;
    rig.market().fillRatio = 0;
    rig.others.get(0).agent().market.fillRatio = 0;
    for (int strategy = 1; strategy <= CROWD; strategy++) {
      rig.grant(strategy, Site.SOUTH);
    }
    rig.world.runFor(200 * MS);
    carry(BYTES_A_SECOND);
  }

  private void carry(long bytesASecond) {
    rig.world.network().throttle("south.log", Rig.VENUE, bytesASecond);
    rig.world.network().throttle("north.log", Rig.VENUE, bytesASecond);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQuietStrategyPassesABurst(boolean atTwoVenues) {
    for (int i = 0; i < 12_000; i++) {
      save(1 + i % CROWD, Order.NEVER_EXPIRES);
    }
    for (int strategy = 1; atTwoVenues && strategy <= CROWD; strategy++) {
      save(strategy, Order.NEVER_EXPIRES).symbol = VenueSymbols.first(1);
    }
    int carried = trade(0, 600 * MS);

    assertThat(carried).as("the way was kept busy").isGreaterThan(12_000);
    assertThat(longestQuietWaitNs).isLessThan(50 * MS);
  }

  @Test
  void atTwiceWhatTheWayCarriesItStaysFullAndIsSoonNormal() {
    carry(BYTES_A_SECOND / 4);
    int logons = rig.session("A").heard("A").size();
    int best = trade(75, 300 * MS);
    trade(75, 500 * MS);
    int carried = trade(75, 600 * MS) / 2;

    assertThat(carried).isGreaterThan(best * 9 / 10);
    assertThat(longestQuietWaitNs).as("two windows take 140 ms of this way").isLessThan(150 * MS);

    trade(1, 600 * MS);
    longestQuietWaitNs = 0;
    trade(1, 100 * MS);

    assertThat(longestQuietWaitNs).isLessThanOrEqualTo(2 * STEP_NS);
    assertThat(rig.session("A").heard("A")).as("Logons").hasSize(logons);
  }

  @Test
  void slowCommitsAreNotSpentOnOrdersThatThenExpire() {
    carry(0);
    for (String other : List.of("north.log", Names.WITNESS)) {
      rig.world.network().delay("south.log", other, 25 * MS, 0);
    }
    trade(0, 500 * MS);
    trade(100, SECOND);
    assertThat(trade(100, 400 * MS)).as("of 512 for each commit").isGreaterThan(8 * 512 * 9 / 10);
  }

  @Test
  void aLongWayIsNoBacklog() {
    carry(0);
    rig.world.network().delay("south.log", Rig.VENUE, 30 * MS, 0);
    rig.world.network().delay("north.log", Rig.VENUE, 30 * MS, 0);
    trade(0, 10 * SECOND);
    trade(100, 500 * MS);
    assertThat(trade(100, 250 * MS)).isGreaterThan(4_900);
  }

  /** Adds so many of the crowd's quotes in each step. Returns how many requests the venue took. */
  private int trade(int quotesAStep, long durationNs) {
    int before = seen;
    for (long ns = 0; ns < durationNs; ns += STEP_NS) {
      for (int i = 0; i < quotesAStep; i++) {
        save(1 + turn++ % CROWD, SECOND / 2);
      }
      if (ns % (4 * STEP_NS) == 0) {
        quietCausesNs.put(FakeLane.text(save(0, SECOND)), rig.timeNs());
      }
      rig.world.runFor(STEP_NS);
      for (List<FakeFixMessage> all = rig.market().consumed; seen < all.size(); seen++) {
        long causeNs = quietCausesNs.getOrDefault(all.get(seen).get(11), rig.timeNs());
        longestQuietWaitNs = Math.max(longestQuietWaitNs, rig.timeNs() - causeNs);
      }
    }
    return seen - before;
  }

  private Order save(int strategy, long maxAgeNs) {
    return rig.lane.save(strategy, Order.Kind.NEW, 0, 100, rig.timeNs(), maxAgeNs);
  }
}
