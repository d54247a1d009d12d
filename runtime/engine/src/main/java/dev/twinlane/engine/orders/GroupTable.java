package dev.twinlane.engine.orders;

import dev.twinlane.api.Side;
import dev.twinlane.engine.Region;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.ReplicaFields.Field;
import dev.twinlane.engine.Rule;
import dev.twinlane.wire.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import java.util.function.LongUnaryOperator;
import org.agrona.collections.Long2LongHashMap;

/**
 * The facts of linked groups: what each leg asked for and got, until the group has ended exactly
 * even. It only adds fills up. What they leave unhedged is judged outside the replicated state, so
 * that a better judgement changes no replay.
 *
 * <p>A group is named by its first row. A hedge, which is an open order whose fills count for a
 * group, has a row too. It either names its group, or is taken to hedge the latest group that is
 * kept for its symbol.
 */
public final class GroupTable implements Groups {
  /** Past this many rows, or half the room, old groups are joined. */
  private static final int ROWS_KEPT_APART = 256;

  /**
   * A single basket can exceed {@link #ROWS_KEPT_APART}, and no hedge can name a group once it is
   * joined. So while there is room, a group counts as old only when this many times its rows follow
   * it.
   */
  private static final int GROUPS_KEPT_APART = 4;

  private static final int CODES = 1;
  private static final int SHARES = 2;
  private static final int FILLED = 3;
  private static final int CREATED_NS = 4;
  private static final int LOOSE = 5;
  private static final int WIDTH = 6;

  /** In a hedge's row, the ID of the leg that its fills go to. */
  private static final int TARGET = CREATED_NS;

  // CODES holds the symbol in its low half, then 12 bits for the leg's index, which a hedge lacks.
  // The first leg's also says whether any leg has filled or ended, and counts what is open.
  private static final int INDEX_SHIFT = 32;
  private static final int HEDGE = 0xfff;
  private static final long UNDER_WAY = 1L << 44;
  private static final long NAMED = 1L << 45;
  private static final long ONE_OPEN = 1L << 46;

  /** In a leg's row: orders that named it have taken fills back, to make room under reduce-only. */
  private static final long UNDONE = NAMED;

  /** In a second leg's row: later groups have been joined to this one. */
  private static final long JOINED = UNDER_WAY;

  public final SortedRows rows;
  private final OpenOrders orders;
  private final OpenOrders.Row order;
  private final ReplicaFields fields;
  private final Long2LongHashMap firstOfShape = new Long2LongHashMap(-1);

  public GroupTable(Region words, OpenOrders orders, ReplicaFields fields) {
    this.rows = new SortedRows(words, WIDTH);
    this.orders = orders;
    this.order = orders.view();
    this.fields = fields;
  }

  /** Earlier rules fixed the size, as so many rows of 7 words. */
  public static long words(int openOrders) {
    return SortedRows.words(openOrders + 32, 7);
  }

  /** Takes the place of the table that earlier rules kept in the same words. */
  public void startFrom(List<LinkedGroup> groups) {
    rows.clear();
    for (LinkedGroup group : groups) {
      long groupId = group.legs().get(0).orderId();
      for (LinkedGroup.Leg leg : group.legs()) {
        int row = append(leg.orderId(), leg.orderId() - groupId, leg.symbol(), leg.shares());
        rows.set(row, FILLED, leg.filled());
        rows.set(row, CREATED_NS, group.createdNs());
        countOpen(row, leg.open() > 0 ? 1 : 0);
        if (leg.open() < Math.abs(leg.shares())) {
          mark(first(row), UNDER_WAY);
        }
      }
    }
  }

  /** Returns how many words it takes in the form of {@link #portableWord}, when it is full. */
  public long portableWords() {
    return (long) (rows.size() + rows.room()) * WIDTH;
  }

  /** Returns a word of its rows, with IDs that count from 1 and so name no order in any lane. */
  public long portableWord(long index) {
    int row = (int) (index / WIDTH);
    int field = (int) (index % WIDTH);
    return row >= rows.size() ? 0 : field == SortedRows.ID ? row + 1 : rows.get(row, field);
  }

