package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.exchange.Exchange;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.market.Market;
import dev.twinlane.node.Nodes;
import dev.twinlane.node.lane.feed.FeedTap;
import dev.twinlane.node.lane.feed.LaneFeed;
import dev.twinlane.node.lane.feed.LaneShare;
import dev.twinlane.node.lane.feed.RecentFeed;
import dev.twinlane.node.lane.feed.TickFilter;
import dev.twinlane.node.venue.Source;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lanes that share a tap change their symbols, stall and go back, and compare with the market. */
class LaneFeedTest {
  private static final int TICKS_PER_SECOND = 20_000;

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "4, true", "5, true"})
  void eachLaneGetsEveryTickOfItsSymbolsOnce(long seed, boolean tapIsApart) {
    Setting setting = new Setting(seed);
    setting.ticksPerSecond = TICKS_PER_SECOND;
    Plan plan = setting.plan();
    World world = new World(seed);
    world.start(Names.EXCHANGE, env -> new Exchange(env, plan.exchange()));
    RecentFeed recent = new RecentFeed(plan.topology().settings());
    if (tapIsApart) {
      world.start("north.log/3", env -> Nodes.feedTap(env, plan.topology(), Site.NORTH, recent));
    }
    List<FakeEndpoint<Lane>> lanes =
        IntStream.range(0, 3)
            .mapToObj(
                i ->
                    world.start(
                        "north.log/" + i,
                        env -> new Lane(env, plan, recent, i, i == 0 && !tapIsApart)))
            .toList();
    world.network().delay("north.log", Names.EXCHANGE, MILLISECOND_NS, MILLISECOND_NS);
    Operator.start(world, List.of()).openMarket();

    SplittableRandom random = new SplittableRandom(seed);
    while (world.nowNs() < 3 * World.SECOND_NS) {
      world.runFor(random.nextLong(10 * MILLISECOND_NS));
      lanes.get(random.nextInt(3)).call(lane -> lane.change(random));
      lanes.get(0).slow(random.nextInt(40) == 0 ? 80 * MILLISECOND_NS : 0);
    }
    lanes.get(0).slow(0);
    lanes.forEach(endpoint -> endpoint.call(lane -> lane.stalled = false));
    world.runFor(World.SECOND_NS);

    assertThat(lanes).allMatch(lane -> lane.agent().next > 3.5 * TICKS_PER_SECOND);
  }

  /** A batch is closed when a sync ends, which a host reports before it polls. */
  @Test
  void theLaneOfTheTapGetsTicksWithoutWaitingForItsPoll() {
    Setting setting = new Setting(1);
    setting.ticksPerSecond = TICKS_PER_SECOND;
    Plan plan = setting.plan();
    World world = new World(1);
    world.start(Names.EXCHANGE, env -> new Exchange(env, plan.exchange()));
    RecentFeed recent = new RecentFeed(plan.topology().settings());
    FakeEndpoint<Lane> lane =
        world.start("north.log/0", env -> new Lane(env, plan, recent, 0, true));
    Operator.start(world, List.of()).openMarket();
    world.runFor(10 * MILLISECOND_NS);
    lane.call(agent -> agent.share.want(Symbols.fromBytes(new byte[] {15})));
    world.runFor(World.SECOND_NS);

    assertThat(lane.agent().next).isGreaterThan(TICKS_PER_SECOND / 2);
    assertThat(lane.agent().takenInPolls).isLessThan(TICKS_PER_SECOND / 10);
  }

  private static final class Lane implements Agent, Source.Consumer {
    private final Market market;
    private final LaneShare share;
    private final LaneFeed feed;
    private final ExpandableArrayBuffer logged = new ExpandableArrayBuffer();
    private long next;
    private long takenInPolls;
    private boolean stalled;

    Lane(Environment env, Plan plan, RecentFeed recent, int lane, boolean runsTap) {
      Settings settings = plan.topology().settings();
      market = plan.exchange().loadMarket();
      share = new LaneShare(recent, lane, env.waker(), 0);
      FeedTap tap = runsTap ? new FeedTap(env, Names.EXCHANGE, settings, recent, lane) : null;
      feed = new LaneFeed(env, Names.EXCHANGE, settings, share, tap);
      feed.start(0, this);
    }

    void change(SplittableRandom random) {
      switch (random.nextInt(8)) {
        case 0 -> stalled = !stalled;
        case 1 -> {
          feed.stop();
          next = Math.max(0, next - random.nextInt(500));
          feed.start(next, this);
        }
        default -> share.want(Symbols.fromBytes(new byte[] {(byte) random.nextInt(16)}));
      }
    }

    @Override
    public long poll(long nowNs) {
      if (!stalled) {
        feed.allow(next + 2000);
      }
      long before = next;
      long dueNs = feed.poll(nowNs);
      takenInPolls += next - before;
      return dueNs;
    }

    @Override
    public void onItem(DirectBuffer buffer, int run, int length) {
      if (Codec.tag(buffer, run) != Ticks.TAG) {
        next = Math.max(next, 1);
        return;
      }
      long end = Ticks.nextSequence(buffer, run);
      if (Ticks.firstSequence(buffer, run) <= next && next < end) {
        Symbols symbols = share.symbols();
        Ticks.putHeader(logged, 0, Ticks.baseTimeNs(buffer, run), next, (int) (end - next));
        int kept = TickFilter.pick(symbols, buffer, run, Ticks.count(length), next, logged, 0, 0);
        assertThat(
                IntStream.range(0, kept).mapToLong(i -> logged.getLong(Ticks.at(0, i))).toArray())
            .isEqualTo(
                LongStream.range(next - 1, end - 1)
                    .map(tick -> market.firstWord(tick, market.timeNs(tick)))
                    .filter(word -> symbols.oneIfHas(Ticks.symbol(word)) == 1)
                    .toArray());
        next = end;
      }
    }

    @Override
    public void onHeartbeat(StreamMessage.Source identity, long timeNs, long published) {}

    @Override
    public long next() {
      return next;
    }
  }
}
