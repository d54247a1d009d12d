package dev.twinlane.feed;

import static dev.twinlane.feed.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.TickKind;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.SymbolRanges;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class TickRecorderTest {
  private static final long AHEAD_NS = 3000 * MS;
  private static final NamedFeed FEED =
      new NamedFeed("own", NamedFeed.Kind.OWN, 1, SymbolRanges.of(IntStream.of(3, 5)));
  private static final Topology TOPOLOGY =
      new Topology(7, 1, List.of(Site.SOUTH), Settings.DEFAULTS).withFeeds(List.of(FEED));

  private final World world = new World(1);
  private final FakeEndpoint<Handler> handler;
  private final FakeEndpoint<Lane> lane;
  private final List<StreamMessage.Hours> days = new ArrayList<>();
  private boolean lastsTheNight;

  TickRecorderTest() {
    world.start(Names.EXCHANGE, own -> new Rig.Calendar(own, days));
    handler =
        world.start(TOPOLOGY.feedEndpoint(Site.NORTH, 1), own -> new Handler(own, lastsTheNight));
    lane =
        world.start(
            Names.endpoint(Names.logNode(Site.SOUTH), 0),
            own -> new Lane(own, List.of(TOPOLOGY.feedEndpoint(Site.NORTH, 1))));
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

  @Test
  void noQuoteFromBeforeASplitIsRestatedAtAnOpenOrARejoin() {
    restartAsAFirmsFeed();
    handler.call(own -> own.add(TickKind.BID, 0, 7, 0));
    handler.call(own -> own.add(TickKind.BID, 1, 8, 0));
    pass(100);
    open(Map.of());
    close();
    open(Map.of(5, new Lineage.Split(1, 4, 1)));
    close();
    open(Map.of());
    lane.call(own -> StreamMessage.CODEC.send(own.dialer.link(), new StreamMessage.AskQuotes(0)));
    pass(100);

    assertThat(lane.agent().bidSizes(3)).containsExactly(7L, 7L, 7L);
    assertThat(lane.agent().bidSizes(5)).containsExactly(8L, 0L, 0L);
    UnsafeBuffer run = new UnsafeBuffer(lane.agent().rejoins.get(0).runs().get(0));
    assertThat(IntStream.range(0, 4))
        .map(side -> Ticks.size(run.getLong(Ticks.at(0, side) + Long.BYTES)))
        .containsExactly(7L, 0L, 0L, 0L);
  }

  @Test
  void tradesWhoseTimesAreHoursBehindAreHeardAfterALoss() {
    long lagNs = 5 * 3_600_000 * MS;
    open(Map.of());
    handler.call(own -> own.add(TickKind.TRADE, 0, 1, lagNs));
    pass(100);
    handler.call(own -> own.recorder.onLoss());
    pass(100);
    handler.call(own -> own.add(TickKind.TRADE, 0, 2, lagNs));
    handler.call(own -> own.add(TickKind.TRADE, 1, 3, lagNs));
    pass(100);

    assertThat(tradeSizes()).containsExactly(1L, 2L, 3L);
    assertThat(lane.agent().events).containsExactly("open", "gap");
  }

  @Test
  void aTradeThatMayBeARepeatIsLeftOutWithAGapThatKeepsTheQuotes() {
    open(Map.of());
    handler.call(own -> own.add(TickKind.TRADE, 1, 1, 0));
    pass(100);
    handler.call(own -> own.recorder.onLoss());
    pass(100);
    handler.call(own -> own.add(TickKind.BID, 0, 7, 0));
    handler.call(own -> own.add(TickKind.TRADE, 0, 2, 0));
    handler.call(own -> own.add(TickKind.TRADE, 1, 1, 500 * MS));
    pass(1200);
    handler.call(own -> own.add(TickKind.TRADE, 1, 3, 5000 * MS));
    pass(100);

    assertThat(tradeSizes()).containsExactly(1L, 2L, 3L);
    assertThat(lane.agent().events).containsExactly("open", "gap", "gap");
    assertThat(lane.agent().bidSizes(3)).containsExactly(7L, 7L);
  }

  @Test
  void aHandlerThatTakesOverLeavesOutASlowSnapshotsTradesButNotAllThatLag() {
    open(Map.of());
    handler.call(own -> own.recorder.onLoss());
    handler.call(own -> own.recorder.onTakeover());
    pass(1500);
    for (int size = 1; size <= 4; size++) {
      int serial = size;
      handler.call(own -> own.add(TickKind.TRADE, 0, serial, 5000 * MS));
      pass(600);
    }

    assertThat(tradeSizes()).containsExactly(3L, 4L);
  }

  @Test
  void aQuoteThatComesUnderATimeBeforeASplitIsEmpty() {
    restartAsAFirmsFeed();
    open(Map.of());
    close();
    open(Map.of(5, new Lineage.Split(1, 4, 1)));
    handler.call(own -> own.add(TickKind.BID, 0, 7, 1000 * MS));
    handler.call(own -> own.add(TickKind.BID, 1, 8, 1000 * MS));
    handler.call(own -> own.add(TickKind.BID, 1, 9, 0));
    pass(100);

    assertThat(lane.agent().bidSizes(3)).endsWith(0L, 7L);
    assertThat(lane.agent().bidSizes(5)).endsWith(0L, 9L).doesNotContain(8L);
  }

  private void restartAsAFirmsFeed() {
    lastsTheNight = true;
    world.node("north.log").crash();
    world.node("north.log").restart();
    pass(200);
  }

  private List<Long> tradeSizes() {
    return lane.agent().ticks.values().stream()
        .filter(tick -> tick.kind() == TickKind.TRADE)
        .map(Lane.Tick::size)
        .toList();
  }

  private void open(Map<Integer, Lineage.Split> splits) {
    days.add(new StreamMessage.Hours(days.size() + 1, timeNs(), StreamMessage.Hours.OPEN, splits));
    pass(300);
  }

  private void close() {
    StreamMessage.Hours day = days.remove(days.size() - 1);
    days.add(new StreamMessage.Hours(day.day(), day.openNs(), timeNs(), day.splits()));
    pass(300);
  }

  private long timeNs() {
    return handler.agent().environment.wallClockNs();
  }

  /** Lets time pass, in which the source sends heartbeats. */
  private void pass(int ms) {
    for (int passed = 0; passed < ms; passed += 50) {
      world.runFor(50 * MS);
      if (handler.agent().recorder.hasBegun()) {
        handler.call(own -> own.hear(0));
      }
    }
  }

  private long timeErrorNs() {
    world.runFor(100 * MS);
    return handler.agent().recorder.status("", 0, List.of()).timeErrorNs();
  }

  private static final class Handler implements Agent {
    final TickRecorder recorder;

    final Environment environment;

    Handler(Environment environment, boolean lastsTheNight) {
      this.environment = environment;
      TickRecorder.Pace pace = new TickRecorder.Pace(10 * MS, 1000 * MS, lastsTheNight);
      recorder = new TickRecorder(environment, TOPOLOGY, Site.NORTH, 1, pace);
    }

    void add(TickKind kind, int symbol, long size, long lagNs) {
      recorder.beginBatch();
      recorder.add(recorder.presentNs() - lagNs, kind, symbol, 100, size);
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
