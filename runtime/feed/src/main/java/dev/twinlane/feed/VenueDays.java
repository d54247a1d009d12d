package dev.twinlane.feed;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import java.util.Collection;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The trading days and the clock of the gateway or the simulated exchange. A lane needs its ticks
 * and its reports in the same days, so the feed has none of its own.
 */
final class VenueDays implements LinkHandler, Agent {
  /** It spares nearly every message a reading of the clock. */
  private static final long READ_CLOCK_PAST_NS = 100_000_000;

  /** The venue's clock, as it is told here, never lags by more once it runs. */
  private static final long MOST_LAG_NS = 60_000_000_000L;

  private static final long UNKNOWN = Long.MIN_VALUE;

  private final Environment environment;
  private final Dialer dialer;
  private final TreeMap<Integer, StreamMessage.Hours> days = new TreeMap<>();
  private StreamMessage.@Nullable Heartbeat last;
  private StreamMessage.@Nullable Hours today;
  private int wanted;

  /** The most by which the venue's clock has been ahead of this process's own. */
  private long offsetNs = Long.MIN_VALUE;

  /** A time that the venue's clock has reached, or 0 before it is heard. */
  private long reachedNs;

  private long wallClockNs;

  /** How far the venue's clock was ahead of this process's own when it was last seen to run. */
  private long runningOffsetNs = UNKNOWN;

  /** The last time that the present link has told, or 0. */
  private long toldNs;

  VenueDays(Environment environment, String endpoint) {
    this.environment = environment;
    dialer = new Dialer(environment, endpoint, StreamMessage.FEED, this);
  }

  /** Returns whether it has heard what day it is. */
  boolean isKnown() {
    return last != null && (today != null || last.next() == 0);
  }

  StreamMessage.Source source() {
    return Objects.requireNonNull(last).source();
  }

  long timeNs() {
    return last == null ? 0 : last.timeNs();
  }

  /** Returns how long ago the venue last told its time. */
  long unheardNs(long nowNs) {
    return last == null ? Long.MAX_VALUE : nowNs - dialer.heardNs();
  }

  /** Returns about how far a time is ahead of the venue's clock, or else of the machine's. */
  long aheadNs(long timeNs) {
    if (reachedNs == 0) {
      wallClockNs = timeNs > wallClockNs ? environment.wallClockNs() : wallClockNs;
      return Math.max(0, timeNs - wallClockNs);
    } else if (timeNs > reachedNs + READ_CLOCK_PAST_NS) {
      reachedNs = environment.nowNs() + offsetNs;
      // A gateway that has just restarted tells the time at which it stopped.
      return timeNs <= reachedNs
          ? timeNs - reachedNs
          : Math.max(0, timeNs - Math.max(reachedNs, presentNs()));
    }
    return timeNs - reachedNs;
  }

  boolean runs() {
    return runningOffsetNs != UNKNOWN;
  }

  /** Returns the machine's time, as far as the venue's clock bears it out. */
  long presentNs() {
    long wallNs = environment.wallClockNs();
    if (!runs()) {
      return wallNs;
    }
    long venueNs = environment.nowNs() + runningOffsetNs;
    return Math.max(venueNs, Math.min(wallNs, venueNs + MOST_LAG_NS));
  }

  /** Returns the day that opened last. */
  StreamMessage.@Nullable Hours today() {
    return today;
  }

  /** Returns the days that it has heard of. */
  Collection<StreamMessage.Hours> all() {
    return days.values();
  }

  /** Returns when the day before one closed, or 0 if it has not heard. */
  long closeBefore(int day) {
    StreamMessage.Hours known = days.get(day - 1);
    return known == null
        ? 0
        : Math.min(known.closeNs(), Objects.requireNonNull(days.get(day)).openNs());
  }

  boolean isOpen() {
    return today != null && today.closeNs() == StreamMessage.Hours.OPEN;
  }

  /** Returns a day's hours, or null while it asks for them. */
  StreamMessage.@Nullable Hours hours(int day) {
    StreamMessage.Hours known = days.get(day);
    if (known == null || (known.closeNs() == StreamMessage.Hours.OPEN && day < days.lastKey())) {
      wanted = day;
      return null;
    }
    return known;
  }

  @Override
  public long poll(long nowNs) {
    return dialer.poll(nowNs);
  }

  @Override
  public void onOpen(Link link) {
    toldNs = 0;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    StreamMessage message = StreamMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof StreamMessage.Heartbeat heartbeat) {
      last = heartbeat;
      if (toldNs != 0 && heartbeat.timeNs() > toldNs) {
        runningOffsetNs = heartbeat.timeNs() - environment.nowNs();
      }
      toldNs = heartbeat.timeNs();
      offsetNs = Math.max(offsetNs, heartbeat.timeNs() - environment.nowNs());
      reachedNs = Math.max(reachedNs, heartbeat.timeNs());
      if (heartbeat.next() > 0) {
        StreamMessage.CODEC.send(
            link, new StreamMessage.AskHours(Sequences.day(heartbeat.next() - 1)));
      }
      if (wanted != 0) {
        StreamMessage.CODEC.send(link, new StreamMessage.AskHours(wanted));
        wanted = 0;
      }
    } else if (message instanceof StreamMessage.Hours hours) {
      days.put(hours.day(), hours);
      today = days.get(days.lastKey());
      if (hours.day() > 1 && hours.equals(today) && !hours.splits().isEmpty()) {
        // Its close says which quotes are from before the splits.
        hours(hours.day() - 1);
      }
    }
  }
}
