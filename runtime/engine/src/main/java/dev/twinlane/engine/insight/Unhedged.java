package dev.twinlane.engine.insight;

import dev.twinlane.api.Side;
import dev.twinlane.engine.orders.LinkedGroup;
import dev.twinlane.engine.orders.UnevenLeg;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Works out what linked groups have left unhedged. It is no part of replay.
 *
 * <p>It goes through the groups in order. Fills that named no group, and a later group's excess,
 * are set against the oldest uneven group first. Shares that no group needs stay with their own.
 * Shares are kept as fractions until the end, so that rounding does not add up.
 */
public final class Unhedged {
  /** Fewer shares than this are an error of floating point. */
  private static final double NOISE = 1e-6;

  private final List<Balance> standing = new ArrayList<>();

  private final Map<Integer, Balance> latestBySymbol = new HashMap<>();

  /** The groups that may have use for shares, oldest first. */
  private final Map<Use, Queue<Balance>> takers = new HashMap<>();

  private record Use(int symbol, boolean bought) {}

  private Unhedged() {}

  /**
   * Returns the legs of the groups in which one has ended short, the oldest first. Of a wide group
   * it returns only those that have.
   */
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
    int legs = group.legs().size();
    double whole = added.wholeGroupsInLoose();
    for (int leg = 0; leg < legs; leg++) {
      LinkedGroup.Leg facts = group.legs().get(leg);
      double loose = (double) facts.loose();
      added.add(leg, loose - offer(facts.symbol(), loose - whole * (double) facts.shares()));
    }
    if (added.hasEnded()) {
      Balance before = latestBySymbol.get(added.symbol(0));
      if (before != null) {
        added.takeOverRemainderOf(before);
      }
      for (int leg = 0; leg < legs; leg++) {
        added.add(leg, -offer(added.symbol(leg), added.excess(leg)));
      }
    }
    standing.add(added);
    for (int leg = 0; leg < legs; leg++) {
      latestBySymbol.put(added.symbol(leg), added);
      takersOf(added.symbol(leg), true).add(added);
      takersOf(added.symbol(leg), false).add(added);
    }
  }

  /** Evens the groups so far out with some shares, and returns how many were of use. */
  private double offer(int symbol, double shares) {
    Queue<Balance> queue = takersOf(symbol, shares > 0);
    double left = shares;
    while (Math.abs(left) > NOISE && !queue.isEmpty()) {
      left -= queue.element().evenOutWith(symbol, left);
      if (Math.abs(left) > NOISE) {
        queue.remove();
      }
    }
    return shares - left;
  }

  private Queue<Balance> takersOf(int symbol, boolean bought) {
    return takers.computeIfAbsent(new Use(symbol, bought), any -> new ArrayDeque<>());
  }

  /** A group, with the fraction of each leg that counts as filled. */
  private static final class Balance {
    /** A leg that is short by under half a share is listed only past this fraction of it. */
    private static final double PART_OF_A_SHARE = 0.01;

    private static final double HALF_A_SHARE = 0.5 + NOISE;

    private static final int MOST_LEGS_LISTED_WHOLE = 8;

    private final LinkedGroup group;
    private final double[] filled;
    private final Map<Integer, List<Integer>> legsBySymbol;
    private final Maximum mostFilled;
    private final Maximum mostReachable;
    private final Maximum leastFilledNegated;

    Balance(LinkedGroup group) {
      this.group = group;
      filled = new double[group.legs().size()];
      legsBySymbol = legs().boxed().collect(Collectors.groupingBy(this::symbol));
      mostFilled = new Maximum(filled.length);
      mostReachable = new Maximum(filled.length);
      leastFilledNegated = new Maximum(filled.length);
      legs().forEach(leg -> setFilled(leg, leg(leg).filled() / quantity(leg)));
    }

    private void setFilled(int leg, double fraction) {
      filled[leg] = fraction;
      mostFilled.set(leg, fraction);
      mostReachable.set(leg, fraction + leg(leg).open() / quantity(leg));
      leastFilledNegated.set(leg, -fraction);
    }

    /** Takes as many of some shares as bring its legs nearer to each other, and returns those. */
    double evenOutWith(int symbol, double shares) {
      double left = shares;
      for (int leg : legsBySymbol.getOrDefault(symbol, List.of())) {
        double offered = left / (double) leg(leg).shares();
        double used =
            offered > 0
                ? Math.min(offered, due(leg) - filled[leg])
                : Math.max(offered, least() - filled[leg]);
        setFilled(leg, filled[leg] + used);
        left -= used * (double) leg(leg).shares();
      }
      return shares - left;
    }

    /**
     * Returns how many whole groups the unassigned shares make up. Those open or close a balanced
     * position, and hedge nothing.
     */
    double wholeGroupsInLoose() {
      DoubleSummaryStatistics fractions =
          group.legs().stream()
              .mapToDouble(leg -> (double) leg.loose() / leg.shares())
              .summaryStatistics();
      return fractions.getMin() > 0 ? fractions.getMin() : Math.min(fractions.getMax(), 0);
    }

    /** What is too little to list is handed on, and is listed once it has added up. */
    void takeOverRemainderOf(Balance older) {
      if (older.legs().allMatch(leg -> legIn(older.symbol(leg)) >= 0)
          && older.hasEnded()
          && !older.isShort()) {
        older.legs().forEach(leg -> add(legIn(older.symbol(leg)), older.excess(leg)));
        double least = older.least();
        older.legs().forEach(leg -> older.setFilled(leg, least));
      }
    }

    void add(int leg, double shares) {
      setFilled(leg, filled[leg] + shares / leg(leg).shares());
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
      boolean matters =
          lack > PART_OF_A_SHARE && legs().anyMatch(other -> lack * quantity(other) > HALF_A_SHARE);
      return matters ? 1 : 0;
    }

    /** A leg that has ended must also match what the others can still get. */
    private double due(int leg) {
      return (leg(leg).open() == 0 ? mostReachable : mostFilled).get();
    }

    private double least() {
      return -leastFilledNegated.get();
    }

    /** Where more was undone than a leg had, whole groups are added, which are even. */
    List<UnevenLeg> describe(IntUnaryOperator symbolIds) {
      double added = Math.max(0, -least());
      return legs()
          .filter(leg -> filled.length <= MOST_LEGS_LISTED_WHOLE || missing(leg) > 0)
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
      return legsBySymbol.getOrDefault(symbol, List.of(-1)).get(0);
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
