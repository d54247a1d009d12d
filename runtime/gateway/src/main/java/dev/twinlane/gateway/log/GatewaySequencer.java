package dev.twinlane.gateway.log;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.wire.Records;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Puts both sites' proposals into the log, for one term. It judges nothing but their order. */
final class GatewaySequencer {
  private static final long LONGEST_HOLD_NS = 1_000_000;

  private final ReplicatedLog log;
  private final long term;
  private final int fullBytes;
  private final long[] lives = new long[Site.values().length];
  private final long[] nextNumbers = new long[Site.values().length];
  private final ExpandableArrayBuffer batch = new ExpandableArrayBuffer();
  private int length;
  private int entries;
  private long flushByNs = Long.MAX_VALUE;

  /** The state must reflect the whole log. */
  GatewaySequencer(ReplicatedLog log, GatewayState state, int segmentBytes) {
    this.log = log;
    term = log.term();
    fullBytes = Math.min(ReplicatedLog.MAX_PAYLOAD_BYTES, segmentBytes) / 4;
    for (Site site : Site.values()) {
      lives[site.ordinal()] = state.tenure(site).life();
      nextNumbers[site.ordinal()] = state.tenure(site).next();
    }
  }

  boolean current() {
    return log.leading() && log.term() == term;
  }

  /** Adds a proposal if it is its site's next and there is room. Members repeat what is lost. */
  void offer(DirectBuffer buffer, int offset, int proposalLength, long timeNs) {
    if (!log.hasRoom() || log.reserveIsShort()) {
      return;
    }
    int site = Proposal.site(buffer, offset).ordinal();
    long life = Proposal.life(buffer, offset);
    long number = Proposal.number(buffer, offset);
    if (number == Proposal.JOIN) {
      nextNumbers[site] = life == lives[site] ? nextNumbers[site] : 1;
      lives[site] = life;
    } else if (life == lives[site] && number == nextNumbers[site]) {
      nextNumbers[site]++;
    } else {
      return;
    }
    int body = Records.body(length);
    batch.putLong(body, timeNs);
    batch.putBytes(body + Long.BYTES, buffer, offset, proposalLength);
    length =
        Records.putHeader(
            batch, length, log.lastPosition() + ++entries, Long.BYTES + proposalLength);
    if (length >= fullBytes) {
      flush();
    }
  }

  /**
   * Gathers on while the disk is busy, which saves each site most of its packets. A leader without
   * room may be about to hand over. Returns by when it must be called again.
   */
  long flushUnlessSyncing(long nowNs) {
    flushByNs = Math.min(flushByNs, nowNs + LONGEST_HOLD_NS);
    if (entries == 0 || !log.syncing() || !log.hasRoom() || nowNs >= flushByNs) {
      flush();
    }
    return flushByNs;
  }

  /** Appends what was gathered. If the term is over it is dropped, like any uncommitted entry. */
  void flush() {
    flushByNs = Long.MAX_VALUE;
    if (entries > 0 && current()) {
      log.append(batch, 0, length, entries);
    }
    length = 0;
    entries = 0;
  }
}
