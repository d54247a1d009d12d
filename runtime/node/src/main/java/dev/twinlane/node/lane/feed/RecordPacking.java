package dev.twinlane.node.lane.feed;

import dev.twinlane.io.MalformedException;
import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.log.Batch;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.log.frame.Packing;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Ticks;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Shortens a batch's records for the way to another member. Ticks are named if the receiver has the
 * feed too, and are otherwise packed. The witness stores the packed form, so it is a stored format.
 */
public final class RecordPacking implements Packing {
  private static final int OTHER = 0;
  private static final int PACKED_TICKS = 1;
  private static final int NAMED_TICKS = 2;

  static {
    PackingWarmup.run();
  }

  private final RecentFeed feed;
  private final TickReferences references;
  private final TickColumns columns = new TickColumns();
  private boolean inputInTime;

  /** Makes one that names no ticks. */
  public RecordPacking(RecentFeed feed) {
    this(feed, new TickFilter());
  }

  public RecordPacking(RecentFeed feed, TickFilter filter) {
    this.feed = feed;
    this.references = new TickReferences(feed, filter);
  }

  @Override
  public boolean pack(Batch batch, boolean refer, VarintWriter out) {
    return pack(batch.buffer(), batch.offset(), batch.length(), batch.firstPosition(), refer, out);
  }

  boolean pack(
      DirectBuffer in, int offset, int length, long first, boolean refer, VarintWriter out) {
    long position = first;
    for (int record = offset; record < offset + length; record += Records.length(in, record)) {
      if (Records.position(in, record) != position) {
        return false;
      }
      int body = Records.body(record);
      int bodyLength = Records.bodyLength(in, record);
      if (Records.tag(in, record) != Ticks.TAG) {
        out.put(OTHER).put(bodyLength).putBytes(in, body, bodyLength);
        position++;
      } else if (packTicks(in, body, Ticks.count(bodyLength), refer, out)) {
        position += Ticks.count(bodyLength);
      } else {
        return false;
      }
    }
    return true;
  }

  /** Returns false for a run that the short forms could not give back exactly. */
  private boolean packTicks(DirectBuffer in, int run, int count, boolean refer, VarintWriter out) {
    int covered = Ticks.covered(in, run);
    if (covered < count || covered > Ticks.MAX_COUNT) {
      return false;
    }
    int formAt = out.length();
    out.put(NAMED_TICKS).put(count).put(covered - count);
    out.put(Ticks.firstSequence(in, run)).put(Ticks.baseTimeNs(in, run));
    int ticksAt = out.length();
    if (!refer || !references.write(in, run, count, out)) {
      out.cut(ticksAt);
      out.buffer().putByte(formAt, (byte) PACKED_TICKS);
      return columns.write(in, run, count, out);
    }
    return true;
  }

  @Override
  public boolean unpack(VarintReader in, long firstPosition, VarintWriter out) {
    MutableDirectBuffer buffer = out.buffer();
    long position = firstPosition;
    while (in.hasMore()) {
      int record = out.skip(Records.HEADER_BYTES);
      int form = (int) in.get(NAMED_TICKS);
      int count = 1;
      if (form == OTHER) {
        int length = (int) in.get(ReplicatedLog.MAX_PAYLOAD_BYTES);
        out.putBytes(in.buffer(), in.skip(length), length);
      } else {
        count = (int) in.get(Ticks.MAX_COUNT);
        if (!unpackTicks(in, form, count, out)) {
          out.cut(record);
          return false;
        }
      }
      Records.putHeader(buffer, record, position, out.length() - Records.body(record));
      position += count;
      MalformedException.check(
          out.length() <= ReplicatedLog.MAX_PAYLOAD_BYTES, "a packed batch is too long");
    }
    return true;
  }

  private boolean unpackTicks(VarintReader in, int form, int count, VarintWriter out) {
    int covered = count + (int) in.get(Ticks.MAX_COUNT - count);
    long first = in.get();
    int run = out.skip(Ticks.at(0, count));
    Ticks.putHeader(out.buffer(), run, in.get(), first, covered);
    inputInTime = feed.holds(first, covered);
    if (form == NAMED_TICKS) {
      return references.read(in, out.buffer(), run, count);
    }
    columns.read(in, out.buffer(), run, count);
    return true;
  }

  @Override
  public Packing forAnotherThread() {
    return new RecordPacking(feed);
  }

  @Override
  public boolean inputInTime() {
    return inputInTime;
  }
}
