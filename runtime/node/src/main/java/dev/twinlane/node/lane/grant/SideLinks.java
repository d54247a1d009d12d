package dev.twinlane.node.lane.grant;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.LogNodes;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.link.SideRelay;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Carries lanes' counts for the {@link TradingSide} between the log nodes of one site. Each node's
 * first lane dials every lane of the others, so a node that starts hears them at once. Each lane
 * also sends its counts through the {@link SideRelay}.
 */
public final class SideLinks implements LinkHandler {
  private static final Codec<TradingSide.Count> CODEC = Codec.of(TradingSide.Count.class);

  private final SoleSite soleSite;
  private final List<Dialer> otherLanes = new ArrayList<>();
  private final List<Link> listeners = new ArrayList<>();
  private final @Nullable Dialer witness;

  /** The witness's link is narrow, so it carries a count that has not changed only this often. */
  private final long relayPeriodNs;

  private TradingSide.@Nullable Count relayed;
  private long relayAtNs;

  public SideLinks(
      Environment environment, Topology topology, Site site, int lane, SoleSite soleSite) {
    this.soleSite = soleSite;
    LogNodes nodes = topology.logNodes();
    LinkHandler reader = reader(environment, soleSite, TradingSide.Way.DIRECT);
    witness =
        topology.logNodesPerSite() == 1
            ? null
            : new Dialer(
                environment,
                Names.WITNESS,
                SideRelay.SERVICE,
                reader(environment, soleSite, TradingSide.Way.BY_WITNESS));
    relayPeriodNs = topology.settings().readyLagNs() / 4;
    boolean first = lane == 0 || nodes.number(lane - 1) != nodes.number(lane);
    for (int other = 0; first && other < topology.lanes(); other++) {
      if (nodes.number(other) != nodes.number(lane)) {
        otherLanes.add(
            new Dialer(environment, nodes.endpoint(site, other), SideRelay.SERVICE, reader));
      }
    }
    environment.network().listen(SideRelay.SERVICE, Names::isLogNode, this);
  }

  private static LinkHandler reader(
      Environment environment, SoleSite soleSite, TradingSide.Way way) {
    return (link, buffer, offset, length) ->
        soleSite.onCount(CODEC.decode(buffer, offset, length), way, environment.nowNs());
  }

  public void poll(long nowNs) {
    for (int i = 0; i < otherLanes.size(); i++) {
      otherLanes.get(i).poll(nowNs);
    }
    if (witness != null) {
      witness.poll(nowNs);
    }
    TradingSide.Count count = soleSite.takeCount();
    if (count == null) {
      return;
    }
    for (int i = 0; i < listeners.size(); i++) {
      send(listeners.get(i), count);
    }
    if (witness != null && !count.inTouch() && (nowNs >= relayAtNs || !count.equals(relayed))) {
      relayed = count;
      relayAtNs = nowNs + relayPeriodNs;
      send(witness.link(), count);
    }
  }

  private static void send(@Nullable Link link, TradingSide.Count count) {
    if (link != null && link.backlogBytes() < SideRelay.MAX_BACKLOG_BYTES) {
      CODEC.send(link, count);
    }
  }

  @Override
  public void onOpen(Link link) {
    listeners.add(link);
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {}

  @Override
  public void onClose(Link link) {
    listeners.remove(link);
  }
}
