package dev.twinlane.feed;

import dev.twinlane.feed.book.ItchWriter;
import java.util.List;
import java.util.SplittableRandom;

/** Random ITCH messages that make sense together, with a few symbols far busier than the rest. */
final class OrderFlow {
  final ItchWriter writer = new ItchWriter();
  private final SplittableRandom random;
  private final List<String> symbols;
  private final long[] live;
  private long lastId;

  OrderFlow(long seed, List<String> symbols, int liveOrders) {
    random = new SplittableRandom(seed);
    this.symbols = symbols;
    live = new long[liveOrders];
  }

  void writeOne() {
    // Most orders end young.
    int slot = random.nextInt(random.nextInt(4) == 0 ? live.length : 1 + live.length / 200);
    long id = live[slot];
    int kind = random.nextInt(100);
    if (kind == 0) {
      writer.tradingAction(symbol(), random.nextInt(8) == 0 ? 'H' : 'T');
    } else if (id == 0) {
      live[slot] = ++lastId;
      writer.add(lastId, slot % 2 == 0 ? 'B' : 'S', 100, symbol(), price(slot));
    } else if (kind < 8) {
      writer.execute(id, 1);
    } else if (kind < 24) {
      live[slot] = ++lastId;
      writer.replace(id, lastId, 200, price(slot));
    } else {
      live[slot] = 0;
      writer.delete(id);
    }
  }

  private String symbol() {
    return symbols.get((int) Math.pow(symbols.size() + 1, random.nextDouble()) - 1);
  }

  private int price(int slot) {
    return 1_000_000 + (slot % 2 == 0 ? -100 : 100) * (int) Math.pow(200, random.nextDouble());
  }
}
