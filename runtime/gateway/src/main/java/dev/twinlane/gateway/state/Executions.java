package dev.twinlane.gateway.state;

import dev.twinlane.wire.Order;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest fills and restatements by their execution IDs, which busts and repeats name. Older
 * fills are left to the members' disks, and a bust of one waits here until a member has found it.
 */
final class Executions {
  private static final int KEPT = 20_000;

  private final Effects effects;
  private final Map<BookedFill.Key, BookedFill> plain = new LinkedHashMap<>();

  /**
   * What a bust or a correction has touched stays apart, so that no older copy on a disk counts.
   */
  private final Map<BookedFill.Key, BookedFill> amended = new LinkedHashMap<>();

  private final List<Waiting> waiting = new ArrayList<>();
  private long forgottenUpToNs;
  private long amendedForgottenUpToNs;

  /**
   * A bust or a correction whose fill is being sought.
   *
   * @param orderUpdated whether what it says of its order's totals has been taken in
   */
  record Waiting(BookedFill.Key fill, Execution news, long sinceNs, boolean orderUpdated) {}

  record Saved(
      List<BookedFill> plain,
      List<BookedFill> amended,
      List<Waiting> waiting,
      long forgottenUpToNs,
      long amendedForgottenUpToNs) {
    static final Saved EMPTY = new Saved(List.of(), List.of(), List.of(), 0, 0);
  }

  Executions(Saved saved, Effects effects) {
    this.effects = effects;
    saved.plain.forEach(this::put);
    saved.amended.forEach(this::putAmended);
    waiting.addAll(saved.waiting);
    forgottenUpToNs = saved.forgottenUpToNs;
    amendedForgottenUpToNs = saved.amendedForgottenUpToNs;
  }

  Saved saved() {
    return new Saved(
        List.copyOf(plain.values()),
        List.copyOf(amended.values()),
        List.copyOf(waiting),
        forgottenUpToNs,
        amendedForgottenUpToNs);
  }

  @Nullable BookedFill find(Login login, Order order, String id) {
    return find(new BookedFill.Key(login.name(), order, id));
  }

  private @Nullable BookedFill find(BookedFill.Key key) {
    return key.id().isEmpty() ? null : plain.getOrDefault(key, amended.get(key));
  }

  /** Returns a fill as it was last corrected, by any of its IDs. */
  @Nullable BookedFill latest(LiveOrder order, String id) {
    BookedFill fill = find(order.login, order.root, id);
    // A venue may use an ID again on a later day.
    if (fill != null && !OrderBytes.read(fill.root()).sameTerms(order.root)) {
      return null;
    }
    return fill == null || fill.successor().isEmpty() ? fill : latest(order, fill.successor());
  }

  void put(BookedFill booked) {
    BookedFill oldest = put(booked, plain);
    if (oldest != null) {
      forgottenUpToNs = Math.max(forgottenUpToNs, oldest.timeNs());
      effects.onForgotten(oldest);
    }
  }

  void putAmended(BookedFill booked) {
    BookedFill oldest = put(booked, amended);
    if (oldest != null) {
      amendedForgottenUpToNs = Math.max(amendedForgottenUpToNs, oldest.timeNs());
    }
  }

  /** Returns the one that has made room, if any. */
  private @Nullable BookedFill put(BookedFill booked, Map<BookedFill.Key, BookedFill> into) {
    BookedFill.Key key = booked.key();
    plain.remove(key);
    amended.remove(key);
    into.put(key, booked);
    return into.size() > KEPT ? into.remove(into.keySet().iterator().next()) : null;
  }

  /** Returns whether a fill that is not found here may have been booked all the same. */
  boolean mayHaveForgotten(Execution news) {
    long upToNs = Math.max(forgottenUpToNs, amendedForgottenUpToNs);
    return news.details().executionId().isEmpty()
        || (upToNs != 0 && (news.resent() || news.timeNs() <= upToNs));
  }

  /** Has a bust wait if only a disk can have its fill, and returns whether it does. */
  boolean awaitIfForgotten(Waiting bust) {
    boolean waits =
        forgottenUpToNs != 0
            && !bust.fill.id().isEmpty()
            && find(bust.fill) == null
            && waiting.size() < KEPT;
    return waits && waiting.add(bust);
  }

  List<BookedFill.Key> sought() {
    return waiting.isEmpty() ? List.of() : waiting.stream().map(Waiting::fill).toList();
  }

  /**
   * Takes a fill back in, unless it may have been amended since. Returns the busts that awaited it.
   */
  List<Waiting> onFound(BookedFill fill) {
    BookedFill.Key key = fill.key();
    List<Waiting> busts =
        take(bust -> bust.fill.equals(key) && fill.timeNs() > amendedForgottenUpToNs);
    if (!busts.isEmpty() && find(key) == null) {
      put(fill);
    }
    return busts;
  }

  List<Waiting> take(Predicate<Waiting> which) {
    List<Waiting> taken = waiting.stream().filter(which).toList();
    waiting.removeIf(which);
    return taken;
  }
}
