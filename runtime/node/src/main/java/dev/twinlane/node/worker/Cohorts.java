package dev.twinlane.node.worker;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.wire.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides where each loaded replica replays, so that none holds up another. Those that are up to
 * date share the main cohort. One that was just loaded catches up in a second cohort first. One
 * that is slow goes to a siding, until it is quick and has caught up again.
 */
final class Cohorts implements Agent {
  /** Each costs the log node another pass over the log. Further slow replicas wait for one. */
  private static final int MAX_SIDINGS = 16;

  private static final int MAX_THREADS = 4;
  private static final long SAMPLE_EVERY_NS = 20_000_000L;
  private static final long QUICK_FOR_NS = 1_000_000_000L;

  private final Environment environment;
  private final String logEndpoint;
  private final int windowBytes;
  private final Cohort.Owner owner;
  private final Cohort main;
  private final Cohort catchingUp;
  private final List<Siding> sidings = new ArrayList<>();
  private final List<Background> threads = new ArrayList<>();
  private long sampleAtNs;

  Cohorts(Environment environment, String logEndpoint, Settings settings, Cohort.Owner owner) {
    this.environment = environment;
    this.logEndpoint = logEndpoint;
    this.windowBytes = settings.logMemoryBytes() / 32;
    this.owner = owner;
    main = new Cohort(environment, logEndpoint, windowBytes, owner);
    catchingUp = new Cohort(environment, logEndpoint, windowBytes, owner);
  }

  Cohort main() {
    return main;
  }

  long deliveries() {
    return main.deliveries()
        + catchingUp.deliveries()
        + sidings.stream().mapToLong(Siding::deliveries).sum();
  }

  void redial() {
    main.redial();
    catchingUp.redial();
    sidings.forEach(Siding::redial);
  }

  /** Starts to replay a slot that was just loaded. */
  void add(ReplicaSlot slot) {
    catchingUp.regroup(join(catchingUp.slots(), List.of(slot)));
  }

  /** Stops replaying a slot, whose replica must be still. */
  void remove(ReplicaSlot slot) {
    if (slot.siding != null) {
      slot.siding.clear();
    } else {
      Cohort cohort = main.slots().contains(slot) ? main : catchingUp;
      cohort.regroup(cohort.slots().stream().filter(other -> !other.equals(slot)).toList());
    }
  }

  /** Has the next poll set a slot aside that has just turned slow. */
  void onSlow(ReplicaSlot slot) {
    // The caller may be a siding's thread, which must touch nothing here.
    if (slot.siding == null) {
      sampleAtNs = 0;
    }
  }

  @Override
  public long poll(long nowNs) {
    long deadlineNs = Math.min(main.poll(nowNs), catchingUp.poll(nowNs));
    if (!catchingUp.slots().isEmpty() && catchingUp.position() >= main.position()) {
      List<ReplicaSlot> level = catchingUp.slots();
      catchingUp.regroup(List.of());
      joinMain(level);
    }
    if (nowNs >= sampleAtNs) {
      sampleAtNs = nowNs + SAMPLE_EVERY_NS;
      sample(main);
      sample(catchingUp);
    }
    return deadlineNs;
  }

  /** Sets the sidings going. The agent may not touch their replicas again in this round. */
  long pollSidings(long nowNs) {
    long deadlineNs = Long.MAX_VALUE;
    for (int i = 0; i < sidings.size(); i++) {
      Siding siding = sidings.get(i);
      if (!siding.busy() && !siding.slots().isEmpty()) {
        ReplicaSlot slot = siding.slots().get(0);
        slot.slowAtNs = slot.slow() ? nowNs : slot.slowAtNs;
        if (nowNs - slot.slowAtNs >= QUICK_FOR_NS && slot.timeNs >= main.timeNs()) {
          siding.clear();
          joinMain(List.of(slot));
          environment.note(slot.deployment.name() + " is quick again, and replays with the others");
        }
      }
      deadlineNs = Math.min(deadlineNs, siding.poll(nowNs));
    }
    return deadlineNs;
  }

  private void joinMain(List<ReplicaSlot> slots) {
    for (ReplicaSlot slot : slots) {
      slot.serving = true;
      slot.reach(main.timeNs());
    }
    main.regroup(join(main.slots(), slots));
  }

  private void sample(Cohort cohort) {
    List<ReplicaSlot> slots = cohort.slots();
    for (int i = 0; i < slots.size(); i++) {
      ReplicaSlot slot = slots.get(i);
      slot.reach(cohort.timeNs());
      slot.sample();
      Siding siding = slot.slow() ? freeSiding() : null;
      if (siding != null) {
        remove(slot);
        slot.serving = true;
        slot.slowAtNs = environment.nowNs();
        siding.admit(slot);
        environment.note(slot.deployment.name() + " is slow, and replays apart from the others");
      }
    }
  }

  private @Nullable Siding freeSiding() {
    for (int i = 0; i < sidings.size(); i++) {
      if (sidings.get(i).slots().isEmpty()) {
        return sidings.get(i);
      }
    }
    if (sidings.size() == MAX_SIDINGS) {
      return null;
    }
    if (threads.size() < MAX_THREADS) {
      threads.add(environment.background("siding " + threads.size()));
    }
    Background thread = threads.get(sidings.size() % MAX_THREADS);
    Siding siding = new Siding(environment, logEndpoint, windowBytes / 8, thread, owner);
    sidings.add(siding);
    return siding;
  }

  private static List<ReplicaSlot> join(List<ReplicaSlot> some, List<ReplicaSlot> others) {
    return Stream.concat(some.stream(), others.stream()).toList();
  }
}
