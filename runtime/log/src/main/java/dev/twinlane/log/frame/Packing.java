package dev.twinlane.log.frame;

import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.log.Batch;

/**
 * The owner's way to make payloads smaller between members. A site unpacks what it gets, and checks
 * it against the batch's checksum. The witness stores it packed.
 */
public interface Packing {
  long NOT_SUPPLIED = -1;

  /** Leaves every payload as it is. */
  Packing NONE = new Packing() {};

  /**
   * Writes a short form of a batch's payload. Returns false if it has none.
   *
   * @param refer whether it may name input that the other site gets too, in place of holding it.
   *     Otherwise the same batch must always give the same bytes.
   */
  default boolean pack(Batch batch, boolean refer, VarintWriter out) {
    return false;
  }

  /**
   * Has the witness sent the input that a batch could name, once for all lanes of this node.
   *
   * @return the {@link SuppliedInput#mark} at which it will have come, or {@link #NOT_SUPPLIED}
   */
  default long supplyWitness(Batch batch) {
    return NOT_SUPPLIED;
  }

  /**
   * Returns what share of its packed bytes a lane adds to the witness's link, if it is supplied.
   */
  default double shareOfLink() {
    return 1;
  }

  /** Returns one that packs the same bytes, and may do so while this one is in use. */
  default Packing forAnotherThread() {
    return this;
  }

  /** Writes the payload of a short form. Returns false if that names input that is not here. */
  default boolean unpack(VarintReader in, long firstPosition, VarintWriter out) {
    return false;
  }

  /** Returns whether the input in the payload last unpacked had already reached this site. */
  default boolean inputInTime() {
    return false;
  }
}