  /** Fills an empty table from the {@link #portableWord}s of one that had no open order. */
  public void takeOver(LongUnaryOperator words) {
    for (long at = 0; rows.room() > 0 && words.applyAsLong(at) != 0; at += WIDTH) {
      int row = rows.append(words.applyAsLong(at));
      for (int field = CODES; field < WIDTH; field++) {
        rows.set(row, field, words.applyAsLong(at + field));
      }
    }
  }

  @Override
  public void makeRoom(int count) {
    while (rows.room() < count) {
      fields.set(Field.GROUPS_FORGOTTEN, fields.get(Field.GROUPS_FORGOTTEN) + (isHedge(0) ? 0 : 1));
      remove(0);
    }
  }

  @Override
  public void addLeg(Order leg, long groupId, int symbol, long nowNs) {
    int row = append(leg.id, leg.id - groupId, symbol, leg.side.sign() * leg.quantity);
    rows.set(row, CREATED_NS, nowNs);
    countOpen(row, 1);
  }

  @Override
  public void addSingle(Order single, int symbol, long hedgedId) {
    boolean named = hedgedId != UNNAMED;
    int leg = named ? target(hedgedId, symbol, single.side) : latest(symbol);
    if (named && fields.follows(Rule.FILLS_FIND_THEIR_GROUPS) && rows.find(hedgedId) < 0) {
      int oldest = joinedLeg(0, hedgedId, symbol, single.side);
      // If it could be in any of several, it goes to the oldest that lacks it.
      named = oldest < 0 || joinedLeg(end(first(oldest)), hedgedId, symbol, single.side) < 0;
      leg = named ? oldest : latest(symbol);
    }
    if (leg >= 0) {
      int row = append(single.id, HEDGE, symbol, single.side.sign() * single.quantity);
      rows.set(row, TARGET, rows.get(leg, SortedRows.ID));
      mark(row, named ? NAMED : 0);
      countOpen(leg, 1);
    }
  }

  @Override
  public void onFill(long orderId, int symbol, Side side, long quantity) {
    int row = rows.find(orderId);
    int leg = legOf(row);
    if (leg >= 0 && isHedge(row) && !has(row, NAMED)) {
      add(leg, LOOSE, side.sign() * quantity);
    } else if (leg >= 0) {
      add(leg, FILLED, sign(leg) * side.sign() * quantity);
      mark(first(leg), UNDER_WAY);
      if (sign(leg) != side.sign()
          && (fields.get(Field.REDUCE_ONLY) != 0 || rows.get(leg, FILLED) < 0)
          && fields.follows(Rule.HEDGES_MAKE_NO_ROOM)) {
        mark(leg, UNDONE);
      }
    }
  }

  @Override
  public void onLeaves(long orderId, long leaves) {
    int row = leaves == 0 ? rows.find(orderId) : -1;
    int leg = legOf(row);
    if (row >= 0 && isHedge(row)) {
      rows.remove(row);
    }
    if (leg >= 0) {
      countOpen(leg, -1);
      int first = first(leg);
      mark(first, UNDER_WAY);
      if (hasEnded(first) && isEven(first) && !isJoined(first)) {
        remove(first);
      } else if (hasEnded(first) && rows.size() > Math.min(rows.room(), ROWS_KEPT_APART)) {
        joinOldestAlike();
      }
    }
    if (leaves == 0) {
      clearIfFlat();
    }
  }

  @Override
  public void onCorrection(long[] added) {
    for (int symbol = 0; symbol < added.length && rows.size() > 0; symbol++) {
      onCorrection(symbol, added[symbol]);
    }
  }

  void onCorrection(int symbol, long added) {
    int leg = added == 0 ? -1 : latest(symbol);
    if (leg >= 0) {
      add(leg, LOOSE, added);
      clearIfFlat();
    }
  }

  /** Groups that have all ended have left nothing behind once nothing is held. */
  private void clearIfFlat() {
    if (rows.size() == 0
        || !fields.follows(Rule.FILLS_FIND_THEIR_GROUPS)
        || !orders.positions.holdsNothing()) {
      return;
    }
    for (int row = rows.size() - 1; row >= 0; row--) {
      if (isHedge(row) || !hasEnded(first(row))) {
        return;
      }
    }
    rows.clear();
  }

