package dev.twinlane.node.worker;

import dev.twinlane.engine.Replayer;
import dev.twinlane.engine.Replica;
import dev.twinlane.io.Environment;
import dev.twinlane.node.link.Streaming;
import dev.twinlane.wire.Records;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Replicas that replay one stream together, on the agent's thread. */
final class Cohort implements StreamInbox.Reader {
  private static final int SLICE_RECORDS = 512;
  private static final long SLICE_NS = 500_000L;

  /** The worker that replicas belong to. It is called on the agent's thread. */
  interface Owner extends Replayer.Listener {
    /** The events that follow are those of {@code slots}. */
    void beforeReplay(List<ReplicaSlot> slots);

    /** Records up to a log time have come, though they may wait long to be applied. */
    void onArrived(long logTimeNs);

    /** A record has been applied to every replica. */
    void afterRecord();

    /** A slot's replica is back from another thread. */
    void onStill(ReplicaSlot slot);

    /** The log no longer holds what comes before {@code logStart}. */
    void onTrimmed(List<ReplicaSlot> slots, long logStart);
  }

  private final Environment environment;
  private final StreamInbox inbox;
  private final Owner owner;
  private final RecentPeak stepsNs = new RecentPeak();
  private List<ReplicaSlot> slots = List.of();
  private @Nullable Replayer replayer;
  private long timeNs;
  private long earlierDeliveries;

  Cohort(Environment environment, String logEndpoint, int windowBytes, Owner owner) {
    this.environment = environment;
    this.inbox = new StreamInbox(environment, logEndpoint, windowBytes, this);
    this.owner = owner;
  }

  /** Applies one record of a stream. */
  static void apply(Replayer target, DirectBuffer records, int record) {
    if (Records.tag(records, record) == Streaming.PROGRESS_TAG) {
      target.advanceTo(Records.position(records, record));
    } else {
      target.apply(records, record);
    }
  }

  @Override
  public List<ReplicaSlot> slots() {
    return slots;
  }

  @Override
  public long position() {
    return replayer == null ? 0 : replayer.position();
  }

  /** Returns the log time reached, or 0 if that is not known yet. */
  long timeNs() {
    return replayer == null ? 0 : Math.max(timeNs, replayer.timeNs());
  }

  long deliveries() {
    return earlierDeliveries + (replayer == null ? 0 : replayer.deliveries());
  }

  /** Returns the longest that one record has lately taken, by the clock. */
  long longestStepNs() {
    return stepsNs.get(environment.nowNs());
  }

  /** Changes the members, which must all be loaded, and goes on from the one furthest behind. */
  void regroup(List<ReplicaSlot> members) {
    slots.forEach(slot -> slot.reach(timeNs()));
    earlierDeliveries = deliveries();
    slots = List.copyOf(members);
    timeNs = slots.stream().mapToLong(slot -> slot.timeNs).min().orElse(0);
    List<Replica> replicas = slots.stream().map(ReplicaSlot::replica).toList();
    replayer = replicas.isEmpty() ? null : new Replayer(replicas, owner);
    inbox.subscribe();
  }

  void redial() {
    inbox.redial();
  }

  /** Replays for a moment, so that leases and grants never wait behind a backlog. */
  long poll(long nowNs) {
    if (replayer != null && !inbox.isEmpty()) {
      replay(replayer);
    }
    long deadlineNs = inbox.poll(nowNs);
    return inbox.isEmpty() ? deadlineNs : nowNs;
  }

  private void replay(Replayer target) {
    owner.beforeReplay(slots);
    long nowNs = environment.nowNs();
    long untilNs = nowNs + SLICE_NS;
    for (int i = 0; i < SLICE_RECORDS && !inbox.isEmpty() && nowNs < untilNs; i++) {
      int record = inbox.take();
      long reachedNs = target.timeNs();
      apply(target, inbox.records(), record);
      owner.afterRecord();
      long beganNs = nowNs;
      nowNs = environment.nowNs();
      stepsNs.add(nowNs - beganNs, nowNs);
      for (int s = 0; target.timeNs() != reachedNs && s < slots.size(); s++) {
        slots.get(s).delayMeter().reached(target.timeNs(), nowNs);
      }
    }
  }

  @Override
  public void onArrived(long logTimeNs) {
    owner.onArrived(logTimeNs);
  }

  @Override
  public void onTrimmed(long logStart) {
    owner.onTrimmed(slots, logStart);
    regroup(slots);
  }
}
