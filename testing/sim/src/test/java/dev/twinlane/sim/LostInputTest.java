package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.exchange.Exchange;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.Observer;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.LaneHooks;
import dev.twinlane.node.Nodes;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.lane.feed.RecentFeed;
import dev.twinlane.wire.Deployment;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/**
 * Input is lost for good. The simulator's checks forbid a halt, so this cluster runs without them.
 */
class LostInputTest {
  private static final List<String> LANES = List.of("north.log/0", "south.log/0");

  private final World world = new World(1);
  private final Map<Site, List<Long>> gaps = new EnumMap<>(Site.class);
  private final Operator operator;
  private long ordersSent;
  private long faultAfterNs = Long.MAX_VALUE;

  LostInputTest() {
    Setting setting = Setting.northTrades(1);
    setting.marketNs = 60 * SECOND_NS;
    setting.feedKeptNs = SECOND_NS;
    Plan plan = setting.plan();
    world.start(Names.EXCHANGE, env -> new Exchange(env, plan.exchange()));
    world.start(Names.WITNESS, env -> Nodes.witness(env, plan.topology()));
    for (Site site : Site.values()) {
      WorkerLaneId id = new WorkerLaneId(site, 1, 0);
      gaps.put(site, new ArrayList<>());
      world.start(
          id.logEndpoint(plan.topology()),
          env ->
              Nodes.logLane(
                  env,
                  plan.topology(),
                  site,
                  0,
                  new RecentFeed(plan.topology().settings()),
                  new LaneHooks() {}));
      world.start(
          Names.endpoint(Names.worker(site, 1), 0),
          env -> Nodes.workerLane(env, plan.topology(), id, hooks(gaps.get(site))));
    }
    world.observe(new Wire());
    operator = Operator.start(world, LANES);
    operator.deploy(plan.deployments().get(0), Strategies.jar(), operator::openMarket);
    world.runFor(2 * SECOND_NS);
    assertThat(trades()).isTrue();
  }

  @Test
  void feedGapReachesBothReplicasAndTradingGoesOn() {
    LANES.forEach(lane -> world.network().cut(Names.nodeOf(lane), Names.EXCHANGE));
    world.runFor(15 * SECOND_NS);
    world.network().healAll();
    world.runFor(2 * SECOND_NS);

    assertThat(gaps.get(Site.NORTH)).isNotEmpty().allMatch(missed -> missed > 0);
    assertThat(gaps.get(Site.SOUTH)).isEqualTo(gaps.get(Site.NORTH));
    assertThat(world.node("north.log").alarms()).anyMatch(a -> a.contains("feed could not supply"));
    assertThat(trades()).isTrue();
  }

  @Test
  void withTheFeedLostAtBothSitesAStrategyHearsOfItAndItsTimersCancelGoesOut() {
    LANES.forEach(lane -> world.network().cut(Names.nodeOf(lane), Names.EXCHANGE));
    world.runFor(SECOND_NS);
    long before = ordersSent;
    world.runFor(SECOND_NS);
    assertThat(ordersSent - before).as("cancels").isOne();

    world.network().healAll();
    world.runFor(2 * SECOND_NS);
    assertThat(trades()).isTrue();
  }

  @Test
  void exchangeThatLostItsHistoryHaltsTheLaneForGood() {
    FakeNode exchange = world.node(Names.EXCHANGE);
    exchange.crash();
    exchange.data().wipe();
    exchange.archive().wipe();
    exchange.restart();
    operator.forget(exchange);
    operator.openMarket();
    assertHalts("numbers its streams anew");
  }

  @Test
  void logNodeThatRestartsRaisesNoSecondAlarmForAGap() {
    FakeNode node = world.node("north.log");
    LANES.forEach(lane -> world.network().cut(Names.nodeOf(lane), Names.EXCHANGE));
    world.runFor(15 * SECOND_NS);
    world.network().healAll();
    world.runUntil(
        () -> node.alarms().stream().anyMatch(a -> a.contains("could not supply")), 10 * SECOND_NS);
    node.restart();
    world.runFor(2 * SECOND_NS);

    assertThat(node.alarms())
        .filteredOn(a -> a.contains("could not supply"))
        .doesNotHaveDuplicates();
    assertThat(node.notes()).anyMatch(a -> a.contains("not new") && a.contains("could not supply"));
  }

  @Test
  void workerThatRestartsRaisesNoSecondAlarmForAFault() {
    faultAfterNs = 5 * SECOND_NS;
    world.runFor(3 * SECOND_NS);
    FakeNode worker = world.node("north.worker1");
    worker.restart();
    world.runFor(2 * SECOND_NS);

    assertThat(worker.alarms()).filteredOn(alarm -> alarm.contains("brittle")).hasSize(1);
    assertThat(worker.notes())
        .anyMatch(note -> note.contains("not new") && note.contains("brittle"));
  }

  private void assertHalts(String reason) {
    world.runFor(2 * SECOND_NS);
    assertThat(world.node("north.log").alarms()).anyMatch(alarm -> alarm.contains(reason));
    assertThat(trades()).isFalse();

    world.nodes().stream()
        .filter(n -> Names.siteOf(n.name()).isPresent())
        .forEach(FakeNode::restart);
    assertThat(trades()).isFalse();
    operator.refresh();
    assertThat(trades()).isFalse();
    for (String lane : LANES) {
      assertThat(((StatusMessage.LaneStatus) operator.statuses().get(lane)).halt())
          .contains(reason);
    }
  }

  private boolean trades() {
    long before = ordersSent;
    world.runFor(2 * SECOND_NS);
    return ordersSent > before;
  }

  private WorkerHooks hooks(List<Long> gaps) {
    Strategy buyer =
        new Strategy() {
          @Override
          public void onTick(Context context, Tick tick) {
            if (context.timeNs() - context.openTimeNs() > faultAfterNs) {
              throw new IllegalStateException("brittle");
            } else if (context.openOrderCount() == 0) {
              context.buy(tick.symbol(), 1, tick.price() / 2);
            } else if (context.openOrderCount() == 1) {
              context.order(Side.BUY, tick.symbol(), 1, 2 * tick.price()).send();
            }
          }

          @Override
          public void onFeedSilent(Context context) {
            context.setTimer(0, context.timeNs() + SECOND_NS);
          }

          @Override
          public void onTimer(Context context, int timer) {
            context.cancel(context.openOrder(0).orderId());
          }

          @Override
          public void onFeedGap(Context context, long missedItems) {
            gaps.add(missedItems);
          }
        };
    return new WorkerHooks() {
      @Override
      public void warm(Deployment deployment, Artifacts artifacts) {}

      @Override
      public Function<String, Strategy> load(byte[] jar) {
        return name -> buyer;
      }
    };
  }

  private final class Wire implements Observer {
    @Override
    public void onSend(Route route, DirectBuffer buffer, int offset, int length) {
      ordersSent += new Tap.Frame(route, false, buffer, offset, length).isOrder() ? 1 : 0;
    }
  }
}
