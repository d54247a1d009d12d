package dev.twinlane.log;

import dev.twinlane.log.store.LogStore;
import dev.twinlane.log.timing.Delay;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * One lane on one member, as an operator sees it.
 *
 * @param role {@code recovering}, {@code follower}, {@code candidate} or {@code leader}
 * @param waiting why the member is not serving, or empty
 * @param troubles what needs attention now, such as the witness nearing its quota
 * @param holdsOnlyCopy whether it leads, and may hold committed entries that no other member has
 * @param syncP50Ns the median time of a write and its sync, since the process started
 * @param delays what it has lately measured of its disk, links, inputs and process
 */
public record MemberStatus(
    int lane,
    String role,
    long term,
    long firstPosition,
    long lastPosition,
    long commitPosition,
    long storedBytes,
    String waiting,
    List<Trouble> troubles,
    boolean holdsOnlyCopy,
    long syncP50Ns,
    long syncP99Ns,
    Growth growth,
    List<Delay> delays) {
  /**
   * How the log grows.
   *
   * @param roomBytes how much more the member's lanes may store together
   * @param bytesPerSecond what this member has lately appended as the leader, as the witness would
   *     store it
   * @param sentBytesPerSecond how much of that would cross the link to the witness with the other
   *     site down, when lanes share their ticks
   * @param witnessBytesPerSecond the most that this site's link to the witness has lately been seen
   *     to carry, or 0 if it has shown no limit
   */
  public record Growth(
      long roomBytes,
      long bytesPerSecond,
      long busiestBytesPerSecond,
      long sentBytesPerSecond,
      long witnessBytesPerSecond) {}

  static MemberStatus of(Member member, List<Trouble> moreTroubles) {
    LogStore store = member.store;
    List<Trouble> troubles = new ArrayList<>(moreTroubles);
    for (Peer peer : member.peers) {
      if (!peer.inTouch()) {
        troubles.add(Trouble.outOfTouch(peer.node));
      }
    }
    if (member.stalled()) {
      troubles.add(Trouble.of(Trouble.Kind.DISK_STALLED, "a disk sync is stalled"));
    }
    member
        .repair
        .problem()
        .ifPresent(text -> troubles.add(Trouble.of(Trouble.Kind.LOG_DAMAGED, text)));
    member
        .repair
        .unread()
        .ifPresent(text -> troubles.add(Trouble.of(Trouble.Kind.LOG_UNREAD, text)));
    member
        .exitCheck
        .problem()
        .ifPresent(text -> troubles.add(Trouble.of(Trouble.Kind.ARCHIVE_DAMAGED, text)));
    store.reserve.trouble().filter(low -> member.site != null).ifPresent(troubles::add);
    store.archive.trouble(member.nowNs).ifPresent(troubles::add);
    if (member.recovery.couldBeVouchedFor()) {
      troubles.add(
          Trouble.of(Trouble.Kind.UNVOUCHED, "it cannot tell whether its disk is current"));
    }
    String role =
        member.leader != null ? "leader" : member.election.standing() ? "candidate" : "follower";
    return new MemberStatus(
        member.lane,
        member.recovering() ? "recovering" : role,
        member.ballot.term(),
        store.first(),
        store.last(),
        member.servedCommit(),
        store.bytes(),
        member.recovery.waitingFor(),
        List.copyOf(troubles),
        member.leader != null && member.leader.holdsOnlyCopy(),
        store.writer.syncNs(50),
        store.writer.syncNs(99),
        new Growth(
            Math.min(member.role.quotaRoomBytes(), store.reserve.roomBytes()),
            store.growth.bytesPerSecond(),
            store.growth.busiestBytesPerSecond(),
            (long) (store.growth.bytesPerSecond() * member.role.packing().shareOfLink()),
            member.linkProbe.limitBytesPerSecond()),
        member.timings.report());
  }

  public boolean has(Trouble.Kind kind) {
    return troubles.stream().anyMatch(trouble -> trouble.kind() == kind);
  }

  /** Returns whether it is out of touch with another member. */
  public boolean misses(String node) {
    return troubles.contains(Trouble.outOfTouch(node));
  }

  public boolean missesBothPeers() {
    return troubles.stream().filter(one -> one.kind() == Trouble.Kind.OUT_OF_TOUCH).count() > 1;
  }

  /** Returns this status, with a trouble added if the member is in maintenance. */
  public MemberStatus inMaintenance(boolean aside) {
    Trouble maintenance = Trouble.of(Trouble.Kind.IN_MAINTENANCE, "it is in maintenance");
    List<Trouble> all =
        aside ? Stream.concat(troubles.stream(), Stream.of(maintenance)).toList() : troubles;
    return new MemberStatus(
        lane,
        role,
        term,
        firstPosition,
        lastPosition,
        commitPosition,
        storedBytes,
        waiting,
        all,
        holdsOnlyCopy,
        syncP50Ns,
        syncP99Ns,
        growth,
        delays);
  }
}
