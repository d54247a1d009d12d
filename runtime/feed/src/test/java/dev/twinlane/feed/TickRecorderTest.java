package dev.twinlane.feed;

import static dev.twinlane.feed.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.SymbolRanges;
import dev.twinlane.wire.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TickRecorderTest {
  private static final long AHEAD_NS = 3000 * MS;
  private static final NamedFeed FEED =
      new NamedFeed("own", NamedFeed.Kind.OWN, 1, SymbolRanges.of(IntStream.of(0)));
  private static final Topology TOPOLOGY =
      new Topology(7, 1, List.of(Site.SOUTH), Settings.DEFAULTS).withFeeds(List.of(FEED));

  private final World world = new World(1);
  private final FakeEndpoint<Handler> handler;

  TickRecorderTest() {
    world.start(Names.EXCHANGE, own -> new Rig.Calendar(own, List.of()));
    handler = world.start(TOPOLOGY.feedEndpoint(Site.NORTH, 1), Handler::new);
    world.runFor(200 * MS);
  }

  @Test
  void wrongTimesAreReportedOnlyWhileTheirSourceIsHeard() {
    handler.call(own -> own.hear(AHEAD_NS));
    assertThat(timeErrorNs()).isPositive();

    handler.call(own -> own.recorder.onLoss());
    assertThat(timeErrorNs()).isZero();

    handler.call(own -> own.hear(AHEAD_NS));
    assertThat(timeErrorNs()).isPositive();
  }

  /** A handler that wakes from a pause reads its backlog by a stale clock, and then hangs up. */
  @Test
  void aSourceThatIsLostWithItsLastBatchLeavesNoWrongTime() {
    handler.call(
        own -> {
          own.hear(AHEAD_NS);
          own.recorder.onLoss();
        });
    assertThat(timeErrorNs()).isZero();
  }

  private long timeErrorNs() {
    world.runFor(100 * MS);
    return handler.agent().recorder.status("", 0, List.of()).timeErrorNs();
  }

  private static final class Handler implements Agent {
    final TickRecorder recorder;

    Handler(Environment environment) {
      TickRecorder.Pace pace = new TickRecorder.Pace(10 * MS, 1000 * MS, false);
      recorder = new TickRecorder(environment, TOPOLOGY, Site.NORTH, 1, pace);
    }

    void hear(long aheadNs) {
      recorder.beginBatch();
      recorder.onHeard(recorder.presentNs() + aheadNs);
    }

    @Override
    public long poll(long nowNs) {
      return recorder.poll(TickRecorder.Role.LIVE, nowNs);
    }
  }
}
