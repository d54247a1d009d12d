package dev.twinlane.node.lane.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import dev.twinlane.io.Site;
import dev.twinlane.node.lane.SoloLog;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One log node leads a lone lane. Its thread for groups gets a core only when a test says so. */
class LimitServiceTest {
  private static final Topology TOPOLOGY =
      new Topology(1, 1, List.of(Site.SOUTH), SoloLog.SETTINGS);

  private final World world = new World(1);
  private final SoloLog log = new SoloLog();
  private final ArrayDeque<Job> waiting = new ArrayDeque<>();
  private final FakeEndpoint<Member> member =
      world.start(TOPOLOGY.logNodes().endpoint(Site.NORTH, 0), Member::new);

  private final class Member implements Agent, LimitAppender.Output {
    final LimitService service;

    Member(Environment environment) {
      service = new LimitService(starved(environment), TOPOLOGY, 0, () -> log.state, held -> {});
    }

    @Override
    public long poll(long nowNs) {
      service.poll(nowNs);
      return nowNs + World.MILLISECOND_NS;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void add(Entry entry) {
      log.commit(entry);
      service.onCommitted(log.batches.get(log.batches.size() - 1));
    }

    @Override
    public void addLeavingOpen(Entry entry) {
      add(entry);
    }
  }

  /** A division holds its own copy of every share in the cluster until it has run. */
  @Test
  void endedTermsPileUpNoWorkOnAStarvedThreadAndThePresentTermGoesOnAfterThem() throws IOException {
    log.commit(
        new Entry.Rules(LimitEntry.TALLIES_SINCE, 0, ""),
        SoloLog.deploy(0),
        new LimitEntry.Policy(1, List.of(), "kim"));
    for (long term = 1; term <= 30; term++) {
      lead(term);
    }
    assertThat(waiting).as("one division and one judgement of losses").hasSize(2);

    while (!waiting.isEmpty()) {
      Job job = waiting.remove();
      job.run();
      member.call(any -> job.done());
    }
    world.runFor(10 * World.MILLISECOND_NS);
    assertThat(waiting).as("those of the present term").hasSize(2);
  }

  private void lead(long term) {
    member.call(
        one -> {
          one.service.onTermEnded();
          one.service.onLeading(new LimitAppender(log.state, one), term);
        });
    world.runFor(300 * World.MILLISECOND_NS);
  }

  private Environment starved(Environment environment) {
    Background thread = waiting::add;
    return (Environment)
        Proxy.newProxyInstance(
            Environment.class.getClassLoader(),
            new Class<?>[] {Environment.class},
            (proxy, method, arguments) ->
                method.getName().equals("background")
                    ? thread
                    : method.invoke(environment, arguments));
  }
}
