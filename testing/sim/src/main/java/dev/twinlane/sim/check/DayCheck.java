package dev.twinlane.sim.check;

import static dev.twinlane.sim.Events.violation;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;

/**
 * A new day excuses the loss of the old one's intents. So a gateway may turn a day only when the
 * operator has asked, and both members and the lanes' logs must give it one time.
 */
public final class DayCheck {
  private final TreeMap<Integer, Long> opensNs = new TreeMap<>();
  private final Set<Integer> logged = new HashSet<>();
  private int askedToOpen;
  private int askedToClose;

  public void onAskedToOpen(int day) {
    askedToOpen = Math.max(askedToOpen, day);
  }

  public void onAskedToClose(int day) {
    askedToClose = Math.max(askedToClose, day);
  }

  /** A gateway tells the emitters of a new day, perhaps before any lane has logged it. */
  public void onStatus(int day, boolean open, long openNs) {
    if (day > askedToOpen || (!open && day > askedToClose)) {
      throw violation("O4: nobody asked for day", day, open ? "to open" : "to close");
    } else if (opensNs.computeIfAbsent(day, any -> openNs) != openNs) {
      throw violation("O4: day", day, "opens a second time, at", openNs);
    }
  }

  void onLogged(int day, long openNs) {
    onStatus(day, true, openNs);
    logged.add(day);
  }

  /** At the end: the log holds each open that has served as an excuse. */
  public void requireLogged() {
    if (!logged.containsAll(opensNs.tailMap(1, false).keySet())) {
      throw violation("O4: the log has only the days", logged, "of", opensNs.keySet());
    }
  }

  /** Returns the time of the latest open that ended an earlier day, or 0. */
  long lastOpenNs() {
    return opensNs.higherKey(1) == null ? 0 : opensNs.lastEntry().getValue();
  }

  /** Returns whether the operator has asked for the close of the day in which a time lies. */
  boolean isClosing(long timeNs) {
    return timeNs <= opensNs.getOrDefault(askedToClose + 1, Long.MAX_VALUE);
  }
}
