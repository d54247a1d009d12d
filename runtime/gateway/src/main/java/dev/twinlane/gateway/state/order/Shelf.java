package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.login.Login;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Holds the orders in numbered slots, by which all indexes name them. An order that only rests is
 * one {@linkplain OrderRecords record}, so a large book costs the collector little. It is an object
 * from when it is asked for until its turn comes to be {@linkplain #save saved}. Which orders are
 * objects differs between members, and changes no result.
 *
 * <p>A summary shares the pages of records, and a shared page is copied before it is next written.
 */
final class Shelf {
  private static final int PAGE = 1024;

  /** So many may stay unsaved between summaries. Most orders end before their turn comes. */
  private static final int LEFT_UNSAVED = 8192;

  private final OrderRecords codec;
  private final List<Page> pages = new ArrayList<>();
  private final IntArrayList freeSlots = new IntArrayList();

  /** The orders that were changed or asked for since they were saved. Some have ended since. */
  private final ArrayDeque<LiveOrder> line = new ArrayDeque<>();

  private int slots;

  private static final class Page {
    final @Nullable LiveOrder[] objects = new LiveOrder[PAGE];
    final @Nullable Login[] logins = new Login[PAGE];

    /** Only unfinished orders have one. */
    byte[] @Nullable [] records = new byte[PAGE][];

    boolean shared;
  }

  Shelf(Map<String, Login> logins) {
    codec = new OrderRecords(logins);
  }

  OrderRecords codec() {
    return codec;
  }

  void add(LiveOrder order) {
    if (freeSlots.isEmpty() && slots == pages.size() * PAGE) {
      pages.add(new Page());
    }
    order.slot = freeSlots.isEmpty() ? slots++ : freeSlots.popInt();
    Page page = pages.get(order.slot / PAGE);
    page.objects[order.slot % PAGE] = order;
    page.logins[order.slot % PAGE] = order.login;
  }

  void remove(LiveOrder order) {
    setRecord(order.slot, null);
    pages.get(order.slot / PAGE).objects[order.slot % PAGE] = null;
    freeSlots.addInt(order.slot);
    order.slot = -1;
  }

  LiveOrder get(int slot) {
    Page page = pages.get(slot / PAGE);
    LiveOrder order = page.objects[slot % PAGE];
    if (order == null) {
      order = codec.load(Objects.requireNonNull(page.records[slot % PAGE]));
      order.slot = slot;
      order.isListed = true;
      order.isRemembered = true;
      Census.onTakenOut(order);
      page.objects[slot % PAGE] = order;
      putInLine(order);
    }
    return order;
  }

  Login loginOf(int slot) {
    return Objects.requireNonNull(pages.get(slot / PAGE).logins[slot % PAGE]);
  }

  private void putInLine(LiveOrder order) {
    if (!order.isInLine) {
      order.isInLine = true;
      line.add(order);
    }
  }

  void onChanged(LiveOrder order) {
    if (order.isListed) {
      order.isUnsaved = true;
      putInLine(order);
    } else if (order.slot >= 0) {
      setRecord(order.slot, null);
    }
  }

  /** Takes the record from which an order has just been loaded. */
  void onLoaded(LiveOrder order, byte[] record) {
    if (order.isListed) {
      order.isUnsaved = false;
      setRecord(order.slot, record);
    }
    save(Integer.MAX_VALUE, true);
  }

  /**
   * Saves at most so many of the orders that have changed. Returns whether that was enough. No
   * input may be under way.
   */
  boolean save(int most, boolean forASummary) {
    int left = forASummary ? 0 : LEFT_UNSAVED;
    for (int i = 0; i < most && line.size() > left; i++) {
      LiveOrder order = line.remove();
      order.isInLine = false;
      if (order.isListed) {
        save(order);
      }
    }
    return line.size() <= left;
  }

  private void save(LiveOrder order) {
    assert order.isUnsaved || matchesItsRecord(order) : "an order has changed untouched";
    if (order.isUnsaved) {
      order.isUnsaved = false;
      setRecord(order.slot, codec.store(order));
    }
    // A login, the agenda and the census hold the others as objects.
    if (order.requests.isEmpty() && order.dueNs.isEmpty() && order.vanishedNs == 0) {
      pages.get(order.slot / PAGE).objects[order.slot % PAGE] = null;
    }
  }

  private boolean matchesItsRecord(LiveOrder order) {
    byte[] record = pages.get(order.slot / PAGE).records[order.slot % PAGE];
    return Arrays.equals(record, codec.store(order));
  }

  /** Returns the unfinished orders as they are now. Any thread may ask for them later. */
  Supplier<List<byte[]>> share() {
    save(Integer.MAX_VALUE, true);
    assert pages.stream()
            .flatMap(page -> Arrays.stream(page.objects))
            .allMatch(order -> order == null || !order.isListed || matchesItsRecord(order))
        : "an order has changed untouched";
    List<byte[] @Nullable []> shared = new ArrayList<>();
    for (Page page : pages) {
      page.shared = true;
      shared.add(page.records);
    }
    return () -> {
      List<byte[]> all = new ArrayList<>();
      for (byte[] @Nullable [] records : shared) {
        for (byte[] record : records) {
          if (record != null) {
            all.add(record);
          }
        }
      }
      all.sort(OrderRecords.AS_LISTED);
      return all;
    };
  }

  private void setRecord(int slot, byte @Nullable [] record) {
    Page page = pages.get(slot / PAGE);
    if (page.records[slot % PAGE] != record) {
      page.records = page.shared ? page.records.clone() : page.records;
      page.shared = false;
      page.records[slot % PAGE] = record;
    }
  }
}
