package dev.twinlane.host;

import dev.twinlane.io.Event;
import java.util.ArrayDeque;
import java.util.List;

/**
 * An agent's latest events, numbered from 1. Each kind has an allowance, so that one which flaps
 * neither floods the output nor pushes the others out. For the agent's thread alone.
 */
public final class RecentEvents {
  static final int KEPT = 256;
  static final int ALLOWANCE = 64;
  static final long PERIOD_NS = 10_000_000_000L;

  private static final int MAX_TEXT_CHARS = 500;
  private static final int KINDS = Event.Kind.values().length;

  private final ArrayDeque<Event> events = new ArrayDeque<>(KEPT);
  private final long[] periodEndNs = new long[KINDS];
  private final int[] taken = new int[KINDS];
  private final long[] withheld = new long[KINDS];
  private long count;

  /** Returns how many events have been kept so far, which is the number of the last. */
  public long count() {
    return count;
  }

  /** Returns those after the event with this number, as far as they are still kept. */
  public List<Event> after(long number) {
    long wanted = count - Math.min(count, Math.max(0, number));
    return events.stream().skip(Math.max(0, events.size() - wanted)).toList();
  }

  /** Returns the text that was kept, or nothing if the kind is past its allowance. */
  String add(Event event, long nowNs) {
    int kind = event.kind().ordinal();
    if (nowNs >= periodEndNs[kind]) {
      periodEndNs[kind] = nowNs + PERIOD_NS;
      taken[kind] = 0;
    }
    if (taken[kind] == ALLOWANCE) {
      withheld[kind]++;
      return "";
    }
    String text = event.text();
    if (text.length() > MAX_TEXT_CHARS) {
      text = text.substring(0, MAX_TEXT_CHARS) + "...";
    }
    if (withheld[kind] > 0) {
      text += " (" + withheld[kind] + " earlier events of this kind were left out)";
      withheld[kind] = 0;
    }
    if (++taken[kind] == ALLOWANCE) {
      text += " (further events of this kind are left out for up to 10 s)";
    }
    if (events.size() == KEPT) {
      events.remove();
    }
    events.add(new Event(event.timeMs(), event.kind(), event.about(), text));
    count++;
    return text;
  }
}
