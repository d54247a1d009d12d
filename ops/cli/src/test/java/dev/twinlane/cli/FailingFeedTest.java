package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.lab.rig.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A firm's own feed fails in the same way at both sites, with each node a process of its own. */
@Timeout(600)
class FailingFeedTest {
  /** Each line of its file is a message that it fails at, once in each process. */
  private static final String VENDOR =
      """
      import dev.twinlane.adapter.*;
      import java.nio.file.*;
      import java.util.*;

      public class Vendor implements FeedAdapter {
        static {
          System.out.println("the vendor is loaded");
        }
        public String name() {
          return "vendor";
        }
        public FeedDecoder decoder(Map<String, String> options, List<String> tickers) {
          return new FeedDecoder() {
            private long polls;

            public void decode(java.nio.ByteBuffer bytes, FeedOutput out) {}
            public void close() {
              System.out.println("the vendor is closed");
            }
            public void poll(FeedOutput out) {
              if (polls++ % 20 != 0) {
                return;
              }
              List<String> messages = read(Path.of(options.get("file")));
              int count = messages.size();
              if (count > Integer.getInteger("vendor.read", 0)) {
                System.setProperty("vendor.read", "" + count);
                switch (messages.get(count - 1)) {
                  case "error" -> throw new InternalError("an unknown message");
                  case "symbol" -> out.bid(out.nowNs(), tickers.size(), 0, 0);
                  case "thread" -> new Thread(() -> List.of().get(0)).start();
                  default -> {}
                }
              }
              out.trade(out.nowNs(), 0, 1_000_000, 1 + count);
            }
          };
        }
        private static List<String> read(Path file) {
          try {
            return Files.readAllLines(file);
          } catch (java.io.IOException e) {
            throw new java.io.UncheckedIOException(e);
          }
        }
      }
      """;

  /** It keeps the size of the first trade after the latest gap. */
  private static final String HEARER =
      """
      import dev.twinlane.api.*;

      public class Hearer implements Strategy {
        private Cell told;

        public void declare(Setup setup) {
          told = setup.cell("told");
        }
        public void onFeedGap(Context context, long missed) {
          told.set(0);
        }
        public void onTrade(Context context, Tick trade) {
          if (told.get() == 0) {
            told.set(trade.size());
          }
        }
      }
      """;

  private static final String FEED =
      """
      [feeds.vendor]
      kind = "vendor"
      jar = "%s/vendor.jar"
      options = { file = "%s" }
      """;

  private static final List<String> LOG_NODES = List.of("north.log", "south.log");

  @TempDir Path directory;

  @Test
  void strategiesHearAGapAndThenTicksAndNoNodeStops() throws Exception {
    Path messages = Files.createFile(directory.resolve("messages"));
    try (Ports ports = new Ports();
        LocalCluster cluster = new LocalCluster(directory)) {
      Path services = Files.createDirectories(directory.resolve("vendor/META-INF/services"));
      Files.writeString(services.resolve("dev.twinlane.adapter.FeedAdapter"), "Vendor");
      cluster.jar("vendor", "Vendor", VENDOR);
      String nodes = LocalCluster.toml(directory);
      String venue = FixClusterTest.VENUE.replace("data_logins = [\"DATA1\"]\n", "");
      cluster
          .configure(
              nodes.substring(0, nodes.indexOf("[exchange]"))
                  + venue.formatted(ports.take())
                  + FEED.formatted(directory, messages))
          .succeeded();
      cluster.startAll(KeptCluster.NODE);
      cluster.awaitStatus("no strategy is deployed");
      String jar = cluster.jar("hearer", "Hearer", HEARER);
      cluster
          .run("deploy --class Hearer --name hearer --home north --symbols AAA" + jar)
          .succeeded();
      KeptFixCluster.withVenue(directory, 0, () -> play(cluster, messages));
    }
  }

  private void play(LocalCluster cluster, Path messages) throws Exception {
    cluster.await("open-market", "open");
    awaitTradeAfterGap(cluster, 1);
    List<String> failures = List.of("error", "symbol", "thread");
    for (int count = 1; count <= failures.size(); count++) {
      Files.writeString(messages, failures.get(count - 1) + "\n", StandardOpenOption.APPEND);
      awaitTradeAfterGap(cluster, 1 + count);
    }
    cluster.await("events", "the handler of the feed vendor failed, and has started anew");
    cluster.awaitStatus("1 of 1");
    for (String node : LOG_NODES) {
      assertThat(Files.readString(cluster.output(node)))
          .contains("an unknown message", "a tick has 1", "IndexOutOfBounds")
          .containsPattern("(?s)(the vendor is closed.*){3}")
          .containsOnlyOnce("the vendor is loaded")
          .doesNotContain("STOPPED");
    }
  }

  private static void awaitTradeAfterGap(LocalCluster cluster, int size) throws Exception {
    cluster.await("inspect hearer state", " " + size + "\n");
  }
}
