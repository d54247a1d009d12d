package dev.twinlane.wire;

import dev.twinlane.io.MalformedException;
import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * A whole run of the feed in about a third of its bytes. A source packs it once for all subscribers
 * who want much of it, and each picks out its own symbols. One instance serves many runs.
 */
public final class PackedRun {
  public static final int TAG = 79;

  private final TickColumns columns = new TickColumns();
  private final VarintWriter frame = new VarintWriter();
  private final VarintReader reader = new VarintReader();

  /** Takes a run from which no tick was left out. */
  public void pack(DirectBuffer run, int count) {
    frame.clear().put(TAG).put(count);
    frame.put(Ticks.baseTimeNs(run, 0)).put(Ticks.firstSequence(run, 0));
    if (!columns.write(run, 0, count, frame) || Ticks.covered(run, 0) != count) {
      throw new IllegalArgumentException("only a whole run can be packed");
    }
  }

  public int length() {
    return frame.length();
  }

  public DirectBuffer buffer() {
    return frame.buffer();
  }

  /** Writes a frame's run at the start of {@code out}, and returns how many ticks it has. */
  public int unpack(DirectBuffer buffer, int offset, int length, MutableDirectBuffer out) {
    reader.wrap(buffer, offset + 1, length - 1);
    int count = (int) reader.get(Ticks.MAX_COUNT);
    long baseNs = reader.get();
    Ticks.putHeader(out, 0, baseNs, reader.get(), count);
    columns.read(reader, out, 0, count);
    MalformedException.check(!reader.hasMore(), "a packed run is longer than its ticks");
    return count;
  }
}
