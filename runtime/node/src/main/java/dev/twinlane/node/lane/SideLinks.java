package dev.twinlane.node.lane;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.LogNodes;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Carries lanes' counts for the {@link TradingSide} between the log nodes of one site. Each node's
 * first lane dials every lane of the others, so a node that starts hears them at once.
 */
final class SideLinks implements LinkHandler {
  private static final String SERVICE = "sides";

  /** The first cluster version that has the service. */
  private static final int SINCE = 4;

  private static final long MAX_BACKLOG_BYTES = 4 << 10;
  private static final Codec<TradingSide.Count> CODEC = Codec.of(TradingSide.Count.class);

  private final SoleSite soleSite;
  private final List<Dialer> otherLanes = new ArrayList<>();
  private final List<Link> listeners = new ArrayList<>();

  SideLinks(Environment environment, Topology topology, Site site, int lane, SoleSite soleSite) {
    this.soleSite = soleSite;
    LogNodes nodes = topology.logNodes();
    LinkHandler reader =
        (link, buffer, offset, length) ->
            soleSite.onCount(CODEC.decode(buffer, offset, length), environment.nowNs());
    boolean first = lane == 0 || nodes.number(lane - 1) != nodes.number(lane);
    for (int other = 0; first && other < topology.lanes(); other++) {
      if (nodes.number(other) != nodes.number(lane)) {
        otherLanes.add(new Dialer(environment, nodes.endpoint(site, other), SERVICE, reader));
      }
    }
    environment.network().listen(SERVICE, Names::isLogNode, this);
  }

  void poll(int version, long nowNs) {
    for (int i = 0; version >= SINCE && i < otherLanes.size(); i++) {
      otherLanes.get(i).poll(nowNs);
    }
    TradingSide.Count count = soleSite.takeCount();
    for (int i = 0; count != null && i < listeners.size(); i++) {
      if (listeners.get(i).backlogBytes() < MAX_BACKLOG_BYTES) {
        CODEC.send(listeners.get(i), count);
      }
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
