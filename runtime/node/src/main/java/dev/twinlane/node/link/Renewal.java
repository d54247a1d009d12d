package dev.twinlane.node.link;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Long2LongHashMap;

/**
 * A worker's request for a lease in one lane, with what it has measured. It goes to both log nodes,
 * and never into the log. Mutable and reusable, so that renewing makes no garbage.
 */
public final class Renewal {
  public static final int TAG = 5;

  private static final int HEADER_BYTES = 80;
  private static final int PAIR_BYTES = 2 * Long.BYTES;

  /** Far beyond any measurement, and low enough that sums of them cannot overflow. */
  private static final long LONGEST_NS = 1L << 50;

  /** The delay of a replica that has applied no clock entry since it was loaded. */
  public static final long UNMEASURED_NS = LONGEST_NS;

  private static final Overload[] OVERLOADS = Overload.values();

  /** Where every ready replica needs more than a core. */
  public enum Overload {
    NONE,
    /** In this lane, while the worker copes with a strategy of another. */
    LANE,
    WORKER
  }

  public Site site = Site.NORTH;
  public int worker;

  /** One process with one exchange connection, or 0 while it has none. */
  public long holder;

  /** When the worker asked, on its own clock. */
  public long askedNs;

  /** Whether its lease is valid now. */
  public boolean leased;

  /** How long the last renewal that was confirmed took. */
  public long roundTripNs;

  /** That, or for how long a later one has gone unconfirmed if that is more. */
  public long waitingNs;

  /** The like for its pings of the exchange. */
  public long echoNs;

  /** The time from tick to order of its ready strategies, but for those that are slower. */
  public long delayNs;

  /** The log time that its quickest replica has reached. */
  public long reachedNs;

  /** The latest time that it has heard from the venue's clock, or 0. It is no estimate. */
  public long venueNs;

  public Overload overload = Overload.NONE;

  private long[] ready = new long[1];
  private int words;
  private final Long2LongHashMap slower = new Long2LongHashMap(-1);
  private final Long2LongHashMap early = new Long2LongHashMap(-1);

  public void clearStrategies() {
    Arrays.fill(ready, 0, words, 0);
    words = 0;
    slower.clear();
    early.clear();
  }

  /** Adds a strategy that the worker could emit for, after {@link #delayNs} is set. */
  public void addReady(int strategy, long ownDelayNs) {
    growTo(strategy / Long.SIZE + 1);
    ready[strategy / Long.SIZE] |= 1L << strategy;
    if (ownDelayNs != delayNs) {
      slower.put(strategy, ownDelayNs);
    }
  }

  /** Adds strategies that have the delay {@link #delayNs}, given a bit for each. */
  public void addReady(long[] bits) {
    growTo(bits.length);
    for (int i = 0; i < bits.length; i++) {
      ready[i] |= bits[i];
    }
  }

  /** Adds a strategy that it emits for, though it has not read that epoch's fence in the log. */
  public void addEarly(int strategy, long epoch) {
    early.put(strategy, epoch);
  }

  public boolean early(int strategy, long epoch) {
    return early.get(strategy) == epoch;
  }

  public boolean ready(int strategy) {
    return (word(strategy / Long.SIZE) & (1L << strategy)) != 0;
  }

  public boolean readyForAny() {
    return words > 0;
  }

  public int readyCount() {
    int count = 0;
    for (int i = 0; i < words; i++) {
      count += Long.bitCount(ready[i]);
    }
    return count;
  }

  public long delayNs(int strategy) {
    long ownNs = slower.isEmpty() ? -1 : slower.get(strategy);
    return ownNs < 0 ? delayNs : bounded(ownNs);
  }

  /** Returns the time from tick to order of its slowest ready strategy. */
  public long longestDelayNs() {
    return slower.isEmpty() ? delayNs : bounded(slower.maxValue());
  }

  /** Returns whether it is ready for every strategy that the other is. */
  public boolean covers(Renewal other) {
    for (int i = 0; i < other.words; i++) {
      if ((other.ready[i] & ~word(i)) != 0) {
        return false;
      }
    }
    return true;
  }

