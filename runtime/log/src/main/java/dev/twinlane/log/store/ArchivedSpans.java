package dev.twinlane.log.store;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which of the positions that have left a site's log can still be read from its archived segments.
 */
final class ArchivedSpans {
  /** What was archived before {@link #unbrokenFrom}, with a gap after each. */
  private final List<Span> earlier = new ArrayList<>();

  private long unbrokenFrom = 1;
  private long unbrokenThrough;
  private long lostThrough;

  /** The end of the segment that is being deleted, or 0. It counts again if that fails. */
  private long deletingThrough;

  /**
   * Whether the archive has been listed since the start. Until then it is assumed to hold all the
   * older log. Otherwise a strategy that needs that log could lose the rest of it, or be given up.
   */
  private boolean listed;

  /** Adds a segment, which must not be older than those before. */
  void add(ArchivedSegment segment) {
    add(new Span(segment.first(), segment.last()));
  }

  private void add(Span span) {
    if (span.first() > unbrokenThrough + 1) {
      earlier.add(new Span(unbrokenFrom, unbrokenThrough));
      unbrokenFrom = span.first();
    }
    unbrokenThrough = Math.max(unbrokenThrough, span.last());
  }

  /**
   * Takes the archive's first listing. If that comes late, it goes before the segments that have
   * left the log since the start.
   */
  void onListed(List<ArchivedSegment> found) {
    listed = true;
    List<Span> since = all().filter(span -> span.first() <= span.last()).toList();
    earlier.clear();
    unbrokenFrom = 1;
    unbrokenThrough = 0;
    found.forEach(this::add);
    since.forEach(this::add);
    lose(lostThrough);
  }

  boolean isListed() {
    return listed;
  }

  /** Returns the last position that is known to have left the log, or 0. */
  long last() {
    return unbrokenThrough;
  }

  long lostThrough() {
    return lostThrough;
  }

  /**
   * Returns how far back one can read without a gap, given the live log's {@code first} position.
   */
  long oldestPosition(long first) {
    if (!listed) {
      return Math.min(lostThrough + 1, first);
    }
    long from = Math.max(unbrokenFrom, deletingThrough + 1);
    return unbrokenThrough + 1 >= first ? Math.min(from, first) : first;
  }

  /** Returns what is archived after {@code unreadable} and before the last gap, oldest first. */
  List<Span> beforeGap(long unreadable, long first) {
    long from = Math.max(Math.max(lostThrough, deletingThrough), unreadable) + 1;
    long end = oldestPosition(first);
    return all()
        .map(span -> new Span(Math.max(from, span.first()), span.last()))
        .filter(span -> span.first() <= span.last() && span.first() < end)
        .toList();
  }

  boolean overlap(Span other) {
    return all().anyMatch(span -> span.first() <= other.last() && other.first() <= span.last());
  }

  /** Removes positions that turned out to be damaged. */
  void cutOut(Span lost) {
    List<Span> left =
        all()
            .flatMap(
                span ->
                    Stream.of(
                        new Span(span.first(), Math.min(span.last(), lost.first() - 1)),
                        new Span(Math.max(span.first(), lost.last() + 1), span.last())))
            .filter(span -> span.first() <= span.last())
            .toList();
    unbrokenFrom = Math.max(unbrokenFrom, lost.last() + 1);
    earlier.clear();
    left.stream().filter(span -> span.last() < unbrokenFrom).forEach(earlier::add);
  }

  void setDeletingThrough(long position) {
    deletingThrough = position;
  }

  /** Removes all positions up to one, for good. */
  void lose(long through) {
    lostThrough = Math.max(lostThrough, through);
    earlier.removeIf(span -> span.last() <= through);
    unbrokenFrom = Math.max(unbrokenFrom, through + 1);
  }

  private Stream<Span> all() {
    return Stream.concat(earlier.stream(), Stream.of(new Span(unbrokenFrom, unbrokenThrough)));
  }
}
