package dev.twinlane.gateway.serve;

import dev.twinlane.gateway.log.Replica;
import dev.twinlane.gateway.state.Feed;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Link;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Ticks;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Serves the ticks that this member has lately applied. Older ones are a gap. */
public final class FeedServer extends StreamServer {
  private static final long KEPT_BYTES = 16 << 20;

  /** What a run costs in memory besides its bytes. */
  private static final int RUN_OVERHEAD_BYTES = 80;

  private final TreeMap<Long, DirectBuffer> runs = new TreeMap<>();
  private long bytes;

  public FeedServer(Replica replica, Settings settings) {
    super(replica, settings);
  }

  public void onTicks(byte[] encoded) {
    DirectBuffer run = new UnsafeBuffer(encoded);
    runs.put(Ticks.firstSequence(run, 0), run);
    bytes += encoded.length + RUN_OVERHEAD_BYTES;
    while (bytes > KEPT_BYTES) {
      bytes -=
          Objects.requireNonNull(runs.pollFirstEntry()).getValue().capacity() + RUN_OVERHEAD_BYTES;
    }
  }

  @Override
  long published(GatewayState state) {
    return state.feed().next();
  }

  @Override
  long timeNs(GatewayState state) {
    return state.feed().timeNs(state.timeNs());
  }

  @Override
  long endOf(int day, GatewayState state) {
    return state.feed().day(day).closeSequence() + 1;
  }

  @Override
  long send(Link link, long sequence, GatewayState state) {
    Feed.Day day = state.feed().day(Sequences.day(sequence));
    boolean opens = Sequences.number(sequence) == 0;
    if (opens || sequence == day.closeSequence()) {
      StreamMessage.CODEC.send(
          link, new StreamMessage.Session(sequence, opens ? day.openNs() : day.closeNs(), opens));
      return sequence + 1;
    }
    Map.Entry<Long, DirectBuffer> run = runs.floorEntry(sequence);
    if (run != null && sequence < Ticks.nextSequence(run.getValue(), 0)) {
      link.send(run.getValue(), 0, run.getValue().capacity());
      return Ticks.nextSequence(run.getValue(), 0);
    }
    long kept = Objects.requireNonNullElse(runs.ceilingKey(sequence), published(state));
    long end = Math.min(kept, day.closeSequence());
    StreamMessage.CODEC.send(link, new StreamMessage.Gap(sequence, end));
    return end;
  }
}
