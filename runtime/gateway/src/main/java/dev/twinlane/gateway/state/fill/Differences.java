package dev.twinlane.gateway.state.fill;

import dev.twinlane.gateway.state.report.Execution;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The latest copied trades that the books do not have, for the alarm and the alert. */
public final class Differences {
  private static final long ALARM_GAP_NS = 10_000_000_000L;
  private static final long SHOWN_NS = 600_000_000_000L;
  private static final int MOST_KEPT = 32;

  /** Oldest first. */
  private final List<Difference> latest = new ArrayList<>();

  private long alarmAtNs;

  /** How many have come since the last alarm. */
  private int untold;

  /** How a copy differs. The log stores these by position. */
  public enum Kind {
    STRANGERS("which Twinlane did not make. It is not booked"),
    LACKING("which the books lack under that ExecID"),
    UNCHECKED("which is not checked, since too many copies wait");

    private final String words;

    Kind(String words) {
      this.words = words;
    }
  }

  public record Difference(String login, Execution trade, Kind kind, long timeNs) {
    String describe() {
      String id = trade.details().executionId();
      String what =
          switch (trade.kind()) {
            case BUSTED -> "the bust %s of the fill %s".formatted(id, trade.details().refersTo());
            case CORRECTED ->
                "the correction %s of the fill %s to %d"
                    .formatted(id, trade.details().refersTo(), trade.lastQuantity());
            default ->
                trade.isUnreadTrade()
                    ? "the trade %s in %s".formatted(id, trade.facts().ticker())
                    : "the fill %s of %d %s"
                        .formatted(id, trade.lastQuantity(), trade.facts().ticker());
          };
      return "the drop copy %s shows %s for the order %s, %s%s"
          .formatted(
              login,
              what.strip(),
              trade.clientOrderId(),
              kind.words,
              trade.isUnreadTrade()
                  ? " (it cannot be read: " + trade.details().reason() + ")"
                  : "");
    }

    private boolean isOfTheSameTrade(Difference other) {
      return trade.kind() == other.trade.kind()
          && trade.clientOrderId().equals(other.trade.clientOrderId())
          && trade.details().executionId().equals(other.trade.details().executionId())
          && trade.lastQuantity() == other.trade.lastQuantity()
          && trade.filledQuantity() == other.trade.filledQuantity();
    }
  }

  public record Saved(List<Difference> latest, long alarmAtNs, int untold) {
    public static final Saved EMPTY = new Saved(List.of(), 0, 0);
  }

  public Differences(Saved saved) {
    latest.addAll(saved.latest);
    alarmAtNs = saved.alarmAtNs;
    untold = saved.untold;
  }

  Saved saved() {
    return new Saved(List.copyOf(latest), alarmAtNs, untold);
  }

  boolean isEmpty() {
    return latest.isEmpty();
  }

  /** Returns whether the copies have lately shown an own order's fill under an unknown ExecID. */
  public boolean putExecIdsInDoubt() {
    return latest.stream()
        .anyMatch(one -> one.kind == Kind.LACKING && one.trade.kind() == Execution.Kind.FILL);
  }

  /** A trade that two drop copies show counts once. */
  public void add(String login, Execution trade, Kind kind, long timeNs) {
    Difference difference = new Difference(login, trade, kind, timeNs);
    if (latest.stream().noneMatch(difference::isOfTheSameTrade)) {
      latest.add(difference);
      untold++;
      if (latest.size() > MOST_KEPT) {
        latest.remove(0);
      }
    }
  }

  /** Drops the old ones and those that the books have now, and raises an alarm for new ones. */
  public void review(long timeNs, Predicate<Difference> isBooked, Consumer<String> alarm) {
    latest.removeIf(one -> timeNs - one.timeNs > SHOWN_NS || isBooked.test(one));
    untold = latest.isEmpty() ? 0 : untold;
    if (untold > 0 && timeNs >= alarmAtNs) {
      alarm.accept(describeLast(untold > 1 ? String.valueOf(untold - 1) : ""));
      alarmAtNs = timeNs + ALARM_GAP_NS;
      untold = 0;
    }
  }

  /** Returns the last one, or empty after ten minutes with none. */
  public String describe() {
    return latest.isEmpty() ? "" : describeLast(latest.size() > 1 ? "some" : "");
  }

  private String describeLast(String howManyMore) {
    return latest.get(latest.size() - 1).describe()
        + (howManyMore.isEmpty()
            ? ""
            : ", and %s more trades that differ from the books".formatted(howManyMore));
  }
}
