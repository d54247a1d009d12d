package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.exchange.Exchange;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.io.Network;
import dev.twinlane.io.Site;
import dev.twinlane.node.LaneHooks;
import dev.twinlane.node.Nodes;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.node.lane.feed.RecentFeed;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Frames of every kind are spoiled as they reach a trading cluster's nodes. A spoiled frame can be
 * a well-formed lie, so the promises are not checked, and a node may stop on finding that one of
 * its invariants is broken. It may not crash in any other way.
 */
class WireFuzzTest {
  private static final int ROUNDS = 8;

  @TestFactory
  Stream<DynamicTest> aSpoiledFrameCrashesNoNode() {
    return Fuzz.seeds(20, fuzz -> new Trial(fuzz).run());
  }

  private static final class Trial {
    private final Fuzz fuzz;
    private final World world;
    private final Map<String, Integer> framesByKind = new HashMap<>();
    private final List<String> spoiled = new ArrayList<>();
    private boolean armed;

    Trial(Fuzz fuzz) {
      this.fuzz = fuzz;
      world = new World(fuzz.seed);
      world.tolerateFailures();
    }

    void run() {
      Plan plan = Setting.northTrades(fuzz.seed).plan();
      List<String> endpoints = new ArrayList<>();
      start(Names.EXCHANGE, env -> new Exchange(env, plan.exchange()));
      endpoints.add(start(Names.WITNESS, env -> Nodes.witness(env, plan.topology())));
      for (Site site : Site.values()) {
        WorkerLaneId id = new WorkerLaneId(site, 1, 0);
        endpoints.add(
            start(
                id.logEndpoint(plan.topology()),
                env ->
                    Nodes.logLane(
                        env,
                        plan.topology(),
                        site,
                        0,
                        new RecentFeed(plan.topology().settings()),
                        new LaneHooks() {})));
        endpoints.add(
            start(
                Names.endpoint(Names.worker(site, 1), 0),
                env -> Nodes.workerLane(env, plan.topology(), id, new WorkerHooks() {})));
      }
      List<FakeNode> nodes = world.nodes();
      Operator operator = Operator.start(world, endpoints);
      plan.deployments().forEach(d -> operator.deploy(d, Strategies.jar(), operator::openMarket));
      world.runFor(2 * SECOND_NS);

      armed = true;
      for (int round = 0; round < ROUNDS; round++) {
        FakeNode restarted = fuzz.dice.pick(nodes);
        restarted.crash();
        if (fuzz.dice.oneIn(3)) {
          restarted.data().wipe();
        }
        nodes.stream().filter(node -> !node.up()).forEach(FakeNode::restart);
        operator.refresh();
        world.runFor(400 * MILLISECOND_NS);
        nodes.forEach(node -> node.failure().ifPresent(failure -> judge(node, failure)));
      }
      assertThat(spoiled).isNotEmpty();
    }

    private void judge(FakeNode node, Exception failure) {
      if (failure.getClass() != IllegalStateException.class || failure.getMessage() == null) {
        throw new AssertionError(node.name() + " crashed after " + spoiled, failure);
      }
    }

    private String start(String endpoint, FakeEndpoint.Factory<Agent> factory) {
      return world.start(endpoint, env -> factory.create(spoiling(env))).name();
    }

    private Environment spoiling(Environment real) {
      Network network =
          new Network() {
            @Override
            public void listen(String service, Predicate<String> allowed, LinkHandler handler) {
              real.network().listen(service, allowed, new Spoiler("to " + service, handler));
            }

            @Override
            public Link connect(String endpoint, String service, LinkHandler handler) {
              return real.network()
                  .connect(endpoint, service, new Spoiler("from " + service, handler));
            }
          };
      return (Environment)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Environment.class},
              (proxy, method, arguments) ->
                  method.getName().equals("network") ? network : method.invoke(real, arguments));
    }

    /** Hands on each frame in a buffer of its exact size, as the real network does. */
    private final class Spoiler implements LinkHandler {
      private final String route;
      private final LinkHandler handler;

      Spoiler(String route, LinkHandler handler) {
        this.route = route;
        this.handler = handler;
      }

      @Override
      public void onOpen(Link link) {
        handler.onOpen(link);
      }

      @Override
      public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        byte[] frame = new byte[length];
        buffer.getBytes(offset, frame);
        String kind = route + " " + Codec.tag(buffer, offset);
        // The odds fall with each frame of a kind, so that rare kinds get their share.
        if (armed && fuzz.dice.oneIn(3 + 2 * framesByKind.merge(kind, 1, Integer::sum))) {
          frame = fuzz.spoil(frame);
          spoiled.add(kind);
        }
        if (frame.length > 0) {
          handler.onFrame(link, new UnsafeBuffer(frame), 0, frame.length);
        }
      }

      @Override
      public void onClose(Link link) {
        handler.onClose(link);
      }
    }
  }
}
