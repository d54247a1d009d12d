package dev.twinlane.engine.orders;

import dev.twinlane.api.Side;
import dev.twinlane.engine.Region;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.wire.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.agrona.collections.LongArrayList;

/**
 * The legs of linked orders, from when they are saved until their group has ended even: with the
 * same fraction of each leg filled. Later fills of other orders even a group out, the oldest first,
 * either by making up a leg that fell short or by undoing one that went ahead. So does what another
 * group has filled in excess when it ends. Each of these steps rounds to whole shares, so the
 * positions have the last word on whether a book is flat.
 */
public final class LinkedGroups {
  /** Room for legs that have ended, beyond that for as many as can be open. */
  private static final int SPARE_LEGS = 32;

  /** The fraction of a leg that rounding to whole shares may hide. */
  private static final double ROUNDING = 0.01;

  private static final int GROUP = 1;
  private static final int SYMBOL = 2;

  /** Negative for a sale. */
  private static final int SHARES = 3;

  private static final int FILLED = 4;
  private static final int LEAVES = 5;
  private static final int CREATED_NS = 6;
  private static final int WIDTH = 7;

  private final SortedRows rows;
  private final Positions positions;
  private final int symbols;
  private final ReplicaFields fields;

  /** The groups in which a whole share has just taken a small leg past the others. */
  private final LongArrayList overshot = new LongArrayList();

  public LinkedGroups(Region words, Positions positions, int symbols, ReplicaFields fields) {
    this.rows = new SortedRows(words, WIDTH);
    this.positions = positions;
    this.symbols = symbols;
    this.fields = fields;
  }

  public static long words(int openOrders) {
    return SortedRows.words(openOrders + SPARE_LEGS, WIDTH);
  }

  void add(Order leg, long groupId, int symbol, long nowNs) {
    if (!fields.followsRevisedRules()) {
      return;
    }
    if (rows.isFull()) {
      remove(0);
      fields.set(ReplicaFields.Field.GROUPS_FORGOTTEN, forgotten() + 1);
    }
    int row = rows.append(leg.id);
    rows.set(row, GROUP, groupId);
    rows.set(row, SYMBOL, symbol);
    rows.set(row, SHARES, leg.side.sign() * leg.quantity);
    rows.set(row, FILLED, 0);
    rows.set(row, LEAVES, leg.quantity);
    rows.set(row, CREATED_NS, nowNs);
  }

  /** Notes a fill of any order. {@link #onLeaves} follows. */
  void onFill(long orderId, int symbol, Side side, long quantity) {
    int own = rows.find(orderId);
    if (own >= 0) {
      rows.set(own, FILLED, rows.get(own, FILLED) + quantity);
      return;
    }
    long unused = offer(symbol, side, quantity, 0);
    shareOvershoot();
    dropFlat();
  }

  /**
   * Drops the ended groups whose symbols are held in their ratio. If the strategy holds another
   * symbol too, a naked leg may only seem to be covered by shares that hedge that one. Then a group
   * must also be no more uneven than rounding leaves one.
   */
  private void dropFlat() {
    int heldSymbols = -1;
    for (int first = 0; first < rows.size() && fields.followsRules(2); ) {
      boolean flat = hasEnded(first) && isHeldInRatio(first);
      if (flat && !isWithinRounding(first)) {
        heldSymbols = heldSymbols < 0 ? countHeldSymbols() : heldSymbols;
        flat = heldSymbols == countHeldLegs(first);
      }
      if (!flat) {
        first = endOfGroup(first);
      } else if (hasFillsOfAnOpenGroup(first)) {
        return; // That group's end brings the next look.
      } else {
        remove(first);
      }
    }
  }

