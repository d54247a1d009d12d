package dev.twinlane.bench.aeron;

import dev.twinlane.market.Market;
import io.aeron.cluster.client.AeronCluster;
import java.nio.ByteBuffer;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Offers a market's ticks to the cluster in batches, on schedule. Ticks that the cluster refuses
 * wait their turn, and that wait counts.
 */
final class Feed {
  private static final long KEEP_ALIVE_NS = 1_000_000_000;

  private final AeronCluster cluster;
  private final Market market;
  private final Replies replies;
  private final long lingerNs = Tuning.lingerNs();
  private final int batchTicks;
  private final UnsafeBuffer batch;
  private long nextTick;
  private long keptAliveNs;
  private long term;

  Feed(AeronCluster cluster, Market market, Replies replies) {
    this.cluster = cluster;
    this.market = market;
    this.replies = replies;
    int room = cluster.ingressPublication().maxPayloadLength() - AeronCluster.SESSION_HEADER_LENGTH;
    batchTicks = room / Echo.TICK_BYTES;
    batch = new UnsafeBuffer(ByteBuffer.allocateDirect(room));
  }

  /** Plays until the last reply has come, or for {@code limitNs} from {@code openNs} at most. */
  void play(long openNs, long limitNs) {
    IdleStrategy idle = Tuning.idle();
    while (!replies.isComplete() && !cluster.isClosed() && System.nanoTime() - openNs < limitNs) {
      idle.idle(offer(System.nanoTime() - openNs) + cluster.pollEgress());
    }
  }

  private int offer(long nowNs) {
    if (nowNs - keptAliveNs > KEEP_ALIVE_NS) {
      keptAliveNs = nowNs;
      cluster.sendKeepAlive();
    }
    if (term != cluster.leadershipTermId()) {
      term = cluster.leadershipTermId();
      // If the old leader took all the rest, no reply would ever end the wait.
      nextTick = Math.min(nextTick, replies.lastAsking());
    }
    int due =
        (int) Math.min(batchTicks, Math.min(market.ticksBefore(nowNs), replies.ticks()) - nextTick);
    if (due <= 0 || (due < batchTicks && nowNs - market.timeNs(nextTick) < lingerNs)) {
      return 0;
    }
    for (int i = 0; i < due; i++) {
      batch.putLong(i * Echo.TICK_BYTES, nextTick + i);
      batch.putLong(i * Echo.TICK_BYTES + Echo.ASKS_OFFSET, replies.asks(nextTick + i) ? 1 : 0);
    }
    if (cluster.offer(batch, 0, due * Echo.TICK_BYTES) < 0) {
      return 0;
    }
    nextTick += due;
    return due;
  }
}
