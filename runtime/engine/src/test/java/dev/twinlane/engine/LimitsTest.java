package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Receipt;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Sequences;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The rig's ticks price symbol 0 at 100. Symbol 1 has no price until a test gives it one. */
class LimitsTest {
  private static final long SECOND_NS = 1_000_000_000;

  private Rig rig = rig(Guards.DEFAULTS);

  private static Rig rig(Guards guards) {
    return new Rig(Deployment.Limits.DEFAULTS, guards);
  }

  private Denial denial(Function<Context, Receipt> request) {
    return rig.ask(context -> request.apply(context).denial());
  }

  private void price(long price) {
    rig.apply(rig.log.ticks(List.of(new TestLog.Quote(Rig.SYMBOL_IDS[1], price))));
  }

  private int saved(int attempts) {
    int before = rig.intents.size();
    for (int i = 0; i < attempts; i++) {
      denial(c -> c.buy(0, 1, 100));
    }
    return rig.intents.size() - before;
  }

  @Test
  void theBandBindsOnlyTheSideThatLosesMoney() {
    assertThat(denial(c -> c.buy(0, 1, 111))).isEqualTo(Denial.PRICE_BAND);
    assertThat(denial(c -> c.sell(0, 1, 89))).isEqualTo(Denial.PRICE_BAND);
    assertThat(denial(c -> c.buy(0, 1, 110))).isEqualTo(Denial.NONE);
    assertThat(denial(c -> c.replace(rig.last().id, 1, 111))).isEqualTo(Denial.PRICE_BAND);
    assertThat(denial(c -> c.sell(0, 1, 90))).isEqualTo(Denial.NONE);
    assertThat(denial(c -> c.buy(0, 1, 1))).isEqualTo(Denial.NONE);
    assertThat(denial(c -> c.sell(0, 1, 9_999))).isEqualTo(Denial.NONE);
    assertThat(rig.replica.denials().count()).isEqualTo(3);
    assertThat(rig.replica.denials().last()).isEqualTo(Denial.PRICE_BAND);
  }

  @Test
  void eachLegIsJudgedByItsOwnSymbolsLastPrice() {
    Function<Context, Receipt> pair =
        c -> c.order(Side.BUY, 0, 1, 100).linkedWith(Side.BUY, 1, 1, 2_000).send();
    assertThat(denial(pair)).isEqualTo(Denial.NO_MARKET_PRICE);
    rig.tick(context -> {});
    price(2_000);
    assertThat(denial(pair)).isEqualTo(Denial.NONE);
    rig.tick(context -> {});
    price(1_000);
    assertThat(denial(pair)).isEqualTo(Denial.PRICE_BAND);
    assertThat(rig.intents).hasSize(2);
  }

  @Test
  void marketOrdersAndCheapSalesAreValuedAtTheLastPrice() {
    rig = rig(Guards.DEFAULTS.withNotional(1_000));
    assertThat(denial(c -> c.marketOrder(Side.BUY, 1, 1).send())).isEqualTo(Denial.NO_MARKET_PRICE);
    rig.tick(context -> {});
    price(Prices.of(10));
    assertThat(denial(c -> c.marketOrder(Side.BUY, 1, 100).send())).isEqualTo(Denial.NONE);
    assertThat(denial(c -> c.marketOrder(Side.BUY, 1, 101).send())).isEqualTo(Denial.NOTIONAL);
    assertThat(denial(c -> c.sell(1, 101, Prices.of(9)))).isEqualTo(Denial.NOTIONAL);
    assertThat(denial(c -> c.buy(1, 111, Prices.of(9)))).isEqualTo(Denial.NONE);
    assertThat(denial(c -> c.replace(rig.last().id, 112, Prices.of(9)))).isEqualTo(Denial.NOTIONAL);
  }

  @Test
  void lastPricesSurviveASnapshotAndDoNotDependOnWhenItIsHashed() {
    Rig often = rig(Guards.DEFAULTS);
    for (long price : new long[] {700, 900, 1_000}) {
      price(price);
      often.apply(often.log.ticks(List.of(new TestLog.Quote(Rig.SYMBOL_IDS[1], price))));
      long unused = often.replica.hash();
    }
    List<Denial> denials = new ArrayList<>();
    Replica copy =
        TestLog.resumeCopy(
            rig.replica,
            new Strategy() {
              @Override
              public void onOpen(Context context) {
                denials.add(context.buy(1, 1, 1_101).denial());
                denials.add(context.buy(1, 1, 1_100).denial());
              }
            });
    assertThat(copy.hash()).isEqualTo(often.replica.hash());
    new Replayer(List.of(copy), rig)
        .apply(rig.log.entry(new Entry.Session(Sequences.first(1), 0, true)), 0);
    assertThat(denials).containsExactly(Denial.PRICE_BAND, Denial.NONE);
  }

