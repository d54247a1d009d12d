package dev.twinlane.engine.former;

import static dev.twinlane.engine.former.LinkedLegs.CARRIER;
import static dev.twinlane.engine.former.LinkedLegs.CREATED_NS;
import static dev.twinlane.engine.former.LinkedLegs.FILLED;
import static dev.twinlane.engine.former.LinkedLegs.GROUP;
import static dev.twinlane.engine.former.LinkedLegs.LEAVES;
import static dev.twinlane.engine.former.LinkedLegs.ROUNDING;
import static dev.twinlane.engine.former.LinkedLegs.SHARES;
import static dev.twinlane.engine.former.LinkedLegs.SYMBOL;

import dev.twinlane.api.Side;
import dev.twinlane.engine.Region;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.Rule;
import dev.twinlane.engine.orders.Groups;
import dev.twinlane.engine.orders.LinkedGroup;
import dev.twinlane.engine.orders.Positions;
import dev.twinlane.engine.orders.SortedRows;
import dev.twinlane.wire.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/**
 * The legs of linked orders, from when they are saved until their group has ended even: with the
 * same fraction of each leg filled. Later fills of other orders even a group out, the oldest first,
 * either by making up a leg that fell short or by undoing one that went ahead. So does what another
 * group has filled in excess when it ends.
 *
 * <p>An order that the groups have use for when it is saved is a hedge, and counts even if they
 * have none left when it fills. One of them stays until then, to carry that surplus. An order that
 * would offset a working hedge is one too.
 */
public final class GuessedGroups implements Groups {
  private final LinkedLegs rows;
  private final FlatBooks flatBooks;
  private final ReplicaFields fields;

  /** The groups in which a whole share has just taken a small leg past the others. */
  private final LongArrayList overshot = new LongArrayList();

  public GuessedGroups(Region words, Positions positions, int symbols, ReplicaFields fields) {
    this.rows = new LinkedLegs(words);
    this.flatBooks = new FlatBooks(rows, positions, symbols);
    this.fields = fields;
  }

  @Override
  public void makeRoom(int orders) {}

  @Override
  public void addLeg(Order leg, long groupId, int symbol, long nowNs) {
    if (!fields.follows(Rule.GROUPS_TRACKED)) {
      return;
    }
    if (rows.isFull()) {
      rows.removeGroup(0);
      fields.set(
          ReplicaFields.Field.GROUPS_FORGOTTEN,
          fields.get(ReplicaFields.Field.GROUPS_FORGOTTEN) + 1);
    }
    int row = rows.append(leg.id);
    rows.set(row, GROUP, groupId);
    rows.set(row, SYMBOL, symbol);
    rows.set(row, SHARES, leg.side.sign() * leg.quantity);
    rows.set(row, FILLED, 0);
    rows.set(row, LEAVES, leg.quantity);
    rows.set(row, CREATED_NS, nowNs);
  }

  /** Notes an order that is linked to none, and follows it if it is a hedge. */
  @Override
  public void addSingle(Order order, int symbol, long hedgedId) {
    long useful = 0;
    long carrier = 0;
    for (int row = 0; row < rows.size() && fields.follows(Rule.HEDGES_FOLLOW_GROUPS); row++) {
      int leg = rows.isHedge(row) ? carrierLegIn(row, symbol) : row;
      if (leg >= 0 && rows.get(leg, SYMBOL) == symbol) {
        long use =
            leg == row
                ? useFor(row, rows.firstOfGroup(row), order.side)
                : useAfter(row, leg, order.side);
        useful += use;
        carrier = use > 0 ? rows.get(leg, SortedRows.ID) : carrier;
      }
    }
    if (useful > 0) {
      addLeg(order, order.id, symbol, 0);
      rows.set(rows.size() - 1, LEAVES, Math.min(useful, order.quantity));
      rows.set(rows.size() - 1, CARRIER, carrier);
    }
  }

