package dev.twinlane.log.timing;

/** Sums up the samples of one {@link Delay} over this second and the one before. */
public final class DelayWindow {
  private static final long SECOND_NS = 1_000_000_000L;

  private final long[] sumsNs = new long[2];
  private final long[] counts = new long[2];
  private final long[] worstsNs = new long[2];
  private final Stalls stalls = new Stalls();
  private int current;
  private long turnAtNs;
  private long bestNs = Long.MAX_VALUE;

  public void add(long sampleNs, long nowNs) {
    if (nowNs >= turnAtNs) {
      turn(nowNs);
    }
    sumsNs[current] += sampleNs;
    counts[current]++;
    worstsNs[current] = Math.max(worstsNs[current], sampleNs);
    stalls.add(sampleNs, bestNs(), nowNs);
  }

  private void turn(long nowNs) {
    if (counts[current] > 0 && sumsNs[current] > 0) {
      bestNs = Math.min(bestNs, sumsNs[current] / counts[current]);
    }
    turnAtNs = nowNs + SECOND_NS;
    current = 1 - current;
    sumsNs[current] = 0;
    counts[current] = 0;
    worstsNs[current] = 0;
  }

  /** Returns the part's normal delay, or 0 until a second of it has been seen. */
  public long bestNs() {
    return bestNs == Long.MAX_VALUE ? 0 : bestNs;
  }

  public Delay report(Delay.Part part, String peer) {
    long meanNs = (sumsNs[0] + sumsNs[1]) / Math.max(1, counts[0] + counts[1]);
    return new Delay(
        part,
        peer,
        Math.min(bestNs, meanNs),
        meanNs,
        Math.max(worstsNs[0], worstsNs[1]),
        stalls.recurringNs());
  }
}
