package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.orders.Inventory;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.BooksMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/** Reports on a few replicas at a time, so that an operator's question never holds up replay. */
final class Paging {
  /** A page ends with the strategy that takes it past this many symbols, or their worth in work. */
  private static final int MAX_SYMBOLS = 1024;

  /** What a strategy costs besides its symbols, and what each row of a list does. */
  private static final int ROW_SYMBOLS = 8;

  private interface Page<T> {
    void accept(List<T> items, List<AdminMessage.Age> ages, int next);
  }

  private Paging() {}

  /** Returns the slots from a number on. They are in the order of their numbers. */
  static List<ReplicaSlot> from(List<ReplicaSlot> slots, int strategy) {
    int low = 0;
    for (int high = slots.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (slots.get(middle).strategy() < strategy) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return slots.subList(low, slots.size());
  }

  static void valuations(
      List<ReplicaSlot> slots, int from, LongSupplier exchangeTimeNs, Consumer<AdminMessage> done) {
    make(
        slots,
        from,
        exchangeTimeNs,
        Valuation::of,
        any -> 1,
        (List<Valuation> page, List<AdminMessage.Age> ages, int next) ->
            done.accept(new BooksMessage.Valuations(page, ages, next)));
  }

  static void inventories(
      List<ReplicaSlot> slots, int from, LongSupplier exchangeTimeNs, Consumer<AdminMessage> done) {
    make(
        slots,
        from,
        exchangeTimeNs,
        Inventory::of,
        one -> 1 + one.positions().size() + one.orders().size(),
        (List<Inventory> page, List<AdminMessage.Age> ages, int next) ->
            done.accept(new BooksMessage.Inventories(page, ages, next)));
  }

  private static <T> void make(
      List<ReplicaSlot> slots,
      int from,
      LongSupplier exchangeTimeNs,
      Function<Replica, T> read,
      ToIntFunction<T> rows,
      Page<T> done) {
    List<AdminMessage.Age> ages = new ArrayList<>();
    List<T> page = new ArrayList<>();
    int symbols = 0;
    for (ReplicaSlot slot : from(slots, from)) {
      if (!slot.serving() || !slot.mayAnswer()) {
        continue;
      }
      if (slot.busy() && page.isEmpty()) {
        slot.whenStill(() -> make(slots, slot.strategy(), exchangeTimeNs, read, rows, done));
        return;
      } else if (slot.busy() || symbols >= MAX_SYMBOLS) {
        done.accept(page, ages, slot.strategy());
        return;
      }
      T item = slot.read(read).orElse(null);
      if (item == null) {
        continue;
      }
      Replica replica = slot.replica();
      page.add(item);
      ages.add(WorkerReport.age(replica, exchangeTimeNs));
      symbols += ROW_SYMBOLS * rows.applyAsInt(item) + replica.deployment().symbols().length;
    }
    done.accept(page, ages, BooksMessage.Valuations.END);
  }
}
