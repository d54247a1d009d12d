package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.Receipt;
import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.orders.Inventory;
import dev.twinlane.engine.orders.UnevenLeg;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reduce-only, and the list of linked groups that are left uneven. */
class ExposureTest {
  private static final int THIRD_ID = 33;

  private Rig rig =
      new Rig(
          Deployment.Limits.DEFAULTS,
          Guards.DEFAULTS.withBand(Guards.MOST_BPS),
          new int[] {Rig.SYMBOL_IDS[0], Rig.SYMBOL_IDS[1], THIRD_ID});

  @BeforeEach
  void priceThird() {
    rig.apply(rig.log.tick(TickKind.TRADE, THIRD_ID, 100, 300));
  }

  private Denial denial(Function<Context, Receipt> request) {
    return rig.ask(context -> request.apply(context).denial());
  }

  private void reduceOnly(String scope, boolean on) {
    rig.apply(rig.log.entry(new Entry.ReduceOnly(scope, on, false, "ann")));
  }

  private void trade(Side side, int symbol, long quantity) {
    rig.fill(rest(side, symbol, quantity), quantity, 0);
  }

  /** Buys 100 of the first symbol against 50 of the second, and returns the two legs. */
  private List<Order> pair() {
    rig.priceSecond(100);
    rig.tick(c -> c.order(Side.BUY, 0, 100, 100).linkedWith(Side.SELL, 1, 50, 100).send());
    return lastPair();
  }

  private List<Order> lastPair() {
    return List.copyOf(rig.intents.subList(rig.intents.size() - 2, rig.intents.size()));
  }

  /** The first leg fills, and a halt or the exchange ends the second. */
  private void brokenPair() {
    List<Order> legs = pair();
    rig.report(Report.Type.ACCEPTED, legs.get(0));
    rig.fill(legs.get(0), 100, 0);
    rig.report(Report.Type.CANCELLED_UNSENT, legs.get(1));
  }

  private List<String> uneven() {
    return Inventory.of(rig.replica).uneven().stream()
        .map(
            leg ->
                "%s %d filled %d open %d missing %d"
                    .formatted(leg.side(), leg.symbolId(), leg.filled(), leg.open(), leg.missing()))
        .toList();
  }

  @Test
  void onlyHedgesAndOrdersThatFitInThePositionPass() {
    trade(Side.BUY, 0, 100);
    rig.priceSecond(100);
    reduceOnly("another", true);
    assertThat(rig.ask(Context::isReduceOnly)).isFalse();
    reduceOnly("*", true);

    assertThat(denial(c -> c.buy(0, 1, 100))).isEqualTo(Denial.REDUCE_ONLY);
    assertThat(denial(c -> c.sell(1, 1, 100))).isEqualTo(Denial.REDUCE_ONLY);
    assertThat(denial(c -> c.sell(0, 101, 100))).isEqualTo(Denial.REDUCE_ONLY);
    assertThat(denial(c -> c.order(Side.SELL, 0, 60, 100).linkedWith(Side.SELL, 0, 60, 100).send()))
        .isEqualTo(Denial.REDUCE_ONLY);
    assertThat(denial(c -> c.sell(0, 60, 100))).isEqualTo(Denial.NONE);
    long resting = rig.last().id;
    assertThat(denial(c -> c.sell(0, 41, 100))).isEqualTo(Denial.REDUCE_ONLY);
    assertThat(denial(c -> c.replace(resting, 41, 100))).isEqualTo(Denial.REDUCE_ONLY);
    assertThat(denial(c -> c.replace(resting, 40, 100))).isEqualTo(Denial.NONE);
    assertThat(hedge(Side.SELL, 1, 100)).isEqualTo(Denial.NONE);
    assertThat(denial(c -> c.cancel(resting))).isEqualTo(Denial.NONE);

    reduceOnly("s3", false);
    assertThat(denial(c -> c.buy(0, 1, 100))).isEqualTo(Denial.NONE);
  }