  /** Returns whether each leg's position is within half a share of what the smallest asks for. */
  private boolean isHeldInRatio(int first) {
    int end = endOfGroup(first);
    int smallest = first;
    for (int row = first; row < end; row++) {
      smallest = quantity(row) < quantity(smallest) ? row : smallest;
    }
    for (int row = first; row < end; row++) {
      double due =
          (double) held(smallest)
              * (double) rows.get(row, SHARES)
              / (double) rows.get(smallest, SHARES);
      // Legs in one symbol have no position each.
      if (Math.abs((double) held(row) - due) > 0.5 || legIn(first, rows.get(row, SYMBOL)) != row) {
        return false;
      }
    }
    return true;
  }

  private boolean isWithinRounding(int first) {
    double most = mostFilled(first);
    boolean underAShare = true;
    for (int row = first, end = endOfGroup(first); row < end; row++) {
      underAShare &= (most - leastFilled(first)) * (double) quantity(row) < 1 - ROUNDING;
    }
    return underAShare || most - leastFilled(first) <= ROUNDING;
  }

  /** Such fills are in the positions, and their own hedge may yet come. */
  private boolean hasFillsOfAnOpenGroup(int first) {
    for (int row = 0; row < rows.size(); row++) {
      if (rows.get(row, FILLED) != 0
          && legIn(first, rows.get(row, SYMBOL)) >= 0
          && !hasEnded(firstOfGroup(row))) {
        return true;
      }
    }
    return false;
  }

  /** Returns a group's first leg in a symbol, or -1. */
  private int legIn(int first, long symbol) {
    for (int row = first, end = endOfGroup(first); row < end; row++) {
      if (rows.get(row, SYMBOL) == symbol) {
        return row;
      }
    }
    return -1;
  }

  private int countHeldSymbols() {
    int count = 0;
    for (int symbol = 0; symbol < symbols; symbol++) {
      count += positions.held(symbol) == 0 ? 0 : 1;
    }
    return count;
  }

  private int countHeldLegs(int first) {
    int count = 0;
    for (int row = first, end = endOfGroup(first); row < end; row++) {
      count += held(row) == 0 ? 0 : 1;
    }
    return count;
  }

  private long held(int row) {
    return positions.held((int) rows.get(row, SYMBOL));
  }

  /**
   * One unit of a small leg can hedge several groups. So the others make up what it leaves open.
   */
  private void shareOvershoot() {
    for (int i = 0, count = overshot.size(); i < count; i++) {
      long group = overshot.getLong(i);
      if (rows.find(group) >= 0 && hasEnded(rows.find(group))) {
        net(group);
        draw(group);
        boolean unused = removeIfEven(rows.find(group));
      }
    }
    overshot.clear();
  }

  /** Evens groups out with some shares, all but one group, and returns how many were of use. */
  private long offer(long symbol, Side side, long shares, long exceptGroup) {
    long left = shares;
    for (int row = 0; row < rows.size() && left > 0; row++) {
      if (rows.get(row, SYMBOL) == symbol && rows.get(row, GROUP) != exceptGroup) {
        int first = firstOfGroup(row);
        long used = evenOut(row, first, side, left);
        if (used > 0 && fields.followsRules(2)) {
          // Rounding may have left a part of a share, which takes a whole one.
          used += evenOut(row, first, side, left - used);
          noteOvershoot(row, side == side(row));
        }
        left -= used;
        row = removeIfEven(first) ? first - 1 : row;
      }
    }
    return shares - left;
  }

  private void noteOvershoot(int row, boolean added) {
    double own = fraction(row, rows.get(row, FILLED));
    int first = firstOfGroup(row);
    if (added ? own > leastFilled(first) + ROUNDING : own < mostFilled(first) - ROUNDING) {
      overshot.addLong(rows.get(row, GROUP));
    }
  }

  /** Makes up an ended group's short legs from what the other groups can spare. */
  private void draw(long group) {
    int first = rows.find(group);
    double most = mostFilled(first);
    for (long leg = group, end = group + endOfGroup(first) - first; leg < end; leg++) {
      int row = rows.find(leg);
      long wanted = sharesAt(row, most);
      wanted -= fraction(row, wanted) > most + ROUNDING ? 1 : 0;
      long lacking = wanted - rows.get(row, FILLED);
      addFilled(leg, offer(rows.get(row, SYMBOL), side(row).opposite(), lacking, group));
    }
  }

