package dev.twinlane.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.TickKind;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.agrona.concurrent.UnsafeBuffer;

class TicksTest {
  @Property(seed = "1")
  void theFirstWordKeepsItsFieldsApart(
      @ForAll TickKind kind,
      @ForAll @IntRange(max = Ticks.MAX_SYMBOLS - 1) int symbol,
      @ForAll @LongRange(max = Ticks.MAX_PRICE) long price) {
    long word = Ticks.firstWord(kind, symbol, price);
    assertThat(Ticks.hasKnownKind(word)).isTrue();
    assertThat(Ticks.kind(word)).isEqualTo(kind);
    assertThat(Ticks.symbol(word)).isEqualTo(symbol);
    assertThat(Ticks.price(word)).isEqualTo(price);
    assertThat(Ticks.hasKnownKind(word | 15L << 60)).isFalse();
  }

  @Property(seed = "2")
  void theSecondWordKeepsItsFieldsApart(
      @ForAll @LongRange(max = Ticks.MAX_SIZE) long size,
      @ForAll @IntRange(max = Ticks.MAX_SPAN_NS) int offsetNs,
      @ForAll @IntRange(max = Ticks.MAX_COUNT - 1) int index) {
    long word = Ticks.secondWord(size, offsetNs, index);
    assertThat(Ticks.size(word)).isEqualTo(size);
    assertThat(Ticks.timeOffsetNs(word)).isEqualTo(offsetNs);
    assertThat(Ticks.index(word)).isEqualTo(index);
    assertThat(Ticks.withIndex(word, index / 2))
        .isEqualTo(Ticks.secondWord(size, offsetNs, index / 2));
  }

  @Property(seed = "3", tries = 200)
  void aRunsHeaderReadsBack(
      @ForAll long baseTimeNs,
      @ForAll @LongRange(max = 1L << 60) long first,
      @ForAll @IntRange(max = Ticks.MAX_COUNT) int count) {
    int run = 5;
    UnsafeBuffer buffer = new UnsafeBuffer(new byte[run + Ticks.HEADER_BYTES]);
    Ticks.putHeader(buffer, run, baseTimeNs, first, count);
    assertThat(Ticks.baseTimeNs(buffer, run)).isEqualTo(baseTimeNs);
    assertThat(Ticks.firstSequence(buffer, run)).isEqualTo(first);
    assertThat(Ticks.nextSequence(buffer, run)).isEqualTo(first + count);
    assertThat(Ticks.count(Ticks.at(run, count) - run)).isEqualTo(count);
  }
}