  private int carrierLegIn(int hedge, int symbol) {
    int carrier = rows.find(rows.get(hedge, CARRIER));
    return carrier < 0 ? -1 : rows.legIn(rows.firstOfGroup(carrier), symbol);
  }

  /**
   * Returns how many shares a leg of a hedge's carrier would need if all that hedge were surplus.
   */
  private long useAfter(int hedge, int leg, Side side) {
    int carrier = rows.find(rows.get(hedge, CARRIER));
    boolean alike = (rows.side(hedge) == rows.side(carrier)) == (side == rows.side(leg));
    double surplus = rows.fraction(carrier, rows.get(hedge, LEAVES));
    return alike == (leg != carrier) ? Math.max(1, rows.sharesAt(leg, surplus)) : 0;
  }

  @Override
  public void onFill(long orderId, int symbol, Side side, long quantity) {
    int own = rows.find(orderId);
    if (own >= 0 && !rows.isHedge(own)) {
      rows.set(own, FILLED, rows.get(own, FILLED) + quantity);
      return;
    }
    long used = offer(symbol, side, quantity, 0);
    if (own >= 0) {
      onHedgeFill(rows.find(orderId), quantity, used);
    }
    shareOvershoot();
    if (fields.follows(Rule.HEDGES_FOLLOW_GROUPS)) {
      flatBooks.clear(false);
    }
  }

  private void onHedgeFill(int hedge, long quantity, long used) {
    long counted = Math.min(quantity, rows.get(hedge, LEAVES));
    int carrier = rows.find(rows.get(hedge, CARRIER));
    if (counted > used && carrier >= 0) {
      carry(carrier, rows.side(hedge), counted - used);
    }
    rows.set(hedge, LEAVES, rows.get(hedge, LEAVES) - counted);
    if (rows.get(hedge, LEAVES) == 0) {
      endHedge(hedge);
    }
  }

  /** Where that undoes more than a leg has, whole groups are added, which are even. */
  private void carry(int leg, Side side, long shares) {
    long filled = rows.get(leg, FILLED) + (side == rows.side(leg) ? shares : -shares);
    rows.set(leg, FILLED, filled);
    long groups = -Math.floorDiv(filled, rows.quantity(leg));
    int first = rows.firstOfGroup(leg);
    for (int row = first, end = rows.endOfGroup(first); row < end && groups > 0; row++) {
      rows.set(row, FILLED, rows.get(row, FILLED) + groups * rows.quantity(row));
    }
  }

  private void endHedge(int hedge) {
    int carrier = rows.find(rows.get(hedge, CARRIER));
    rows.remove(hedge);
    boolean unused = carrier >= 0 && removeIfEven(rows.firstOfGroup(carrier));
  }

  /**
   * One unit of a small leg can hedge several groups. So the others make up what it leaves open.
   */
  private void shareOvershoot() {
    for (int i = 0, count = overshot.size(); i < count; i++) {
      long group = overshot.getLong(i);
      if (rows.find(group) >= 0 && rows.hasEnded(rows.find(group))) {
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
        int first = rows.firstOfGroup(row);
        long used = evenOut(row, first, side, left);
        if (used > 0 && fields.follows(Rule.HEDGES_FOLLOW_GROUPS)) {
          // Rounding may have left a part of a share, which takes a whole one.
          used += evenOut(row, first, side, left - used);
          noteOvershoot(row, side == rows.side(row));
        }
        left -= used;
        row = removeIfEven(first) ? first - 1 : row;
      }
    }
    return shares - left;
  }

  private void noteOvershoot(int row, boolean added) {
    double own = rows.fraction(row, rows.get(row, FILLED));
    int first = rows.firstOfGroup(row);
    if (added
        ? own > rows.leastFilled(first) + ROUNDING
        : own < rows.mostFilled(first) - ROUNDING) {
      overshot.addLong(rows.get(row, GROUP));
    }
  }

