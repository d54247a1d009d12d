package dev.twinlane.node.lane.feed;

import dev.twinlane.io.MalformedException;
import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.log.Batch;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.log.frame.Packing;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.TickColumns;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Shortens a batch's records for the way to another member. Ticks are named if the receiver has the
 * feed too, and are otherwise packed. The witness stores the packed form, so it is a stored format.
 * This class by itself names nothing.
 */
public class RecordPacking implements Packing {
  private static final int OTHER = 0;
  private static final int PACKED_TICKS = 1;
  private static final int NAMED_TICKS = 2;

  /** Each further feed has its own two forms of ticks, which follow those of the feed before. */
  private static final int FORMS_A_FEED = 2;

  private final TickColumns columns = new TickColumns();

  /** A named run is told by how far it lies past the end and the time of the one before it. */
  private final long[] namedEnds = new long[1 + NamedFeed.MOST];

  private long namedBaseNs;

  /** Returns whether the other members could pick out the ticks from a sequence number on. */
  boolean mayName(int feed, long first) {
    return false;
  }

  /**
   * Fills in the ticks of a named run whose header is written. Returns false if they are not here.
   */
  boolean findTicks(MutableDirectBuffer out, int run, int count) {
    return false;
  }

  /** Hears how long a payload is once it is packed, and how much of that is not ticks. */
  void onPacked(int bytes, int otherBytes) {}

  /** Hears which range of the feed a run covers, in either form. */
  void onUnpacking(int feed, long first, long end) {}

  @Override
  public boolean pack(Batch batch, boolean refer, VarintWriter out) {
    return pack(batch.buffer(), batch.offset(), batch.length(), batch.firstPosition(), refer, out);
  }

  boolean pack(
      DirectBuffer in, int offset, int length, long first, boolean refer, VarintWriter out) {
    long position = first;
    int start = out.length();
    int otherBytes = 0;
    Arrays.fill(namedEnds, 0);
    namedBaseNs = 0;
    for (int record = offset; record < offset + length; record += Records.length(in, record)) {
      if (Records.position(in, record) != position) {
        return false;
      }
      int body = Records.body(record);
      int bodyLength = Records.bodyLength(in, record);
      if (Records.tag(in, record) != Ticks.TAG) {
        out.put(OTHER).put(bodyLength).putBytes(in, body, bodyLength);
        otherBytes += bodyLength;
        position++;
      } else if (packTicks(in, body, Ticks.count(bodyLength), refer, out)) {
        position += Ticks.count(bodyLength);
      } else {
        return false;
      }
    }
    if (!refer) {
      onPacked(out.length() - start, otherBytes);
    }
    return true;
  }

  /** Returns false for a run that the short forms could not give back exactly. */
  private boolean packTicks(DirectBuffer in, int run, int count, boolean refer, VarintWriter out) {
    int covered = Ticks.covered(in, run);
    if (covered < count || covered > Ticks.MAX_COUNT || Ticks.feed(in, run) > NamedFeed.MOST) {
      return false;
    }
    long first = Ticks.firstSequence(in, run);
    long baseNs = Ticks.baseTimeNs(in, run);
    int feed = Ticks.feed(in, run);
    boolean naming = refer && mayName(feed, first);
    out.put((naming ? NAMED_TICKS : PACKED_TICKS) + FORMS_A_FEED * feed)
        .put(count)
        .put(covered - count);
    if (!naming) {
      return columns.write(in, run, count, out.put(first).put(baseNs));
    }
    out.put(first - namedEnds[feed]).put(baseNs - namedBaseNs);
    namedEnds[feed] = first + covered;
    namedBaseNs = baseNs;
    return true;
  }

  @Override
  public boolean unpack(VarintReader in, long firstPosition, VarintWriter out) {
    MutableDirectBuffer buffer = out.buffer();
    long position = firstPosition;
    Arrays.fill(namedEnds, 0);
    namedBaseNs = 0;
    while (in.hasMore()) {
      int record = out.skip(Records.HEADER_BYTES);
      int form = (int) in.get(NAMED_TICKS + FORMS_A_FEED * NamedFeed.MOST);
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
    int feed = (form - PACKED_TICKS) / FORMS_A_FEED;
    boolean named = form - FORMS_A_FEED * feed == NAMED_TICKS;
    long first = in.get() + (named ? namedEnds[feed] : 0);
    long baseNs = in.get() + (named ? namedBaseNs : 0);
    int run = out.skip(Ticks.at(0, count));
    Ticks.putHeader(out.buffer(), run, baseNs, first, covered);
    Ticks.putFeed(out.buffer(), run, feed);
    onUnpacking(feed, first, first + covered);
    if (named) {
      namedEnds[feed] = first + covered;
      namedBaseNs = baseNs;
      return findTicks(out.buffer(), run, count);
    }
    columns.read(in, out.buffer(), run, count);
    return true;
  }

  @Override
  public Packing forAnotherThread() {
    return new RecordPacking();
  }
}
