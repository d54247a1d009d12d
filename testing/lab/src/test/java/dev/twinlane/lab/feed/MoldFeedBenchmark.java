package dev.twinlane.lab.feed;

import dev.twinlane.evidence.MeterTable;
import dev.twinlane.lab.faults.Timeline;
import dev.twinlane.lab.scenario.Scenario;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Shows what rate the lab's feeds keep with no cluster behind them. It takes the number of feeds,
 * the ticks a second, and the deep ratio.
 */
public final class MoldFeedBenchmark {
  private static final int SECONDS = 10;

  private MoldFeedBenchmark() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    String text =
        """
        duration = "%ds"
        [exchange]
        feed = "moldudp64"
        [market]
        symbols = 8000
        book_orders = 1000000
        deep_ratio = %s
        rates = [{ from = "0s", ticks_per_second = %s, orders_per_second = 1 }]
        [[strategies]]
        kind = "twap"
        """
            .formatted(SECONDS, args[2], args[1]);
    Scenario scenario = Scenario.parse(text, Path.of("benchmark.toml"));
    try (StandIns standIns = new StandIns(scenario, Integer.parseInt(args[0]))) {
      standIns.feeds.forEach(MoldFeed::fillBooks);
      drain(standIns.receivers, new Timeline(System.nanoTime()), 3);
      standIns.receivers.forEach(receiver -> receiver.messages = 0);
      Timeline timeline = standIns.open(0);
      Map<Thread, Long> before = cpuNs();
      drain(standIns.receivers, timeline, SECONDS);
      Map<String, Double> busiest = new TreeMap<>();
      cpuNs()
          .forEach(
              (thread, ns) ->
                  busiest.merge(
                      thread.getName(),
                      Math.rint((double) (ns - before.getOrDefault(thread, 0L)) / 1e7 / SECONDS),
                      Math::max));
      busiest.keySet().removeIf(name -> !name.startsWith("feed"));
      long got = standIns.receivers.stream().mapToLong(receiver -> receiver.messages).sum();
      System.out.println("The busiest thread of each kind, in percent: " + busiest);
      printLateness(standIns);
      System.out.printf("Each line of all feeds brought %d messages/s%n", got / 4 / SECONDS);
    }
  }

  private static void printLateness(StandIns standIns) throws IOException {
    Path directory = Files.createTempDirectory("feeds");
    MoldFeed.writeTallies(standIns.feeds, (site, index) -> site.label(), directory);
    Path file = directory.resolve(MeterTable.FEED.file);
    List<String[]> rows =
        Files.readAllLines(file).stream().skip(1).map(row -> row.split(",", -1)).toList();
    System.out.printf(
        "Of %d messages to both sites, %d were over 1 ms late, and the latest by %d us%n",
        rows.stream().mapToLong(row -> Long.parseLong(row[3])).sum(),
        rows.stream().mapToLong(row -> Long.parseLong(row[4])).sum(),
        rows.stream().mapToLong(row -> Long.parseLong(row[5])).max().orElseThrow() / 1000);
    Files.delete(file);
    Files.delete(directory);
  }

  /** Each pair of lines has a thread, as it would in a handler. */
  private static void drain(List<StandIns.Receiver> receivers, Timeline timeline, int seconds)
      throws InterruptedException {
    Thread[] threads = new Thread[receivers.size() / 2];
    for (int i = 0; i < threads.length; i++) {
      List<StandIns.Receiver> pair = receivers.subList(2 * i, 2 * i + 2);
      threads[i] =
          new Thread(
              () -> {
                while (timeline.nowNs() < seconds * Tally.SECOND_NS) {
                  pair.forEach(StandIns.Receiver::drain);
                  LockSupport.parkNanos(500_000);
                }
              });
      threads[i].start();
    }
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private static Map<Thread, Long> cpuNs() {
    Map<Thread, Long> times = new HashMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      times.put(thread, ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()));
    }
    return times;
  }
}
