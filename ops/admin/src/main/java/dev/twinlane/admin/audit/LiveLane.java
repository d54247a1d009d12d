package dev.twinlane.admin.audit;

import dev.twinlane.host.Failures;
import dev.twinlane.trail.Trail;
import dev.twinlane.trail.TrailMessage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The newest records of one lane, in a desk's memory. One thread fetches them for all readers, and
 * never waits for one. A reader that falls out of this window goes on from the trail's files.
 */
final class LiveLane {
  /** A log node that shows nothing new for this long may be cut off, so the other is asked. */
  private static final long STANDSTILL_NS = 30_000_000;

  /** Stands for the memory that a part takes beside its records. */
  private static final int PART_BYTES = 256;

  /** One site's log node. */
  interface Source {
    TrailMessage.Tail tail(long position) throws IOException;

    /** Asks for a part of its trail. */
    CompletableFuture<TrailMessage.Part> part(Trail.Query query);

    /** Returns how far it had come at the last survey, or 0. */
    long surveyed();
  }

  /**
   * What is held: the positions from {@code first} to before {@code next}, or none if those are 0.
   *
   * @param failure why no log node has answered lately, or empty
   */
  record Window(long first, long next, String failure) {}

  private final List<Source> sources;
  private final long mostBytes;
  private final NavigableMap<Long, TrailMessage.Tail> parts = new TreeMap<>();
  private volatile Window window = new Window(0, 0, "");
  private volatile int asked;
  private long bytes;
  private long movedNs;
  private int failures;

  /** The nearest site's position in the last survey that was weighed. */
  private long triedAt;

  /** Takes the nearest source first. */
  LiveLane(List<Source> sources, long mostBytes) {
    this.sources = sources;
    this.mostBytes = mostBytes;
  }

  Window window() {
    return window;
  }

  /** Returns the position behind the last that some site is known to have committed. */
  long logEnd() {
    long end = window.next;
    for (Source source : sources) {
      end = Math.max(end, source.surveyed() + 1);
    }
    return end;
  }

  /** Returns both sites, first the one that is answering. */
  List<Source> sources() {
    List<Source> ranked = new ArrayList<>(sources);
    Collections.rotate(ranked, -asked);
    return ranked;
  }

  /**
   * Returns the records from a position on, and maybe some before it, or null if it is not held.
   */
  synchronized TrailMessage.@Nullable Tail from(long position) {
    Window held = window;
    if (position < held.first || position >= held.next) {
      return null;
    }
    Map.Entry<Long, TrailMessage.Tail> part = parts.higherEntry(position);
    return part == null
        ? new TrailMessage.Tail(position, held.next, 0, new byte[0])
        : part.getValue();
  }

  /** Asks one log node once. Returns whether to ask again at once. */
  boolean fetch(long nowNs) {
    int other = (asked + 1) % sources.size();
    long otherHad = sources.get(other).surveyed();
    long nearestHad = sources.get(0).surveyed();
    long next = window.next;
    TrailMessage.Tail tail;
    try {
      tail = sources.get(asked).tail(next);
    } catch (IOException e) {
      asked = other;
      if (++failures >= 2 * sources.size()) {
        // The backlog could be long, and is for the files to serve, off the lane's thread.
        restart(new Window(0, 0, Failures.reason(e)));
      }
      return false;
    }
    failures = 0;
    add(tail);
    movedNs = tail.next() == next ? movedNs : nowNs;
    if (nowNs - movedNs > STANDSTILL_NS
        || otherHad > tail.committed()
        || (asked != 0 && isLevel(nearestHad))) {
      asked = other;
      movedNs = nowNs;
    }
    return tail.next() != next && tail.next() <= tail.committed();
  }

  /** Returns true once for each survey that shows the nearest site as far as the other. */
  private boolean isLevel(long nearestHad) {
    boolean level = nearestHad > triedAt && nearestHad >= sources.get(asked).surveyed();
    triedAt = Math.max(triedAt, nearestHad);
    return level;
  }

  /** Lets go of all, since nobody reads. */
  void rest() {
    failures = 0;
    restart(new Window(0, 0, ""));
  }

  private synchronized void restart(Window empty) {
    parts.clear();
    bytes = 0;
    window = empty;
  }

  private synchronized void add(TrailMessage.Tail tail) {
    if (tail.first() != window.next) {
      restart(new Window(tail.first(), tail.first(), ""));
    }
    long first = window.first;
    if (tail.records().length > 0) {
      parts.put(tail.next(), tail);
      bytes += PART_BYTES + tail.records().length;
    }
    while (bytes > mostBytes) {
      TrailMessage.Tail oldest = parts.pollFirstEntry().getValue();
      bytes -= PART_BYTES + oldest.records().length;
      first = oldest.next();
    }
    window = new Window(first, tail.next(), "");
  }
}