  private Denial hedge(Side side, int symbol, long quantity) {
    return denial(c -> c.order(side, symbol, quantity, 100).mustSend().send());
  }

  @Test
  void aMustSendOrderPassesReduceOnlyJustAsFarAsExposureStands() {
    rig.priceSecond(200);
    trade(Side.BUY, 0, 100);
    rest(Side.SELL, 0, 100);
    reduceOnly("*", true);

    assertThat(List.of(hedge(Side.BUY, 0, 1), hedge(Side.BUY, 1, 1)))
        .containsOnly(Denial.REDUCE_ONLY);
    assertThat(hedge(Side.SELL, 0, 101)).isEqualTo(Denial.REDUCE_ONLY);
    assertThat(hedge(Side.SELL, 1, 76)).isEqualTo(Denial.REDUCE_ONLY);
    assertThat(
            denial(
                c ->
                    c.order(Side.SELL, 1, 50, 200)
                        .linkedWith(Side.SELL, 2, 1, 100)
                        .mustSend()
                        .send()))
        .isEqualTo(Denial.REDUCE_ONLY);
    assertThat(hedge(Side.SELL, 1, 50)).isEqualTo(Denial.NONE);
    Order hedge = rig.last();
    assertThat(hedge(Side.SELL, 2, 1)).as("beside a working hedge").isEqualTo(Denial.REDUCE_ONLY);
    rig.report(Report.Type.ACCEPTED, hedge);
    rig.fill(hedge, 50, 0);
    assertThat(List.of(hedge(Side.SELL, 2, 1), hedge(Side.BUY, 2, 1)))
        .containsOnly(Denial.REDUCE_ONLY);
    assertThat(hedge(Side.SELL, 0, 100)).as("beside a resting quote").isEqualTo(Denial.NONE);
  }

  @Test
  void closingAndHedgingInTurnCannotGrowAPosition() {
    rig.priceSecond(100);
    trade(Side.BUY, 0, 100);
    reduceOnly("*", true);
    assertThat(hedge(Side.SELL, 1, 150)).isEqualTo(Denial.NONE);
    rig.report(Report.Type.ACCEPTED, rig.last());
    rig.fill(rig.last(), 150, 0);
    trade(Side.SELL, 0, 100);
    reduceOnly("*", true);

    assertThat(hedge(Side.BUY, 0, 1)).isEqualTo(Denial.REDUCE_ONLY);
    assertThat(hedge(Side.BUY, 1, 150)).isEqualTo(Denial.NONE);
  }

  @Test
  void aHedgeThatNamesItsGroupPassesReduceOnlyUpToWhatThatLacks() {
    endedPair(Side.BUY, 1, 1000, 1, 400);
    long group = lastPair().get(1).id;
    reduceOnly("*", true);

    assertThat(hedge(Side.SELL, 1, 600)).isEqualTo(Denial.REDUCE_ONLY);
    assertThat(
            LongStream.of(601, 500, 101, 100)
                .mapToObj(
                    shares ->
                        denial(
                            c ->
                                c.order(Side.SELL, 1, shares, 100)
                                    .mustSend()
                                    .hedges(group)
                                    .send())))
        .containsExactly(Denial.REDUCE_ONLY, Denial.NONE, Denial.REDUCE_ONLY, Denial.NONE);
  }

  @Test
  void aNamedHedgeOfAGroupWhoseExposureIsClosedDoesNotPassReduceOnly() {
    brokenPair();
    long older = lastPair().get(0).id;
    brokenPair();
    reduceOnly("*", true);
    trade(Side.SELL, 0, 200);
    assertThat(uneven()).isEmpty();

    assertThat(denial(c -> c.order(Side.SELL, 1, 50, 100).mustSend().hedges(older).send()))
        .isEqualTo(Denial.REDUCE_ONLY);
  }

