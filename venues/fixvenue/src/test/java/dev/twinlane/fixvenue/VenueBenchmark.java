package dev.twinlane.fixvenue;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Offers one venue requests on a fixed schedule, and prints how long their answers took. Its
 * arguments are an empty directory, the requests and the ticks a second, and the seconds.
 */
public final class VenueBenchmark {
  private static final long SECOND_NS = 1_000_000_000;
  private static final int WARM_UP_SECONDS = 3;

  /** A gateway's writes carry what gathered in about this long. */
  private static final long WRITE_EVERY_NS = 50_000;

  private VenueBenchmark() {}

  public static void main(String[] args) throws IOException {
    int rate = Integer.parseInt(args[1]);
    Setup setup = new Setup(Path.of(args[0]), VenueRules.plain(VenueRules.Engine.BUILT_IN));
    setup.symbols = IntStream.range(0, 8000).mapToObj(i -> "S" + i).toList();
    setup.ticksPerSecond = Integer.parseInt(args[2]);
    setup.dropCopyLogins = List.of();
    int seconds = WARM_UP_SECONDS + Integer.parseInt(args[3]);
    long[] waitsNs = new long[rate * seconds];
    int[] answered = {0};
    try (FixVenues venue = setup.start();
        StandIn client = new StandIn(setup.port, "ORDERS", "VENUE", setup.symbols, 100_000)) {
      venue.open();
      long startNs = System.nanoTime();
      long warmCpuNs = -1;
      while (answered[0] < waitsNs.length) {
        long sinceNs = (System.nanoTime() - startNs) / WRITE_EVERY_NS * WRITE_EVERY_NS;
        while (client.requests() < Math.min(waitsNs.length, sinceNs * rate / SECOND_NS)) {
          client.request();
        }
        client.poll(
            request -> {
              answered[0]++;
              waitsNs[request] = System.nanoTime() - startNs - request * SECOND_NS / rate;
            });
        if (warmCpuNs < 0 && answered[0] >= WARM_UP_SECONDS * rate) {
          warmCpuNs = readerCpuNs();
        }
      }
      double tookSeconds = (double) (System.nanoTime() - startNs) / SECOND_NS;
      long[] warm = Arrays.stream(waitsNs).skip((long) WARM_UP_SECONDS * rate).sorted().toArray();
      System.out.printf(
          "offered %d/s, answered %.0f/s; round trip p50 %d us, p99 %d us, max %d us; %d ns of the reader each; %d ticks left out%n",
          rate,
          waitsNs.length / tookSeconds,
          warm[warm.length / 2] / 1000,
          warm[warm.length / 100 * 99] / 1000,
          warm[warm.length - 1] / 1000,
          (readerCpuNs() - warmCpuNs) / warm.length,
          venue.paces().get(0).ticksLeftOut());
    }
  }

  private static long readerCpuNs() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals(FixVenues.readerThread(0)))
        .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
        .sum();
  }
}
