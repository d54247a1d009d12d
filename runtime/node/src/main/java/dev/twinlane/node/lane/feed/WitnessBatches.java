package dev.twinlane.node.lane.feed;

import dev.twinlane.io.MalformedException;
import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.log.Batch;
import org.agrona.DirectBuffer;

/** Lets tools read the witness's files as they read a site's. */
public final class WitnessBatches {
  private final RecordPacking packing = new RecordPacking();
  private final VarintReader in = new VarintReader();
  private final VarintWriter out = new VarintWriter();

  /** Returns a batch with the payload that the sites hold. It is good until the next call. */
  public Batch unpacked(Batch batch) {
    if (!batch.packed()) {
      return batch;
    }
    in.wrap(batch.buffer(), batch.offset(), batch.length()).skip(Integer.BYTES);
    MalformedException.check(
        packing.unpack(in, batch.firstPosition(), out.clear()), "a batch lacks its ticks");
    return new Unpacked(batch.firstPosition(), batch.lastPosition(), out.buffer(), 0, out.length());
  }

  private record Unpacked(
      long firstPosition, long lastPosition, DirectBuffer buffer, int offset, int length)
      implements Batch {}
}