  @Test
  void aGroupOfClosingLegsCannotMultiplyAPosition() {
    rig.priceSecond(100);
    trade(Side.BUY, 0, 100);
    trade(Side.SELL, 1, 100);
    reduceOnly("*", true);
    endedPair(Side.SELL, 1, 100, 1, 0);
    long group = lastPair().get(0).id;
    trade(Side.SELL, 0, 99);

    assertThat(denial(c -> c.order(Side.BUY, 1, 10_000, 100).mustSend().hedges(group).send()))
        .isEqualTo(Denial.REDUCE_ONLY);
    assertThat(denial(c -> c.order(Side.BUY, 1, 100, 100).mustSend().hedges(group).send()))
        .isEqualTo(Denial.NONE);
  }

  @Test
  void groupsMadeUnderReduceOnlyShareTheAllowanceThoughTheirHedgesNameThem() {
    rig.priceSecond(100);
    trade(Side.BUY, 0, 20);
    trade(Side.SELL, 1, 100);
    trade(Side.BUY, 2, 100);
    reduceOnly("*", true);
    List<Long> groups = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      endedPair(Side.SELL, 1, 100, 1, 0);
      groups.add(lastPair().get(0).id);
    }
    trade(Side.BUY, 1, 100);
    assertThat(hedge(Side.SELL, 0, 1)).isEqualTo(Denial.NONE);
    rig.report(Report.Type.ACCEPTED, rig.last());
    rig.fill(rig.last(), 1, 0);

