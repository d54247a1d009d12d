package dev.twinlane.node.venue;

import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Topology;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A named feed, from this site's handler or else from the other site's. A lane cannot move for the
 * sake of one feed, since another feed may be heard only here.
 */
public final class EitherHandler implements Source {
  /** A handler whose feed is so much behind the other's gives way, well before it is given up. */
  private static final long BEHIND_NS = FeedSilence.AFTER_NS * 2 / 5;

  /** This site's handler must have been sound for so long before it is used again. */
  private static final long PROBATION_NS = 1_000_000_000;

  private final LinkedSource near;
  private final LinkedSource far;
  private final long patienceNs;
  private LinkedSource used;
  private long nearFailedNs;
  private Source.@Nullable Consumer consumer;
  private @Nullable Symbols selected;
  private long until;

  public EitherHandler(Environment environment, Topology topology, Site site, int feed) {
    Settings settings = topology.settings();
    String name = topology.feed(feed).name();
    near =
        new LinkedSource(
            environment, topology.feedEndpoint(site, feed), StreamMessage.FEED, settings, name);
    far =
        new LinkedSource(
            environment,
            topology.feedEndpoint(site.other(), feed),
            StreamMessage.FEED,
            settings,
            name);
    patienceNs = Math.min(settings.failureTimeoutNs(), BEHIND_NS);
    used = near;
  }

  @Override
  public long poll(long nowNs) {
    long dueNs = Math.min(near.pollWithoutPing(nowNs), far.pollWithoutPing(nowNs));
    if (isBetter(far, near, nowNs)) {
      nearFailedNs = nowNs;
      use(far);
    } else if (isBetter(near, far, nowNs)
        || (isSound(near, nowNs) && nowNs - nearFailedNs >= PROBATION_NS)) {
      use(near);
    }
    return dueNs;
  }

  private boolean isBetter(LinkedSource one, LinkedSource other, long nowNs) {
    return isSound(one, nowNs)
        && (!isSound(other, nowNs) || timeNs(one) - timeNs(other) > BEHIND_NS);
  }

  private boolean isSound(LinkedSource handler, long nowNs) {
    return handler.identity(nowNs) != null && handler.unheardNs(nowNs) < patienceNs;
  }

  private static long timeNs(LinkedSource handler) {
    return Objects.requireNonNull(handler.heartbeat()).timeNs();
  }

  @SuppressWarnings("ReferenceEquality")
  private void use(LinkedSource handler) {
    if (handler == used) {
      return;
    }
    used.stop();
    used = handler;
    if (selected != null) {
      used.select(selected);
    }
    Source.Consumer taker = consumer;
    if (taker != null) {
      used.start(taker.next(), taker);
      used.allow(until);
      // The consumer must know whose numbers the next items bear.
      StreamMessage.Heartbeat last = Objects.requireNonNull(used.heartbeat());
      taker.onHeartbeat(last.source(), last.timeNs(), last.next());
    }
  }

  @Override
  public void select(Symbols symbols) {
    selected = symbols;
    used.select(symbols);
  }

  @Override
  public void start(long from, Source.Consumer taker) {
    consumer = taker;
    until = from;
    used.start(from, taker);
  }

  @Override
  public void allow(long limit) {
    until = limit;
    used.allow(limit);
  }

  @Override
  public void stop() {
    consumer = null;
    used.stop();
  }

  @Override
  public void askQuotes(long afterNs, Source.QuoteTaker taker) {
    used.askQuotes(afterNs, taker);
  }

  @Override
  public StreamMessage.@Nullable Source identity(long nowNs) {
    return used.identity(nowNs);
  }

  /** A named feed has no say in where a lane is led, so its delay is not measured. */
  @Override
  public long delayNs(long nowNs) {
    return 0;
  }

  @Override
  public long unheardNs(long nowNs) {
    return used.unheardNs(nowNs);
  }

  @Override
  public StreamMessage.Life life() {
    return used.life();
  }

  @Override
  public int day() {
    return used.day();
  }

  @Override
  public StreamMessage.@Nullable Heartbeat heartbeat() {
    return used.heartbeat();
  }
}
