package dev.twinlane.engine;

import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.ReplicaEntries;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** Deals one stream of {@link Records} out to the backlogs of the replicas that need each. */
public final class RecordRouter {
  /** Waking thousands for a checkpoint in one go would keep the thread from its lease. */
  private static final int MEMBERS_AT_ONCE = 256;

  private static final int RULES = Entry.CODEC.tagOf(Entry.Rules.class);

  private final Backlog[] backlogs;
  private final Subscribers subscribers;

  /** The backlog at each of the subscribers' places. */
  private final Backlog[] byPlace;

  private final Int2ObjectHashMap<Backlog> byStrategy = new Int2ObjectHashMap<>();

  /** For each backlog, the time before which it needs no clock entry. */
  final long[] quietUntilNs;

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

  private boolean dealTicks(DirectBuffer records, int record, long limit) {
    int run = Records.body(record);
    int count = Ticks.count(Records.bodyLength(records, record));
    long firstPosition = Records.position(records, record);
    long baseTimeNs = Ticks.baseTimeNs(records, run);
    for (int i = 0; i < count; i++) {
      long second = records.getLong(Ticks.at(run, i) + Long.BYTES);
      long at = firstPosition + Ticks.index(second);
      if (at > position) {
        if (dealt >= limit) {
          return false;
        }
        position = at;
        long first = records.getLong(Ticks.at(run, i));
        dealt += dealTick(at, baseTimeNs + Ticks.timeOffsetNs(second), first, Ticks.size(second));
      }
    }
    return true;
  }

  /** Returns how many got it. */
  private int dealTick(long at, long tickNs, long firstWord, long size) {
    int id = Ticks.symbol(firstWord);
    Backlog[] takers = byPlace;
    int[] symbols = subscribers.symbols;
    int count = 0;
    for (int place = subscribers.start(id), end = subscribers.start(id + 1); place < end; place++) {
      Backlog backlog = takers[place];
      if (at > backlog.givenThrough) {
        backlog.addTick(at, tickNs, firstWord, size, symbols[place]);
        count++;
      }
    }
    return count;
  }
}
