package dev.twinlane.admin.placement;

/**
 * What each worker carries, in fair shares. Load counts for each lane of a worker, which is one
 * thread, and memory for the worker. Workers count from 1.
 */
public final class LoadTally {
  private final double loadShare;
  private final double bytesShare;
  private final double[][] loads;
  private final double[] memories;

  /** The shares are those of one thread and of one worker, in any units, and above zero. */
  public LoadTally(int workers, int lanes, double loadShare, double bytesShare) {
    this.loadShare = loadShare;
    this.bytesShare = bytesShare;
    loads = new double[workers][lanes];
    memories = new double[workers];
  }

  /** Returns how large a strategy is, in shares. */
  public double size(double load, long bytes) {
    return load / loadShare + bytes / bytesShare;
  }

  /**
   * Returns half of what a strategy would add here to the sum of the squares of all shares, beyond
   * what it adds anywhere. The lowest cost keeps the workers most even.
   */
  public double cost(int worker, int lane, double load, long bytes) {
    return load / loadShare * loads[worker - 1][lane] + bytes / bytesShare * memories[worker - 1];
  }

  /** Counts a strategy in, or with negative amounts out. */
  public void add(int worker, int lane, double load, long bytes) {
    loads[worker - 1][lane] += load / loadShare;
    memories[worker - 1] += bytes / bytesShare;
  }
}
