package dev.twinlane.backtest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Depth;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.TradingStatus;
import dev.twinlane.engine.LocalLane;
import dev.twinlane.engine.Replica;
import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.market.FileOptions;
import dev.twinlane.market.MarketFile;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ItchDepthTest {
  private static final int MIDDLE = 1000;
  private static final long SECOND_NS = 1_000_000_000;

  @TempDir Path directory;

  private static final class Reader implements Strategy {
    private Depth depth;

    @Override
    public void declare(Setup setup) {
      depth = setup.depth();
      setup.tradingStatuses();
    }

    @Override
    public void onDepth(Context context, int symbol) {
      for (Side side : Side.values()) {
        String text = "";
        for (int level = 0; level < depth.levels(0, side); level++) {
          text += depth.price(0, side, level) + "=" + depth.size(0, side, level) + "/";
        }
        context.log(side.name() + text);
      }
    }

    @Override
    public void onStatus(Context context, int symbol, TradingStatus status) {
      context.log(status.name());
    }
  }

  @Test
  void aStrategySeesTheBestLevelsOfAPlainBookAndEveryStatus() throws IOException {
    ItchWriter writer = new ItchWriter();
    List<String> expected = new ArrayList<>(List.of("BUY", "SELL", "TRADING"));
    SplittableRandom random = new SplittableRandom(1);
    TreeMap<Integer, Integer> sizes = new TreeMap<>();
    int[] prices = new int[80];
    for (int step = 0; step < 3000; step++) {
      int id = random.nextInt(1, prices.length);
      if (prices[id] == 0) {
        prices[id] = MIDDLE + (id % 2 == 0 ? -1 : 1) * random.nextInt(1, 16);
        writer.add(id, id % 2 == 0 ? 'B' : 'S', id, "AAA", prices[id]);
        sizes.merge(prices[id], id, Integer::sum);
      } else {
        writer.delete(id);
        sizes.compute(prices[id], (price, size) -> size == id ? null : size - id);
        prices[id] = 0;
      }
      List<String> book =
          List.of(
              "BUY" + best(sizes.headMap(MIDDLE, false).descendingMap()),
              "SELL" + best(sizes.tailMap(MIDDLE)));
      if (!book.equals(expected.subList(expected.size() - 2, expected.size()))) {
        expected.addAll(book);
      }
    }
    "HQTP".chars().forEach(state -> writer.tradingAction("AAA", (char) state));
    expected.addAll(List.of("HALTED", "QUOTATION_ONLY", "TRADING", "PAUSED"));

    assertThat(logOf(writer, FeedOutage.none())).isEqualTo(expected);
  }

  @Test
  void depthAndStatusReturnAfterALostFeed() throws IOException {
    ItchWriter writer = new ItchWriter();
    writer.add(1, 'B', 10, "AAA", 990).add(2, 'B', 20, "AAA", 980).add(3, 'S', 30, "AAA", 1010);
    writer.timeNs += 2 * SECOND_NS;
    writer.delete(1).add(4, 'S', 40, "AAA", 1020).tradingAction("AAA", 'Q');
    writer.timeNs += 2 * SECOND_NS;
    writer.add(5, 'B', 50, "AAA", 970);

    assertThat(logOf(writer, new FeedOutage(SECOND_NS, 2 * SECOND_NS)))
        .endsWith(
            "BUY980=20/",
            "SELL1010=30/1020=40/",
            "QUOTATION_ONLY",
            "BUY980=20/970=50/",
            "SELL1010=30/1020=40/");
  }

  private List<String> logOf(ItchWriter writer, FeedOutage outage) throws IOException {
    Path file = Files.write(directory.resolve("day.itch"), writer.bytes());
    Deployment deployment =
        LocalLane.deployment("Reader", Map.of(), new int[] {0}, 1024, Deployment.Limits.DEFAULTS);
    Replica replica = Replica.start(deployment, 1, new Reader(), Map.of());

    Backtest.run(
        MarketFile.read(file, FileOptions.NONE, replica.wantedNews()),
        replica,
        1000,
        outage,
        0,
        directory);

    return Files.readAllLines(directory.resolve("log.csv")).stream()
        .skip(1)
        .map(line -> line.substring(line.indexOf(',') + 1))
        .toList();
  }

  private static String best(Map<Integer, Integer> side) {
    return side.entrySet().stream()
        .limit(Depth.LEVELS)
        .map(level -> level + "/")
        .collect(Collectors.joining());
  }
}
