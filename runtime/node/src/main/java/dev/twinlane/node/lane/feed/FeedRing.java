package dev.twinlane.node.lane.feed;

import dev.twinlane.wire.Settings;
import java.lang.invoke.VarHandle;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;

/**
 * The latest items of a feed, in the order of their sequence numbers. Each is an <em>entry</em>,
 * which covers a range of those. One thread writes. Readers take no lock, and find out after
 * copying an entry whether it was overwritten meanwhile.
 */
final class FeedRing {
  static final long NONE = -1;

  /** Entries start this far apart at least, which bounds their number. */
  private static final int STEP_BYTES = 256;

  /** Room for a few of the longest runs, or for an open at which every listed symbol splits. */
  static final int LEAST_BYTES = 512 << 10;

  private final byte[] bytes;
  private final long[] firsts;
  private final long[] ends;

  /** Where each entry starts, counting all bytes ever written. */
  private final long[] places;

  private final int[] lengths;
  private long written;
  private volatile long oldest;
  private volatile long count;
  private volatile long end = NONE;

  FeedRing(int capacityBytes) {
    bytes = new byte[capacityBytes];
    firsts = new long[capacityBytes / STEP_BYTES];
    ends = new long[firsts.length];
    places = new long[firsts.length];
    lengths = new int[firsts.length];
  }

  /** Returns a log node's capacity. At the default it is 2 s of 2,000,000 ticks a second. */
  static int siteBytes(Settings settings) {
    return Math.max(LEAST_BYTES, Integer.highestOneBit(settings.logMemoryBytes()));
  }

  /** Returns the witness's capacity for each log node. */
  static int witnessBytes(Settings settings) {
    return Math.min(16 << 20, siteBytes(settings));
  }

  /** Adds an entry. One that goes back in the feed replaces all. */
  void add(long first, long next, DirectBuffer buffer, int offset, int length) {
    if (first < end) {
      restartAt(first);
    }
    int room = bytes.length - offsetOf(written);
    long place = length > room ? written + room : written;
    written = place + BitUtil.align(length, STEP_BYTES);
    long entry = count;
    long kept = oldest;
    while (kept < entry && places[slot(kept)] < written - bytes.length) {
      kept++;
    }
    oldest = kept;
    VarHandle.storeStoreFence();
    buffer.getBytes(offset, bytes, offsetOf(place), length);
    int slot = slot(entry);
    firsts[slot] = first;
    ends[slot] = next;
    places[slot] = place;
    lengths[slot] = length;
    count = entry + 1;
    end = next;
  }

  /** Drops all entries. */
  void restartAt(long sequence) {
    oldest = count;
    end = sequence;
  }

  /** Returns the sequence number after the last entry. */
  long end() {
    return end;
  }

  /** Returns the number that the next entry will have. */
  long count() {
    return count;
  }

  /** Returns the entry that covers a sequence number, or {@link #NONE}. Late ones cost least. */
  long find(long sequence) {
    long least = oldest;
    long above = count;
    long entry = above - 1;
    for (long step = 1; entry > least && firsts[slot(entry)] > sequence; step *= 2) {
      above = entry;
      entry = Math.max(least, entry - step);
    }
    while (above - entry > 1) {
      long middle = (entry + above) / 2;
      if (firsts[slot(middle)] > sequence) {
        above = middle;
      } else {
        entry = middle;
      }
    }
    boolean covers = firsts[slot(entry)] <= sequence && sequence < ends[slot(entry)];
    return entry >= least && covers ? entry : NONE;
  }

  /** Returns false if the entry is not here any more. */
  boolean read(long entry, FeedItem into) {
    if (entry < oldest) {
      return false;
    }
    int slot = slot(entry);
    int offset = offsetOf(places[slot]);
    into.first = firsts[slot];
    into.end = ends[slot];
    into.copy(bytes, offset, Math.min(lengths[slot], bytes.length - offset));
    VarHandle.loadLoadFence();
    return entry >= oldest;
  }

  /** Returns whether an entry covers just this range. It may err on one that is being dropped. */
  boolean spans(long entry, long first, long next) {
    return firsts[slot(entry)] == first && ends[slot(entry)] == next;
  }

  /** Returns how far one entry lies before another. It may err on one that is being dropped. */
  long bytesBetween(long earlier, long later) {
    return later <= earlier ? 0 : places[slot(later)] - places[slot(earlier)];
  }

  private int offsetOf(long place) {
    return (int) place & (bytes.length - 1);
  }

  private int slot(long entry) {
    return (int) entry & (firsts.length - 1);
  }
}
