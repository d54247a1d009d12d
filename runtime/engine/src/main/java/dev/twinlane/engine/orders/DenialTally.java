package dev.twinlane.engine.orders;

import dev.twinlane.api.Denial;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.IntArrayList;

/**
 * Counts a replica's denials by cause since it was loaded, under rules that have no {@link
 * DenialCauses}. It is no part of the hashed state, so an undone callback does not take its denials
 * back here. Their numbers, which are hashed, show that.
 */
public final class DenialTally {
  private static final Denial[] CAUSES = Denial.values();

  private final long[] counts = new long[CAUSES.length];

  /** The causes at the latest log time, which may yet be undone. */
  private final IntArrayList recent = new IntArrayList();

  private long recentNs = -1;

  /** How many denials came before the recent ones. */
  private long settled;

  private long before;

  /** Returns how many denials came before the first that it counted. */
  public long before() {
    return before;
  }

  /** Takes a strategy's denial of some number, counted from 1. */
  void add(Denial cause, long number, long timeNs) {
    if (recentNs < 0) {
      settled = number - 1;
      before = settled;
    }
    forgetAfter(number - 1);
    if (timeNs != recentNs) {
      for (int i = 0; i < recent.size(); i++) {
        counts[recent.getInt(i)]++;
      }
      settled += recent.size();
      recent.clear();
      recentNs = timeNs;
    }
    recent.addInt(cause.ordinal());
  }

  /**
   * Returns the counts by the causes' names, given how many denials the hashed state has in all.
   */
  public Map<String, Long> byCause(long total) {
    forgetAfter(total);
    Map<String, Long> named = new TreeMap<>();
    for (Denial cause : CAUSES) {
      if (counts[cause.ordinal()] > 0) {
        named.put(cause.name(), counts[cause.ordinal()]);
      }
    }
    recent.forEachInt(cause -> named.merge(CAUSES[cause].name(), 1L, Long::sum));
    return named;
  }

  private void forgetAfter(long number) {
    while (!recent.isEmpty() && settled + recent.size() > number) {
      recent.removeAt(recent.size() - 1);
    }
  }
}
