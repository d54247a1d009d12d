package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Strategy;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A strategy that is deployed into an open market decides nothing until it can send. */
class LateStartTest {
  private static final long PRICES_BY_NS = 1_000_000_000_000L;

  private final Rig rig = new Rig();

  LateStartTest() {
    rig.apply(rig.log.entry(new Entry.LateStart(Rig.STRATEGY, PRICES_BY_NS)));
    rig.apply(rig.log.entry(new Entry.Session(Sequences.first(1), 5, true)));
  }

  @Test
  void itHearsNothingBeforeItsFirstFenceAndThenKnowsThePrices() {
    rig.apply(rig.log.entry(new Entry.FeedGap(3, 4)));
    rig.priceSecond(100);
    rig.tick(context -> context.buy(0, 1, 100));
    rig.grant();
    rig.clock(PRICES_BY_NS - 2);
    assertThat(rig.heard).isEmpty();
    assertThat(rig.intents).isEmpty();

    rig.onOpen = context -> context.sell(1, 1, 100);
    fence();
    rig.clock(PRICES_BY_NS - 1);

    assertThat(rig.heard).containsExactly("open true");
    assertThat(rig.intents)
        .singleElement()
        .matches(o -> o.cause == Order.Cause.COMMAND && o.causeTimeNs == PRICES_BY_NS - 1);
  }

  @Test
  void pricesFromBeforeAFeedGapDoNotStartIt() {
    rig.grant();
    fence();
    rig.priceSecond(100);
    rig.tick(context -> {});
    rig.apply(rig.log.entry(new Entry.FeedGap(3, 4)));
    rig.clock(PRICES_BY_NS - 1);

    assertThat(rig.heard).isEmpty();
  }

  @Test
  void aSymbolThatDoesNotTickHoldsItBackOnlySoLong() {
    rig.grant();
    fence();
    rig.priceSecond(100);
    rig.clock(PRICES_BY_NS - 1);
    assertThat(rig.heard).isEmpty();

    rig.clock(PRICES_BY_NS);

    assertThat(rig.heard).containsExactly("open true");
  }

  @Test
  void aReplicaThatResumesFromASnapshotStillWaits() {
    Strategy failsAtTheOpen =
        new Strategy() {
          @Override
          public void onOpen(Context context) {
            throw new IllegalStateException("too soon");
          }
        };
    Replica resumed =
        Replica.resume(
            rig.replica.deployment(), rig.replica.position(), failsAtTheOpen, rig.replica.memory());

    new Replayer(List.of(resumed), rig)
        .apply(rig.log.entry(new Entry.Clock(PRICES_BY_NS, 0, 0)), 0);

    assertThat(resumed.fault()).isEmpty();
  }

  private void fence() {
    Order none = new Order();
    none.strategy = Rig.STRATEGY;
    rig.report(Report.Type.FENCED, none);
  }
}
