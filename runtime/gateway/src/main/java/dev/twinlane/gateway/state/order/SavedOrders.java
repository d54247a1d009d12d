package dev.twinlane.gateway.state.order;

import dev.twinlane.io.Codec;
import dev.twinlane.wire.Order;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each unfinished order as a summary stores it, so that no summary copies the book. Orders
 * that have changed are saved anew a few at a time. A summary then shares the pages that hold them,
 * and a shared page is copied before it is next written.
 */
final class SavedOrders {
  private static final int PAGE = 1024;
  private static final Codec<LiveOrder.Saved> CODEC = Codec.of(LiveOrder.Saved.class);

  /** So many may stay unsaved between summaries. Most orders end before their turn comes. */
  private static final int LEFT_UNSAVED = 8192;

  private final List<Page> pages = new ArrayList<>();
  private final IntArrayList freeSlots = new IntArrayList();

  /** The orders that have changed since they were saved. Some may have ended since. */
  private final ArrayDeque<LiveOrder> unsaved = new ArrayDeque<>();

  private int slots;

  private static final class Page {
    LiveOrder.@Nullable Saved[] orders = new LiveOrder.Saved[PAGE];
    boolean shared;
  }

  /** Takes an order as a summary has just given it, which is the last that has changed. */
  void onLoaded(LiveOrder order, LiveOrder.Saved saved) {
    if (order.isListed) {
      unsaved.removeLast().isUnsaved = false;
      keep(order, saved);
    }
  }

  private void keep(LiveOrder order, LiveOrder.Saved saved) {
    order.slot = order.slot < 0 ? newSlot() : order.slot;
    put(order.slot, saved);
  }

  void onChanged(LiveOrder order) {
    if (order.isListed && !order.isUnsaved) {
      order.isUnsaved = true;
      unsaved.add(order);
    } else if (!order.isListed && order.slot >= 0) {
      put(order.slot, null);
      freeSlots.addInt(order.slot);
      order.slot = -1;
    }
  }

  /** Saves at most so many of the orders that have changed. Returns whether that was enough. */
  boolean save(int most, boolean forASummary) {
    int left = forASummary ? 0 : LEFT_UNSAVED;
    for (int i = 0; i < most && unsaved.size() > left; i++) {
      LiveOrder order = unsaved.remove();
      order.isUnsaved = false;
      if (order.isListed) {
        keep(order, order.saved());
      }
    }
    return unsaved.size() <= left;
  }

  /** Returns whether an order has not changed unnoticed. */
  boolean matches(LiveOrder order) {

    LiveOrder.Saved kept =
        Objects.requireNonNull(pages.get(order.slot / PAGE).orders[order.slot % PAGE]);
    return Arrays.equals(CODEC.toBytes(kept), CODEC.toBytes(order.saved()));
  }

  /** Returns the orders as they are now, by strategy and ID. Any thread may ask for them later. */
  Supplier<Stream<LiveOrder.Saved>> share() {
    save(Integer.MAX_VALUE, true);
    pages.forEach(page -> page.shared = true);
    List<LiveOrder.@Nullable Saved[]> shared = pages.stream().map(page -> page.orders).toList();
    return () ->
        shared.stream()
            .flatMap(Arrays::stream)
            .filter(Objects::nonNull)
            .map(Sorted::of)
            .sorted(Comparator.comparingInt(Sorted::strategy).thenComparingLong(Sorted::id))
            .map(Sorted::order);
  }

  private record Sorted(int strategy, long id, LiveOrder.Saved order) {
    static Sorted of(LiveOrder.Saved order) {
      Order root = OrderBytes.read(order.root());
      return new Sorted(root.strategy, root.id, order);
    }
  }

  private int newSlot() {
    if (!freeSlots.isEmpty()) {
      return freeSlots.popInt();
    } else if (slots == pages.size() * PAGE) {
      pages.add(new Page());
    }
    return slots++;
  }

  private void put(int slot, LiveOrder.@Nullable Saved order) {
    Page page = pages.get(slot / PAGE);
    if (page.shared) {
      page.orders = page.orders.clone();
      page.shared = false;
    }
    page.orders[slot % PAGE] = order;
  }
}
