package dev.twinlane.host;

import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Turns a file system that hangs into one that fails. Each call runs on another thread, and its
 * caller gives up when the file system has been silent for too long. All further calls then fail at
 * once until that one has returned, so none overtakes it and no threads pile up. A call that was
 * given up may still take effect. Safe for any thread.
 *
 * <p>A file system that is only slow must not fail for good. So each call that returns after it was
 * given up doubles the patience, until calls have been prompt for a while.
 */
public final class Watchdog {
  private static final int BUFFER_BYTES = 256 << 10;

  /** Patience is counted in waits, so that a pause of the whole process uses up only one. */
  private static final long WAIT_MS = 50;

  /** Raised patience lasts for so many times its own length after the last slow call. */
  private static final int SLOW_FOR = 20;

  private final String subject;
  private final long usualWaits;
  private final int growth;
  private volatile Raised raised = new Raised(0, System.nanoTime());
  private final Executor threads = Executors.newCachedThreadPool(Watchdog::thread);
  private final AtomicInteger overdue = new AtomicInteger();
  private final ThreadLocal<ByteBuffer> buffers =
      ThreadLocal.withInitial(() -> Disk.alignedBuffer(BUFFER_BYTES));

  /** Blocking work with no result. */
  public interface Task {
    void run() throws IOException;
  }

  /** Blocking work in many steps, of which only each must end in time. */
  interface Steps<T> {
    T call(Runnable afterStep) throws IOException;
  }

  /** {@code subject} names the file system in failures. */
  public Watchdog(String subject, Duration patience) {
    this(subject, patience, 2);
  }

  private Watchdog(String subject, Duration patience, int growth) {
    this.subject = subject;
    usualWaits = patience.toMillis() / WAIT_MS;
    this.growth = growth;
  }

  /** Makes one whose patience never grows, for callers that have another way than to wait. */
  public static Watchdog strict(String subject, Duration patience) {
    return new Watchdog(subject, patience, 1);
  }

  private long waits() {
    Raised last = raised;
    long lastsNs = TimeUnit.MILLISECONDS.toNanos(SLOW_FOR * last.waits * WAIT_MS);
    return System.nanoTime() - last.atNs < lastsNs ? last.waits : usualWaits;
  }

  private record Raised(long waits, long atNs) {}

  /** Runs blocking work. If it is given up and then returns an open file, that is closed. */
  public <T> T call(Background.Work<T> work) throws IOException {
    return callInSteps(afterStep -> work.call());
  }

  public void run(Task task) throws IOException {
    call(
        () -> {
          task.run();
          return true;
        });
  }

  <T> T callInSteps(Steps<T> work) throws IOException {
    checkAnswers();
    Call<T> call = new Call<>(work);
    threads.execute(call);
    return call.await();
  }

  /** Closes a file, and waits for that only while the file system answers. */
  void close(Closeable file) throws IOException {
    Call<Boolean> call =
        new Call<>(
            afterStep -> {
              file.close();
              return true;
            });
    threads.execute(call);
    if (overdue.get() == 0) {
      call.await();
    }
  }

  /** Lends the caller memory for its calls. One that is given up must not touch the caller's. */
  ByteBuffer buffer() throws IOException {
    checkAnswers();
    return buffers.get().clear();
  }

  private void checkAnswers() throws IOException {
    if (overdue.get() > 0) {
      throw silence();
    }
  }

  private IOException silence() {
    return new IOException(subject + " does not answer");
  }

  private static Thread thread(Runnable work) {
    Thread thread =
        new Thread(
            () -> {
              try {
                OwnCores.leave();
                Affinity.wakeThisThreadGently();
              } catch (ExceptionInInitializerError e) {
                // JNA cannot load while a short command is already exiting.
                if (!(e.getCause() instanceof IllegalStateException)) {
                  throw e;
                }
              }
              work.run();
            },
            "watched calls");
    thread.setDaemon(true);
    return thread;
  }

  private final class Call<T> implements Runnable {
    private final FutureTask<T> task;
    private final long waits = waits();
    private final AtomicLong waited = new AtomicLong();

    /** Set by whichever comes first: the end of the work, or of the caller's patience. */
    private final AtomicBoolean settled = new AtomicBoolean();

    Call(Steps<T> work) {
      task = new FutureTask<>(() -> attempt(work));
    }

    @Override
    public void run() {
      task.run();
    }

    private T attempt(Steps<T> work) throws IOException {
      T result = null;
      try {
        result = work.call(() -> waited.set(0));
        return result;
      } finally {
        if (settled.getAndSet(true)) {
          raised = new Raised(growth * waits, System.nanoTime());
          overdue.decrementAndGet();
          if (result instanceof Closeable unwanted) {
            unwanted.close();
          }
        } else if (waited.get() >= usualWaits) {
          raised = new Raised(waits, System.nanoTime());
        }
      }
    }

    T await() throws IOException {
      while (true) {
        try {
          return task.get(WAIT_MS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          if (waited.incrementAndGet() >= waits && giveUp()) {
            throw silence();
          }
        } catch (InterruptedException e) {
          giveUp();
          Thread.currentThread().interrupt();
          throw new InterruptedIOException("interrupted while waiting for " + subject);
        } catch (ExecutionException e) {
          throw rethrow(e);
        }
      }
    }

    /** Returns false if the work has just ended. */
    private boolean giveUp() {
      overdue.incrementAndGet();
      boolean ended = settled.getAndSet(true);
      if (ended) {
        overdue.decrementAndGet();
      }
      return !ended;
    }
  }

  /** Keeps the failure's class, by which callers tell a missing file from a failing disk. */
  private static IOException rethrow(ExecutionException failure) {
    if (failure.getCause() instanceof IOException own) {
      return own;
    } else if (failure.getCause() instanceof RuntimeException own) {
      throw own;
    } else if (failure.getCause() instanceof Error own) {
      throw own;
    }
    return new IOException(failure);
  }
}
