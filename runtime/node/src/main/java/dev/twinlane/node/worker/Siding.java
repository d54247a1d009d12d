package dev.twinlane.node.worker;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where one slow replica replays, with a stream of its own and off the agent's thread. While a job
 * is out, the replica is the job's. An empty siding keeps its link for the next replica.
 */
final class Siding implements StreamInbox.Reader, Job {
  private final Environment environment;
  private final Background thread;
  private final StreamInbox inbox;
  private final Cohort.Owner owner;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private List<ReplicaSlot> slots = List.of();
  private @Nullable Stint stint;
  private boolean busy;
  private long position;
  private long deliveries;
  private long earlierDeliveries;

  Siding(
      Environment environment,
      String logEndpoint,
      int windowBytes,
      Background thread,
      Cohort.Owner owner) {
    this.environment = environment;
    this.thread = thread;
    this.inbox = new StreamInbox(environment, logEndpoint, windowBytes, this);
    this.owner = owner;
  }

  /** Takes a loaded slot that has left its cohort. */
  void admit(ReplicaSlot slot) {
    slots = List.of(slot);
    slot.siding = this;
    stint = new Stint(environment, slot.replica());
    position = stint.replayer().position();
    inbox.subscribe();
  }

  /** Lets its slot go. No job may be out. */
  void clear() {
    slots.forEach(slot -> slot.siding = null);
    slots = List.of();
    stint = null;
    earlierDeliveries = deliveries;
    inbox.subscribe();
  }

  @Override
  public List<ReplicaSlot> slots() {
    return slots;
  }

  /** Returns the position at the end of the last job. */
  @Override
  public long position() {
    return position;
  }

  long deliveries() {
    return deliveries;
  }

  boolean busy() {
    return busy;
  }

  /** Runs a task now, or else as soon as the job is back. */
  void whenStill(Runnable task) {
    if (busy) {
      waiting.add(task);
    } else {
      task.run();
    }
  }

  void redial() {
    inbox.redial();
  }

  /** Hands the replica to the next job, so the agent calls this after all that it does with it. */
  long poll(long nowNs) {
    if (!busy && stint != null && stint.refill(inbox)) {
      slots.get(0).sample();
      busy = true;
      thread.submit(this);
    }
    return inbox.poll(nowNs);
  }

  @Override
  public void run() {
    Objects.requireNonNull(stint).run();
  }

  @Override
  public void done() {
    Stint ended = Objects.requireNonNull(stint);
    busy = false;
    // Not the replayer's, which goes on past a change that stops the replica.
    position = slots.get(0).replica().position();
    deliveries = earlierDeliveries + ended.replayer().deliveries();
    slots.get(0).reach(ended.replayer().timeNs());
    slots.get(0).delayMeter().reached(ended.replayer().timeNs(), environment.nowNs());
    owner.beforeReplay(slots);
    ended.tell(owner);
    owner.onStill(slots.get(0));
    while (!waiting.isEmpty()) {
      waiting.remove().run();
    }
  }

  @Override
  public void onArrived(long logTimeNs) {
    owner.onArrived(logTimeNs);
  }

  @Override
  public void onTrimmed(long logStart) {
    whenStill(
        () -> {
          owner.onTrimmed(slots, logStart);
          inbox.subscribe();
        });
  }
}
