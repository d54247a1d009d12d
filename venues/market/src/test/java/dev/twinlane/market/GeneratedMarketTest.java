package dev.twinlane.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.twinlane.api.TickKind;
import dev.twinlane.io.BadInputException;
import dev.twinlane.market.MarketConfig.Bursts;
import dev.twinlane.market.MarketConfig.Rate;
import dev.twinlane.wire.Ticks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class GeneratedMarketTest {
  private static final long MS = 1_000_000;
  private static final long SECOND = 1000 * MS;

  @Test
  void ratesAndBurstsGiveTheirTicks() {
    List<Rate> rates =
        List.of(
            new Rate(SECOND, 200_000), new Rate(30 * SECOND, 2_000_000), new Rate(90 * SECOND, 0));
    Schedule schedule = new Schedule(rates, new Bursts(SECOND, 5 * MS, 3));

    assertThat(schedule.timeNs(0)).isEqualTo(SECOND);
    assertThat(schedule.ticksBefore(30 * SECOND)).isEqualTo(29 * 202_000);
    assertThat(schedule.ticksBefore(31 * SECOND + 5 * MS) - schedule.ticksBefore(31 * SECOND))
        .isEqualTo(30_000);
    long all = 29 * 202_000 + 60 * 2_020_000;
    assertThat(schedule.ticksBefore(Market.NEVER_NS)).isEqualTo(all);
    assertThat(schedule.timeNs(all)).isEqualTo(Market.NEVER_NS);
  }

  @Property(seed = "1", tries = 300)
  void countsAndTimesAgreeInAnyOrder(@ForAll long seed) {
    Random random = new Random(seed);
    List<Rate> rates = new ArrayList<>();
    for (long fromNs = random.nextInt(2);
        rates.size() < 4;
        fromNs += 1 + random.nextLong(3 * SECOND)) {
      rates.add(
          new Rate(fromNs, random.nextInt(5) == 0 ? 0 : Math.pow(10, random.nextDouble(-1, 8))));
    }
    long everyNs = 1 + random.nextLong(2 * SECOND);
    Bursts bursts = new Bursts(everyNs, 1 + random.nextLong(everyNs), random.nextDouble(0.1, 100));
    Schedule schedule = new Schedule(rates, bursts);
    for (int i = 0; i < 200; i++) {
      long timeNs = random.nextLong(i % 10 == 0 ? 86_400 * SECOND : 12 * SECOND);
      long ticks = schedule.ticksBefore(timeNs);
      long nextNs = schedule.timeNs(ticks);
      assertThat(nextNs).isGreaterThanOrEqualTo(timeNs);
      assertThat(ticks == 0 ? -1 : schedule.timeNs(ticks - 1)).isLessThan(timeNs);
      assertThat(schedule.ticksBefore(nextNs)).isEqualTo(ticks);
    }
  }

  @Test
  void ranksFollowZipf() {
    for (double exponent : new double[] {0, 0.9, 1, 2}) {
      Zipf zipf = new Zipf(20, exponent);
      double[] counts = new double[20];
      for (int i = 0; i < 3_000_000; i++) {
        counts[zipf.rank(Dice.roll(1, i))]++;
      }
      for (int rank = 1; rank < counts.length; rank++) {
        assertThat(counts[0] / counts[rank])
            .isCloseTo(Math.pow(rank + 1, exponent), withinPercentage(5));
      }
    }
  }

  @Test
  void symbolZeroIsBusiestUntilTheFirstReshuffleAndEachMovesIt() {
    for (int symbols : new int[] {2, 3, 100}) {
      Market market =
          Market.load(
              MarketConfig.generated(symbols, 1, List.of(new Rate(0, 10_000)), null, SECOND),
              3,
              9 * SECOND);
      int previous = -1;
      for (int second = 0; second < 9; second++) {
        int[] counts = new int[symbols];
        for (long tick = second * 10_000L; tick < (second + 1) * 10_000L; tick++) {
          counts[Ticks.symbol(market.firstWord(tick, market.timeNs(tick)))]++;
        }
        int busiest =
            IntStream.range(0, symbols)
                .reduce((a, b) -> counts[a] >= counts[b] ? a : b)
                .orElseThrow();
        assertThat(second == 0 ? busiest == 0 : busiest != previous).isTrue();
        previous = busiest;
      }
    }
  }

  @Test
  void pricesSpreadWithTheSquareRootOfTime() {
    assertThat(typicalMove(SECOND)).isBetween(200.0, 400.0);
    assertThat(typicalMove(16 * SECOND) / typicalMove(SECOND)).isBetween(3.4, 4.6);
  }

  @Test
  void aBidIsFollowedByAHigherAskForTheSameSymbol() {
    Market market = Market.load(MarketConfig.steady(100, 100_000), 1, SECOND);
    for (long tick = 0; tick < 100_000; tick += 5) {
      long bid = market.firstWord(tick, market.timeNs(tick));
      long ask = market.firstWord(tick + 1, market.timeNs(tick + 1));
      assertThat(List.of(Ticks.kind(bid), Ticks.kind(ask)))
          .containsExactly(TickKind.BID, TickKind.ASK);
      assertThat(Ticks.symbol(ask)).isEqualTo(Ticks.symbol(bid));
      assertThat(Ticks.price(ask) - Ticks.price(bid)).isBetween(1L, 300L);
    }
  }

  @Test
  void impossibleSettingsAreRefused() {
    assertThatThrownBy(() -> MarketConfig.steady(0, 1))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("symbols");
    assertThatThrownBy(() -> MarketConfig.steady(1, Double.NaN))
        .hasMessageContaining("ticks_per_second");
    assertThatThrownBy(() -> new Bursts(1, 2, 3)).hasMessageContaining("at most 'every'");
    assertThatThrownBy(() -> MarketConfig.recorded(Path.of("x"), 0, FileOptions.NONE))
        .hasMessageContaining("speed");
  }

  private static double typicalMove(long spanNs) {
    PriceWalk walk = new PriceWalk(1);
    double squares = 0;
    for (int i = 0; i < 4000; i++) {
      long fromNs = 777 * MS * i;
      squares +=
          Math.pow(
              (double)
                  (walk.price(i, PriceWalk.stepOf(fromNs + spanNs))
                      - walk.price(i, PriceWalk.stepOf(fromNs))),
              2);
    }
    return Math.sqrt(squares / 4000);
  }
}
