package dev.twinlane.engine.insight;

import dev.twinlane.api.Side;
import dev.twinlane.engine.orders.LinkedGroup;
import dev.twinlane.engine.orders.UnevenLeg;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Works out what linked groups have left unhedged. It is no part of replay.
 *
 * <p>It goes through the groups in order. Fills that named no group even the oldest out first, and
 * so does what a later group has in excess. What is of no use stays with its own group. Shares are
 * fractions until the end, so no rounding adds up.
 */
public final class Unhedged {
  private final List<Balance> standing = new ArrayList<>();

  private Unhedged() {}

  /** Returns all legs of the groups in which one has ended short, the oldest first. */
  public static List<UnevenLeg> among(List<LinkedGroup> groups, IntUnaryOperator symbolIds) {
    Unhedged book = new Unhedged();
    groups.forEach(book::add);
    return book.standing.stream()
        .filter(Balance::isShort)
        .flatMap(balance -> balance.describe(symbolIds).stream())
        .toList();
  }

  private void add(LinkedGroup group) {
    Balance added = new Balance(group);
    Map<Integer, Double> loose = new HashMap<>();
    group.legs().forEach(leg -> loose.merge(leg.symbol(), (double) leg.loose(), Double::sum));
    standing.forEach(older -> older.evenOutWith(loose));
    loose.forEach((symbol, left) -> added.add(added.legIn(symbol), left));
    if (added.hasEnded()) {
      // What is too little to list is handed on, and is listed once it has added up.
      standing.removeIf(added::takesOver);
      for (int leg = 0; leg < group.legs().size(); leg++) {
        double offered = added.excess(leg);
        Map<Integer, Double> excess = new HashMap<>(Map.of(added.symbol(leg), offered));
        standing.forEach(older -> older.evenOutWith(excess));
        added.add(leg, excess.getOrDefault(added.symbol(leg), 0.0) - offered);
      }
    }
    standing.add(added);
  }

  /** A group, with the fraction of each leg that counts as filled. */
  private static final class Balance {
    /** A leg that is short by under half a share is listed only past this fraction of it. */
    private static final double PART_OF_A_SHARE = 0.01;

    private static final double HALF_A_SHARE = 0.5 + 1e-6;

    private final LinkedGroup group;
    private final double[] filled;

    Balance(LinkedGroup group) {
      this.group = group;
      filled = legs().mapToDouble(leg -> leg(leg).filled() / quantity(leg)).toArray();
    }

    /** Takes from some shares, by symbol, what brings its legs nearer to each other. */
    void evenOutWith(Map<Integer, Double> shares) {
      double whole = wholeGroupsIn(shares);
      for (int leg = 0; leg < filled.length; leg++) {
        double offered = fractionIn(shares, leg) - whole;
        if (offered != 0) {
          double used =
              offered > 0
                  ? Math.min(offered, Math.max(0, due(leg) - filled[leg]))
                  : Math.max(offered, least() - filled[leg]);
          filled[leg] += used;
          shares.merge(symbol(leg), -used * leg(leg).shares(), Double::sum);
        }
      }
    }

    /** Shares that trade all legs in their ratio open or close a sound position, and hedge none. */
    private double wholeGroupsIn(Map<Integer, Double> shares) {
      double low = Double.MAX_VALUE;
      double high = -Double.MAX_VALUE;
      for (int leg = 0; leg < filled.length; leg++) {
        double fraction = legIn(symbol(leg)) == leg ? fractionIn(shares, leg) : 0;
        low = Math.min(low, fraction);
        high = Math.max(high, fraction);
      }
      return low > 0 ? low : Math.min(high, 0);
    }

    private double fractionIn(Map<Integer, Double> shares, int leg) {
      return shares.getOrDefault(symbol(leg), 0.0) / leg(leg).shares();
    }

    boolean takesOver(Balance older) {
      boolean takes =
          older.legs().allMatch(leg -> legIn(older.symbol(leg)) >= 0)
              && older.hasEnded()
              && !older.isShort();
      if (takes) {
        older.legs().forEach(leg -> add(legIn(older.symbol(leg)), older.excess(leg)));
      }
      return takes;
    }

    void add(int leg, double shares) {
      filled[leg] += shares / leg(leg).shares();
    }

    /** Returns the shares that a leg has beyond the one that is furthest behind. */
    double excess(int leg) {
      return (filled[leg] - least()) * leg(leg).shares();
    }

    boolean hasEnded() {
      return group.legs().stream().allMatch(leg -> leg.open() == 0);
    }

    boolean isShort() {
      return legs().anyMatch(leg -> missing(leg) > 0);
    }

    /** A leg that is still open misses nothing yet. */
    private long missing(int leg) {
      double lack = leg(leg).open() > 0 ? 0 : due(leg) - filled[leg];
      if (lack * quantity(leg) > HALF_A_SHARE) {
        return Math.round(lack * quantity(leg));
      }
      // Half a share of a small leg, such as one future, can stand for many of another.
      boolean matters = legs().anyMatch(other -> lack * quantity(other) > HALF_A_SHARE);
      return matters && lack > PART_OF_A_SHARE ? 1 : 0;
    }

    /** A leg that has ended must also match what the others can still get. */
    private double due(int leg) {
      boolean ended = leg(leg).open() == 0;
      return legs()
          .mapToDouble(other -> filled[other] + (ended ? leg(other).open() / quantity(other) : 0))
          .max()
          .orElseThrow();
    }

    private double least() {
      return legs().mapToDouble(leg -> filled[leg]).min().orElseThrow();
    }

    /** Where more was undone than a leg had, whole groups are added, which are even. */
    List<UnevenLeg> describe(IntUnaryOperator symbolIds) {
      double added = Math.max(0, -least());
      return legs()
          .mapToObj(
              leg ->
                  new UnevenLeg(
                      leg(0).orderId(),
                      leg(leg).orderId(),
                      symbolIds.applyAsInt(symbol(leg)),
                      leg(leg).shares() > 0 ? Side.BUY : Side.SELL,
                      Math.abs(leg(leg).shares()),
                      Math.round((filled[leg] + added) * quantity(leg)),
                      leg(leg).open(),
                      missing(leg),
                      group.createdNs()))
          .toList();
    }

    /** Returns its first leg in a symbol, or -1. */
    int legIn(int symbol) {
      for (int leg = 0; leg < filled.length; leg++) {
        if (symbol(leg) == symbol) {
          return leg;
        }
      }
      return -1;
    }

    int symbol(int leg) {
      return leg(leg).symbol();
    }

    private double quantity(int leg) {
      return (double) Math.abs(leg(leg).shares());
    }

    private LinkedGroup.Leg leg(int leg) {
      return group.legs().get(leg);
    }

    private IntStream legs() {
      return IntStream.range(0, group.legs().size());
    }
  }
}