  private void addFilled(long leg, long shares) {
    if (shares != 0) {
      int row = rows.find(leg);
      rows.set(row, FILLED, rows.get(row, FILLED) + shares);
    }
  }

  /** Sets what an ended group has filled in excess against the other groups. */
  private void net(long group) {
    int first = rows.find(group);
    double least = leastFilled(first);
    for (long leg = group, end = group + endOfGroup(first) - first; leg < end; leg++) {
      int row = rows.find(leg);
      long kept = sharesAt(row, least);
      kept += fraction(row, kept) < least - ROUNDING ? 1 : 0;
      if (fraction(row, kept) > least + ROUNDING) {
        overshot.addLong(group);
      }
      long excess = rows.get(row, FILLED) - kept;
      addFilled(leg, -offer(rows.get(row, SYMBOL), side(row), excess, group));
    }
  }

  /** Notes how much of any order is still open. */
  void onLeaves(long orderId, long leaves) {
    int row = rows.find(orderId);
    if (row >= 0) {
      rows.set(row, LEAVES, leaves);
      long group = rows.get(row, GROUP);
      boolean ended = leaves == 0 && fields.followsRules(2) && hasEnded(firstOfGroup(row));
      if (ended) {
        net(group);
      }
      boolean unused = leaves == 0 && removeIfEven(rows.find(group));
      shareOvershoot();
      if (ended) {
        dropFlat();
      }
    }
  }

  /** Drops the groups that have nothing open, since an operator has said what is held. */
  public void forgetEnded() {
    for (int first = 0; first < rows.size(); ) {
      if (hasEnded(first)) {
        remove(first);
      } else {
        first = endOfGroup(first);
      }
    }
    fields.set(ReplicaFields.Field.GROUPS_FORGOTTEN, 0);
  }

  /** Returns how many groups were dropped for lack of room, and may have been uneven. */
  long forgotten() {
    return fields.get(ReplicaFields.Field.GROUPS_FORGOTTEN);
  }

  /** Returns all legs of the groups in which one has ended short, the oldest first. */
  List<UnevenLeg> uneven(IntUnaryOperator symbolIds) {
    List<UnevenLeg> legs = new ArrayList<>();
    for (int first = 0; first < rows.size(); first = endOfGroup(first)) {
      double most = mostReach(first);
      if (hasShortLeg(first, most)) {
        for (int row = first, end = endOfGroup(first); row < end; row++) {
          legs.add(
              new UnevenLeg(
                  rows.get(row, GROUP),
                  rows.get(row, SortedRows.ID),
                  symbolIds.applyAsInt((int) rows.get(row, SYMBOL)),
                  side(row),
                  quantity(row),
                  rows.get(row, FILLED),
                  rows.get(row, LEAVES),
                  missing(row, most),
                  rows.get(row, CREATED_NS)));
        }
      }
    }
    return legs;
  }

  /** Returns how many of {@code shares} the leg has use for. */
  private long evenOut(int row, int first, Side side, long shares) {
    boolean adds = side == side(row);
    long used = Math.max(0, Math.min(shares, adds ? behind(row, first) : ahead(row, first)));
    if (used > 0) {
      rows.set(row, FILLED, rows.get(row, FILLED) + (adds ? used : -used));
    }
    return used;
  }

  /**
   * Version 1 of the rules takes an open leg for one that will fill, here and in {@link #ahead}.
   */
  private long behind(int row, int first) {
    return fields.followsRules(2) && rows.get(row, LEAVES) > 0
        ? sharesAt(row, mostFilled(first)) - rows.get(row, FILLED)
        : missing(row, mostReach(first));
  }

