package dev.twinlane.engine.orders;

import dev.twinlane.api.Denial;
import dev.twinlane.engine.Region;
import java.util.Map;
import java.util.TreeMap;

/** A strategy's denials by cause. They are part of its state, so every snapshot keeps them. */
public final class DenialCauses {
  /** Leaves room for new causes. */
  public static final int WORDS = 32;

  private static final Denial[] CAUSES = Denial.values();

  private final Region counts;

  public DenialCauses(Region counts) {
    this.counts = counts;
  }

  void add(Denial cause) {
    counts.add(cause.ordinal(), 1);
  }

  /** Returns the counts that are not 0, by the causes' names. */
  public Map<String, Long> byCause() {
    Map<String, Long> named = new TreeMap<>();
    for (Denial cause : CAUSES) {
      if (counts.get(cause.ordinal()) > 0) {
        named.put(cause.name(), counts.get(cause.ordinal()));
      }
    }
    return named;
  }
}