  /** Multiplies the shares of a symbol's legs, none of which is open. */
  public void split(int symbol, LongToDoubleFunction scale) {
    for (int row = 0; row < rows.size(); row++) {
      if (symbol(row) == symbol) {
        rows.set(
            row, SHARES, sign(row) * Math.max(1, Math.round(scale.applyAsDouble(quantity(row)))));
        rows.set(row, FILLED, Math.round(scale.applyAsDouble(rows.get(row, FILLED))));
        rows.set(row, LOOSE, Math.round(scale.applyAsDouble(rows.get(row, LOOSE))));
      }
    }
  }

  @Override
  public void forgetEnded() {
    for (int first = 0; first < rows.size(); ) {
      if (!isHedge(first) && hasEnded(first)) {
        remove(first);
      } else {
        first = end(first);
      }
    }
    fields.set(Field.GROUPS_FORGOTTEN, 0);
  }

  @Override
  public List<LinkedGroup> list() {
    List<LinkedGroup> groups = new ArrayList<>();
    for (int first = 0; first < rows.size(); first = end(first)) {
      List<LinkedGroup.Leg> legs = new ArrayList<>();
      for (int row = first, end = end(first); row < end && !isHedge(row); row++) {
        legs.add(
            new LinkedGroup.Leg(
                rows.get(row, SortedRows.ID),
                symbol(row),
                rows.get(row, SHARES),
                rows.get(row, FILLED),
                leaves(row),
                rows.get(row, LOOSE)));
      }
      if (!legs.isEmpty()) {
        groups.add(new LinkedGroup(legs, rows.get(first, CREATED_NS)));
      }
    }
    return groups;
  }

  /**
   * Returns how many shares the named group lacks in a symbol and on a side, beside what its other
   * legs have filled, and less what is working to make them up. Fills count only as far as they are
   * still held: the rest closed a position, or has been closed since. A group from {@code belowId}
   * on lacks nothing, and no leg more than it ordered and has never got, so that a strategy cannot
   * make itself room.
   */
  long lack(long hedgedId, long belowId, int symbol, Side side, Positions positions) {
    int leg = target(hedgedId, symbol, side);
    if (leg < 0 || sign(leg) != side.sign() || rows.get(leg, SortedRows.ID) >= belowId) {
      return 0;
    }
    double due = 0;
    for (int row = first(leg), end = end(row); row < end; row++) {
      long standing = Math.min(allFilled(row), sign(row) * positions.held(symbol(row)));
      due = Math.max(due, (double) standing * quantity(leg) / quantity(row));
    }
    long got = allFilled(leg);
    if (fields.follows(Rule.HEDGES_MAKE_NO_ROOM)) {
      got = has(leg, UNDONE) ? quantity(leg) : Math.max(got, rows.get(leg, FILLED));
    }
    long lack = Math.min(quantity(leg), (long) Math.ceil(due)) - got - leaves(leg);
    for (int row = leg + 1; row < rows.size(); row++) {
      boolean works = isHedge(row) && has(row, NAMED) && legOf(row) == leg;
      lack -= works && sign(row) == side.sign() ? leaves(row) : 0;
    }
    return lack;
  }

  private int append(long id, long index, int symbol, long shares) {
    int row = rows.append(id);
    rows.set(row, CODES, symbol | index << INDEX_SHIFT);
    rows.set(row, SHARES, shares);
    rows.set(row, FILLED, 0);
    rows.set(row, LOOSE, 0);
    return row;
  }

  /** Returns the leg in a symbol of the group that has some order, on that side if any; or -1. */
  private int target(long hedgedId, int symbol, Side side) {
    int named = legOf(rows.find(hedgedId));
    if (named < 0) {
      return -1;
    }
    int found = -1;
    for (int row = first(named), end = end(row); row < end; row++) {
      boolean better = found < 0 || sign(row) == side.sign();
      found = symbol(row) == symbol && better ? row : found;
    }
    return found;
  }

