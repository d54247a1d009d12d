package dev.twinlane.evidence;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The time from {@code fromNs} up to but excluding {@code toNs}. */
public record Span(long fromNs, long toNs) {
  static final Span ALWAYS = new Span(Long.MIN_VALUE, Long.MAX_VALUE);

  /** Returns the same time as sorted spans that neither overlap nor touch. */
  public static List<Span> union(List<Span> spans) {
    List<Span> joined = new ArrayList<>();
    for (Span span : spans.stream().sorted(Comparator.comparingLong(Span::fromNs)).toList()) {
      int last = joined.size() - 1;
      if (last >= 0 && span.fromNs <= joined.get(last).toNs) {
        Span before = joined.get(last);
        joined.set(last, new Span(before.fromNs, Math.max(before.toNs, span.toNs)));
      } else {
        joined.add(span);
      }
    }
    return joined;
  }

  public boolean overlaps(Span other) {
    return fromNs < other.toNs && other.fromNs < toNs;
  }

  boolean contains(long timeNs) {
    return fromNs <= timeNs && timeNs < toNs;
  }
}
