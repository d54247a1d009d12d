package dev.twinlane.backtest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.engine.LocalLane;
import dev.twinlane.engine.Replica;
import dev.twinlane.market.FileOptions;
import dev.twinlane.market.MarketFile;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedOutageTest {
  private static final long MS = 1_000_000;

  @Test
  void aStrategyHearsTheSilenceItsTimerAndThenTheGap(@TempDir Path directory) throws IOException {
    List<String> heard = new ArrayList<>();
    Strategy listener =
        new Strategy() {
          @Override
          public void onTick(Context context, Tick tick) {
            heard.add("tick");
          }

          @Override
          public void onFeedSilent(Context context) {
            heard.add("silent");
            context.setTimer(0, context.timeNs() + 1000 * MS);
          }

          @Override
          public void onTimer(Context context, int timer) {
            heard.add("age " + context.priceAgeNs(0) / MS);
          }

          @Override
          public void onFeedGap(Context context, long missedItems) {
            heard.add("gap " + missedItems);
          }

          @Override
          public void onFeedBack(Context context) {
            heard.add("back");
          }
        };
    Path file =
        Files.writeString(
            directory.resolve("X.csv"),
            "time,price,size\n0:00:01,9,1\n0:00:02,8,1\n0:00:04,7,1\n0:00:06,6,1\n");
    Deployment deployment =
        LocalLane.deployment("S", Map.of(), new int[] {0}, 0, Deployment.Limits.DEFAULTS);

    Backtest.run(
        MarketFile.read(file, FileOptions.NONE),
        Replica.start(deployment, 1, listener),
        MS,
        new FeedOutage(1000 * MS, 3000 * MS),
        0,
        directory);

    assertThat(heard).containsExactly("tick", "silent", "age 2500", "gap 2", "back", "tick");
  }
}
