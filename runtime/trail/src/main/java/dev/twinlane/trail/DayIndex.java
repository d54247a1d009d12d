package dev.twinlane.trail;

import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Sequences;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A lane's trading days and operators' halts. Entries may come in any order, and repeat. */
public final class DayIndex {
  /** A halt or the ending of some, and where and when it was logged. */
  public record Restraint(long position, long timeNs, Entry entry) {}

  private final NavigableMap<Long, Integer> daysByOpenNs = new TreeMap<>();
  private final NavigableMap<Long, Entry.Session> sessions = new TreeMap<>();
  private final NavigableMap<Long, Restraint> restraints = new TreeMap<>();

  static boolean takes(Entry entry) {
    return entry instanceof Entry.Session
        || entry instanceof Entry.Halt
        || entry instanceof Entry.Lift
        || entry instanceof Entry.EndHalts;
  }

  public void add(long position, long timeNs, Entry entry) {
    if (entry instanceof Entry.Session session) {
      sessions.put(position, session);
      if (session.open()) {
        daysByOpenNs.put(session.timeNs(), dayOf(session));
      }
    } else if (takes(entry)) {
      restraints.put(position, new Restraint(position, timeNs, entry));
    }
  }

  /** Returns the last trading day that had opened by a time, or null. */
  public @Nullable Integer dayAt(long timeNs) {
    Map.Entry<Long, Integer> open = daysByOpenNs.floorEntry(timeNs);
    return open == null ? null : open.getValue();
  }

  /**
   * Returns the trading day of an intent, or null before the first. Its cause can be older than
   * that day's open: a feed may report an earlier trade, and an order may be for the coming opening
   * auction.
   */
  public @Nullable Integer dayOf(Order intent) {
    Map.Entry<Long, Entry.Session> last = sessions.floorEntry(OrderIds.position(intent.id));
    int logged = last == null ? 0 : dayOf(last.getValue());
    boolean early = (last == null || !last.getValue().open()) && isForComingOpen(intent, last);
    int day =
        Math.max(
            early ? dayAfter(logged) : logged,
            Objects.requireNonNullElse(dayAt(intent.causeTimeNs), 0));
    return day == 0 ? null : day;
  }

  /**
   * Returns the trading day of something that happens to an order, or null before the first. A
   * venue may hold its opening auction a little before the day's open.
   */
  public @Nullable Integer dayOfEvent(Order order, long timeNs) {
    Integer byTime = dayAt(timeNs);
    Integer own = order.auction == Order.Auction.OPEN ? dayOf(order) : null;
    return own != null && (byTime == null || own > byTime) ? own : byTime;
  }

  /** Returns when the last day before {@code day} closed, or {@code Long.MAX_VALUE}. */
  public long closeBeforeNs(int day) {
    Entry.Session last = sessions.get(eveOf(day));
    return last == null || last.open() ? Long.MAX_VALUE : last.timeNs();
  }

  /**
   * A cancel or a replace does not name its order's auction. One of an order from the same night
   * goes with the nearer of the close and the open, once that is known.
   */
  private boolean isForComingOpen(Order intent, Map.@Nullable Entry<Long, Entry.Session> close) {
    if (intent.kind == Order.Kind.NEW) {
      return intent.auction == Order.Auction.OPEN;
    } else if (close == null) {
      return true;
    }
    long nextOpenNs = openAfterNs(dayOf(close.getValue()));
    return OrderIds.position(intent.rootId) > close.getKey()
        && nextOpenNs - intent.causeTimeNs < intent.causeTimeNs - close.getValue().timeNs();
  }

  private int dayAfter(int day) {
    return daysByOpenNs.getOrDefault(openAfterNs(day), day + 1);
  }

  /** Returns the position from which an intent of a day can have a cause before that day's open. */
  public long eveOf(int day) {
    return sessions.entrySet().stream()
        .filter(one -> dayOf(one.getValue()) < day)
        .mapToLong(Map.Entry::getKey)
        .max()
        .orElse(1);
  }

  private static int dayOf(Entry.Session session) {
    return Sequences.day(session.feedSequence());
  }

  /** Returns when the first day after {@code day} opened, or {@code Long.MAX_VALUE}. */
  public long openAfterNs(int day) {
    return daysByOpenNs.entrySet().stream()
        .filter(open -> open.getValue() > day)
        .mapToLong(Map.Entry::getKey)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns them in log order. */
  public Collection<Restraint> restraintsThrough(long position) {
    return restraints.headMap(position, true).values();
  }
}
