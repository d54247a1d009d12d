package dev.twinlane.lab.faults;

import dev.twinlane.evidence.Fault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** When one node did not answer for a second or more. */
final class Silences {
  static final long SHORTEST_NS = 1_000_000_000;

  /** From the last question that was answered to the last that was not, or {@link Fault#NEVER}. */
  record Silence(long fromNs, long toNs) {}

  private final List<Silence> ended = new ArrayList<>();
  private long heardNs;
  private long missedNs;

  /** Notes what became of a question that was asked at {@code askedNs}. */
  void see(long askedNs, boolean answered) {
    if (!answered) {
      missedNs = askedNs;
      return;
    }
    if (isSilent()) {
      ended.add(new Silence(heardNs, missedNs));
    }
    heardNs = askedNs;
  }

  /** Returns the silence that began nearest to a time, within a tolerance. */
  Optional<Silence> near(long timeNs, long toleranceNs) {
    Stream<Silence> lasting =
        isSilent() ? Stream.of(new Silence(heardNs, Fault.NEVER)) : Stream.empty();
    return Stream.concat(ended.stream(), lasting)
        .filter(silence -> Math.abs(silence.fromNs - timeNs) <= toleranceNs)
        .min(Comparator.comparingLong(silence -> Math.abs(silence.fromNs - timeNs)));
  }

  private boolean isSilent() {
    return missedNs - heardNs >= SHORTEST_NS;
  }
}
