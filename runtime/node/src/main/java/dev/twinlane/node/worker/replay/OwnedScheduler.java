package dev.twinlane.node.worker.replay;

import dev.twinlane.io.Background;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives each task a thread of its own group, so that its state stays in one core's cache. The first
 * thread is the agent's. Tasks move when a thread has too much to do, or the agent's has room.
 */
final class OwnedScheduler implements Scheduler {
  private static final long BALANCE_EVERY_NS = 20_000_000;
  private static final double BUSY_SHARE = 0.3;
  private static final double QUIET_SHARE = 0.15;
  private static final long OWN_BATCH_NS = 30_000;
  private static final long OWN_SHARE_NS = 150_000;
  private static final long OTHER_BATCH_NS = 100_000;

  private final Replay replay;
  private final List<Home> homes = new ArrayList<>();
  private final Map<ReplayTask, Tenancy> tenancies = new IdentityHashMap<>();
  private final ArrayDeque<TurnBatch> spare = new ArrayDeque<>();
  private long balancedNs;

  private static final class Home {
    final @Nullable Background thread;
    final ArrayDeque<ReplayTask> waiting = new ArrayDeque<>();
    double share;

    Home(@Nullable Background thread) {
      this.thread = thread;
    }
  }

  private static final class Tenancy {
    Home home;
    long workNs;
    double share;

    Tenancy(Home home) {
      this.home = home;
    }
  }

  OwnedScheduler(Replay replay) {
    this.replay = replay;
    homes.add(new Home(null));
    for (int i = 0; i < Math.min(7, Math.max(2, Runtime.getRuntime().availableProcessors() - 1)); i++) {
      homes.add(new Home(replay.environment.background("replay " + i)));
    }
  }

  @Override
  public void add(ReplayTask task) {
    Tenancy tenancy = tenancies.computeIfAbsent(task, any -> new Tenancy(homes.get(0)));
    if (tenancy.home.thread == null && task.cost.hasLongCallbacks()) {
      tenancy.home = quietest();
    }
    tenancy.home.waiting.add(task);
  }

  @Override
  public boolean poll(boolean streamsWait) {
    if (replay.nowNs - balancedNs >= BALANCE_EVERY_NS) {
      balance();
    }
    for (int i = 1; i < homes.size(); i++) {
      Home home = homes.get(i);
      while (home.thread != null && !home.waiting.isEmpty()) {
        home.thread.submit(fill(home, OTHER_BATCH_NS).lasting(TurnBatch.LONGEST_NS));
      }
    }
    Home own = homes.get(0);
    for (long ownNs = 0; ownNs < OWN_SHARE_NS && !own.waiting.isEmpty(); ) {
      TurnBatch batch = fill(own, OWN_BATCH_NS).lasting(OTHER_BATCH_NS);
      ownNs += Math.max(batch.predictedNs(), OWN_BATCH_NS / 4);
      batch.run();
      batch.done();
    }
    for (int i = 0; i < homes.size(); i++) {
      if (!homes.get(i).waiting.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private TurnBatch fill(Home home, long mostNs) {
    TurnBatch batch = spare.isEmpty() ? new TurnBatch(replay, spare::push) : spare.pop();
    while (batch.predictedNs() < mostNs && !home.waiting.isEmpty()) {
      ReplayTask task = home.waiting.remove();
      Tenancy tenancy = tenancies.get(task);
      if (task.isWaiting() && tenancy != null) {
        tenancy.workNs += Math.min(task.predictedNs(), home.thread == null ? OTHER_BATCH_NS : TurnBatch.LONGEST_NS);
        batch.add(task);
      }
    }
    return batch;
  }

  private void balance() {
    double spanNs = (double) (replay.nowNs - balancedNs);
    balancedNs = replay.nowNs;
    tenancies.keySet().removeIf(task -> task.group == null);
    homes.forEach(home -> home.share = 0);
    List<Tenancy> all = new ArrayList<>(tenancies.values());
    for (Tenancy one : all) {
      one.share = (one.share + (double) one.workNs / spanNs) / 2;
      one.workNs = 0;
      one.home.share += one.share;
    }
    all.sort(Comparator.comparingDouble(one -> -one.share));
    for (Tenancy one : all) {
      Home own = homes.get(0);
      Home to = one.home;
      if (one.home.share > BUSY_SHARE) {
        to = homes.stream().skip(1).filter(h -> h.share + one.share <= BUSY_SHARE).findFirst().orElse(quietest());
        to = one.home.thread == null || to.share + one.share < 0.9 * one.home.share ? to : one.home;
      } else if (own.share + one.share < QUIET_SHARE) {
        to = own;
      }
      one.home.share -= one.share;
      to.share += one.share;
      one.home = to;
    }
  }

  private Home quietest() {
    return homes.stream().skip(1).min(Comparator.comparingDouble(home -> home.share)).orElseThrow();
  }
}
