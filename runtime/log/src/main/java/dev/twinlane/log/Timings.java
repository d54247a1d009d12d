package dev.twinlane.log;

import dev.twinlane.log.frame.Flags;
import dev.twinlane.log.store.LogStore;
import dev.twinlane.log.timing.Delay;
import dev.twinlane.log.timing.DelayWindow;
import dev.twinlane.log.timing.Judge;
import dev.twinlane.log.timing.Lag;
import java.util.ArrayList;
import java.util.List;

/** What a member measures of its disk, links, inputs and thread, and what it concludes. */
final class Timings {
  /** Stands for the delay of a part that cannot be used at all. */
  static final long NEVER_NS = Judge.NEVER_NS;

  /** A site whose ticks take this much longer than twice the other's cannot trade on them. */
  private static final long TOO_LATE_NS = 100_000_000L;

  private final Member member;
  private final LogStore store;
  private final Lag disk = new Lag();
  private final Lag ballot = new Lag();
  private final DelayWindow diskWindow = new DelayWindow();
  private final DelayWindow inputWindow = new DelayWindow();
  private final DelayWindow processWindow = new DelayWindow();
  private final DelayWindow deliveryWindow = new DelayWindow();
  private long sampleAtNs;
  private long pauseNs;

  Timings(Member member) {
    this.member = member;
    this.store = member.store;
  }

  static boolean tooLate(long deliveryNs, long otherSitesNs) {
    return deliveryNs > 2 * otherSitesNs + TOO_LATE_NS;
  }

  /** Takes the time by which this poll is later than any heartbeat allows. */
  void poll(long lateNs) {
    long nowNs = member.nowNs;
    disk.withdrawAbove(store.last());
    if (store.last() > store.durable()) {
      disk.ask(store.last(), nowNs);
    }
    ballot.ask(member.ballot.serial(), nowNs);
    if (member.ballot.durable()) {
      ballot.answer(member.ballot.serial(), nowNs);
    }
    if (nowNs < sampleAtNs) {
      return;
    }
    sampleAtNs = member.limits.nextHeartbeatNs(nowNs);
    diskWindow.add(diskNs(), nowNs);
    pauseNs = lateNs;
    processWindow.add(lateNs, nowNs);
    for (Peer peer : member.peers) {
      if (peer.session.link() != null) {
        peer.roundTrips.add(peer.roundTripNs(), nowNs);
      }
    }
    inputWindow.add(member.role.inputDelayNs(), nowNs);
    deliveryWindow.add(leadNs(), nowNs);
  }

  void onDurable() {
    disk.answer(store.durable(), member.environment.nowNs());
  }

  long diskNs() {
    return Math.max(disk.ns(member.nowNs), ballot.waitNs(member.nowNs));
  }

  /** Returns how long a tick would take to commit if this site led. */
  long deliveryNs() {
    boolean able = member.fit() && !member.recovering();
    return able ? leadNs() : NEVER_NS;
  }

  /** Returns the same, fit to lead or not. A tick waits for the leader's thread three times. */
  long leadNs() {
    return Math.min(NEVER_NS, member.role.inputDelayNs() + commitNs() + 3 * pauseNs);
  }

  /** A commit waits for the second fastest of the three copies. */
  private long commitNs() {
    long here = diskNs();
    long first = member.peers[0].copyNs();
    long second = member.peers[1].copyNs();
    if (member.peers[1].has(Flags.CHOSEN)) {
      // The witness shuns the other site, so those two commit nothing without this disk.
      return Math.max(here, Math.min(first, second));
    }
    return Math.max(Math.min(here, first), Math.min(Math.max(here, first), second));
  }

  List<Delay> report() {
    List<Delay> delays = new ArrayList<>();
    delays.add(diskWindow.report(Delay.Part.DISK, ""));
    for (Peer peer : member.peers) {
      delays.add(peer.roundTrips.report(Delay.Part.LINK, peer.node));
    }
    delays.add(processWindow.report(Delay.Part.PROCESS, ""));
    if (member.site != null) {
      delays.add(inputWindow.report(Delay.Part.INPUT, ""));
      delays.add(deliveryWindow.report(Delay.Part.DELIVERY, ""));
    }
    return List.copyOf(delays);
  }
}
