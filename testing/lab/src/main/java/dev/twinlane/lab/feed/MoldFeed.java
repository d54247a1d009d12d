package dev.twinlane.lab.feed;

import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.feed.FeedSettings;
import dev.twinlane.feed.mold.RecentMessages;
import dev.twinlane.host.Affinity;
import dev.twinlane.host.Spinner;
import dev.twinlane.io.Site;
import dev.twinlane.lab.faults.Timeline;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.market.Market;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the exchange's market as ITCH over MoldUDP64, on a thread of the lab. Its datagrams do
 * not pass the shaper: it holds each back for the link's delay itself, and no fault of a link
 * touches them.
 */
public final class MoldFeed implements AutoCloseable {
  private static final int KEPT_MESSAGES = 1 << 20;
  private static final int TICKS_PER_TURN = 2000;
  private static final int WARM_UP_ROUNDS = 10_000;
  private static final int WARM_UP_TICKS = 20;

  /** Each turn costs a handler several system calls, whatever it brings. */
  private static final long TURN_NS = 250_000;

  /** The messages below {@code end} left the exchange at a {@link System#nanoTime}. */
  private record Batch(long sentNs, long end) {}

  private record Day(ItchMarket market, Timeline timeline) {}

  private final RecentMessages messages = new RecentMessages(KEPT_MESSAGES);
  private final List<Way> ways = new ArrayList<>();
  private final Market market;
  private final long durationNs;
  private volatile @Nullable Day day;
  private volatile boolean running = true;

  /** Starts to send heartbeats, on {@code ownCore} unless that is empty. */
  public MoldFeed(
      Scenario scenario,
      ExchangeConfig exchange,
      FeedSettings settings,
      BitSet ownCore,
      Consumer<String> onFailure)
      throws IOException {
    market = exchange.loadMarket();
    durationNs = exchange.durationNs();
    for (Site site : Site.values()) {
      long roundTripNs =
          site == Site.NORTH
              ? scenario.links().northExchangeNs()
              : scenario.links().southExchangeNs();
      ways.add(
          new Way(
              new MoldSite(settings.at(site), messages, scenario.seed() + site.ordinal()),
              (roundTripNs + 1) / 2));
    }
    Thread thread = new Thread(() -> run(ownCore, onFailure), "feed");
    thread.setDaemon(true);
    thread.start();
  }

  /** Starts the day's ticks, given the exchange's time of the open. */
  public void open(long openNs, Timeline timeline) {
    day = new Day(new ItchMarket(market, openNs), timeline);
  }

  @Override
  public void close() {
    running = false;
  }

  private void run(BitSet ownCore, Consumer<String> onFailure) {
    if (!ownCore.isEmpty()) {
      Affinity.confineThisThread(ownCore);
    }
    Spinner spinner = new Spinner();
    try {
      warmUp();
      while (running) {
        long before = messages.next();
        long turnNs = Math.floorDiv(System.nanoTime(), TURN_NS) * TURN_NS;
        // What has just arrived must not wait while the next ticks are written.
        sendArrived();
        Day open = day;
        if (open != null) {
          open.market.tell(
              Math.min(turnNs - open.timeline.openNanoTime(), durationNs),
              TICKS_PER_TURN,
              messages);
        }
        for (Way way : ways) {
          way.underWay.add(new Batch(turnNs, messages.next()));
        }
        sendArrived();
        while (messages.next() - before < TICKS_PER_TURN && System.nanoTime() < turnNs + TURN_NS) {
          if (ownCore.isEmpty()) {
            LockSupport.parkNanos(TURN_NS);
          } else {
            spinner.idle();
          }
          sendArrived();
        }
      }
    } catch (IOException | RuntimeException e) {
      onFailure.accept("the lab's feed stopped: " + e.getMessage());
    } finally {
      ways.forEach(way -> way.site.close());
    }
  }

  /** Cold code would make the first ticks of a busy open late, and the cluster would be blamed. */
  private void warmUp() {
    ItchMarket throwaway = new ItchMarket(market, 0);
    RecentMessages unsent = new RecentMessages(1);
    for (int round = 0; round < WARM_UP_ROUNDS; round++) {
      throwaway.tell(durationNs, WARM_UP_TICKS, unsent);
    }
  }

  private void sendArrived() throws IOException {
    for (Way way : ways) {
      way.send(System.nanoTime());
    }
  }

  private static final class Way {
    private final MoldSite site;
    private final long delayNs;
    private final ArrayDeque<Batch> underWay = new ArrayDeque<>();
    private long arrived = 1;

    Way(MoldSite site, long delayNs) {
      this.site = site;
      this.delayNs = delayNs;
    }

    void send(long nowNs) throws IOException {
      while (!underWay.isEmpty() && nowNs - underWay.getFirst().sentNs >= delayNs) {
        arrived = underWay.remove().end;
      }
      site.sendBelow(arrived, nowNs);
    }
  }
}
