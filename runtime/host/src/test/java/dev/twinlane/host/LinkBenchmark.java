package dev.twinlane.host;

import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Measures two hosts on loopback, with TLS. Takes a scratch directory, and {@code spin} or not. */
public final class LinkBenchmark {
  private static final int SAMPLES = 100_000;
  private static final long RUN_MS = 3000;
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private LinkBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    boolean spin = arguments.length > 1;
    Certificates.generate(directory, 1, List.of("north.log", "north.worker1", "witness"));
    try (Peer north = new Peer(new Identity(directory, 1, "north.log"), "north.log/0", spin);
        Peer witness = new Peer(new Identity(directory, 1, "witness"), "witness", spin)) {
      roundTrips(north, witness);
      throughput(north, witness, 100);
      throughput(north, witness, 16_384);
      timers(north);
      sends("a socket", north, witness, "witness");
    }
    try (Peer log = new Peer(new Identity(directory, 1, "north.log"), "north.log/0", spin);
        Peer worker = new Peer(new Identity(directory, 1, "north.worker1"), "worker", spin)) {
      sends("a ring", worker, log, "north.log/0");
    }
  }

  /** Times a send and its flush at the pace of a busy lane, to a reader that spins or sleeps. */
  private static void sends(String way, Peer from, Peer to, String endpoint) throws Exception {
    to.run(() -> to.host.network().listen("paced", node -> true, (l, b, o, n) -> {}));
    from.dial(to.address, endpoint, "paced", from);
    Link link = Peer.next(from.opened);
    UnsafeBuffer frame = new UnsafeBuffer(new byte[4096]);
    for (boolean urgent : new boolean[] {true, false}) {
      to.run(() -> to.host.setUrgent(urgent));
      Samples samples = new Samples(SAMPLES / 4);
      long[] dueNs = {Host.nowNs()};
      from.agent =
          nowNs -> {
            if (nowNs >= dueNs[0]) {
              link.send(frame, 0, frame.capacity());
              link.flush();
              dueNs[0] = samples.add(Host.nowNs() - nowNs) ? nowNs + 300_000 : Long.MAX_VALUE;
            }
            return dueNs[0];
          };
      samples.print("send of 4 KB by " + way + (urgent ? "" : ", to a reader that sleeps"));
    }
  }

  private static void roundTrips(Peer north, Peer witness) throws Exception {
    witness.run(() -> witness.host.network().listen("echo", node -> true, Link::send));
    Samples samples = new Samples(SAMPLES);
    UnsafeBuffer frame = new UnsafeBuffer(new byte[100]);
    LinkHandler pinger =
        new LinkHandler() {
          @Override
          public void onOpen(Link link) {
            frame.putLong(0, Host.nowNs());
            link.send(frame, 0, frame.capacity());
          }

          @Override
          public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
            if (samples.add(Host.nowNs() - buffer.getLong(offset))) {
              onOpen(link);
            }
          }
        };
    long garbage = north.call(THREADS::getCurrentThreadAllocatedBytes);
    north.dial(witness.address, "witness", "echo", pinger);
    samples.print("round trip of 100 bytes");
    garbage = north.call(THREADS::getCurrentThreadAllocatedBytes) - garbage;
    System.out.printf("  garbage: %d bytes a flush and read%n", garbage / SAMPLES);
  }

  private static void throughput(Peer north, Peer witness, int frameBytes) throws Exception {
    long[] frames = new long[1];
    String service = "sink" + frameBytes;
    witness.run(
        () -> witness.host.network().listen(service, node -> true, (l, b, o, n) -> frames[0]++));
    Link link = north.open(witness, service);
    UnsafeBuffer frame = new UnsafeBuffer(ByteBuffer.allocateDirect(frameBytes));
    north.agent =
        nowNs -> {
          for (int i = 0; i < 4096 && link.backlogBytes() < 256 << 10; i++) {
            link.send(frame, 0, frameBytes);
          }
          return Long.MAX_VALUE;
        };
    Thread.sleep(RUN_MS);
    long before = witness.call(() -> frames[0]);
    long garbage = garbage(north, witness);
    long startNs = Host.nowNs();
    Thread.sleep(RUN_MS);
    long count = witness.call(() -> frames[0]) - before;
    System.out.printf(
        "frames of %d bytes: %.0f MB/s, %.1f bytes of garbage a frame%n",
        frameBytes,
        1e3 * count * frameBytes / (double) (Host.nowNs() - startNs),
        (garbage(north, witness) - garbage) / (double) count);
    north.agent = nowNs -> Long.MAX_VALUE;
    north.run(link::close);
  }

  private static void timers(Peer north) throws InterruptedException {
    Samples samples = new Samples(SAMPLES / 20);
    long[] dueNs = {Host.nowNs()};
    north.agent =
        nowNs -> {
          if (nowNs >= dueNs[0]) {
            dueNs[0] = samples.add(nowNs - dueNs[0]) ? nowNs + 200_000 : Long.MAX_VALUE;
          }
          return dueNs[0];
        };
    samples.print("lateness of a 200 us timer");
  }

  private static long garbage(Peer north, Peer witness) throws Exception {
    return north.call(THREADS::getCurrentThreadAllocatedBytes)
        + witness.call(THREADS::getCurrentThreadAllocatedBytes);
  }

  /** Times, of which the first half only warms up. */
  private static final class Samples {
    private final long[] timesNs;
    private final CountDownLatch full = new CountDownLatch(1);
    private int count;

    Samples(int size) {
      timesNs = new long[size];
    }

    /** Returns whether more are wanted. */
    boolean add(long timeNs) {
      timesNs[count++] = timeNs;
      if (count == timesNs.length) {
        full.countDown();
      }
      return count < timesNs.length;
    }

    void print(String what) throws InterruptedException {
      full.await();
      long[] warm = Arrays.stream(timesNs).skip(count / 2).sorted().toArray();
      System.out.printf(
          "%s: p50 %.1f us, p99 %.1f us%n",
          what, warm[warm.length / 2] / 1e3, warm[warm.length * 99 / 100] / 1e3);
    }
  }
}
