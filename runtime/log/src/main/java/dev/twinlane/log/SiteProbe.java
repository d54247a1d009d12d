package dev.twinlane.log;

import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.LogNodes;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.frame.Session;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Heartbeats between a log node and those of the other site with which it shares no lane. Once each
 * site has lost a log node, no lane may be left with both, and only these can show a split. Each
 * node's first lane sends them.
 */
final class SiteProbe {
  private final Member member;
  private final List<Stranger> strangers = new ArrayList<>();
  private final UnsafeBuffer beat = new UnsafeBuffer(new byte[1]);
  private long heardNs = Long.MIN_VALUE / 2;
  private long beatAtNs;

  SiteProbe(Member member, LogConfig config) {
    this.member = member;
    Site site = member.site;
    LogNodes nodes = config.logNodes();
    if (site == null || !isFirstOfItsNode(nodes, member.lane)) {
      return;
    }
    var hello = new PeerMessage.Hello(PeerMessage.VERSION, config.clusterId(), 0, member.life);
    for (int lane = 0; lane < nodes.lanes(); lane++) {
      if (lane == member.lane || !isFirstOfItsNode(nodes, lane)) {
        continue;
      }
      String node = nodes.name(site.other(), lane);
      Stranger stranger = new Stranger(node, hello);
      strangers.add(stranger);
      if (site == Site.NORTH) {
        stranger.session.dial(Names.endpoint(node, lane), service(member.lane));
      } else {
        member.environment.network().listen(service(lane), node::equals, stranger.session);
      }
    }
  }

  private static boolean isFirstOfItsNode(LogNodes nodes, int lane) {
    return lane == 0 || !nodes.name(Site.NORTH, lane).equals(nodes.name(Site.NORTH, lane - 1));
  }

  private static String service(int northLane) {
    return "site-" + northLane;
  }

  boolean hearsAny() {
    return member.nowNs - heardNs < member.limits.timeoutNs;
  }

  long poll() {
    if (strangers.isEmpty()) {
      return Long.MAX_VALUE;
    }
    boolean due = member.nowNs >= beatAtNs;
    beatAtNs = member.limits.nextHeartbeatNs(member.nowNs);
    long dueNs = beatAtNs;
    for (int i = 0; i < strangers.size(); i++) {
      Session session = strangers.get(i).session;
      dueNs = Math.min(dueNs, session.poll(member.nowNs));
      Link link = session.link();
      if (due && link != null && link.backlogBytes() < member.limits.queuedBytes) {
        link.send(beat, 0, beat.capacity());
      }
    }
    return dueNs;
  }

  private final class Stranger implements LinkHandler {
    final Session session;

    Stranger(String node, PeerMessage.Hello hello) {
      session = new Session(member.environment, node, hello, member.limits, this);
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
      MalformedException.check(length == beat.capacity(), link.peer() + " sent no heartbeat");
      heardNs = member.environment.nowNs();
    }
  }
}
