package dev.twinlane.log.frame;

import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.log.Batch;

/**
 * The owner's way to make payloads smaller between members. A site unpacks what it gets, and checks
 * it against the batch's checksum. The witness stores it packed.
 */
public interface Packing {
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
