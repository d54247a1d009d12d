package dev.twinlane.lab.rig;

import dev.twinlane.evidence.Conditions;
import dev.twinlane.lab.child.Control;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node over all its lives. It is told the state that it should be in, and gets there. */
public final class Machine {
  /** The sum of the faults on one node. */
  public record State(boolean down, boolean paused, Control.Ailments ailments) {
    public static final State HEALTHY = new State(false, false, Control.Ailments.NONE);
  }

  /** Starts one life of the node. */
  interface Launcher {
    Child launch(Consumer<String> onEvent) throws IOException;
  }

  private final String name;
  private final Launcher launcher;
  private final Consumer<String> onLost;
  private final List<Child> lives = new ArrayList<>();
  private final Semaphore heldAtSend = new Semaphore(0);
  private final Semaphore lostOrder = new Semaphore(0);
  private State state = State.HEALTHY;
  private @Nullable Child running;
  private boolean retired;
  private volatile boolean hitFullDisk;

  /** {@code onLost} hears why, if the node ends with no fault to explain it. */
  Machine(String name, Launcher launcher, Consumer<String> onLost) {
    this.name = name;
    this.launcher = launcher;
    this.onLost = onLost;
  }

  public String name() {
    return name;
  }

  /**
   * Kills, starts, pauses or continues the node. Call {@link #awaitGone} before it starts again.
   */
  public synchronized void become(State next) {
    State before = state;
    state = next;
    Child child = running;
    if (child == null) {
      launchIfDue();
    } else if (next.down) {
      running = null;
      child.kill();
    } else {
      if (!next.ailments.equals(before.ailments)) {
        child.send(next.ailments);
      }
      if (next.paused != before.paused) {
        child.setPaused(next.paused);
      }
    }
  }

  /** Waits until the life that was killed has let go of its files and ports. */
  public void awaitGone() {
    List<Child> killed;
    synchronized (this) {
      killed = lives.stream().filter(life -> !life.equals(running)).toList();
    }
    killed.forEach(life -> life.ended().join());
  }

  /** Waits for the node to say anew that it is held at a send. Returns whether it did. */
  public boolean awaitHeldAtSend(long timeoutNs) throws InterruptedException {
    heldAtSend.drainPermits();
    return heldAtSend.tryAcquire(timeoutNs, TimeUnit.NANOSECONDS);
  }

  /** Has this life lose orders from now on, and waits until it has lost one. */
  public void loseOrders(long timeoutNs) throws InterruptedException {
    synchronized (this) {
      if (running == null) {
        return;
      }
      lostOrder.drainPermits();
      running.send(new Control.LoseOrders());
    }
    var unused = lostOrder.tryAcquire(timeoutNs, TimeUnit.NANOSECONDS);
  }

  /** Returns the process's number, or 0 while the node is down. */
  public synchronized long pid() {
    return running == null ? 0 : running.pid();
  }

  /** Brings {@link #usage} up to date, and returns the resident memory. */
  public synchronized long measure() {
    return running == null ? 0 : running.measure();
  }

  /** Returns the CPU time of all its lives and the peak memory of any, as last measured. */
  public synchronized Conditions.Usage usage() {
    return new Conditions.Usage(
        lives.stream().mapToDouble(Child::cpuSeconds).sum(),
        lives.stream().mapToLong(Child::peakBytes).max().orElse(0));
  }

  /** Kills the node for good. */
  synchronized void retire() {
    retired = true;
    become(new State(true, false, state.ailments));
  }

  private void launchIfDue() {
    if (retired || state.down || (hitFullDisk && state.ailments.diskFull())) {
      return;
    }
    try {
      hitFullDisk = false;
      Child child = launcher.launch(this::onEvent);
      running = child;
      lives.add(child);
      child.send(state.ailments);
      if (state.paused) {
        child.setPaused(true);
      }
      var unused = child.ended().thenAccept(how -> onEnded(child, how));
    } catch (IOException e) {
      retired = true;
      onLost.accept(name + " could not be started: " + e.getMessage());
    }
  }

  private void onEvent(String event) {
    if (event.equals(Control.AT_SEND)) {
      heldAtSend.release();
    } else if (event.equals(Control.ORDER_LOST)) {
      lostOrder.release();
    } else if (event.equals(Control.DISK_FULL)) {
      hitFullDisk = true;
    }
  }

  private synchronized void onEnded(Child child, String how) {
    if (child.equals(running)) {
      running = null;
      if (hitFullDisk) {
        launchIfDue();
      } else {
        retired = true;
        onLost.accept(name + " stopped by itself with " + how);
      }
    }
  }
}