  private long ahead(int row, int first) {
    long filled = rows.get(row, FILLED);
    if (!fields.followsRules(2)) {
      return filled - sharesAt(row, leastReach(first));
    }
    double least = leastFilled(first);
    long shares = filled - sharesAt(row, least);
    boolean part = fraction(row, filled) > least + ROUNDING && hasShortLeg(first, mostReach(first));
    return shares > 0 ? shares : part ? 1 : 0;
  }

  private boolean removeIfEven(int first) {
    boolean even = hasEnded(first) && !hasShortLeg(first, mostReach(first));
    if (even) {
      remove(first);
    }
    return even;
  }

  private boolean hasEnded(int first) {
    boolean ended = true;
    for (int row = first, end = endOfGroup(first); row < end; row++) {
      ended &= rows.get(row, LEAVES) == 0;
    }
    return ended;
  }

  private boolean hasShortLeg(int first, double most) {
    boolean found = false;
    for (int row = first, end = endOfGroup(first); row < end; row++) {
      found |= missing(row, most) > 0;
    }
    return found;
  }

  /** A leg that is still open misses nothing yet. */
  private long missing(int row, double most) {
    if (rows.get(row, LEAVES) > 0) {
      return 0;
    }
    long shares = sharesAt(row, most) - rows.get(row, FILLED);
    return shares > 0 ? shares : fields.followsRules(2) && lacksPartOfAShare(row, most) ? 1 : 0;
  }

  /** Half a share of a small leg, such as one future, can stand for many of another. */
  private boolean lacksPartOfAShare(int row, double most) {
    double own = fraction(row, rows.get(row, FILLED));
    boolean found = false;
    int first = firstOfGroup(row);
    for (int leg = first, end = endOfGroup(first); leg < end && most > own + ROUNDING; leg++) {
      found |= sharesAt(leg, reach(leg)) > sharesAt(leg, own);
    }
    return found;
  }

  private double mostReach(int first) {
    double most = 0;
    for (int row = first, end = endOfGroup(first); row < end; row++) {
      most = Math.max(most, reach(row));
    }
    return most;
  }

  private double leastReach(int first) {
    double least = 1;
    for (int row = first, end = endOfGroup(first); row < end; row++) {
      least = Math.min(least, reach(row));
    }
    return least;
  }

  private double mostFilled(int first) {
    double most = 0;
    for (int row = first, end = endOfGroup(first); row < end; row++) {
      most = Math.max(most, fraction(row, rows.get(row, FILLED)));
    }
    return most;
  }

  private double leastFilled(int first) {
    double least = Double.MAX_VALUE;
    for (int row = first, end = endOfGroup(first); row < end; row++) {
      least = Math.min(least, fraction(row, rows.get(row, FILLED)));
    }
    return least;
  }

  /**
   * Returns the fraction of a leg that has filled or still can. It passes 1 if a leg that was made
   * up then filled too.
   */
  private double reach(int row) {
    double whole = fields.followsRules(2) ? Math.max(1, fraction(row, rows.get(row, FILLED))) : 1;
    return Math.min(whole, fraction(row, rows.get(row, FILLED) + rows.get(row, LEAVES)));
  }

  private double fraction(int row, long shares) {
    return (double) shares / (double) quantity(row);
  }

  private long sharesAt(int row, double fraction) {
    return Math.round(fraction * (double) quantity(row));
  }

  private long quantity(int row) {
    return Math.abs(rows.get(row, SHARES));
  }

  private Side side(int row) {
    return rows.get(row, SHARES) > 0 ? Side.BUY : Side.SELL;
  }

  /** A group's legs have consecutive IDs, and leave the table together. */
  private int firstOfGroup(int row) {
    return row - (int) (rows.get(row, SortedRows.ID) - rows.get(row, GROUP));
  }

  private int endOfGroup(int first) {
    int end = first + 1;
    while (end < rows.size() && rows.get(end, GROUP) == rows.get(first, GROUP)) {
      end++;
    }
    return end;
  }

  private void remove(int first) {
    for (int left = endOfGroup(first) - first; left > 0; left--) {
      rows.remove(first);
    }
  }
}
