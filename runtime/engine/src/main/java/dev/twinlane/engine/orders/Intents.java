package dev.twinlane.engine.orders;

import dev.twinlane.engine.Region;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Order;

/** The outbox, as rows in the replica's memory. */
public final class Intents implements Outbox {
  private static final int ROOT_ID = 1;
  private static final int QUANTITY = 2;
  private static final int PRICE = 3;
  private static final int CAUSE_TIME_NS = 4;
  private static final int MAX_AGE_NS = 5;
  private static final int CODES = 6;
  private static final int WIDTH = 7;

  public final SortedRows rows;
  private final int strategy;
  private final ReplicaFields fields;

  public Intents(Region words, int strategy, ReplicaFields fields) {
    this.rows = new SortedRows(words, WIDTH);
    this.strategy = strategy;
    this.fields = fields;
  }

  public static long words(int capacity) {
    return SortedRows.words(capacity, WIDTH);
  }

  @Override
  public int size() {
    return rows.size();
  }

  @Override
  public boolean next(long afterId, Order into) {
    try {
      int row = rows.firstAbove(afterId);
      if (row == rows.size()) {
        return false;
      }
      read(row, into);
    } catch (IndexOutOfBoundsException | MalformedException e) {
      if (!rows.isDamaged()) {
        throw e;
      }
    }
    // The flipped bit may be in this very row.
    return !rows.isDamaged();
  }

  @Override
  public long lastTakenId() {
    return fields.get(ReplicaFields.Field.LAST_TAKEN_ID);
  }

  void add(Order order) {
    int row = rows.append(order.id);
    rows.set(row, ROOT_ID, order.rootWord());
    rows.set(row, QUANTITY, order.quantity);
    rows.set(row, PRICE, order.price);
    rows.set(row, CAUSE_TIME_NS, order.causeTimeNs);
    rows.set(row, MAX_AGE_NS, order.maxAgeNs);
    rows.set(row, CODES, order.codes());
    fields.set(ReplicaFields.Field.LAST_SAVED_ID, order.id);
  }

  /** Returns an intent's row, or -1. */
  int find(long id) {
    return rows.find(id);
  }

  public void read(int row, Order into) {

    into.strategy = strategy;
    into.id = rows.get(row, SortedRows.ID);
    into.quantity = rows.get(row, QUANTITY);
    into.price = rows.get(row, PRICE);
    into.causeTimeNs = rows.get(row, CAUSE_TIME_NS);
    into.maxAgeNs = rows.get(row, MAX_AGE_NS);
    into.setWords(rows.get(row, ROOT_ID), rows.get(row, CODES));
  }

  /** Removes a row. The rows behind it move down by one. */
  void remove(int row) {
    rows.remove(row);
  }

  /** Returns whether there is such a row and it shares the fate of the one before. */
  boolean isLinked(int row) {
    return row < rows.size() && (rows.get(row, CODES) & Order.LINKED) != 0;
  }

  /** Makes the linked rows from {@code first} on stand alone and never expire. */
  void unlinkFrom(int first) {
    for (int row = first; isLinked(row); row++) {
      rows.set(row, CODES, rows.get(row, CODES) & ~Order.LINKED);
      rows.set(row, MAX_AGE_NS, Order.NEVER_EXPIRES);
    }
  }
}
