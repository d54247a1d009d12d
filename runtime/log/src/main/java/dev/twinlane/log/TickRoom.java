package dev.twinlane.log;

import dev.twinlane.log.frame.Flags;
import dev.twinlane.log.store.DiskReserve;

/**
 * How much room a follower has left, as its heartbeats tell the leader. A site whose archive takes
 * no more can free its data disk only by entries that are yet to come, such as news of snapshots.
 * So the leader spares that site's reserve as it does its own, and pauses its ticks.
 *
 * <p>A pause is no help to a site whose disk another program has filled, or that has no room for
 * its backlog. Such a site soon asks for none, and the lane goes on with the witness.
 */
final class TickRoom {
  private static final int BITS = 5;
  private static final int AMPLE = 0;
  private static final int RESERVE_SHORT = 1;
  private static final int NONE = 2;

  /** Each level above {@link #NONE} stands for twice the room of the one below. */
  private static final int UNIT_BYTES = 1024;

  /** A file that takes the room that was kept for it makes the disk seem full for a moment. */
  private static final long PATIENCE_NS = 1_000_000_000L;

  private final Member member;
  private long hadRoomNs;

  TickRoom(Member member) {
    this.member = member;
    hadRoomNs = member.nowNs - PATIENCE_NS;
  }

  int flags() {
    DiskReserve reserve = member.store.reserve;
    if (!reserve.full() && !member.follower.lacksRoom()) {
      hadRoomNs = member.nowNs;
    }
    if (!member.role.crowded()
        || !reserve.isMuch(member.store.bytes())
        || member.nowNs - hadRoomNs >= PATIENCE_NS) {
      return AMPLE;
    }
    int doublings = Long.SIZE - Long.numberOfLeadingZeros(reserve.roomBytes() / UNIT_BYTES);
    int level = reserve.halfUsed() ? RESERVE_SHORT : Math.min(NONE + doublings, (1 << BITS) - 1);
    return level << Flags.TICK_ROOM_SHIFT;
  }

  static long bytesAt(Peer site) {
    int level = levelOf(site);
    if (level == AMPLE) {
      return Long.MAX_VALUE;
    }
    return level <= NONE ? 0 : (long) UNIT_BYTES << (level - NONE - 1);
  }

  static boolean reserveIsShortAt(Peer site) {
    return levelOf(site) == RESERVE_SHORT;
  }

  private static int levelOf(Peer site) {
    return site.canVote() ? (site.flags() >> Flags.TICK_ROOM_SHIFT) & ((1 << BITS) - 1) : AMPLE;
  }
}
