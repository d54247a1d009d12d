package dev.twinlane.node.lane.limits;

import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A log node's links to both members of one lane. They outlast a term, since their handshakes would
 * hold up every lane just as a new leader has leases to confirm.
 */
final class LaneLinks implements LinkHandler {
  static final long MAX_BACKLOG_BYTES = 64 << 10;

  final List<Dialer> members = new ArrayList<>();

  /** The present allotter's end, which ignores answers to earlier ones. */
  @Nullable LaneLine line;

  LaneLinks(Environment environment, Topology topology, int lane) {
    for (Site site : Site.values()) {
      members.add(
          new Dialer(
              environment, topology.logNodes().endpoint(site, lane), LimitMessage.SERVICE, this));
    }
  }

  void poll(long nowNs) {
    for (int i = 0; i < members.size(); i++) {
      members.get(i).poll(nowNs);
    }
  }

  /** Sends a message that may be lost. */
  void tell(LimitMessage message) {
    for (Dialer member : members) {
      Link link = member.link();
      if (link != null && link.backlogBytes() < MAX_BACKLOG_BYTES) {
        LimitMessage.CODEC.send(link, message);
      }
    }
  }

  @Override
  public void onOpen(Link link) {
    if (line != null) {
      line.onOpen(link);
    }
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    if (line != null) {
      line.onFrame(link, buffer, offset, length);
    }
  }
}
