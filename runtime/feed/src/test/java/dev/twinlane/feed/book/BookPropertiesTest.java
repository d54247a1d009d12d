package dev.twinlane.feed.book;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BookPropertiesTest {
  @Property(seed = "5", tries = 20)
  void liveOrdersAgreeWithAMap(@ForAll long seed) {
    Random random = new Random(seed);
    LiveOrders orders = new LiveOrders(1 << 10);
    Map<Long, Long> prices = new HashMap<>();
    for (int step = 1; step <= 20_000; step++) {
      long id = random.nextLong(4000) << (seed & 31);
      long price = random.nextLong(1, 20);
      assertThat(orders.find(id) ? (Long) orders.price() : null).isEqualTo(prices.get(id));
      if (step % 500 == 0) {
        orders.removeAll(1, price);
        prices.values().removeIf(other -> other == price);
      } else if (orders.add(id, 1, price, 5)) {
        prices.put(id, price);
      } else {
        orders.reduce(5);
        prices.remove(id);
      }
      assertThat(orders.count()).isEqualTo(prices.size());
    }
  }

  @Property(seed = "7", tries = 3)
  void aCopyHasTheOrdersOfItsFirstMomentWhileTheyChange(@ForAll long seed) {
    Random random = new Random(seed);
    LiveOrders orders = new LiveOrders(1 << 12);
    Map<Long, Long> sizes = new HashMap<>();
    for (int round = 0; round < 3; round++) {
      change(orders, sizes, random, 150_000);
      Map<Long, Long> atStart = new HashMap<>(sizes);
      BooksCopy copy = new BooksCopy(ByteBuffer.allocate(1).put((byte) 0), orders);
      while (!copy.advance()) {
        change(orders, sizes, random, 2000);
      }
      ByteBuffer all = ByteBuffer.allocate(copy.totalBytes());
      while (!copy.isTaken()) {
        all.put(copy.takePart());
      }
      Map<Long, Long> copied = new HashMap<>();
      for (int at = 1; at < all.limit(); at += LiveOrders.SAVED_BYTES) {
        copied.put(all.getLong(at), (long) all.getInt(at + 16));
      }
      assertThat(copied.equals(atStart)).isTrue();
    }
    assertThat(orders.count()).isEqualTo(sizes.size()).isGreaterThan(100_000);
  }

  private static void change(LiveOrders orders, Map<Long, Long> sizes, Random random, int times) {
    for (int i = 0; i < times; i++) {
      long id = random.nextLong(250_000);
      if (orders.add(id, 1, 1, 2)) {
        sizes.put(id, 2L);
      } else {
        orders.reduce(1);
        sizes.compute(id, (key, size) -> size == 1 ? null : size - 1);
      }
    }
  }

  @Property(seed = "6", tries = 30)
  void aDeepLadderAgreesWithASortedMap(@ForAll long seed) {
    Random random = new Random(seed);
    Ladders ladders = new Ladders();
    ladders.add(0);
    int asks = ladders.add(0).number;
    TreeMap<Long, Long> sizes = new TreeMap<>();
    for (int step = 0; step < 2000 || !sizes.isEmpty(); step++) {
      long price = step < 2000 ? random.nextLong(1, 200) : sizes.firstKey();
      long held = sizes.getOrDefault(price, 0L);
      long change = step >= 2000 || (held > 0 && random.nextBoolean()) ? -held : 1L << (step % 32);
      ladders.change(asks, price, change);
      sizes.compute(price, (key, size) -> held + change == 0 ? null : held + change);
      assertThat(Map.entry(ladders.bestPrice(asks), ladders.bestSize(asks)))
          .isEqualTo(sizes.isEmpty() ? Map.entry(0L, 0L) : sizes.firstEntry());
    }
  }
}
