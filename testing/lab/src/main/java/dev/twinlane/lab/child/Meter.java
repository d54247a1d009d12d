package dev.twinlane.lab.child;

import com.sun.management.OperatingSystemMXBean;
import dev.twinlane.evidence.Disturbance;
import dev.twinlane.host.OwnCores;
import dev.twinlane.host.Spinner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.ManyToOneConcurrentArrayQueue;

/**
 * Writes down how busy each thread of this process was, and what disturbed it. A line has two times
 * of the monotonic clock and then either a disturbance, or a thread and its busy nanoseconds.
 */
public final class Meter {
  /** The system property that names the file. */
  public static final String FILE = "twinlane.meter";

  public static final String SEPARATOR = "\t";

  /** Stands for the compilers, the collector and the threads that did next to nothing. */
  private static final String OTHERS = "others";

  private static final long EVERY_NS = 1_000_000_000;
  private static final long NOTICED_NS = 2_000_000;
  private static final long MOST_READINGS = TimeUnit.DAYS.toNanos(1) / EVERY_NS;

  private record Noted(Disturbance kind, long fromNs, long toNs) {}

  private final Queue<Noted> noted = new ManyToOneConcurrentArrayQueue<>(1024);
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Map<Thread, Long> cpuNs = new WeakHashMap<>();
  private final Map<Thread, Long> spunNs = new WeakHashMap<>();
  private long processNs;

  private Meter() {}

  static Meter start() {
    Meter meter = new Meter();
    Thread thread = new Thread(() -> meter.writeAll(Path.of(System.getProperty(FILE))), "meter");
    thread.setDaemon(true);
    thread.start();
    return meter;
  }

  /** Notes something that has just ended, if it lasted. Any thread may call it. */
  void note(Disturbance kind, long lastedNs, long noticedNs) {
    if (lastedNs > noticedNs) {
      long nowNs = System.nanoTime();
      noted.offer(new Noted(kind, nowNs - lastedNs, nowNs));
    }
  }

  private void writeAll(Path file) {
    OwnCores.leave();
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    try (Writer out =
        Files.newBufferedWriter(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      long fromNs = System.nanoTime();
      for (long i = 0; i < MOST_READINGS; i++) {
        LockSupport.parkNanos(EVERY_NS);
        long toNs = System.nanoTime();
        writeBusy(out, fromNs + SEPARATOR + toNs + SEPARATOR, system.getProcessCpuTime());
        for (Noted one = noted.poll(); one != null; one = noted.poll()) {
          out.append(one.fromNs + SEPARATOR + one.toNs + SEPARATOR + one.kind + "\n");
        }
        out.flush();
        fromNs = toNs;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeBusy(Writer out, String times, long processNowNs) throws IOException {
    long restNs = processNowNs - processNs;
    processNs = processNowNs;
    Thread[] all = new Thread[2 * Thread.activeCount()];
    for (Thread thread : Arrays.copyOf(all, Thread.enumerate(all))) {
      long idleNs = gain(spunNs, thread, Spinner.spunNs(thread));
      long busyNs = gain(cpuNs, thread, threads.getThreadCpuTime(thread.getId())) - idleNs;
      restNs -= idleNs;
      if (busyNs >= NOTICED_NS) {
        restNs -= busyNs;
        out.append(times + thread.getName().replaceAll("\\s", " ") + SEPARATOR + busyNs + "\n");
      }
    }
    out.append(times + OTHERS + SEPARATOR + restNs + "\n");
  }

  private static long gain(Map<Thread, Long> totals, Thread thread, long totalNs) {
    Long beforeNs = totals.put(thread, totalNs);
    return Math.max(0, totalNs - (beforeNs == null ? 0 : beforeNs));
  }
}
