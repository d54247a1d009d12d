package dev.twinlane.desk;

import dev.twinlane.admin.client.LaneMove;
import dev.twinlane.admin.client.LaneMover;
import dev.twinlane.admin.client.MoveWait;
import dev.twinlane.admin.health.Health;
import dev.twinlane.host.Failures;
import dev.twinlane.node.admin.LaneChangeMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Finishes a change of lanes that is past calling off, and whose command has been cut short. */
final class MoveWatch implements AutoCloseable {
  private static final int LOOK_SECONDS = 5;

  /** A command that is still at work would mostly have ended after so many. Two do no harm. */
  private static final int LOOKS_BEFORE_ACTING = 4;

  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final Desk desk;
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();

  /** By the number of a strategy that has left its lane, how often it was seen so. */
  private final Map<Integer, Integer> looks = new HashMap<>();

  MoveWatch(Desk desk) {
    this.desk = desk;
  }

  void start() {
    var unused =
        thread.scheduleWithFixedDelay(this::look, LOOK_SECONDS, LOOK_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void look() {
    List<Health.StrategyHealth> leaving =
        MoveWait.leaving(desk.views().last().health().strategies());
    looks.keySet().retainAll(leaving.stream().map(Health.StrategyHealth::number).toList());
    for (Health.StrategyHealth one : leaving) {
      int count = looks.merge(one.number(), 1, Integer::sum);
      try {
        if (count >= LOOKS_BEFORE_ACTING) {
          finish(one);
        }
      } catch (IOException | RuntimeException failure) {
        if (count == LOOKS_BEFORE_ACTING) {
          desk.console().alarm(desk.name(), Failures.reason(failure));
        }
      }
    }
  }

  private void finish(Health.StrategyHealth strategy) throws IOException {
    var ask = new LaneChangeMessage.GetPassage(strategy.number());
    int lane =
        desk.operator()
            .askProvenLeader(strategy.lane(), ask, LaneChangeMessage.Passage.class, TIMEOUT)
            .crossing()
            .lane();
    new LaneMove(
            new LaneMover(desk.operator(), TIMEOUT),
            strategy.number(),
            strategy.lane(),
            lane,
            desk.name())
        .run();
  }
}