    assertThat(groups)
        .map(group -> denial(c -> c.order(Side.BUY, 1, 100, 100).mustSend().hedges(group).send()))
        .containsOnly(Denial.REDUCE_ONLY);
  }

  @Test
  void ordersThatOverfillAGroupDoNotEnlargeItsHedgeUnderReduceOnly() {
    endedPair(Side.BUY, 1, 100, 1, 40);
    long group = lastPair().get(0).id;
    trade(Side.BUY, 0, 50);
    reduceOnly("*", true);

    assertThat(denial(c -> c.order(Side.SELL, 1, 5000, 100).mustSend().hedges(group).send()))
        .isEqualTo(Denial.REDUCE_ONLY);
  }

  @Test
  void aHedgeThatNamesItsGroupClearsThatOneAlone() {
    brokenPair();
    long older = lastPair().get(0).id;
    brokenPair();
    long newer = lastPair().get(0).id;
    rig.tick(c -> c.order(Side.SELL, 1, 50, 100).hedges(newer).send());
    rig.report(Report.Type.ACCEPTED, rig.last());
    rig.fill(rig.last(), 50, 0);

    assertThat(Inventory.of(rig.replica).uneven())
        .extracting(UnevenLeg::groupId)
        .containsExactly(older, older);
    assertThat(rig.replica.ledger().groups().list()).hasSize(1);
  }

  @Test
  void hedgesThatNameGroupsCountAlsoWhenThoseHaveBeenJoined() {
    List<Long> groups = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      brokenPair();
      groups.add(lastPair().get(0).id);
    }
    for (int i = 0; i < 200; i++) {
      long group = groups.get(i);
      rig.tick(c -> c.order(Side.SELL, 1, 50, 100).hedges(group).send());
      rig.report(Report.Type.ACCEPTED, rig.last());
      rig.fill(rig.last(), 50, 0);
      assertThat(Inventory.of(rig.replica).uneven().stream().mapToLong(UnevenLeg::missing).sum())
          .isEqualTo(50L * (199 - i));
    }
  }

  @Test
  void aLegThatIsSentAnewBeforeItsCancelIsAnsweredCountsForItsGroup() {
    List<Order> legs = pair();
    legs.forEach(leg -> rig.report(Report.Type.ACCEPTED, leg));
    Order anew = rest(Side.SELL, 1, 50);
    rig.report(Report.Type.CANCELLED, legs.get(1));
    rig.fill(anew, 50, 0);
    rig.fill(legs.get(0), 100, 0);

    assertThat(uneven()).isEmpty();
  }

  @Test
  void groupsWhoseSharesAreAllGoneStayOffTheListBesideAnotherPosition() {
    trade(Side.BUY, 0, 5000);
    brokenPair();
    trade(Side.SELL, 0, 5100);
    trade(Side.BUY, 2, 1);

    assertThat(uneven()).isEmpty();
  }

  @Test
  void closingASoundPairWithUnlinkedOrdersClearsNoOtherGroup() {
    endedPair(Side.BUY, 100, 50, 100, 50);
    brokenPair();
    trade(Side.SELL, 0, 100);
    trade(Side.BUY, 1, 50);
    assertThat(uneven()).contains("SELL 20 filled 0 open 0 missing 50");
  }

  @Test
  void whatEarlierRulesHaveListedStaysListed() {
    rig =
        new Rig(
            Deployment.Limits.DEFAULTS,
            Guards.DEFAULTS.withBand(Guards.MOST_BPS),
            Rig.SYMBOL_IDS,
            2);
    brokenPair();
    trade(Side.SELL, 1, 20);
    List<Order> open = pair();
    rig.apply(rig.log.entry(new Entry.Rules(3, 0)));
    open.forEach(leg -> rig.report(Report.Type.REJECTED, leg));
    assertThat(uneven())
        .containsExactly(
            "BUY 70 filled 100 open 0 missing 0", "SELL 20 filled 20 open 0 missing 30");
    assertThat(rig.replica.ledger().groups().list()).hasSize(1);
  }

  @Test
  void aGroupIsListedFromWhenALegEndsShortUntilAllEndAlike() {
    List<Order> legs = pair();
    rig.report(Report.Type.ACCEPTED, legs.get(0));
    assertThat(uneven()).isEmpty();

    rig.report(Report.Type.REJECTED, legs.get(1));
    assertThat(uneven())
        .containsExactly(
            "BUY 70 filled 0 open 100 missing 0", "SELL 20 filled 0 open 0 missing 50");

    rig.report(Report.Type.CANCELLED, legs.get(0));
    assertThat(uneven()).isEmpty();
  }

  @Test
  void aLaterHedgeOrAnUnwindingEvensTheOldestGroupOut() {
    brokenPair();
    brokenPair();
    trade(Side.SELL, 1, 70);
    assertThat(uneven())
        .containsExactly(
            "BUY 70 filled 100 open 0 missing 0", "SELL 20 filled 20 open 0 missing 30");

    trade(Side.BUY, 1, 5);
    trade(Side.SELL, 0, 69);
    assertThat(uneven()).hasSize(2);
    trade(Side.SELL, 0, 1);
    assertThat(uneven()).isEmpty();
  }

  /** Buys one unit against 1,000 shares, and both legs end with so much filled. */
  private void coarsePair(long units, long shares) {
    coarsePair(Side.BUY, 1, units, shares);
  }

  private void coarsePair(Side side, long size, long units, long shares) {
    endedPair(side, size, 1000, units, shares);
  }

  private void endedPair(Side side, long size, long against, long units, long shares) {
    rig.priceSecond(100);
    rig.tick(c -> c.order(side, 0, size, 100).linkedWith(side.opposite(), 1, against, 100).send());
    for (Order leg : lastPair()) {
      long filled = leg.side == side ? units : shares;
      rig.report(Report.Type.ACCEPTED, leg);
      if (filled > 0) {
        rig.fill(leg, filled, leg.quantity - filled);
      }
      if (filled < leg.quantity) {
        rig.report(Report.Type.CANCELLED, leg);
      }
    }
  }

  @Test
  void aLegThatIsShortByUnderHalfOfItsOneUnitIsListed() {
    coarsePair(0, 400);
    assertThat(uneven())
        .containsExactly("BUY 70 filled 0 open 0 missing 1", "SELL 20 filled 400 open 0 missing 0");

    trade(Side.BUY, 1, 400);
    assertThat(uneven()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wholeUnitsHedgeSeveralGroupsThatEachLackAPartOfOne(boolean byGroups) {
    for (int i = 0; i < 10; i++) {
      coarsePair(0, 400);
    }
    for (int bought = 0; bought < 4; bought++) {
      assertThat(uneven()).isNotEmpty();
      if (byGroups) {
        coarsePair(1, 0);
      } else {
        trade(Side.BUY, 0, 1);
      }
    }
    assertThat(uneven()).isEmpty();
  }

  @Test
  void aSmallLegCanBeUndoneInOneFill() {
    coarsePair(Side.BUY, 2, 2, 300);
    trade(Side.SELL, 0, 2);
    assertThat(uneven())
        .containsExactly("BUY 70 filled 0 open 0 missing 1", "SELL 20 filled 300 open 0 missing 0");
  }

  /** The model is the sum of both positions, with a group's units as 1,000 shares. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void coarseGroupsAreListedJustWhileTheBookIsNotFlat(int size) {
    Random random = new Random(41);
    long unit = 1000 / size;
    long sum = 0;
    for (int step = 0; step < 3000; step++) {
      rig.log.timeNs += 10_000_000;
      if (sum == 0 || (Math.abs(sum) < 3000 && random.nextBoolean())) {
        long units = random.nextInt(size + 1);
        long shares = 100L * random.nextInt(11);
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        coarsePair(side, size, units, shares);
        sum += side.sign() * (unit * units - shares);
      } else if (Math.abs(sum) >= unit && random.nextBoolean()) {
        long units = 1 + random.nextLong(Math.abs(sum) / unit);
        trade(sum > 0 ? Side.SELL : Side.BUY, 0, units);
        sum -= Long.signum(sum) * units * unit;
      } else {
        long shares = 100 * (1 + random.nextLong(Math.abs(sum) / 100));
        trade(sum > 0 ? Side.SELL : Side.BUY, 1, shares);
        sum -= Long.signum(sum) * shares;
      }
      assertThat(uneven().isEmpty())
          .as("step %d: %d in %s", step, sum, uneven())
          .isEqualTo(sum == 0);
    }
  }

  /**
   * The model is both positions. A book is flat if no whole share would bring it nearer the ratio.
   * One that is not must be listed, unless the steps since it was flat can have rounded all of it
   * away.
   */
  @ParameterizedTest
  @CsvSource({"3,1000", "10,15", "7,1000", "2,3", "100,137", "15,10", "1,1000", "1,1"})
  void groupsOfAnyRatioAreListedJustWhileTheBookIsNotFlat(long size, long against) {
    Random random = new Random(41);
    long small = Math.min(size, against);
    long large = Math.max(size, against);
    int fine = size > against ? 0 : 1;
    long[] held = new long[2];
    double hidden = 0;
    for (int step = 0; step < 3000; step++) {
      rig.log.timeNs += 10_000_000;
      long ahead = Math.round(held[fine] + (double) (held[1 - fine] * large) / (double) small);
      if (ahead == 0 || random.nextInt(3) > 0) {
        long units = random.nextLong(size + 1);
        long near = Math.min(against, units * against / size + random.nextInt(3));
        long shares = random.nextBoolean() ? near : random.nextLong(against + 1);
        Side side = held[0] + random.nextLong(-size, size + 1) > 0 ? Side.SELL : Side.BUY;
        endedPair(side, size, against, units, shares);
        held[0] += side.sign() * units;
        held[1] -= side.sign() * shares;
      } else {
        long wholeUnits = Math.abs(ahead) * small / large;
        int symbol = wholeUnits > 0 && random.nextBoolean() ? 1 - fine : fine;
        long all = symbol == fine ? Math.abs(ahead) : wholeUnits;
        long quantity = random.nextBoolean() ? all : 1 + random.nextLong(all);
        trade(ahead > 0 ? Side.SELL : Side.BUY, symbol, quantity);
        held[symbol] -= Long.signum(ahead) * quantity;
      }

      double off = (double) Math.abs(held[0] * against + held[1] * size) / (double) small;
      hidden = off <= 0.5 ? 0 : hidden + (large == 1 ? 0 : 1.5 + 0.01 * (double) large);
      if (off <= 0.5 || off > hidden) {
        assertThat(uneven().isEmpty())
            .as("step %d: %d and %d in %s", step, held[0], held[1], uneven())
            .isEqualTo(off <= 0.5);
      }
    }
  }

  @Test
  void anOpenGroupsFillsDoNotPassForAHedge() {
    brokenPair();
    List<Order> legs = pair();
    legs.forEach(leg -> rig.report(Report.Type.ACCEPTED, leg));
    rig.fill(legs.get(1), 50, 0);
    endedPair(Side.BUY, 100, 50, 0, 0);
    rig.fill(legs.get(0), 100, 0);
    assertThat(uneven()).contains("SELL 20 filled 0 open 0 missing 50");
  }

  @Test
  void sharesThatHedgeAnotherSymbolCoverNoNakedLeg() {
    rig.tick(c -> c.order(Side.BUY, 2, 100, 100).linkedWith(Side.SELL, 0, 1, 100).send());
    for (Order leg : lastPair()) {
      rig.report(Report.Type.ACCEPTED, leg);
      rig.fill(leg, leg.quantity, 0);
    }
    endedPair(Side.BUY, 1, 1, 1, 0);
    assertThat(uneven()).contains("SELL 20 filled 0 open 0 missing 1");
  }

  @Test
  void whatRoundingLeavesIsNotListedBesideAnotherPosition() {
    trade(Side.BUY, 2, 100);
    endedPair(Side.BUY, 10, 15, 1, 2);
    endedPair(Side.BUY, 10, 15, 1, 1);
    assertThat(uneven()).isEmpty();
  }

  @Test
  void roundingThatAddsUpIsNotListedBesideAnotherPosition() {
    trade(Side.BUY, 2, 100);
    endedPair(Side.BUY, 10, 15, 1, 2);
    endedPair(Side.BUY, 10, 15, 1, 2);
    endedPair(Side.BUY, 10, 15, 2, 2);
    assertThat(uneven()).isEmpty();
  }

  private Order rest(Side side, int symbol, long quantity) {
    rig.tick(context -> context.order(side, symbol, quantity, 100).send());
    rig.report(Report.Type.ACCEPTED, rig.last());
    return rig.last();
  }

  @Test
  void aHedgeThatFillsAfterItsGroupWasOffsetIsListed() {
    endedPair(Side.BUY, 10, 10, 10, 0);
    Order hedge = rest(Side.SELL, 1, 10);
    endedPair(Side.SELL, 10, 10, 10, 0);
    assertThat(uneven()).isEmpty();

    rig.fill(hedge, 10, 0);
    assertThat(uneven())
        .containsExactly("SELL 70 filled 10 open 0 missing 0", "BUY 20 filled 0 open 0 missing 10");
    endedPair(Side.BUY, 10, 10, 10, 0);
    assertThat(uneven()).isEmpty();
  }

  @Test
  void anOrderCountsForNoGroupIfItCameFirstOrSaysSo() {
    rig.priceSecond(100);
    Order outright = rest(Side.SELL, 1, 70);
    endedPair(Side.BUY, 10, 10, 10, 0);
    trade(Side.SELL, 1, 10);
    rig.tick(c -> c.order(Side.SELL, 1, 500, 100).hedges(0).send());
    rig.report(Report.Type.ACCEPTED, rig.last());
    rig.fill(rig.last(), 500, 0);
    rig.fill(outright, 70, 0);
    assertThat(uneven()).isEmpty();
  }

  /**
   * The model is the sum of both positions. Legs and hedges rest, and fill or end in any order.
   * Some hedges allow for those that are working. The third position keeps a flat book from putting
   * a wrong list right.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theListAddsUpToTheBookWhenHedgesFillLate(int secondSymbol) {
    Random random = new Random(51);
    trade(Side.BUY, 2, 100);
    rig.priceSecond(100);
    List<Order> resting = new ArrayList<>();
    long sum = 0;
    for (int round = 0; round < 1500; round++) {
      List<Order> hedges = new ArrayList<>();
      for (int step = 0; step < 12 || !resting.isEmpty(); step++) {
        rig.log.timeNs += 10_000_000;
        int choice = step < 12 ? random.nextInt(5) : 2 + random.nextInt(3);
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        long size = 1L + random.nextInt(20);
        long due = sum + (random.nextBoolean() ? 0 : working(hedges));
        if (choice == 0) {
          rig.tick(
              c ->
                  c.order(side, 0, size, 100)
                      .linkedWith(side.opposite(), secondSymbol, size, 100)
                      .send());
          lastPair().forEach(leg -> rig.report(Report.Type.ACCEPTED, leg));
          resting.addAll(lastPair());
        } else if (choice == 1 && due != 0) {
          int symbol = random.nextInt(secondSymbol + 1);
          hedges.add(
              rest(due > 0 ? Side.SELL : Side.BUY, symbol, 1 + random.nextLong(Math.abs(due))));
          resting.add(rig.last());
        } else if (!resting.isEmpty()) {
          Order order = resting.remove(random.nextInt(resting.size()));
          long filled = choice == 2 ? 0 : 1 + random.nextLong(order.quantity);
          sum += order.side.sign() * filled;
          if (filled == 0) {
            rig.report(Report.Type.CANCELLED, order);
            order.quantity = 0;
          } else {
            rig.fill(order, filled, order.quantity - filled);
            order.quantity -= filled;
            if (order.quantity > 0) {
              resting.add(order);
            }
          }
        }
      }
      List<UnevenLeg> listed = Inventory.of(rig.replica).uneven();
      assertThat(listed.stream().mapToLong(leg -> leg.side().sign() * leg.missing()).sum())
          .as("round %d: %s", round, uneven())
          .isEqualTo(-sum);
      assertThat(listed.stream().mapToLong(UnevenLeg::missing).sum())
          .as("round %d: %s", round, uneven())
          .isEqualTo(Math.abs(sum));
      assertThat(listed).allMatch(leg -> leg.filled() >= 0);
    }
    assertThat(Inventory.of(rig.replica).groupsForgotten()).isZero();
  }

  private static long working(List<Order> orders) {
    return orders.stream().mapToLong(order -> order.side.sign() * order.quantity).sum();
  }

  @Test
  void groupsThatFillWholeLeaveNothingBehindAndAFullTableSaysWhatItForgot() {
    for (int i = 0; i < 600; i++) {
      rig.log.timeNs += 10_000_000;
      for (Order leg : pair()) {
        rig.report(Report.Type.ACCEPTED, leg);
        rig.fill(leg, leg.quantity, 0);
      }
    }
    assertThat(Inventory.of(rig.replica).groupsForgotten()).isZero();

    for (int i = 0; i < 600; i++) {
      rig.log.timeNs += 10_000_000;
      brokenPair();
    }
    assertThat(Inventory.of(rig.replica).uneven().stream().mapToLong(UnevenLeg::missing).sum())
        .isEqualTo(600 * 50);
    int kept = uneven().size() / 2;
    for (int i = 0; i < 700; i++) {
      rig.log.timeNs += 10_000_000;
      endedPair(Side.BUY, 1, 100 + i, 1, 0);
    }
    long forgotten = Inventory.of(rig.replica).groupsForgotten();
    assertThat(forgotten).isPositive();
    assertThat(uneven().size() / 2 + forgotten).isBetween(700L, kept + 700L);
  }
}
