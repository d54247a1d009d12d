package dev.twinlane.lab.child;

import dev.twinlane.evidence.Disturbance;
import dev.twinlane.host.Host;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Names;
import dev.twinlane.wire.Submission;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;

/** Holds a node's current {@link Control.Ailments}, and makes its threads suffer them. */
final class AilingNode implements DiskHabits {
  private static final long SLOW_SYNC_NS = 700_000;
  private static final long LATE_NS = 500_000;
  private static final long RECHECK_NS = 1_000_000;
  private static final long ANNOUNCE_EVERY_NS = 10_000_000;

  private volatile Control.Ailments ailments = (Control.Ailments) Control.next();
  private final Meter meter = Meter.start();
  private volatile boolean losingOrders;
  private volatile boolean lostOrder;

  private AilingNode() {}

  /** Waits for the first ailments, so that they hold from the node's first step. */
  static AilingNode listen() {
    AilingNode ailing = new AilingNode();
    Thread listener =
        new Thread(
            () -> {
              while (true) {
                ailing.obey(Control.next());
              }
            },
            "lab-control");
    listener.setDaemon(true);
    listener.start();
    return ailing;
  }

  private void obey(Control control) {
    if (control instanceof Control.LoseOrders) {
      losingOrders = true;
    } else {
      ailments = (Control.Ailments) control;
    }
  }

  long clockOffsetMs() {
    return ailments.clockOffsetMs();
  }

  boolean isSlow() {
    return ailments.slowPercent() != 100;
  }

  /** Polls an agent, then burns the rest of the time that a slower machine would have taken. */
  long pollSlowly(Agent agent, long nowNs) {
    long percent = ailments.slowPercent();
    if (percent == 100) {
      return agent.poll(nowNs);
    }
    // CPU time, since multiplying the time that the thread spent preempted would freeze it.
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startCpuNs = threads.getCurrentThreadCpuTime();
    long nextNs = agent.poll(nowNs);
    double extraNs = (threads.getCurrentThreadCpuTime() - startCpuNs) * (percent / 100.0 - 1);
    long startNs = System.nanoTime();
    while (System.nanoTime() - startNs < extraNs && ailments.slowPercent() == percent) {
      Thread.onSpinWait();
    }
    return nextNs;
  }

  /** Returns an agent of the lab's that notes when it ends a poll well after that was due. */
  Agent watched(Agent agent) {
    long[] dueNs = {Long.MAX_VALUE};
    return nowNs -> {
      long nextNs = agent.poll(nowNs);
      long endNs = Host.nowNs();
      meter.note(Disturbance.LAB, endNs - Math.min(nowNs, dueNs[0]), LATE_NS);
      dueNs[0] = Math.max(nextNs, endNs);
      return nextNs;
    };
  }

  /** Returns whether an order that is being sent never arrives. */
  boolean losesOrder(DirectBuffer buffer, int offset, int length) {
    if (!losingOrders) {
      return false;
    }
    Submission submission = new Submission();
    submission.read(buffer, offset, length);
    boolean loses = submission.order.strategy % 2 == 1;
    if (loses && !lostOrder) {
      lostOrder = true;
      Control.event(Control.ORDER_LOST);
    }
    return loses;
  }

  /** Waits here for the lab to pause and continue the process, if it wants to. */
  boolean heldAtSend() {
    if (!ailments.trapSend()) {
      return false;
    }
    long announceAtNs = System.nanoTime();
    while (ailments.trapSend()) {
      // Said again and again, since a second fault may find the thread still held by the first.
      if (System.nanoTime() >= announceAtNs) {
        Control.event(Control.AT_SEND);
        announceAtNs = System.nanoTime() + ANNOUNCE_EVERY_NS;
      }
      LockSupport.parkNanos(RECHECK_NS);
    }
    return true;
  }

  @Override
  public boolean admitsSync() {
    waitOutStall();
    long startNs = System.nanoTime();
    for (long leftNs = ailments.addedToSyncNs(); leftNs > 0; ) {
      LockSupport.parkNanos(Math.min(leftNs, RECHECK_NS));
      leftNs = startNs + ailments.addedToSyncNs() - System.nanoTime();
    }
    return true;
  }

  @Override
  public void afterSync(long tookNs) {
    String thread = Thread.currentThread().getName();
    if (tookNs > SLOW_SYNC_NS
        && thread.endsWith("writer")
        && Names.isLogNode(Names.nodeOf(thread))) {
      meter.note(Disturbance.SYNC, tookNs, SLOW_SYNC_NS);
    }
  }

  private void waitOutStall() {
    while (ailments.diskStalled()) {
      LockSupport.parkNanos(RECHECK_NS);
    }
  }

  /** Fails even an overwrite on a full disk, as a copy-on-write file system does. */
  @Override
  public void beforeWrite() throws IOException {
    waitOutStall();
    if (ailments.diskFull()) {
      Control.event(Control.DISK_FULL);
      throw new IOException("No space left on device");
    }
  }
}
