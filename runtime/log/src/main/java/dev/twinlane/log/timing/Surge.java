package dev.twinlane.log.timing;

/** Tells whether a log grows much faster than it has in about the last minute. */
public final class Surge {
  private static final long SAMPLE_NS = 500_000_000;
  private static final int SAMPLES_REMEMBERED = 120;

  private long position;
  private long sampledNs;
  private int samples;
  private double usualRate;
  private boolean on;

  /** Takes the log's last position, and returns whether it does. */
  public boolean watch(long last, long nowNs) {
    if (nowNs - sampledNs >= SAMPLE_NS) {
      if (sampledNs != 0) {
        double rate = (double) (last - position) / (nowNs - sampledNs);
        samples = Math.min(samples + 1, SAMPLES_REMEMBERED);
        usualRate += (rate - usualRate) / samples;
        on = rate > 1.5 * usualRate;
      }
      position = last;
      sampledNs = nowNs;
    }
    return on;
  }
}
