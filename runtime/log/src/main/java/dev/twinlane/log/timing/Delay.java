package dev.twinlane.log.timing;

import java.util.Locale;

/**
 * How long one part takes, as one member of a lane measures it.
 *
 * @param peer the member at the other end of a {@link Part#LINK}, or empty
 * @param bestNs the lowest mean of any second since the process started, which is the part's normal
 * @param meanNs the mean of the last one to two seconds
 * @param worstNs the highest of the last one to two seconds
 * @param stallNs for how long it has lately stalled at least twice, or 0
 */
public record Delay(Part part, String peer, long bestNs, long meanNs, long worstNs, long stallNs) {
  private static final long SLOW_MEAN_NS = 5_000_000;
  private static final long SLOW_WORST_NS = 100_000_000;

  /** What is measured. */
  public enum Part {
    /** From a batch's arrival until it is durable here. */
    DISK,
    /** The round trip to another member, with that member's pauses. */
    LINK,
    /** The round trip to the exchange, behind what its streams have queued. */
    INPUT,
    /** How late the lane's thread runs. */
    PROCESS,
    /** An estimate of the time from a tick to its commit, if this site leads. */
    DELIVERY
  }

  /** Returns whether it takes so much longer than normal that orders would show it. */
  public boolean slow() {
    boolean distant = part != Part.DISK && part != Part.PROCESS;
    long normalNs = distant ? bestNs : Math.min(bestNs, SLOW_MEAN_NS);
    return meanNs > normalNs + Math.max(SLOW_MEAN_NS, normalNs / 2)
        || worstNs > normalNs + SLOW_WORST_NS;
  }

  /** Says what takes how long. */
  public String text() {
    String subject =
        switch (part) {
          case DISK -> "a write to its disk takes";
          case LINK -> "a round trip to " + peer + " takes";
          case INPUT -> "a round trip to the exchange takes";
          case PROCESS -> "its process runs late by";
          case DELIVERY -> "a tick led from there commits in";
        };
    return String.format(
        Locale.ROOT,
        "%s %.1f ms, and at worst %.1f ms, against a normal %.1f ms",
        subject,
        meanNs / 1e6,
        worstNs / 1e6,
        bestNs / 1e6);
  }
}
