package dev.twinlane.trail;

import dev.twinlane.log.store.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A set of log positions, as sorted spans that neither overlap nor touch. */
record Positions(List<Span> spans) {
  static final Positions NONE = new Positions(List.of());

  static Positions of(long first, long last) {
    return of(Stream.of(new Span(first, last)));
  }

  static Positions of(Stream<Span> any) {
    List<Span> joined = new ArrayList<>();
    for (Span span : any.sorted(Comparator.comparingLong(Span::first)).toList()) {
      if (span.first() > span.last()) {
        continue;
      }
      int newest = joined.size() - 1;
      if (newest >= 0 && span.first() <= joined.get(newest).last() + 1) {
        Span before = joined.remove(newest);
        joined.add(new Span(before.first(), Math.max(before.last(), span.last())));
      } else {
        joined.add(span);
      }
    }
    return new Positions(List.copyOf(joined));
  }

  boolean isEmpty() {
    return spans.isEmpty();
  }

  /** Returns the highest, or 0. */
  long last() {
    return isEmpty() ? 0 : spans.get(spans.size() - 1).last();
  }

  boolean covers(long first, long last) {
    return spans.stream().anyMatch(span -> span.holds(first) && span.holds(last));
  }

  Positions plus(Positions other) {
    return of(Stream.concat(spans.stream(), other.spans.stream()));
  }

  Positions minus(Positions other) {
    List<Span> left = new ArrayList<>();
    for (Span span : spans) {
      long from = span.first();
      for (Span cut : other.spans) {
        if (cut.first() <= span.last() && cut.last() >= from) {
          left.add(new Span(from, cut.first() - 1));
          from = cut.last() + 1;
        }
      }
      left.add(new Span(from, span.last()));
    }
    return of(left.stream());
  }

  Positions within(Positions other) {
    return minus(minus(other));
  }
}
