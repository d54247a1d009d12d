package dev.twinlane.log;

import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.log.frame.Frames;
import java.util.Arrays;

/**
 * Finds out whether a site's link to the witness is too thin for the log. While both sites are
 * sound that link is idle, so no delay would show it. Now and then the site sends an empty frame,
 * and behind it about as much as all lanes would in 10 ms. The witness answers each, and the second
 * answer is later by the time that the link took.
 */
final class WitnessLinkProbe {
  private static final long SECOND_NS = 1_000_000_000L;

  /** The lanes share the link, so they take turns of this length. */
  private static final long TURN_NS = SECOND_NS / 2;

  private static final long BURST_NS = 10_000_000L;

  /** A burst that took less shows only that the link is wide enough. */
  private static final long TELLING_NS = 3_000_000L;

  /** A stall of either end spoils one burst, so the median of this many counts. */
  private static final int BURSTS = 5;

  private static final long CONFIRM_AFTER_NS = 100_000_000L;
  private static final int LEAST_BURST_BYTES = 1 << 10;
  private static final int MOST_BURST_BYTES = 512 << 10;

  private final Member member;
  private final Peer witness;
  private final int lanes;
  private final VarintWriter frame = new VarintWriter();

  /** The bytes a second of the last bursts. One that was not telling counts as unbounded. */
  private final long[] rates = new long[BURSTS];

  private int bursts;
  private long dueNs;
  private long emptyTookNs;

  WitnessLinkProbe(Member member, int lanes) {
    this.member = member;
    this.lanes = lanes;
    witness = member.peers[1];
    Arrays.fill(rates, Long.MAX_VALUE);
    dueNs = member.nowNs + (member.lane + 1) * TURN_NS;
  }

  /** Returns how many bytes a second the link has been seen to carry at most, or 0 for no limit. */
  long limitBytesPerSecond() {
    long median = Arrays.stream(rates).sorted().toArray()[BURSTS / 2];
    return median == Long.MAX_VALUE ? 0 : median;
  }

  void poll(long nowNs) {
    if (member.site == null || nowNs < dueNs) {
      return;
    }
    long bytesPerSecond =
        lanes
            * Math.max(member.store.growth.bytesPerSecond(), member.peers[0].growthBytesPerSecond);
    dueNs = nowNs + lanes * TURN_NS;
    // Heartbeats queue behind a burst, so it is no larger than the link was last seen to take.
    long lastRate = rates[Math.floorMod(bursts - 1, BURSTS)];
    long bytes = Math.min(bytesPerSecond, lastRate) / (SECOND_NS / BURST_NS);
    // Without the other site, orders wait for this link.
    boolean idle = member.peers[0].dependable() && witness.active();
    if (idle && bytesPerSecond / (SECOND_NS / BURST_NS) >= LEAST_BURST_BYTES) {
      send(0);
      witness.flush();
      send((int) Math.min(Math.max(bytes, LEAST_BURST_BYTES), MOST_BURST_BYTES));
    }
  }

  /** At the witness, answers a {@link Frames#BURST}. */
  void onBurst(Peer site, VarintReader in) {
    long sentNs = in.get();
    site.send(frame.clear().put(Frames.BURST_TAKEN).put(sentNs).put(Frames.number(in)));
    site.flush();
  }

  void onTaken(VarintReader in) {
    long nowNs = member.environment.nowNs();
    long tookNs = nowNs - in.get();
    long bytes = in.get(MOST_BURST_BYTES);
    Frames.checkEnd(in);
    if (bytes == 0) {
      emptyTookNs = tookNs;
      return;
    }
    long linkNs = tookNs - emptyTookNs;
    boolean telling = linkNs >= TELLING_NS;
    rates[Math.floorMod(bursts++, BURSTS)] =
        telling ? Math.max(1, bytes * SECOND_NS / linkNs) : Long.MAX_VALUE;
    if (telling != (limitBytesPerSecond() > 0)) {
      dueNs = nowNs + CONFIRM_AFTER_NS;
    }
  }

  private void send(int bytes) {
    frame.clear().put(Frames.BURST).put(member.environment.nowNs()).put(bytes);
    int filler = frame.skip(bytes);
    frame.buffer().setMemory(filler, bytes, (byte) 0);
    witness.send(frame);
  }
}
