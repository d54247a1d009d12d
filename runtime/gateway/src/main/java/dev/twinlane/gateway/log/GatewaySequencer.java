package dev.twinlane.gateway.log;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.wire.Records;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Puts both sites' proposals into the log, for one term. It judges nothing but their order. */
final class GatewaySequencer {
  private static final long LONGEST_HOLD_NS = 1_000_000;

  /** Members apply whole batches, so a longer one would keep them from their sockets. */
  private static final int FULL_BYTES = 48 << 10;

  /** What waits for room beyond these is dropped. Members repeat what is lost. */
  private static final long LONGEST_WAIT_NS = 500_000_000;

  private static final long MOST_WAITING_BYTES = 16 << 20;

  private final ReplicatedLog log;
  private final long term;
  private final int fullBytes;
  private final long[] lives = new long[Site.values().length];
  private final long[] nextNumbers = new long[Site.values().length];
  private final ExpandableArrayBuffer batch = new ExpandableArrayBuffer();
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private int length;
  private int entries;
  private long flushByNs = Long.MAX_VALUE;

  private record Waiting(DirectBuffer proposal, long sinceNs) {}

  /** The state must reflect the whole log. */
  GatewaySequencer(ReplicatedLog log, GatewayState state, int segmentBytes) {
    this.log = log;
    term = log.term();
    fullBytes = Math.min(FULL_BYTES, segmentBytes / 4);
    for (Site site : Site.values()) {
      lives[site.ordinal()] = state.tenure(site).life();
      nextNumbers[site.ordinal()] = state.tenure(site).next();
    }
  }

  boolean current() {
    return log.leading() && log.term() == term;
  }

  /**
   * Adds a proposal, or keeps it until the log has room. To drop it would void all that follow,
   * until its member repeats them.
   */
  void offer(DirectBuffer buffer, int offset, int proposalLength, long timeNs) {
    addWaiting(timeNs);
    if (waiting.isEmpty() && hasRoom()) {
      addIfNext(buffer, offset, proposalLength, timeNs);
    } else if (!log.reserveIsShort() && waitingBytes < MOST_WAITING_BYTES) {
      byte[] copy = new byte[proposalLength];
      buffer.getBytes(offset, copy);
      waiting.add(new Waiting(new UnsafeBuffer(copy), timeNs));
      waitingBytes += proposalLength;
    }
  }

  void addWaiting(long timeNs) {
    while (!waiting.isEmpty()) {
      boolean isStale = timeNs - waiting.element().sinceNs > LONGEST_WAIT_NS;
      if (!isStale && !hasRoom()) {
        return;
      }
      DirectBuffer proposal = waiting.remove().proposal;
      waitingBytes -= proposal.capacity();
      if (!isStale) {
        addIfNext(proposal, 0, proposal.capacity(), timeNs);
      }
    }
  }

  private boolean hasRoom() {
    return log.hasRoom() && !log.reserveIsShort();
  }

  private void addIfNext(DirectBuffer buffer, int offset, int proposalLength, long timeNs) {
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
