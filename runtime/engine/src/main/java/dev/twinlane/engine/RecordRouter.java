package dev.twinlane.engine;

import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.ReplicaEntries;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.collections.Int2ObjectHashMap;

/** Deals one stream of {@link Records} out to the backlogs of the replicas that need each. */
public final class RecordRouter {
  /** Waking thousands for a checkpoint in one go would keep the thread from its lease. */
  private static final int MEMBERS_AT_ONCE = 256;

  private static final int TICKS_AT_ONCE = 128;
  private static final int LISTED_AT_ONCE = 512;

  /** So many deliveries are listed for each tick, of which the next tick overwrites any excess. */
  private static final int LISTED_BLINDLY = 4;

  private static final long FIRST_WORD_AT = UnsafeApi.arrayBaseOffset(long[].class);
  private static final int RULES = Entry.CODEC.tagOf(Entry.Rules.class);

  private final Backlog[] backlogs;
  private final Subscribers subscribers;

  /** The backlog at each of the subscribers' places. */
  private final Backlog[] byPlace;

  private final Int2ObjectHashMap<Backlog> byStrategy = new Int2ObjectHashMap<>();

  /** For each backlog, the time before which it needs no clock entry. */
  final long[] quietUntilNs;

  /** The two words of each tick in hand. */
  private final long[] ticks = new long[2 * TICKS_AT_ONCE];

  /** For each delivery in hand, where its tick lies, above its place among the subscribers. */
  private final long[] listed;

  private long position;
  private long clockPosition;
  private long timeNs;
  private long dealt;

  /** Who is next to get a record for all. */
  private int nextMember;

  /** Starts after the position that the backlog furthest behind has been given. */
  public RecordRouter(List<Backlog> members) {
    backlogs = members.toArray(Backlog[]::new);
    subscribers = new Subscribers(members.stream().map(member -> member.symbols).toList());
    byPlace = Arrays.stream(subscribers.replicas).mapToObj(members::get).toArray(Backlog[]::new);
    members.forEach(member -> byStrategy.put(member.strategy, member));
    position = members.stream().mapToLong(Backlog::givenThrough).min().orElse(0);
    listed = new long[LISTED_AT_ONCE + backlogs.length + LISTED_BLINDLY];
    quietUntilNs = new long[backlogs.length];
    for (int i = 0; i < backlogs.length; i++) {
      quietUntilNs[i] = Long.MIN_VALUE;
      backlogs[i].router = this;
      backlogs[i].member = i;
    }
  }

  /** Returns the position up to which all is dealt. */
  public long position() {
    return position;
  }

  /** Returns the time of the last clock entry dealt, or 0. */
  public long timeNs() {
    return timeNs;
  }

  /** Returns the position of the last clock entry dealt, or 0. */
  public long clockPosition() {
    return clockPosition;
  }

  /** Returns how many entries it has added to backlogs. */
  public long dealt() {
    return dealt;
  }

  /** Notes that nothing more up to {@code through} concerns these replicas. */
  public void advanceTo(long through) {
    position = Math.max(position, through);
  }

  /**
   * Deals a record, and returns whether it is done with it. It stops within a run of ticks once
   * {@link #dealt} has reached {@code limit}, or after some of many members, and goes on there when
   * given the record again.
   */
  public boolean deal(DirectBuffer records, int record, long limit) {
    int tag = Records.tag(records, record);
    long at = Records.position(records, record);
    if (tag == Ticks.TAG) {
      return dealTicks(records, record, limit);
    } else if (at <= position) {
      return true;
    }
    if (tag == ReplicaEntries.CLOCK) {
      position = at;
      dealClock(records, record);
      return true;
    } else if (tag == RULES) {
      // Replicas read it later, and what follows it may be of a kind that this release lacks.
      ((Entry.Rules) Records.entry(records, record)).requireKnown();
    }
    int addressee = ReplicaEntries.addressee(records, record);
    if (addressee == ReplicaEntries.ALL) {
      int end = Math.min(backlogs.length, nextMember + MEMBERS_AT_ONCE);
      while (nextMember < end) {
        give(backlogs[nextMember++], records, record);
      }
      if (end < backlogs.length) {
        return false;
      }
      nextMember = 0;
    } else if (addressee != ReplicaEntries.NONE && byStrategy.containsKey(addressee)) {
      give(byStrategy.get(addressee), records, record);
    }
    position = at;
    return true;
  }

