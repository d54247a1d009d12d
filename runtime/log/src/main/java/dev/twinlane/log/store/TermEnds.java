package dev.twinlane.log.store;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * For the latest terms, the last committed entry with which a trimmed segment ended. One leader
 * wrote all entries of a term, so any log's entries of that term up to there are committed too.
 *
 * <p>A site may drop a segment because the other holds it. If that one returns after the log has
 * moved on, these tell it that its last batches are that segment's, and must be kept.
 */
public record TermEnds(List<End> ends) {
  public static final TermEnds NONE = new TermEnds(List.of());

  private static final int MOST_TERMS = 64;

  /** A committed entry. */
  public record End(long term, long position) {}

  TermEnds with(Stream<End> more) {
    TreeMap<Long, Long> byTerm = new TreeMap<>();
    Stream.concat(ends.stream(), more)
        .forEach(end -> byTerm.merge(end.term, end.position, Math::max));
    return new TermEnds(
        byTerm.entrySet().stream()
            .skip(Math.max(0, byTerm.size() - MOST_TERMS))
            .map(entry -> new End(entry.getKey(), entry.getValue()))
            .toList());
  }

  /** Returns how far a log is known to be committed whose entries in a span are of one term. */
  long committedIn(long term, long first, long last) {
    return ends.stream()
        .filter(end -> end.term == term && end.position >= first)
        .mapToLong(end -> Math.min(end.position, last))
        .max()
        .orElse(0);
  }
}