  /**
   * Joins two ended groups with the same symbols and ratio, which frees rows and loses nothing.
   * Such groups pile up when hedges name no group.
   */
  private void joinOldestAlike() {
    firstOfShape.clear();
    for (int first = 0; first < rows.size(); first = end(first)) {
      int older =
          isHedge(first) || !hasEnded(first) ? -1 : (int) firstOfShape.put(shape(first), first);
      if (older >= 0 && end(older) - older == end(first) - first && isOld(first)) {
        for (int row = first, end = end(first); row < end; row++) {
          int into = older + row - first;
          add(into, FILLED, sign(into) * sign(row) * rows.get(row, FILLED));
          add(into, LOOSE, rows.get(row, LOOSE));
        }
        if (fields.follows(Rule.FILLS_FIND_THEIR_GROUPS)) {
          mark(older + 1, JOINED);
        }
        remove(first);
        return;
      }
    }
  }

  private boolean isOld(int first) {
    int end = end(first);
    return rows.size() - end >= Math.min(rows.room(), GROUPS_KEPT_APART * (end - first));
  }

  private boolean isJoined(int first) {
    return end(first) > first + 1 && has(first + 1, JOINED);
  }

  /** Returns the first leg, from a group on, to which an order may have been joined; or -1. */
  private int joinedLeg(int from, long orderId, int symbol, Side side) {
    for (int first = from;
        first < rows.size() && rows.get(first, SortedRows.ID) < orderId;
        first = end(first)) {
      int leg = isJoined(first) ? target(rows.get(first, SortedRows.ID), symbol, side) : -1;
      if (leg >= 0) {
        return leg;
      }
    }
    return -1;
  }

  private int latest(int symbol) {
    boolean any = fields.follows(Rule.FILLS_FIND_THEIR_GROUPS);
    int row = rows.size() - 1;
    while (row >= 0
        && (symbol(row) != symbol || isHedge(row) || !(any || has(first(row), UNDER_WAY)))) {
      row--;
    }
    return row;
  }

  /** Returns a hash of a group's symbols and their ratio. */
  private long shape(int first) {
    long shape = 0;
    for (int row = first, end = end(first); row < end; row++) {
      double ratio = (double) rows.get(row, SHARES) / rows.get(first, SHARES);
      shape = (shape * 1_048_583 + symbol(row)) * 1_048_583 + Double.doubleToLongBits(ratio);
    }
    return shape & Long.MAX_VALUE;
  }

  private boolean isEven(int first) {
    boolean even = true;
    for (int row = first, end = end(first); row < end; row++) {
      even &= rows.get(row, LOOSE) == 0;
      even &=
          (double) rows.get(row, FILLED) / quantity(row)
              == (double) rows.get(first, FILLED) / quantity(first);
    }
    return even;
  }

  private long allFilled(int leg) {
    return rows.get(leg, FILLED) + sign(leg) * rows.get(leg, LOOSE);
  }

  private void add(int row, int field, long amount) {
    rows.set(row, field, rows.get(row, field) + amount);
  }

  private void mark(int row, long flag) {
    rows.set(row, CODES, rows.get(row, CODES) | flag);
  }

  private boolean has(int row, long flag) {
    return (rows.get(row, CODES) & flag) != 0;
  }

  private long sign(int row) {
    return Long.signum(rows.get(row, SHARES));
  }

  private void countOpen(int leg, int change) {
    add(first(leg), CODES, change * ONE_OPEN);
  }

  private boolean hasEnded(int first) {
    return rows.get(first, CODES) < ONE_OPEN;
  }

  private void remove(int first) {
    rows.removeRun(first, end(first) - first);
  }

  /** Returns the leg that a row's fills go to, or -1 if there is no such row or leg. */
  private int legOf(int row) {
    return row >= 0 && isHedge(row) ? rows.find(rows.get(row, TARGET)) : row;
  }

  private long leaves(int row) {
    int open = orders.find(rows.get(row, SortedRows.ID));
    return open < 0 ? 0 : order.at(open).leavesQuantity();
  }

  private long quantity(int row) {
    return Math.abs(rows.get(row, SHARES));
  }

  private int symbol(int row) {
    return (int) rows.get(row, CODES);
  }

  private int index(int row) {
    return (int) (rows.get(row, CODES) >>> INDEX_SHIFT) & HEDGE;
  }

  private boolean isHedge(int row) {
    return index(row) == HEDGE;
  }

  private int first(int leg) {
    return leg - index(leg);
  }

  private int end(int first) {
    int end = first + 1;
    while (end < rows.size() && index(end) == end - first) {
      end++;
    }
    return end;
  }
}
