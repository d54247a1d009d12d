package dev.twinlane.market;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Ticks;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RelistingsTest {
  private static final int ADDED = 65_535;

  private final Market market = Market.load(MarketConfig.steady(3, 1000), 7, Market.NEVER_NS);
  private final Relistings relistings = new Relistings(market);

  @Test
  void aListingChangesNoPublishedTickAndCrossesNoQuote() {
    List<Long> before = ticks();
    Instrument spread = new Instrument("CL", 390_625, 1, new Pricing(1, 8, true), Lineage.NONE);
    relistings.add(new Relistings.Change(Sequences.first(1) + 502, ADDED, spread));
    relistings.add(
        new Relistings.Change(Sequences.first(1) + 502, 0, new Instrument("S0", 2500, 1)));
    List<Long> after = ticks();

    assertThat(after.subList(0, 502)).isEqualTo(before.subList(0, 502));
    assertThat(after)
        .filteredOn(word -> Ticks.symbol(word) == ADDED)
        .hasSizeBetween(250, 500)
        .allMatch(word -> spread.pricing().steps(Ticks.price(word)) % spread.tickSize() == 0);
    for (int bid = 0; bid < after.size(); bid += GeneratedMarket.PATTERN_TICKS) {
      assertThat(Ticks.symbol(after.get(bid))).isEqualTo(Ticks.symbol(after.get(bid + 1)));
      assertThat(Ticks.price(after.get(bid))).isLessThan(Ticks.price(after.get(bid + 1)));
    }
  }

  private List<Long> ticks() {
    return LongStream.range(0, 2000)
        .mapToObj(
            tick ->
                relistings.apply(
                    market,
                    1,
                    tick,
                    market.timeNs(tick),
                    market.firstWord(tick, market.timeNs(tick))))
        .toList();
  }
}
