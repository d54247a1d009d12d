package dev.twinlane.host;

import dev.twinlane.io.Background;
import dev.twinlane.io.Job;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;

/** Runs an agent's jobs. Handing a job over and back takes no lock and makes no garbage. */
final class BackgroundThread implements Background {
  static final int HANDED_OVER_JOBS = 256;

  private final Host host;
  private final Thread thread;
  private final OneToOneConcurrentArrayQueue<Job> submitted =
      new OneToOneConcurrentArrayQueue<>(HANDED_OVER_JOBS);
  private final OneToOneConcurrentArrayQueue<Job> finished =
      new OneToOneConcurrentArrayQueue<>(HANDED_OVER_JOBS);

  /** Jobs that wait for room in the two queues. This and the count belong to the agent's thread. */
  private final ArrayDeque<Job> waiting = new ArrayDeque<>();

  private int handedOver;

  BackgroundThread(Host host, String name, String coreOwner) {
    this.host = host;
    thread = new Thread(() -> runJobs(coreOwner), name);
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void submit(Job job) {
    waiting.add(job);
    handOver();
  }

  /** Calls {@link Job#done} for the jobs that had finished when this call began. */
  void deliver() {
    for (int count = finished.size(); count > 0 && host.isRunning(); count--) {
      Job job = finished.poll();
      handedOver--;
      handOver();
      job.done();
    }
  }

  /** Waits for the job in hand, once the host has stopped. */
  void join(long timeoutMs) {
    LockSupport.unpark(thread);
    Threads.join(thread, timeoutMs);
  }

  private void handOver() {
    if (handedOver < HANDED_OVER_JOBS && !waiting.isEmpty()) {
      handedOver++;
      submitted.add(waiting.remove());
      LockSupport.unpark(thread);
    }
  }

  private void runJobs(String coreOwner) {
    try {
      OwnCores.moveTo(coreOwner);

      while (host.isRunning()) {
        Job job = submitted.poll();
        if (job == null) {
          LockSupport.park(this);
        } else {
          job.run();
          finished.add(job);
          host.wake();
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      host.fail(e);
    }
  }
}