  /** Makes up an ended group's short legs from what the other groups can spare. */
  private void draw(long group) {
    int first = rows.find(group);
    double most = rows.mostFilled(first);
    for (long leg = group, end = group + rows.endOfGroup(first) - first; leg < end; leg++) {
      int row = rows.find(leg);
      long wanted = rows.sharesAt(row, most);
      wanted -= rows.fraction(row, wanted) > most + ROUNDING ? 1 : 0;
      long lacking = wanted - rows.get(row, FILLED);
      addFilled(leg, offer(rows.get(row, SYMBOL), rows.side(row).opposite(), lacking, group));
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
    double least = rows.leastFilled(first);
    for (long leg = group, end = group + rows.endOfGroup(first) - first; leg < end; leg++) {
      int row = rows.find(leg);
      long kept = rows.sharesAt(row, least);
      kept += rows.fraction(row, kept) < least - ROUNDING ? 1 : 0;
      if (rows.fraction(row, kept) > least + ROUNDING) {
        overshot.addLong(group);
      }
      long excess = rows.get(row, FILLED) - kept;
      addFilled(leg, -offer(rows.get(row, SYMBOL), rows.side(row), excess, group));
    }
  }

  @Override
  public void onLeaves(long orderId, long leaves) {
    int row = rows.find(orderId);
    if (row >= 0 && rows.isHedge(row)) {
      if (leaves == 0) {
        endHedge(row);
      }
    } else if (row >= 0) {
      rows.set(row, LEAVES, leaves);
      long group = rows.get(row, GROUP);
      boolean ended =
          leaves == 0
              && fields.follows(Rule.HEDGES_FOLLOW_GROUPS)
              && rows.hasEnded(rows.firstOfGroup(row));
      if (ended) {
        net(group);
      }
      boolean unused = leaves == 0 && removeIfEven(rows.find(group));
      shareOvershoot();
      if (ended) {
        flatBooks.clear(false);
      }
    }
  }

  /**
   * Notes the shares that an operator has added to each symbol while today's fills stay. They even
   * groups out as fills do, unless another leg's position has changed too and may be their hedge.
   */
  @Override
  public void onCorrection(long[] added) {
    Map<Integer, Boolean> alone = new TreeMap<>();
    for (int row = 0; row < rows.size(); row++) {
      int symbol = (int) rows.get(row, SYMBOL);
      for (int leg = rows.firstOfGroup(row), end = rows.endOfGroup(leg); leg < end; leg++) {
        int other = (int) rows.get(leg, SYMBOL);
        alone.merge(symbol, other == symbol || added[other] == 0, Boolean::logicalAnd);
      }
    }
    alone.forEach(
        (symbol, counts) -> {
          long shares = counts ? added[symbol] : 0;
          long unused = offer(symbol, shares > 0 ? Side.BUY : Side.SELL, Math.abs(shares), 0);
          shareOvershoot();
        });
    flatBooks.clear(true);
  }

  @Override
  public void forgetEnded() {
    for (int first = 0; first < rows.size(); ) {
      if (rows.hasEnded(first)) {
        rows.removeGroup(first);
      } else {
        first = rows.endOfGroup(first);
      }
    }
    fields.set(ReplicaFields.Field.GROUPS_FORGOTTEN, 0);
  }

  @Override
  public List<LinkedGroup> list() {
    List<LinkedGroup> groups = new ArrayList<>();
    for (int first = 0; first < rows.size(); first = rows.endOfGroup(first)) {
      List<LinkedGroup.Leg> legs = new ArrayList<>();
      for (int row = first, end = rows.endOfGroup(first); row < end; row++) {
        legs.add(
            new LinkedGroup.Leg(
                rows.get(row, SortedRows.ID),
                (int) rows.get(row, SYMBOL),
                rows.get(row, SHARES),
                rows.get(row, FILLED),
                rows.get(row, LEAVES),
                0));
      }
      if (!rows.isHedge(first)) {
        groups.add(new LinkedGroup(legs, rows.get(first, CREATED_NS)));
      }
    }
    return groups;
  }

  /** Returns how many of {@code shares} the leg has use for. */
  private long evenOut(int row, int first, Side side, long shares) {
    long used = Math.max(0, Math.min(shares, useFor(row, first, side)));
    if (used > 0) {
      rows.set(row, FILLED, rows.get(row, FILLED) + (side == rows.side(row) ? used : -used));
    }
    return used;
  }

  private long useFor(int row, int first, Side side) {
    return Math.max(0, side == rows.side(row) ? behind(row, first) : ahead(row, first));
  }

  /**
   * Version 1 of the rules takes an open leg for one that will fill, here and in {@link #ahead}.
   */
  private long behind(int row, int first) {
    return fields.follows(Rule.HEDGES_FOLLOW_GROUPS) && rows.get(row, LEAVES) > 0
        ? rows.sharesAt(row, rows.mostFilled(first)) - rows.get(row, FILLED)
        : missing(row, mostReach(first));
  }

  private long ahead(int row, int first) {
    long filled = rows.get(row, FILLED);
    if (!fields.follows(Rule.HEDGES_FOLLOW_GROUPS)) {
      return filled - rows.sharesAt(row, leastReach(first));
    }
    double least = rows.leastFilled(first);
    long shares = filled - rows.sharesAt(row, least);
    boolean part =
        rows.fraction(row, filled) > least + ROUNDING && hasShortLeg(first, mostReach(first));
    return shares > 0 ? shares : part ? 1 : 0;
  }

  private boolean removeIfEven(int first) {
    boolean even =
        rows.hasEnded(first) && !hasShortLeg(first, mostReach(first)) && !rows.isCarrier(first);
    if (even) {
      rows.removeGroup(first);
    }
    return even;
  }

  private boolean hasShortLeg(int first, double most) {
    boolean found = false;
    for (int row = first, end = rows.endOfGroup(first); row < end; row++) {
      found |= missing(row, most) > 0;
    }
    return found;
  }

  /** A leg that is still open misses nothing yet. */
  private long missing(int row, double most) {
    if (rows.get(row, LEAVES) > 0) {
      return 0;
    }
    long shares = rows.sharesAt(row, most) - rows.get(row, FILLED);
    return shares > 0
        ? shares
        : fields.follows(Rule.HEDGES_FOLLOW_GROUPS) && lacksPartOfAShare(row, most) ? 1 : 0;
  }

  /** Half a share of a small leg, such as one future, can stand for many of another. */
  private boolean lacksPartOfAShare(int row, double most) {
    double own = rows.fraction(row, rows.get(row, FILLED));
    boolean found = false;
    int first = rows.firstOfGroup(row);
    for (int leg = first, end = rows.endOfGroup(first); leg < end && most > own + ROUNDING; leg++) {
      found |= rows.sharesAt(leg, reach(leg)) > rows.sharesAt(leg, own);
    }
    return found;
  }

  private double mostReach(int first) {
    double most = 0;
    for (int row = first, end = rows.endOfGroup(first); row < end; row++) {
      most = Math.max(most, reach(row));
    }
    return most;
  }

  private double leastReach(int first) {
    double least = 1;
    for (int row = first, end = rows.endOfGroup(first); row < end; row++) {
      least = Math.min(least, reach(row));
    }
    return least;
  }

  /**
   * Returns the fraction of a leg that has filled or still can. It passes 1 if a leg that was made
   * up then filled too.
   */
  private double reach(int row) {
    double whole =
        fields.follows(Rule.HEDGES_FOLLOW_GROUPS)
            ? Math.max(1, rows.fraction(row, rows.get(row, FILLED)))
            : 1;
    return Math.min(whole, rows.fraction(row, rows.get(row, FILLED) + rows.get(row, LEAVES)));
  }
}
