package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Denial;
import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.Sequences;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A position in the rig's second symbol can be closed, whatever is known of its price. */
class ClosingTest {
  private static final int ID = Rig.SYMBOL_IDS[1];

  private final Rig rig = new Rig(Deployment.Limits.DEFAULTS, Guards.DEFAULTS);

  static LongStream seeds() {
    return LongStream.range(0, 150);
  }

  @Test
  void aPositionThatHasHadNoTickClosesAtAnyLimitButDoesNotTurn() {
    hold(500, 2000);

    assertThat(order(Side.BUY, 1, 2000)).isEqualTo(Denial.NO_MARKET_PRICE);
    assertThat(order(Side.SELL, 501, 2000)).isEqualTo(Denial.NO_MARKET_PRICE);
    assertThat(order(Side.SELL, 300, 1000)).as("far from its cost").isEqualTo(Denial.NONE);
    assertThat(order(Side.SELL, 201, 0)).isEqualTo(Denial.NO_MARKET_PRICE);
    assertThat(order(Side.SELL, 200, 0)).isEqualTo(Denial.NONE);
  }

  @Test
  void aPositionWhoseLastPriceCameFromAnotherLaneCloses() {
    hold(500, 100);
    rig.replica.ledger().prices.takeOver(1, 100, 0);

    assertThat(order(Side.SELL, 500, 99)).isEqualTo(Denial.NONE);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noMarketAndNoRestraintKeepsAPositionOpen(long seed) {
    Random random = new Random(seed * 7919);
    Side closing = random.nextInt(4) < 2 ? Side.BUY : Side.SELL;
    hold(-closing.sign() * 500L, 100);
    int day = 0;
    for (int step = random.nextInt(10); step > 0; step--) {
      TickKind kind = List.of(TickKind.BID, TickKind.ASK).get(random.nextInt(2));
      switch (random.nextInt(7)) {
        case 0, 1 -> rig.market(kind, 1, 100, 300);
        case 2 -> rig.market(kind, 1, 100, 0);
        case 3 -> log(new Entry.FeedGap(5, 9, 0));
        case 4 -> log(new Entry.Session(Sequences.first(++day), rig.log.timeNs, true));
        case 5 -> log(new Entry.ReduceOnly("*", true, false, "ann"));
        default ->
            log(
                new LimitEntry.Binding(
                    Rig.STRATEGY,
                    1,
                    0,
                    true,
                    random.nextBoolean(),
                    List.of(ID),
                    List.of(Measures.GROSS, Measures.position(ID, closing)),
                    false));
      }
    }

    assertThat(order(closing, 200, 100)).isEqualTo(Denial.NONE);
    assertThat(order(closing, 300, 0)).isEqualTo(Denial.NONE);
  }

  private void log(Entry entry) {
    rig.apply(rig.log.entry(entry));
  }

  private void hold(long shares, long price) {
    rig.change(
        Entry.Change.Action.SET_POSITIONS,
        draft -> draft.carry(List.of(new Deployment.Carried(ID, shares, price))));
  }

  /** A limit of 0 makes it a market order. */
  private Denial order(Side side, long quantity, long limit) {
    return rig.ask(
        c ->
            (limit == 0 ? c.marketOrder(side, 1, quantity) : c.order(side, 1, quantity, limit))
                .send()
                .denial());
  }
}
