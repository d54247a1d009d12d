package dev.twinlane.gateway.state.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TablesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aSortedMapAgreesWithATreeAsItGrowsAndDrains() {
    LongMap<Long> map = new LongMap<>();
    TreeMap<Long, Long> tree = new TreeMap<>();
    for (int step = 0; step < 120_000; step++) {
      boolean grows = step / 10_000 % 2 == 0;
      long key = step / 20_000 % 2 == 0 ? random.nextInt(-3000, 3000) : step - random.nextInt(3);
      Long some = tree.ceilingKey(random.nextLong(-3000, step + 1));
      if (random.nextInt(10) < (grows ? 8 : 1)) {
        map.put(key, (long) step);
        tree.put(key, (long) step);
      } else if (some != null) {
        assertThat(map.remove(some)).isEqualTo(tree.remove(some));
      } else if (!tree.isEmpty()) {
        map.removeBelow(tree.firstKey() + 2);
        tree.headMap(tree.firstKey() + 2).clear();
      }
      long probe = some == null ? key : some + random.nextInt(-1, 2);
      assertThat(keyAt(map, map.ceiling(probe))).isEqualTo(tree.ceilingKey(probe));
      assertThat(keyAt(map, map.floor(probe))).isEqualTo(tree.floorKey(probe));
      if (step % 500 == 0) {
        assertThat(map.keys()).isEqualTo(List.copyOf(tree.keySet()));
        assertThat(map.values()).isEqualTo(List.copyOf(tree.values()));
        assertThat(map.descending().toList()).isEqualTo(List.copyOf(tree.descendingMap().values()));
        int above = tree.tailMap(probe, false).size();
        assertThat(map.hasAbove(probe, above)).isTrue();
        assertThat(map.hasAbove(probe, above + 1)).isFalse();
      }
    }
  }

  private static @Nullable Long keyAt(LongMap<Long> map, int place) {
    return place == SortedKeys.NONE ? null : map.key(place);
  }

  @Test
  void aNameIsFoundUntilItHasBeenRemovedAsOftenAsAdded() {
    NameIndex index = new NameIndex();
    List<String> names = new ArrayList<>();
    for (int slot = 0; slot < 50_000; slot++) {
      names.add("é€".repeat(slot % 3) + "x".repeat(slot % 40) + slot);
      for (int copies = 0; copies <= slot % 2; copies++) {
        index.add(names.get(slot), slot);
      }
    }
    for (int slot = 0; slot < names.size(); slot++) {
      index.remove(names.get(slot), slot);
    }
    for (int slot = 0; slot < names.size(); slot++) {
      assertThat(index.candidates(names.get(slot)).containsInt(slot)).isEqualTo(slot % 2 == 1);
    }
  }
}