  /** Writes it at the start of a buffer that can grow, and returns its length. */
  public int write(MutableDirectBuffer buffer) {
    buffer.putByte(0, (byte) TAG);
    buffer.putByte(1, (byte) site.ordinal());
    buffer.putByte(2, (byte) (leased ? 1 : 0));
    buffer.putInt(3, worker);
    buffer.putInt(7, words);
    buffer.putLong(11, holder);
    buffer.putLong(19, askedNs);
    buffer.putLong(27, roundTripNs);
    buffer.putLong(35, waitingNs);
    buffer.putLong(43, echoNs);
    buffer.putLong(51, delayNs);
    buffer.putLong(59, reachedNs);
    buffer.putByte(67, (byte) overload.ordinal());
    buffer.putInt(68, early.size());
    buffer.putLong(72, venueNs);
    int at = HEADER_BYTES;
    for (int i = 0; i < words; i++, at += Long.BYTES) {
      buffer.putLong(at, ready[i]);
    }
    return write(slower, buffer, write(early, buffer, at));
  }

  private static int write(Long2LongHashMap pairs, MutableDirectBuffer buffer, int from) {
    int at = from;
    for (var each = pairs.entrySet().iterator(); each.hasNext(); at += PAIR_BYTES) {
      each.next();
      buffer.putLong(at, each.getLongKey());
      buffer.putLong(at + Long.BYTES, each.getLongValue());
    }
    return at;
  }

  public void read(DirectBuffer buffer, int offset, int length) {
    MalformedException.check(length >= HEADER_BYTES, "a renewal is too short");
    int siteCode = Codec.tag(buffer, offset + 1);
    int count = buffer.getInt(offset + 7);
    int earlyCount = buffer.getInt(offset + 68);
    long pairBytes = length - HEADER_BYTES - (long) count * Long.BYTES;
    MalformedException.check(
        siteCode <= 1
            && count >= 0
            && earlyCount >= 0
            && pairBytes >= (long) earlyCount * PAIR_BYTES
            && pairBytes % PAIR_BYTES == 0,
        "a renewal has the wrong length or site");
    site = siteCode == Site.NORTH.ordinal() ? Site.NORTH : Site.SOUTH;
    leased = buffer.getByte(offset + 2) != 0;
    worker = buffer.getInt(offset + 3);
    holder = buffer.getLong(offset + 11);
    askedNs = buffer.getLong(offset + 19);
    roundTripNs = bounded(buffer.getLong(offset + 27));
    waitingNs = bounded(buffer.getLong(offset + 35));
    echoNs = bounded(buffer.getLong(offset + 43));
    delayNs = bounded(buffer.getLong(offset + 51));
    reachedNs = buffer.getLong(offset + 59);
    venueNs = buffer.getLong(offset + 72);
    int overloadCode = Codec.tag(buffer, offset + 67);
    MalformedException.check(overloadCode < OVERLOADS.length, "a renewal has an unknown overload");
    overload = OVERLOADS[overloadCode];
    clearStrategies();
    growTo(count);
    int at = offset + HEADER_BYTES;
    for (int i = 0; i < count; i++, at += Long.BYTES) {
      ready[i] = buffer.getLong(at);
    }
    for (int i = 0; at < offset + length; i++, at += PAIR_BYTES) {
      Long2LongHashMap pairs = i < earlyCount ? early : slower;
      pairs.put(bounded(buffer.getLong(at)), bounded(buffer.getLong(at + Long.BYTES)));
    }
  }

  private long word(int index) {
    return index < words ? ready[index] : 0;
  }

  private void growTo(int count) {
    if (count > ready.length) {
      ready = Arrays.copyOf(ready, 2 * count);
    }
    words = Math.max(words, count);
  }

  private static long bounded(long value) {
    return Math.min(LONGEST_NS, Math.max(0, value));
  }
}
