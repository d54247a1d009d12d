package dev.twinlane.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AmountsTest {
  record Pair(int key, long amount) {}

  record AsPairs(List<Pair> pairs) {}

  record AsMap(Map<Integer, Long> map) {}

  @Test
  void pairsInAnyOrderAreReadAsASortedMapWouldReadThem() {
    Random random = new Random(1);
    Amounts former = Amounts.NONE;
    for (int round = 0; round < 2000; round++) {
      List<Pair> pairs = new ArrayList<>();
      Map<Integer, Long> expected = new TreeMap<>();
      for (int left = random.nextInt(6); left > 0; left--) {
        pairs.add(new Pair(random.nextInt(-3, 4), random.nextInt(2)));
      }
      pairs.forEach(pair -> expected.put(pair.key, pair.amount));

      byte[] bytes = Codec.of(AsPairs.class).toBytes(new AsPairs(pairs));
      Amounts read = (Amounts) Codec.of(AsMap.class).fromBytes(bytes).map;
      assertThat(read)
          .containsExactlyEntriesOf(expected)
          .isEqualTo(expected)
          .hasSameHashCodeAs(expected);

      Amounts other = former;
      List<Integer> differing = new ArrayList<>();
      read.forEachDifference(other, differing::add);
      assertThat(differing)
          .isEqualTo(
              IntStream.range(-3, 4)
                  .filter(key -> !Objects.equals(expected.get(key), other.get(key)))
                  .boxed()
                  .toList());
      former = read;
    }
  }
}
