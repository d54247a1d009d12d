package dev.twinlane.gateway.state.login;

/**
 * Measures how many requests a venue takes on one login, and how soon it can answer. Rules of the
 * log ask only from cluster version 5, and summaries hold it from then on.
 */
public final class Pace {
  private static final long PERIOD_NS = 100_000_000L;

  /** The venue may have as many requests waiting as it takes in this time, beyond a window. */
  private static final long QUEUE_NS = 10_000_000L;

  /** The quickest answer counts for one or two of these, since a way can become longer. */
  private static final long REMEMBERED_NS = 5_000_000_000L;

  private long consumedFrom;
  private long consumedFromNs;

  /** How many requests the venue took in the last period, and how long that was. */
  private long taken;

  private long takenInNs;

  /** The quickest answers since {@link #quickestFromNs}, and in the time before that. */
  private long quickestNs = Long.MAX_VALUE;

  private long earlierQuickestNs = Long.MAX_VALUE;
  private long quickestFromNs;

  public record Saved(
      long consumedFrom,
      long consumedFromNs,
      long taken,
      long takenInNs,
      long quickestNs,
      long earlierQuickestNs,
      long quickestFromNs) {
    public static final Saved UNKNOWN = new Pace().saved();
  }

  Pace() {}

  public Saved saved() {
    return new Saved(
        consumedFrom,
        consumedFromNs,
        taken,
        takenInNs,
        quickestNs,
        earlierQuickestNs,
        quickestFromNs);
  }

  public void load(Saved saved) {
    consumedFrom = saved.consumedFrom;
    consumedFromNs = saved.consumedFromNs;
    taken = saved.taken;
    takenInNs = saved.takenInNs;
    quickestNs = saved.quickestNs;
    earlierQuickestNs = saved.earlierQuickestNs;
    quickestFromNs = saved.quickestFromNs;
  }

  /** Hears how long a request took from getting its number to its answer's place in the log. */
  public void onAnswered(long tookNs) {
    quickestNs = Math.min(quickestNs, Math.max(0, tookNs));
  }

  /** {@code commitsNs} is the log's part of the time from a request to its answer. */
  void onTime(long timeNs, long consumedBelow, long commitsNs) {
    if (timeNs - consumedFromNs >= PERIOD_NS + commitsNs) {
      taken = consumedFromNs == 0 ? 0 : Math.max(0, consumedBelow - consumedFrom);
      takenInNs = timeNs - consumedFromNs;
      consumedFrom = consumedBelow;
      consumedFromNs = timeNs;
    }
    if (timeNs - quickestFromNs >= REMEMBERED_NS) {
      earlierQuickestNs = quickestNs;
      quickestNs = Long.MAX_VALUE;
      quickestFromNs = timeNs;
    }
  }

  /** Returns how many requests may be on their way before they count as a backlog. */
  long mostUnderWay() {
    long wayNs = Math.min(Math.min(quickestNs, earlierQuickestNs), takenInNs);
    return Login.WINDOW
        + (taken == 0 ? 0 : (long) (taken * Math.min(1, (wayNs + QUEUE_NS) / (double) takenInNs)));
  }

  /**
   * Returns how long the venue would need for some requests at half of its last pace, or the end of
   * time if that is unknown.
   */
  long mostNeededNs(long requests) {
    return taken == 0 ? Long.MAX_VALUE : (long) (2.0 * requests * takenInNs / taken);
  }
}
