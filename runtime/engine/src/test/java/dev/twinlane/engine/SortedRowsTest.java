package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.engine.orders.SortedRows;
import dev.twinlane.engine.orders.TieredRows;
import dev.twinlane.state.Memory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SortedRowsTest {
  @Test
  void thousandsOfRowsStayInOrderAndOneLeavesWithFewWrites() {
    int capacity = 10_000;
    long words = TieredRows.words(capacity, 2);
    Memory memory = new Memory(words * Long.BYTES);
    SortedRows rows = new TieredRows(new Region(memory, 0, words), 2, capacity);
    SplittableRandom random = new SplittableRandom(2);
    List<Long> ids = new ArrayList<>();
    for (long id = 1; id < 40_000 || !ids.isEmpty(); id++) {
      memory.begin();
      if (rows.isFull() || id >= 40_000 || (!ids.isEmpty() && random.nextInt(4) == 0)) {
        int row = random.nextInt(5) == 0 ? 0 : random.nextInt(ids.size());
        assertThat(rows.find(ids.get(row))).isEqualTo(row);
        assertThat(rows.get(row, 1)).isEqualTo(-ids.get(row));
        rows.remove(row);
        assertThat(rows.find(ids.remove(row))).isEqualTo(-1);
      } else {
        rows.set(rows.append(id), 1, -id);
        ids.add(id);
      }
      assertThat(memory.uncommittedWrites()).isLessThan(400);
      assertThat(rows.size()).isEqualTo(ids.size());
      memory.commit();
    }
  }

  @Test
  void findsEachIdWhileRowsMoveAndWritesAreUndone() {
    long words = SortedRows.words(40, 2);
    Memory memory = new Memory(words * Long.BYTES);
    SortedRows rows = new SortedRows(new Region(memory, 0, words), 2);
    SplittableRandom random = new SplittableRandom(1);
    List<Long> kept = new ArrayList<>();
    for (long id = 1; id < 3000; id++) {
      List<Long> ids = new ArrayList<>(kept);
      memory.begin();
      if (rows.isFull() || (!ids.isEmpty() && random.nextInt(5) < 2)) {
        int row = random.nextInt(ids.size());
        rows.remove(row);
        ids.remove(row);
      } else {
        rows.append(id);
        ids.add(id);
      }
      for (long sought = Math.max(0, id - 150); sought <= id + 1; sought++) {
        assertThat(rows.find(sought)).isEqualTo(ids.indexOf(sought));
      }
      if (random.nextInt(4) == 0) {
        memory.rollBack();
      } else {
        memory.commit();
        kept = ids;
      }
    }
  }
}
