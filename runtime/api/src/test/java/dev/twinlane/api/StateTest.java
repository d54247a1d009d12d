package dev.twinlane.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class StateTest {
  private enum Bar {
    OPEN,
    VOLUME
  }

  private record HeapArray(long[] values) implements LongArray {
    HeapArray(long length) {
      this(new long[(int) length]);
    }

    @Override
    public long length() {
      return values.length;
    }

    @Override
    public long get(long index) {
      return values[(int) index];
    }

    @Override
    public void set(long index, long value) {
      values[(int) index] = value;
    }
  }

  @Property(seed = "1", tries = 200)
  void aMapActsLikeABoundedHashMap(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 20) int capacity) {
    LongMap map = new LongMap(new HeapArray(LongMap.words(capacity)), capacity);
    Map<Long, Long> model = new HashMap<>();
    Random random = new Random(seed);
    long[] keys = random.longs(2L * capacity).toArray();
    keys[0] = 0;
    for (long value = 0; value < 500; value++) {
      long key = keys[random.nextInt(keys.length)];
      if (random.nextInt(3) == 0) {
        assertThat(map.remove(key)).isEqualTo(model.remove(key) != null);
      } else {
        boolean fits = model.size() < capacity || model.containsKey(key);
        assertThat(map.put(key, value)).isEqualTo(fits);
        if (fits) {
          model.put(key, value);
        }
      }
      assertThat(map.size()).isEqualTo(model.size());
      assertThat(map.contains(key)).isEqualTo(model.containsKey(key));
      assertThat(Arrays.stream(keys).allMatch(k -> map.get(k, -1) == model.getOrDefault(k, -1L)))
          .isTrue();
    }
  }

  @Test
  void aFullRingDropsItsOldest() {
    Ring ring = new Ring(new HeapArray(Ring.words(3)), 3);
    ring.add(1);
    assertThat(ring.isFull()).isFalse();
    assertThatThrownBy(() -> ring.get(1)).isInstanceOf(IndexOutOfBoundsException.class);
    IntStream.rangeClosed(2, 5).forEach(ring::add);
    assertThat(List.of(ring.get(0), ring.get(1), ring.get(2))).containsExactly(3L, 4L, 5L);
    ring.clear();
    assertThat(ring.size()).isZero();
  }

  @Test
  void aTableKeepsRowsAndFieldsApartAndStoresOneNan() {
    HeapArray words = new HeapArray(4);
    Table<Bar> bars = new Table<>(words, 2);
    bars.add(0, Bar.VOLUME, 7);
    bars.setDouble(1, Bar.OPEN, Double.longBitsToDouble(0xfff8_0000_0000_0001L));
    assertThat(words.values()).containsExactly(0, 7, 0x7ff8_0000_0000_0000L, 0);
  }

  @Test
  void aMalformedParameterIsNamed() {
    Parameters parameters = new Parameters(Map.of("size", " 12 ", "edge", "wide"));
    assertThat(parameters.whole("size", 0)).isEqualTo(12);
    assertThat(parameters.decimal("missing", 0.5)).isEqualTo(0.5);
    assertThatThrownBy(() -> parameters.decimal("edge", 0))
        .hasMessage("parameter edge must be a number, not 'wide'");
  }

  @Test
  void parametersHaveTypes() {
    Parameters parameters =
        new Parameters(Map.of("on", "TRUE", "side", "sell", "wait", "250ms", "edge", "0.25"));

    assertThat(parameters.flag("on", false)).isTrue();
    assertThat(parameters.choice("side", Side.BUY)).isEqualTo(Side.SELL);
    assertThat(parameters.durationNs("wait", 0)).isEqualTo(250_000_000);
    assertThat(parameters.price("edge", 0)).isEqualTo(2_500);
    assertThatThrownBy(() -> parameters.choice("on", Side.BUY))
        .hasMessage("parameter on must be one of [BUY, SELL], not 'TRUE'");
    assertThatThrownBy(() -> parameters.durationNs("edge", 0)).hasMessageContaining("250ms or 5s");
  }

  @Test
  void randomNumbersAreEvenAndFixedBySeedNameAndState() {
    HeapArray draws = new HeapArray(1);
    SeededRandom random = new SeededRandom(draws, 7, "a");
    int[] counts = new int[4];
    IntStream.range(0, 40_000).forEach(i -> counts[random.nextInt(4)]++);
    long[] saved = draws.values().clone();
    long next = random.nextLong();

    assertThat(Arrays.stream(counts)).allMatch(count -> Math.abs(count - 10_000) < 400);
    assertThat(new SeededRandom(new HeapArray(saved.clone()), 7, "a").nextLong()).isEqualTo(next);
    assertThat(new SeededRandom(new HeapArray(saved.clone()), 8, "a").nextLong())
        .isNotEqualTo(next);
    assertThat(new SeededRandom(new HeapArray(saved), 7, "b").nextLong()).isNotEqualTo(next);
    assertThat(
            IntStream.range(0, 40_000).mapToDouble(i -> Math.pow(random.nextGaussian(), 2)).sum())
        .isBetween(39_000.0, 41_000.0);
  }

  @Test
  void pricesRoundToTheNearestUnit() {
    assertThat(Prices.of(12.34)).isEqualTo(123_400);
    assertThat(Prices.toDouble(Prices.CENT)).isEqualTo(0.01);
  }
}