  /** A later entry stands for those kept back before it, unless it bears an earlier time. */
  private void dealClock(DirectBuffer records, int record) {
    long clockNs = ReplicaEntries.clockTimeNs(records, record);
    long wakesNs = clockNs < timeNs ? Long.MAX_VALUE : clockNs;
    for (int i = 0; i < backlogs.length; i++) {
      if (quietUntilNs[i] <= wakesNs) {
        give(backlogs[i], records, record);
      }
    }
    clockPosition = position;
    timeNs = clockNs;
  }

  private void give(Backlog backlog, DirectBuffer records, int record) {
    if (Records.position(records, record) > backlog.givenThrough) {
      backlog.addRecord(records, record);
      dealt++;
    }
  }

  /**
   * How many backlogs take a tick cannot be predicted, and a wrong guess would stall the processor
   * at every tick. So some ticks are first spread out into a list of deliveries, with few branches,
   * and one flat loop then deals that list.
   */
  private boolean dealTicks(DirectBuffer records, int record, long limit) {
    int run = Records.body(record);
    int count = Ticks.count(Records.bodyLength(records, record));
    long firstPosition = Records.position(records, record);
    long baseTimeNs = Ticks.baseTimeNs(records, run);
    int next = 0;
    while (next < count && dealt < limit) {
      int copied = Math.min(TICKS_AT_ONCE, count - next);
      copy(records, Ticks.at(run, next), copied * Ticks.TICK_BYTES);
      next += dealCopied(copied, limit, firstPosition, baseTimeNs);
    }
    return next >= count;
  }

  /** Words in an array are read in fewer instructions than those of a buffer. */
  private void copy(DirectBuffer records, int from, int bytes) {
    records.boundsCheck(from, bytes);
    UnsafeApi.copyMemory(
        records.byteArray(), records.addressOffset() + from, ticks, FIRST_WORD_AT, bytes);
  }

  /** Deals some of the {@link #ticks}, and returns how many. */
  private int dealCopied(int copied, long limit, long firstPosition, long baseTimeNs) {
    int wanted = (int) Math.min(LISTED_AT_ONCE, limit - dealt);
    int count = 0;
    int tick = 0;
    for (; tick < copied && count < wanted; tick++) {
      long at = firstPosition + Ticks.index(ticks[2 * tick + 1]);
      if (at > position) {
        position = at;
        count = list(2 * tick, Ticks.symbol(ticks[2 * tick]), count);
      }
    }
    dealt += count;
    for (int i = 0; (i = dealListed(i, count, firstPosition, baseTimeNs)) < count; ) {
      byPlace[(int) listed[i]].addBlock();
    }
    return tick;
  }

  /** Adds a tick's deliveries to the list, and returns the list's new length. */
  private int list(int tick, int symbolId, int count) {
    int place = subscribers.start(symbolId);
    int takers = subscribers.start(symbolId + 1) - place;
    long delivery = (long) tick << Integer.SIZE | place;
    long[] list = listed;
    int i = 0;
    do {
      list[count + i] = delivery + i;
      list[count + i + 1] = delivery + i + 1;
      list[count + i + 2] = delivery + i + 2;
      list[count + i + 3] = delivery + i + 3;
      i += LISTED_BLINDLY;
    } while (i < takers);
    return count + takers;
  }

  /**
   * Deals the list from {@code first} on, and returns where it stopped: at {@code end}, or at a
   * backlog that lacks room. With no call in it, the loop keeps its values in registers.
   */
  private int dealListed(int first, int end, long firstPosition, long baseTimeNs) {
    Backlog[] takers = Objects.requireNonNull(byPlace);
    int[] symbols = Objects.requireNonNull(subscribers.symbols);
    long[] list = Objects.requireNonNull(listed);
    long[] words = Objects.requireNonNull(ticks);
    for (int i = first; i < end; i++) {
      int tick = (int) (list[i] >>> Integer.SIZE);
      int place = (int) list[i];
      long second = words[tick + 1];
      long at = firstPosition + Ticks.index(second);
      long tickNs = baseTimeNs + Ticks.timeOffsetNs(second);
      Backlog backlog = takers[place];
      if (at <= backlog.givenThrough) {
        dealt--;
      } else if (!backlog.offerTick(at, tickNs, words[tick], Ticks.size(second), symbols[place])) {
        return i;
      }
    }
    return end;
  }
}
