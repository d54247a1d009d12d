package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.login.Login;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What is to be done about orders later. Each order holds its own times, and this sorts them. */
public final class Agenda {
  private static final Comparator<Item> IN_TURN =
      Comparator.comparingLong(Item::dueNs).thenComparing(item -> item.order.ids.get(0));

  private final Map<Line, NavigableSet<Item>> lines = new HashMap<>();
  private final Census census;

  /** A summary stores these by position. */
  public enum Task {
    /** Send the cancel again that the venue has refused. */
    CANCEL_AGAIN,
    /** Ask the venue whether the order still rests. */
    ASK,
    /** Stop waiting for the fills that the venue's total has shown. */
    MISS_FILLS,
    /** Try again to cancel the order through another login. */
    CROSS_AGAIN
  }

  record Due(Task task, long timeNs) {}

  private record Line(Task task, Login login) {}

  private record Item(long dueNs, LiveOrder order) {}

  Agenda(Census census) {
    this.census = census;
  }

  /** Sets the time of a task, unless it has one. */
  public void put(Task task, LiveOrder order, long dueNs) {
    census.touch(order);
    if (!order.dueNs.containsKey(task)) {
      order.setDue(task, dueNs);
      line(task, order.login).add(new Item(dueNs, order));
    }
  }

  public void remove(Task task, LiveOrder order) {
    census.touch(order);
    Long dueNs = order.dueNs.remove(task);
    if (dueNs != null) {
      line(task, order.login).remove(new Item(dueNs, order));
    }
  }

  void clear(LiveOrder order) {
    if (!order.dueNs.isEmpty()) {
      List.copyOf(order.dueNs.keySet()).forEach(task -> remove(task, order));
    }
  }

  void onLoaded(LiveOrder order) {
    order.dueNs.forEach((task, dueNs) -> line(task, order.login).add(new Item(dueNs, order)));
  }

  /** Returns the order of a login for which a task has been due longest, if any. */
  public @Nullable LiveOrder due(Task task, Login login, long nowNs) {
    return firstNs(task, login) <= nowNs ? line(task, login).first().order : null;
  }

  public long firstNs(Task task, Login login) {
    NavigableSet<Item> line = line(task, login);
    return line.isEmpty() ? Long.MAX_VALUE : line.first().dueNs;
  }

  long lastNs(Task task, Login login) {
    NavigableSet<Item> line = line(task, login);
    return line.isEmpty() ? 0 : line.last().dueNs;
  }

  private NavigableSet<Item> line(Task task, Login login) {
    return lines.computeIfAbsent(new Line(task, login), any -> new TreeSet<>(IN_TURN));
  }
}
