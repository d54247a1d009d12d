package dev.twinlane.log.frame;

/** At the witness, the input that one log node sends it once for all its lanes. */
public interface SuppliedInput {
  /** Stands for a log node that supplies nothing. */
  SuppliedInput NONE = lane -> Packing.NONE;

  /**
   * Returns how far it has arrived, as {@link Packing#supplyWitness} counts, or {@link
   * Long#MAX_VALUE} if no more is on its way.
   */
  default long mark() {
    return Long.MAX_VALUE;
  }

  /** Returns a packing that finds a lane's named input here, for any one thread at a time. */
  Packing packing(int lane);
}
