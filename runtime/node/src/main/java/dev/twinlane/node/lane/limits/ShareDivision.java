package dev.twinlane.node.lane.limits;

import dev.twinlane.io.Amounts;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Divides the groups' limits on one measure among their members.
 *
 * <p>A member is due what it uses, what its last denied order lacked if that fits, and a part of
 * the rest. Its share moves only once it is well off that, so that a calm group logs nothing. Only
 * {@link #raise} bears on safety: it gives out no more than every group of the member has left
 * uncharged.
 */
final class ShareDivision {
  /** How the spare room is weighted: equally, by use, and among those who were denied. */
  private static final double EQUAL_WEIGHT = 1;

  private static final double USE_WEIGHT = 1;
  private static final double WANT_WEIGHT = 4;

  /**
   * Below this part of a limit, use and want weigh less, so that an ample limit moves no shares.
   */
  private static final double AMPLE = 0.1;

  /**
   * A share is set to hold this much of its spare part, and raised once it holds under the next.
   */
  private static final double AIM = 0.75;

  private static final double LOW = 0.4;

  /** What a member cannot take because of one group goes to others in the next pass. */
  private static final int PASSES = 3;

  private record Bound(GroupBook book, long limit) {}

  /** One group's limit. */
  private static final class Pool {
    final List<Claim> claims = new ArrayList<>();
    long used;

    /** What is due to nobody yet. It is negative if the group is over its limit. */
    long free;

    /** What can be given out now. */
    long uncharged;

    double freePerWeight;
  }

  /** One member's part. */
  private static final class Claim {
    final GroupStake stake;
    final List<Pool> pools = new ArrayList<>(1);
    final long used;
    long lack;
    long spare;
    double weight;

    /** Whether one of its groups is stopped for its loss. A retired strategy is stopped too. */
    boolean unwinds;

    Claim(GroupStake stake, int measure) {
      this.stake = stake;
      used = stake.used(measure);
      lack = Math.max(0, Amounts.of(stake.usage().wanted()).amount(measure, 0) - used);
    }

    long least(ToLongFunction<Pool> amount) {
      long least = Long.MAX_VALUE;
      for (Pool pool : pools) {
        least = Math.min(least, amount.applyAsLong(pool));
      }
      return least;
    }

    long free() {
      return least(pool -> pool.free);
    }

    void take(long amount) {
      pools.forEach(pool -> pool.free -= amount);
    }

    /** Returns its due with a fraction of its spare part, or with all if it has no rival. */
    long due(double fraction) {
      boolean alone = pools.stream().allMatch(pool -> pool.claims.size() == 1);
      return used + lack + (alone ? spare : (long) (fraction * (double) spare));
    }
  }

  private final int measure;
  private final Set<Integer> silent;
  private final List<Pool> pools = new ArrayList<>();
  private final Map<Integer, Claim> byStrategy = new TreeMap<>();
  private final Map<Integer, Amounts.Builder> moves;

  private ShareDivision(int measure, Set<Integer> silent, Map<Integer, Amounts.Builder> moves) {
    this.measure = measure;
    this.moves = moves;
    this.silent = silent;
  }

  /**
   * Returns the shares that should change. It is safe to log any of them without the rest.
   *
   * @param silent the strategies that are long overdue with a release
   * @param mayRaise whether the books have every member that has a share, under the present policy
   * @param chosen the measures to divide
   */
  static List<LimitEntry.Share> of(
      List<GroupBook> books, Set<Integer> silent, boolean mayRaise, IntPredicate chosen) {
    Map<Integer, Amounts.Builder> moves = new TreeMap<>();
    Set<Integer> unwinding =
        books.stream()
            .filter(book -> book.group().lossStop().stopped())
            .flatMap(book -> book.members().stream().map(GroupStake::strategy))
            .collect(Collectors.toSet());
    Map<Integer, List<Bound>> byMeasure = new TreeMap<>();
    for (GroupBook book : books) {
      book.group()
          .bounds()
          .forEach(
              (measure, limit) -> {
                if (chosen.test(measure)) {
                  byMeasure
                      .computeIfAbsent(measure, any -> new ArrayList<>())
                      .add(new Bound(book, limit));
                }
              });
    }
    // One at a time, so that a large firm's claims die young.
    byMeasure.forEach(
        (measure, bounds) -> {
          ShareDivision division = new ShareDivision(measure, silent, moves);
          bounds.forEach(bound -> division.add(bound.book, bound.limit, unwinding));
          division.divide(mayRaise);
        });
    return moves.entrySet().stream()
        .map(move -> new LimitEntry.Share(move.getKey(), move.getValue().build()))
        .toList();
  }

  private void add(GroupBook whole, long limit, Set<Integer> unwinding) {
    GroupBook book =
        new GroupBook(
            whole.group(),
            whole.members().stream().filter(stake -> stake.isBound(measure)).toList());
    Pool pool = new Pool();
    pool.used = book.used(measure);
    pool.free = limit - pool.used;
    pool.uncharged = limit - book.charge(measure);
    pools.add(pool);
    for (GroupStake stake : book.members()) {
      Claim claim = byStrategy.computeIfAbsent(stake.strategy(), any -> new Claim(stake, measure));
      claim.pools.add(pool);
      claim.unwinds = unwinding.contains(stake.strategy());
    }
  }

  private void divide(boolean mayRaise) {
    List<Claim> overdue = new ArrayList<>();
    List<Claim> claims = new ArrayList<>();
    for (Claim claim : byStrategy.values()) {
      // Closing one side of a hedged book raises its net value.
      boolean closes = Measures.isNet(measure) && (claim.unwinds || claim.lack > 0);
      if ((claim.stake.stopped() && !closes) || claim.free() < 0) {
        move(claim, 0);
      } else if (silent.contains(claim.stake.strategy())) {
        overdue.add(claim);
      } else {
        claims.add(claim);
        claim.pools.forEach(pool -> pool.claims.add(claim));
      }
    }
    for (Claim claim : overdue) {
      // Planning with its share would leave the others with room that a busy one cannot get.
      long charge = claim.stake.charge(measure);
      claim.take(charge == GroupStake.UNKNOWN ? 0 : Math.min(claim.free(), charge - claim.used));
    }
    // The smallest lacks come first, and those who lack nothing last.
    claims.sort(Comparator.comparingLong(claim -> claim.lack == 0 ? Long.MAX_VALUE : claim.lack));
    for (Claim claim : claims) {
      claim.lack = claim.lack <= claim.free() ? claim.lack : 0;
      claim.take(claim.lack);
    }
    pools.forEach(ShareDivision::weigh);
    for (int pass = 0; pass < PASSES; pass++) {
      spread(claims);
    }
    for (Claim claim : claims) {
      long share = claim.stake.share(measure);
      if (share > claim.used + claim.lack + claim.spare) {
        move(claim, claim.due(AIM));
      } else if (mayRaise && share < claim.due(LOW)) {
        raise(claim, share);
      }
    }
  }

  private static void weigh(Pool pool) {
    long wanting = pool.claims.stream().filter(claim -> claim.lack > 0).count();
    double needed =
        (double) pool.used + pool.claims.stream().mapToDouble(claim -> claim.lack).sum();
    double pressure = Math.min(1, needed / (AMPLE * Math.max(1, needed + (double) pool.free)));
    for (Claim claim : pool.claims) {
      double weight =
          EQUAL_WEIGHT / pool.claims.size()
              + pressure * USE_WEIGHT * (double) claim.used / (double) Math.max(1, pool.used)
              + (claim.lack > 0 ? pressure * WANT_WEIGHT / (double) wanting : 0);
      // The member of a small group is not to outweigh the others in a large one.
      claim.weight = claim.weight == 0 ? weight : Math.min(claim.weight, weight);
    }
  }

  private void spread(List<Claim> claims) {
    for (Pool pool : pools) {
      double weight =
          pool.claims.stream()
              .filter(claim -> claim.free() > 0)
              .mapToDouble(claim -> claim.weight)
              .sum();
      pool.freePerWeight = weight == 0 ? 0 : (double) pool.free / weight;
    }
    for (Claim claim : claims) {
      // Rounding up leaves nothing in a full group, which the next pass then knows to be so.
      long part =
          claim.least(
              pool -> Math.min(pool.free, (long) Math.ceil(pool.freePerWeight * claim.weight)));
      claim.spare += part;
      claim.take(part);
    }
  }

  private void raise(Claim claim, long share) {
    long uncharged = claim.least(pool -> pool.uncharged);
    if (uncharged < 0) {
      return;
    }
    long charge = claim.stake.charge(measure);
    long next = Math.min(claim.due(AIM), charge + uncharged);
    long needed = claim.used + claim.lack;
    // A smaller step can wait until more has been released.
    if (next >= claim.due(LOW) || (share < needed && next >= needed)) {
      claim.pools.forEach(pool -> pool.uncharged -= Math.max(0, next - charge));
      move(claim, next);
    }
  }

  private void move(Claim claim, long share) {
    if (share != claim.stake.share(measure)) {
      moves
          .computeIfAbsent(claim.stake.strategy(), any -> new Amounts.Builder(0))
          .put(measure, share);
    }
  }
}
