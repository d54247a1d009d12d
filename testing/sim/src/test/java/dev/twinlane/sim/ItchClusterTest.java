package dev.twinlane.sim;

import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Depth;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.api.TickKind;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Names;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a strategy hears of an ITCH feed, through handlers, lanes, the witness and its workers. */
class ItchClusterTest {
  /** {@code -Ditch.symbols=65536} plays it with as many as a venue can have. */
  private static final int SYMBOLS = Integer.getInteger("itch.symbols", 12_000);

  private static final int LEVELS = 10;
  private static final int BEST_BID = 990_000;

  private final List<Listener> replicas = new ArrayList<>();
  private long lastId;

  /** Regression for FD1. The stories share one run, since building the books takes time. */
  @Test
  void aWholeMarketsQuotesOutlastARestartANightAndALoss() {
    ItchCluster cluster = new ItchCluster(SYMBOLS, true, this::newReplica);
    cluster.ask(new ExchangeControl.Open(1));
    for (String symbol : cluster.symbols) {
      cluster.publish(itch -> itch.tradingAction(symbol, 'T'));
      for (int level = 0; level < LEVELS; level++) {
        int away = 100 * level;
        cluster.publish(itch -> itch.add(++lastId, 'B', 100, symbol, BEST_BID - away));
        cluster.publish(itch -> itch.add(++lastId, 'S', 100, symbol, 1_010_000 + away));
      }
    }
    cluster.runMs(2500);
    expectBids("at first", symbol -> 100);
    assertThat(heard().deep.cardinality()).as("symbols with all their depth").isEqualTo(SYMBOLS);

    restartBothLogNodesWhileABidShrinks(cluster);
    expectBids("after a restart", symbol -> symbol == 0 ? 99 : 100);

    cluster.ask(new ExchangeControl.Close(1));
    cluster.publish(itch -> itch.cancel(1, 1));
    cluster.runMs(500);
    cluster.ask(new ExchangeControl.Open(2));
    cluster.runMs(500);
    expectBids("after a night", symbol -> symbol == 0 ? 98 : 100);

    loseAMessageForGood(cluster);
    expectBids("after a loss", symbol -> 0);
    for (String symbol : cluster.symbols) {
      cluster.publish(
          itch -> itch.add(++lastId, 'B', 8, symbol, BEST_BID + 100).execute(lastId, 1));
    }
    cluster.runMs(500);
    expectBids("once trades have proved them", symbol -> 7);

    cluster.ask(new ExchangeControl.Close(2));
    cluster.runMs(500);
    assertThat(heard().closes).isEqualTo(2);
  }

  /** With no replay, the handlers come back with other numbers, and must restate every quote. */
  private void restartBothLogNodesWhileABidShrinks(ItchCluster cluster) {
    loseAMessageForGood(cluster);
    int gaps = heard().gaps;
    List<FakeNode> nodes = Stream.of(NORTH_LOG, SOUTH_LOG).map(cluster.world::node).toList();
    nodes.forEach(FakeNode::crash);
    cluster.publish(itch -> itch.cancel(1, 1));
    cluster.runMs(100);
    nodes.forEach(FakeNode::restart);
    cluster.runMs(4000);
    assertThat(heard().gaps).isGreaterThan(gaps);
  }

  private static void loseAMessageForGood(ItchCluster cluster) {
    cluster.sends = false;
    cluster.repeats = false;
    cluster.publish(itch -> itch.hiddenTrade(1, "OTHER", 100));
    cluster.runMs(1);
    cluster.sends = true;
    for (int i = 0; i < 20; i++) {
      cluster.publish(itch -> itch.hiddenTrade(1, "OTHER", 100));
      cluster.runMs(100);
    }
    cluster.repeats = true;
  }

  @Test
  void ticksThatWereLoggedPastAnUnheardCloseAreNotHeardAgain() {
    ItchCluster cluster = new ItchCluster(2, false, this::newReplica);
    cluster.ask(new ExchangeControl.Open(1));
    trade(cluster, 1, 5);
    cluster.world.network().cut(Names.EXCHANGE, SOUTH_LOG);
    cluster.ask(new ExchangeControl.Close(1));
    cluster.ask(new ExchangeControl.Open(2));
    trade(cluster, 6, 25);
    assertThat(heard().trades).as("heard under the old day").hasSize(25);
    cluster.world.network().healAll();
    cluster.world.node(SOUTH_LOG).crash();
    cluster.runMs(2000);
    trade(cluster, 26, 30);
    cluster.runMs(500);

    assertThat(heard().closes).isOne();
    assertThat(heard().trades).isEqualTo(IntStream.rangeClosed(1, 30).boxed().toList());
  }

  /** A trade's size is its serial. */
  private static void trade(ItchCluster cluster, int first, int last) {
    for (int serial = first; serial <= last; serial++) {
      int size = serial;
      cluster.publish(itch -> itch.hiddenTrade(size, "S0", 100));
      cluster.runMs(5);
    }
  }

  private void expectBids(String when, IntUnaryOperator size) {
    for (Listener replica : replicas) {
      assertThat(
              IntStream.range(0, SYMBOLS)
                  .filter(
                      symbol -> replica.bids.getOrDefault(symbol, -1) != size.applyAsInt(symbol))
                  .limit(5))
          .as("symbols with a wrong bid " + when)
          .isEmpty();
    }
  }

  private Listener heard() {
    assertThat(replicas).hasSize(2);
    return replicas.get(0);
  }

  private Strategy newReplica() {
    replicas.add(new Listener());
    return replicas.get(replicas.size() - 1);
  }

  /** No worker restarts, so it may keep its notes outside its state. */
  private static final class Listener implements Strategy {
    final Map<Integer, Integer> bids = new HashMap<>();
    final BitSet deep = new BitSet();
    final List<Integer> trades = new ArrayList<>();
    int gaps;
    int closes;
    private Depth depth;

    @Override
    public void declare(Setup setup) {
      depth = setup.depth();
    }

    @Override
    public void onQuote(Context context, Tick quote) {
      if (quote.kind() == TickKind.BID) {
        bids.put(quote.symbol(), (int) quote.size());
      }
    }

    @Override
    public void onTrade(Context context, Tick trade) {
      trades.add((int) trade.size());
    }

    @Override
    public void onDepth(Context context, int symbol) {
      deep.set(symbol, depth.size(symbol, Side.SELL, LEVELS - 1) == 100);
    }

    @Override
    public void onFeedGap(Context context, long missedItems) {
      bids.clear();
      gaps++;
    }

    @Override
    public void onClose(Context context) {
      bids.clear();
      closes++;
    }
  }
}