  @Test
  void theRateCountsLegsAndReplacesInLogTimeAndNeverCancels() {
    rig = rig(Guards.DEFAULTS.withRates(10, 1_000));
    assertThat(saved(9)).isEqualTo(9);
    long first = rig.intents.get(0).id;
    assertThat(denial(c -> c.order(Side.BUY, 0, 1, 100).linkedWith(Side.SELL, 0, 1, 100).send()))
        .isEqualTo(Denial.RATE);
    assertThat(denial(c -> c.replace(first, 1, 99))).isEqualTo(Denial.NONE);
    assertThat(denial(c -> c.order(Side.BUY, 0, 1, 100).mustSend().send())).isEqualTo(Denial.RATE);
    for (Order order : List.copyOf(rig.intents.subList(0, 9))) {
      assertThat(denial(c -> c.cancel(order.id))).isEqualTo(Denial.NONE);
    }
    rig.clock(rig.log.timeNs + SECOND_NS / 2);
    assertThat(saved(20)).isEqualTo(5);
    rig.clock(rig.log.timeNs + 60 * SECOND_NS);
    assertThat(saved(20)).isEqualTo(10);
  }

  @Test
  void aRunawayLatchesOffUntilItIsResumed() {
    rig = rig(Guards.DEFAULTS.withRates(2, 5));
    assertThat(saved(7)).isEqualTo(2);
    assertThat(rig.replica.denials().runaway()).isFalse();
    assertThat(saved(1)).isZero();
    rig.clock(60 * SECOND_NS);
    assertThat(denial(c -> c.buy(0, 1, 100))).isEqualTo(Denial.RUNAWAY);
    assertThat(rig.ask(Context::isPaused)).isTrue();
    assertThat(denial(c -> c.cancel(rig.last().id))).isEqualTo(Denial.NONE);
    assertThat(rig.replica.denials())
        .matches(d -> d.runaway() && d.last() == Denial.RATE && d.count() == 7);

    Replica revised = change(rig.replica, rig.replayer, Entry.Change.Action.REVISE);
    assertThat(revised.denials().runaway()).isTrue();
    Replayer next = new Replayer(List.of(revised), rig);
    assertThat(change(revised, next, Entry.Change.Action.RESUME).denials().runaway()).isFalse();
  }

  private Replica change(Replica replica, Replayer replayer, Entry.Change.Action action) {
    replayer.apply(rig.log.entry(new Entry.Change(action, replica.deployment(), 1, "ann")), 0);
    Strategy idle =
        new Strategy() {
          @Override
          public void declare(Setup setup) {
            setup.array(4);
          }
        };
    return replica.revise(new Artifacts(() -> idle, Map.of()));
  }

  @Test
  void aStrategyThatIsOnlyFullIsNoRunaway() {
    rig = new Rig(new Deployment.Limits(1, 100, 1, 32, 32), Guards.DEFAULTS.withRates(2, 5));
    assertThat(saved(50)).isEqualTo(1);
    assertThat(rig.replica.denials()).matches(d -> !d.runaway() && d.last() == Denial.POSITION);
  }

  @Test
  void aHaltDeniesAllButCancelsUntilALiftingThatHasSeenIt() {
    saved(1);
    rig.apply(rig.log.entry(new Entry.Halt(1, "another", false, "ann", "")));
    assertThat(saved(1)).isEqualTo(1);
    rig.apply(rig.log.entry(new Entry.Halt(2, "s3", false, "ann", "")));
    long haltedAt = rig.log.position;
    rig.apply(rig.log.entry(new Entry.Lift("*", haltedAt - 1, "ann")));
    assertThat(denial(c -> c.replace(rig.last().id, 1, 99))).isEqualTo(Denial.HALTED);
    assertThat(denial(c -> c.cancel(rig.last().id))).isEqualTo(Denial.NONE);
    rig.apply(rig.log.entry(new Entry.Lift("*", haltedAt, "ann")));
    assertThat(saved(1)).isEqualTo(1);
  }

  @Test
  void limitsOutOfRangeAreRefused() {
    assertThatThrownBy(() -> rig(Guards.DEFAULTS.withRates(0, 1)))
        .hasMessageContaining("order rate");
    assertThatThrownBy(() -> rig(Guards.DEFAULTS.withNotional(Long.MAX_VALUE)))
        .hasMessageContaining("notional");
  }
}
