package dev.twinlane.examples;

import dev.twinlane.api.Prices;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.Replayer;
import dev.twinlane.engine.Replica;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Ticks;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Times tick delivery on one thread to 100 example strategies, one in twenty with a wide basket,
 * and then the hashing of them all at a checkpoint. Its argument is each model's size in bytes.
 */
final class DeliveryBenchmark {
  private static final String[] KINDS = {"MarketMaker", "Momentum", "PairsHedger", "Twap"};
  private static final int SYMBOLS = 8000;
  private static final int RUN_TICKS = 256;
  private static final int RUNS = 400;
  private static final int RUN_BYTES =
      Records.HEADER_BYTES + Ticks.HEADER_BYTES + RUN_TICKS * Ticks.TICK_BYTES;

  /** One pass over the prepared ticks. */
  record Pass(long deliveries, long elapsedNs, long allocatedBytes) {}

  private final UnsafeBuffer runs = new UnsafeBuffer(ByteBuffer.allocateDirect(RUNS * RUN_BYTES));
  private final List<Replica> replicas = new ArrayList<>();
  private final Replayer replayer;
  private long position = 3;

  DeliveryBenchmark(long modelBytes) {
    Random random = new Random(1);

    BitSet wanted = new BitSet();
    for (int i = 0; i < 100; i++) {
      int[] symbols = random.ints(i % 20 == 2 ? 1000 : 41, 0, SYMBOLS).toArray();
      symbols[0] = random.nextInt(10);
      Arrays.stream(symbols).forEach(wanted::set);
      replicas.add(
          ToyMarket.start(i, KINDS[i % 4], symbols, "7.5", modelBytes, Deployment.Limits.DEFAULTS));
    }
    replayer = new Replayer(replicas, new Replayer.Listener() {});
    for (Entry entry :
        List.of(new Entry.Rules(Entry.Rules.LATEST, 1), new Entry.Session(0, 1, true))) {
      Records.putHeader(runs, 0, position++, Entry.CODEC.encode(entry, runs, Records.body(0)));
      replayer.apply(runs, 0);
    }
    for (int tick = 0; tick < RUNS * RUN_TICKS; ) {
      // A log-uniform draw is close to Zipf's law with exponent 1.
      int symbol = (int) Math.pow(SYMBOLS, random.nextDouble()) - 1;
      if (wanted.get(symbol)) {
        int at = Ticks.at(Records.body(tick / RUN_TICKS * RUN_BYTES), tick % RUN_TICKS);
        long price = 50 * Prices.UNIT + random.nextInt(4) * Prices.CENT;
        runs.putLong(at, Ticks.firstWord(TickKind.values()[random.nextInt(3)], symbol, price));
        runs.putLong(at + 8, Ticks.secondWord(100, tick % RUN_TICKS * 1000, tick % RUN_TICKS));
        tick++;
      }
    }
  }

  Pass pass() {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long deliveries = replayer.deliveries();
    long allocated = threads.getCurrentThreadAllocatedBytes();
    long startNs = System.nanoTime();
    for (int record = 0; record < RUNS * RUN_BYTES; record += RUN_BYTES) {
      Records.putHeader(runs, record, position, RUN_BYTES - Records.HEADER_BYTES);
      Ticks.putHeader(runs, Records.body(record), position * 1000, position, RUN_TICKS);
      replayer.apply(runs, record);
      position += RUN_TICKS;
    }
    long elapsedNs = System.nanoTime() - startNs;
    long garbage = threads.getCurrentThreadAllocatedBytes() - allocated;
    return new Pass(replayer.deliveries() - deliveries, elapsedNs, garbage);
  }

  /** Returns how long a checkpoint takes, at which a worker asks each replica's hash twice. */
  private long checkpointNs() {
    long startNs = System.nanoTime();
    for (Replica replica : replicas) {
      long first = replica.hash();
      if (replica.hash() != first) {
        throw new IllegalStateException("hashing changed a replica");
      }
    }
    return System.nanoTime() - startNs;
  }

  public static void main(String[] args) {
    DeliveryBenchmark benchmark = new DeliveryBenchmark(Long.parseLong(args[0]));
    double[] nsEach = new double[100];
    long[] checkpointsNs = new long[nsEach.length];
    long deliveries = 0;
    for (int i = -50; i < nsEach.length; i++) {
      Pass pass = benchmark.pass();
      deliveries = pass.deliveries();
      nsEach[Math.max(i, 0)] = (double) pass.elapsedNs() / deliveries;
      checkpointsNs[Math.max(i, 0)] = benchmark.checkpointNs();
    }
    Arrays.sort(nsEach);
    Arrays.sort(checkpointsNs);
    System.out.printf("%d us a checkpoint (median)%n", checkpointsNs[nsEach.length / 2] / 1000);
    System.out.printf(
        "%.1f ns a delivery (median; best %.1f), %.1f deliveries a tick%n",
        nsEach[nsEach.length / 2], nsEach[0], (double) deliveries / (RUNS * RUN_TICKS));
  }
}
