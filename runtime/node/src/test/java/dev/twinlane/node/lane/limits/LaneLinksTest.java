package dev.twinlane.node.lane.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class LaneLinksTest {
  private static final Topology TOPOLOGY =
      new Topology(1, 2, Topology.crossedLanes(2), Settings.DEFAULTS);

  private final World world = new World(1);
  private final Set<Link> used = new HashSet<>();
  private final List<Long> terms = new ArrayList<>();

  private record Member(LaneLinks links) implements Agent {
    @Override
    public long poll(long nowNs) {
      links.poll(nowNs);
      return nowNs + World.MILLISECOND_NS;
    }
  }

  @Test
  void eachTermsFirstRoundLeavesAtOnceOnTheSameLink() {
    LinkHandler lane =
        new LinkHandler() {
          @Override
          public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
            used.add(link);
            if (LimitMessage.CODEC.decode(buffer, offset, length)
                instanceof LimitMessage.Allot first) {
              terms.add(first.round().term());
            }
          }
        };
    world.start(
        TOPOLOGY.logNodes().endpoint(Site.SOUTH, 1),
        env -> {
          env.network().listen(LimitMessage.SERVICE, any -> true, lane);
          return (Agent) nowNs -> Long.MAX_VALUE;
        });
    FakeEndpoint<Member> member =
        world.start(
            TOPOLOGY.logNodes().endpoint(Site.NORTH, 0),
            env -> new Member(new LaneLinks(env, TOPOLOGY, 1)));

    for (long term : List.of(3L, 5L)) {
      world.runFor(20 * World.MILLISECOND_NS);
      member.call(
          one -> {
            LaneLine line = new LaneLine(one.links, term);
            line.poll(world.nowNs());
            line.close();
          });
    }
    world.runFor(20 * World.MILLISECOND_NS);

    assertThat(terms).containsExactly(3L, 5L);
    assertThat(used).hasSize(1);
  }
}
