package dev.twinlane.admin.placement;

import dev.twinlane.admin.placement.Layout.Pair;
import dev.twinlane.admin.placement.Layout.Tenant;
import dev.twinlane.io.BadInputException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Makes one plan for a {@link Layout}. It keeps memory and load even, and never gives a worker more
 * state than it has room for. What cannot be done throws {@link BadInputException}.
 */
public final class Planner {
  /** Differences in load among nearly idle threads are noise, and count for little. */
  private static final double LEAST_LOAD_SHARE = 0.1;

  /** A move must leave the strategy in company this much lighter, so that noise moves nothing. */
  private static final double WORTHWHILE = 0.8;

  private final Layout layout;
  private final LoadTally tally;

  /** By worker. A strategy that moves takes room at both ends until it has arrived. */
  private final long[] usedBytes;

  /** One strategy and the worker that it is to go to. */
  public record Move(Tenant tenant, int to) {}

  public Planner(Layout layout) {
    this.layout = layout;
    List<Tenant> tenants = layout.tenants();
    double open = (double) Math.max(1, layout.pairs().stream().filter(p -> !p.retired()).count());
    double load = tenants.stream().mapToDouble(Planner::load).sum();
    double bytes = tenants.stream().mapToDouble(Tenant::bytes).sum();
    tally =
        new LoadTally(
            layout.pairs().size(),
            layout.lanes(),
            Math.max(LEAST_LOAD_SHARE, load / open / layout.lanes()),
            Math.max(1, bytes / open));
    usedBytes = new long[layout.pairs().size() + 1];
    for (Tenant tenant : tenants) {
      count(tenant, tenant.destination(), 1);
      usedBytes[tenant.worker()] += tenant.bytes();
      usedBytes[tenant.movingTo()] += tenant.bytes();
    }
  }

  /** Returns the worker for a new strategy. */
  public int choose(String name, int lane, long bytes) {
    Tenant tenant = newcomer(name, lane, 0, bytes);
    // Deploying needs no worker to be running yet.
    boolean anyRuns = layout.pairs().stream().anyMatch(p -> !p.retired() && p.silent().isEmpty());
    return orRefuse(tenant, best(tenant, 0, anyRuns)).number();
  }

  /** Returns a new strategy, whose load is taken to be the average. */
  public Tenant newcomer(String name, int lane, int worker, long bytes) {
    double load = layout.tenants().stream().mapToDouble(Planner::load).average().orElse(0);
    return new Tenant(-1, name, lane, worker, 0, bytes, load, false);
  }

  /** Requires that a worker is open to strategies, and has room for so much more state. */
  public void checkRoom(int worker, String name, long bytes) {
    Pair pair = layout.pair(worker);
    if (pair.retired()) {
      throw new BadInputException("worker " + worker + " is retired; drain --undo opens it again");
    }
    requireFit(pair, name + " needs " + size(bytes), bytes);
  }

  /** Requires that the workers which hold a strategy have room for it to grow, and counts that. */
  public void grow(Tenant tenant, long bytes) {
    for (int worker : new int[] {tenant.worker(), tenant.movingTo()}) {
      if (worker != 0 && bytes > 0) {
        requireFit(layout.pair(worker), tenant.name() + " needs " + size(bytes) + " more", bytes);
        usedBytes[worker] += bytes;
      }
    }
  }

  /** Requires that a worker's states still fit, now that it holds a strategy's data sets. */
  public void checkData(int worker, String name) {
    if (!fits(layout.pair(worker), 0)) {
      throw new BadInputException(
          "the data sets of "
              + name
              + " leave worker "
              + worker
              + " too little room for its strategies' state");
    }
  }

  private void requireFit(Pair pair, String need, long bytes) {
    if (!fits(pair, bytes)) {
      String free = size(Math.max(0, pair.roomBytes() - usedBytes[pair.number()]));
      throw new BadInputException(
          need + ", and worker " + pair.number() + " has " + free + " free");
    }
  }

