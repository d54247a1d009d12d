package dev.twinlane.bench.aeron;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.Header;
import java.time.Instant;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The whole service: it looks at each committed tick, and sends back those that ask for it. */
final class Echo implements ClusteredService {
  /** A tick is as long as Twinlane's: its number, then whether it asks for a reply. */
  static final int TICK_BYTES = 16;

  static final int ASKS_OFFSET = 8;

  @Override
  public void onSessionMessage(
      @Nullable ClientSession session,
      long timestamp,
      DirectBuffer ticks,
      int offset,
      int length,
      Header header) {
    for (int tick = offset; session != null && tick < offset + length; tick += TICK_BYTES) {
      while (ticks.getLong(tick + ASKS_OFFSET) != 0
          && mustRetry(session.offer(ticks, tick, TICK_BYTES))) {
        Thread.onSpinWait();
      }
    }
  }

  @Override
  public void onRoleChange(Cluster.Role role) {
    System.err.println(Instant.now() + " " + role);
  }

  @Override
  public void onStart(Cluster cluster, @Nullable Image snapshot) {}

  @Override
  public void onSessionOpen(ClientSession session, long timestamp) {}

  @Override
  public void onSessionClose(ClientSession session, long timestamp, CloseReason reason) {}

  @Override
  public void onTimerEvent(long correlationId, long timestamp) {}

  @Override
  public void onTakeSnapshot(ExclusivePublication snapshot) {}

  @Override
  public void onTerminate(Cluster cluster) {}

  private static boolean mustRetry(long result) {
    return result == Publication.BACK_PRESSURED || result == Publication.ADMIN_ACTION;
  }
}
