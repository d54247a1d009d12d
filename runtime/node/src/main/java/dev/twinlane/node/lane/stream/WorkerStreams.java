package dev.twinlane.node.lane.stream;

import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import dev.twinlane.log.LogReader;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.link.Streaming;
import dev.twinlane.wire.Symbols;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Serves workers' streams. A slow worker only falls behind, and is then served from disk. */
public final class WorkerStreams implements LinkHandler {
  private static final long STANDBY_GAP_NS = 1_000_000;

  /** How long a standby's records may wait for a clock entry. One comes about every 5 ms. */
  private static final long STANDBY_PATIENCE_NS = 10_000_000;

  /** With many workers each standby waits longer, so that all get at most 4,000 frames a second. */
  private static final long STANDBY_FRAME_NS = 250_000;

  /** How much unused rate is saved up. */
  private static final long BURST_NS = 200_000;

  private final Site site;
  private final ReplicatedLog log;
  private final LogReader.Source history;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final List<SharedLogReader> packs = new ArrayList<>();
  private final long frameNs;

  /** When the rate allows the next frame to an emitter, and whose turn it then is. */
  private long frameAtNs;

  private int first;

  /** Workers that are behind read from {@code history}. */
  public WorkerStreams(
      Site site, ReplicatedLog log, LogReader.Source history, int framesPerSecond) {
    frameNs = 1_000_000_000 / framesPerSecond;
    this.site = site;
    this.log = log;
    this.history = history;
    Symbols.warm();
    packs.add(new SharedLogReader(log));
  }

  /**
   * Serves the workers that emit, in turn as far as the rate allows, and then at most one standby
   * whose turn has come. No order waits for a standby, and feeding it as eagerly would hold up the
   * lane's next ticks. Returns when there is more to do.
   *
   * <p>A standby that is level with the log gets one frame for each clock entry, since large frames
   * are cheaper to replay. Workers time their replicas by those entries, so the wait between two
   * does not make a standby seem slower than it would be as the emitter.
   */
  public long pump(LaneState state, long nowNs) {
    long dueNs = Long.MAX_VALUE;
    for (int i = 0; i < packs.size(); i++) {
      dueNs = packs.get(i).read() ? nowNs : dueNs;
    }
    Subscription standby = null;
    frameAtNs = Math.max(frameAtNs, nowNs - BURST_NS);
    int count = subscriptions.size();
    for (int i = first, end = first + count; i < end; i++) {
      Subscription each = subscriptions.get(i % count);
      if (!each.isBehind(state)) {
        continue;
      }
      if (!each.emits(state, site, nowNs)) {
        standby = standby == null || turnNs(each) < turnNs(standby) ? each : standby;
      } else if (frameAtNs > nowNs) {
        dueNs = Math.min(dueNs, frameAtNs);
      } else {
        dueNs = serve(each, state) ? nowNs : dueNs;
        frameAtNs += frameNs;
        first = (i + 1) % count;
      }
    }
    if (standby == null || nowNs < turnNs(standby)) {
      return standby == null ? dueNs : Math.min(dueNs, turnNs(standby));
    }
    long gapNs = Math.max(STANDBY_GAP_NS, count * STANDBY_FRAME_NS);
    standby.turnNs = serve(standby, state) ? nowNs : nowNs + gapNs;
    standby.latestTurnNs = nowNs + Math.max(gapNs, STANDBY_PATIENCE_NS);
    return nowNs;
  }

  private static long turnNs(Subscription standby) {
    return standby.isGathering() ? standby.latestTurnNs : standby.turnNs;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    Streaming message = Streaming.CODEC.decode(buffer, offset, length);
    if (message instanceof Streaming.Subscribe request) {
      MalformedException.check(request.from() > 0, "positions count from 1");
      onClose(link);
      if (request.strategies().length > 0) {
        subscriptions.add(new Subscription(link, request, history));
      }
    } else if (message instanceof Streaming.Credit credit) {
      Subscription subscription = find(link);
      if (subscription != null) {
        subscription.credit(credit.bytes());
      }
    } else {
      throw new MalformedException("expected a subscription or credit");
    }
  }

  @Override
  public void onClose(Link link) {
    Subscription subscription = find(link);
    if (subscription != null) {
      subscription.close();
      subscriptions.remove(subscription);
    }
  }

  /** Returns whether there may be more to send at once. */
  private boolean serve(Subscription subscription, LaneState state) {
    boolean more = subscription.pump(state);
    if (subscription.couldJoinPack(state)) {
      packWithRoom().offer(subscription);
    }
    return more;
  }

  private SharedLogReader packWithRoom() {
    for (int i = 0; i < packs.size(); i++) {
      if (!packs.get(i).isFull()) {
        return packs.get(i);
      }
    }
    SharedLogReader pack = new SharedLogReader(log);
    packs.add(pack);
    return pack;
  }

  private @Nullable Subscription find(Link link) {
    return subscriptions.stream().filter(s -> s.link.equals(link)).findAny().orElse(null);
  }
}