  /**
   * Returns moves that empty a worker. Those on their way to it stay where they are, if they may.
   */
  public List<Move> drain(int worker) {
    List<Move> moves = new ArrayList<>();
    Comparator<Tenant> bySize = Comparator.comparingDouble(t -> tally.size(load(t), t.bytes()));
    for (Tenant tenant : layout.on(worker).stream().sorted(bySize.reversed()).toList()) {
      if (tenant.movingTo() == worker && !layout.pair(tenant.worker()).retired()) {
        moves.add(new Move(tenant, tenant.worker()));
      } else if (tenant.destination() == worker) {
        moves.add(make(tenant, orRefuse(tenant, best(tenant, worker, true))));
      }
    }
    return moves;
  }

  /**
   * Returns moves that even out the workers, the most useful first. None moves a strategy twice.
   */
  public List<Move> rebalance() {
    List<Move> moves = new ArrayList<>();
    List<Tenant> free = new ArrayList<>(layout.tenants());
    free.removeIf(t -> t.movingTo() != 0 || !layout.pair(t.worker()).silent().isEmpty());
    long[] stayingBytes = usedBytes.clone();
    while (true) {
      Move chosen = null;
      double mostGain = Double.NEGATIVE_INFINITY;
      for (Tenant tenant : free) {
        Pair from = layout.pair(tenant.worker());
        Pair to = best(tenant, from.number(), true);
        if (to != null) {
          count(tenant, from.number(), -1);
          double costHere = cost(tenant, from);
          count(tenant, from.number(), 1);
          boolean mustLeave = from.retired() || stayingBytes[from.number()] > from.roomBytes();
          double gain = costHere - cost(tenant, to);
          // The small allowance keeps rounding from moving a strategy that is alone.
          if ((mustLeave || cost(tenant, to) + 1e-12 < WORTHWHILE * costHere) && gain > mostGain) {
            chosen = new Move(tenant, to.number());
            mostGain = gain;
          }
        }
      }
      if (chosen == null) {
        return moves;
      }
      free.remove(chosen.tenant());
      stayingBytes[chosen.tenant().worker()] -= chosen.tenant().bytes();
      moves.add(make(chosen.tenant(), layout.pair(chosen.to())));
    }
  }

  /** Returns an amount of memory as an operator reads it. */
  public static String size(long bytes) {
    return bytes < 1L << 30
        ? ((bytes + (1 << 19)) >> 20) + " MB"
        : String.format(Locale.ROOT, "%.1f GB", bytes / (double) (1L << 30));
  }

  private @Nullable Pair best(Tenant tenant, int except, boolean mustRun) {
    Pair best = null;
    for (Pair pair : layout.pairs()) {
      boolean open = !pair.retired() && (!mustRun || pair.silent().isEmpty());
      if (open
          && pair.number() != except
          && fits(pair, tenant.bytes())
          && (best == null || cost(tenant, pair) < cost(tenant, best))) {
        best = pair;
      }
    }
    return best;
  }

  private static Pair orRefuse(Tenant tenant, @Nullable Pair pair) {
    if (pair == null) {
      throw new BadInputException(
          "no worker can take "
              + tenant.name()
              + ": it needs one that is not retired, runs at both sites and has "
              + size(tenant.bytes())
              + " free; see twinlane placement");
    }
    return pair;
  }

  private Move make(Tenant tenant, Pair to) {
    count(tenant, tenant.destination(), -1);
    count(tenant, to.number(), 1);
    usedBytes[to.number()] += tenant.bytes();
    return new Move(tenant, to.number());
  }

  private boolean fits(Pair pair, long bytes) {
    return bytes <= pair.roomBytes() - usedBytes[pair.number()];
  }

  private double cost(Tenant tenant, Pair pair) {
    return tally.cost(pair.number(), tenant.lane(), load(tenant), tenant.bytes());
  }

  private void count(Tenant tenant, int worker, int times) {
    tally.add(worker, tenant.lane(), times * load(tenant), times * tenant.bytes());
  }

  /** A strategy uses one core at most, however many it would need. */
  private static double load(Tenant tenant) {
    return Math.min(1, tenant.load());
  }
}
