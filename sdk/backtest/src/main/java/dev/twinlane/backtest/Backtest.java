package dev.twinlane.backtest;

import dev.twinlane.engine.LocalLane;
import dev.twinlane.engine.Replayer;
import dev.twinlane.engine.Replica;
import dev.twinlane.exchange.LocalExchange;
import dev.twinlane.io.BadInputException;
import dev.twinlane.market.RecordedMarket;
import dev.twinlane.market.SignalFile;
import dev.twinlane.output.TableWriter;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Staleness;
import dev.twinlane.wire.TradingHours;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Plays a recording to one replica and to the exchange's matcher, on one thread.
 *
 * <p>As in a cluster, the strategy sees ticks and reports in the order of the exchange's clock. So
 * one delay stands for the whole way round: an order arrives that long after its cause.
 */
public final class Backtest {
  /** How long orders and timers go on after the close. */
  private static final long SETTLE_NS = 1_000_000_000;

  private final RecordedMarket market;
  private final Replica replica;
  private final long latencyNs;
  private final Blotter blotter;
  private final LocalExchange exchange;
  private final LocalLane lane;
  private final Transit orders = new Transit();
  private final Transit reports = new Transit();
  private final Int2ObjectHashMap<Instrument> instruments = new Int2ObjectHashMap<>();
  private final List<SignalFile.Timed> signals;
  private final LongFunction<TradingHours> calendar;
  private int signalsSent;
  private long nowNs;
  private long hoursEndNs = Long.MAX_VALUE;
  private int day;
  private int lapses;

  private Backtest(RecordedMarket market, Replica replica, Conditions conditions, Blotter blotter) {
    this.market = market;
    this.replica = replica;
    this.blotter = blotter;
    calendar = conditions.calendar();
    signals = conditions.signals();
    latencyNs = conditions.latencyNs();
    nowNs = market.openTimeNs();
    instruments.putAll(replica.deployment().instrumentsBySymbol());
    exchange =
        new LocalExchange(
            market.symbolCount(), instruments::get, conditions.surpriseRatio(), this::queue);
    if (conditions.queues()) {
      exchange.keepQueues();
    }
    lane = new LocalLane(replica, new Sender(), nowNs);
  }

  /** Runs with no conditions but a latency. */
  public static List<String> run(
      RecordedMarket market, Replica replica, long latencyNs, Path directory) throws IOException {
    return run(market, replica, latencyNs, FeedOutage.none(), 0, directory);
  }

  public static List<String> run(
      RecordedMarket market,
      Replica replica,
      long latencyNs,
      FeedOutage outage,
      double surpriseRatio,
      Path directory)
      throws IOException {
    Conditions conditions =
        new Conditions(
            latencyNs, outage, surpriseRatio, false, List.of(), List.of(), t -> TradingHours.NONE);
    return run(market, replica, conditions, directory);
  }

  /**
   * Runs a newly started replica that subscribes to all the market's symbols. It writes the files
   * into {@code directory}, and returns lines for a person.
   */
  public static List<String> run(
      RecordedMarket market, Replica replica, Conditions conditions, Path directory)
      throws IOException {
    try (Blotter blotter = new Blotter(market, replica.deployment(), conditions.fees(), directory);
        TableWriter log = new TableWriter(directory.resolve("log.csv"), List.of("time", "text"))) {
      replica.log().follow(line -> log.row(Instant.EPOCH.plusNanos(line.timeNs()), line.text()));
      new Backtest(market, replica, conditions, blotter).play(conditions.outage());
      replica
          .hiddenState()
          .ifPresent(
              problem -> {
                throw new BadInputException(replica.deployment().className() + " " + problem);
              });
      return blotter.finish(replica);
    }
  }

  private void play(FeedOutage outage) {
    LongConsumer advance = this::advanceTo;
    long openNs = nowNs;
    open();
    for (long tick = 0; tick < market.tickCount() && replica.fault().isEmpty(); tick++) {
      long sinceNs = market.timeNs(tick);
      long firstWord = market.firstWord(tick, sinceNs);
      long size = market.size(tick);
      if (market.isNight(nowNs, openNs + sinceNs)) {
        boolean held = market.holdsQuotes(nowNs, openNs + sinceNs);
        close();
        advanceTo(openNs + sinceNs);
        if (!held) {
          exchange.forgetQuotes();
        }
        open();
      }
      boolean lost = outage.loses(openNs, sinceNs, lane, advance);
      advanceTo(openNs + sinceNs);
      boolean priced = !BookNews.is(firstWord);
      if (priced) {
        blotter.onTick(nowNs, firstWord, size);
      } else {
        outage.onNews(firstWord, size);
      }
      if (!lost) {
        lane.appendTick(nowNs, firstWord, size);
      }
      if (priced) {
        exchange.onTick(nowNs, firstWord, size);
      }
      deliverReports(Fee.Liquidity.MAKER);
    }
    close();
    advanceTo(nowNs + latencyNs + SETTLE_NS);
  }

  private void open() {
    exchange.openKeepingQuotes(nowNs);
    blotter.onOpen(nowNs, replica);
    tellHours();
    lane.append(new Entry.Session(Sequences.first(++day), nowNs, true));
  }

  private void tellHours() {
    TradingHours hours = calendar.apply(nowNs);
    hoursEndNs = hours.endsNs();
    if (!hours.equals(TradingHours.NONE)) {
      lane.append(hours);
    }
  }

  private void close() {
    lane.append(new Entry.Session(Sequences.first(day), nowNs, false));
    exchange.close(nowNs);
    deliverReports(Fee.Liquidity.AUCTION);
    blotter.onClose(nowNs);
  }

  private void advanceTo(long timeNs) {
    while (signalsSent < signals.size() && signals.get(signalsSent).timeNs() < timeNs) {
      SignalFile.Timed signal = signals.get(signalsSent);
      passTime(signal.timeNs());
      lane.appendSignal(++signalsSent, "backtest", signal.values());
    }
    passTime(timeNs);
  }

  /** Fires the timers and lands the orders that are due by {@code timeNs}, in order of time. */
  private void passTime(long timeNs) {
    while (timeNs >= nowNs) {
      long arrivalNs = orders.isEmpty() ? Long.MAX_VALUE : orders.peek().timeNs;
      long limitNs = Math.min(timeNs, arrivalNs);
      long timerNs = lane.nextTimerNs(limitNs);
      nowNs = Math.min(limitNs, timerNs);
      if (nowNs >= hoursEndNs) {
        tellHours();
      }
      lane.advanceTo(nowNs);
      for (; market.lapseTimeNs(lapses) <= nowNs; lapses++) {
        exchange.forgetQuotes();
      }
      if (nowNs == arrivalNs) {
        land(orders.remove());
        deliverReports(Fee.Liquidity.TAKER);
      } else if (nowNs != timerNs) {
        return;
      }
    }
  }

  /** The news that an intent was not sent takes as long as an order would have. */
  private void land(Report sent) {
    if (sent.type != Report.Type.CANCELLED_UNSENT) {
      exchange.onOrder(nowNs, sent.order);
    } else if (sent.order.linked) {
      // The cancellation of a first leg has told the strategy of the later ones.
      blotter.onOutcome(sent);
    } else {
      queue(sent);
    }
  }

  /** The matcher is still at work, so the strategy hears of it afterwards. */
  private void queue(Report report) {
    Report copy = reports.add();
    copy.type = report.type;
    copy.reason = report.reason;
    copy.timeNs = report.timeNs;
    copy.fillQuantity = report.fillQuantity;
    copy.fillPrice = report.fillPrice;
    copy.leavesQuantity = report.leavesQuantity;
    copy.order.copyFrom(report.order);
  }

  /** {@code liquidity} is that of any fill among them, unless its order is for an auction. */
  private void deliverReports(Fee.Liquidity liquidity) {
    while (!reports.isEmpty()) {
      Report report = reports.remove();
      blotter.onReport(report, liquidity);
      lane.append(report);
    }
  }

  private final class Sender implements Replayer.Listener {
    private boolean stale;

    @Override
    public void onIntent(Replica source, Order order) {
      stale = order.linked ? stale : Staleness.isStale(order, nowNs + latencyNs, 0);
      Report sent = orders.add();
      sent.type = stale ? Report.Type.CANCELLED_UNSENT : Report.Type.ACCEPTED;
      sent.timeNs = nowNs + latencyNs;
      sent.order.copyFrom(order);
    }
  }

  /** A queue of reports, or of orders with their times of arrival, that reuses its elements. */
  private static final class Transit {
    private final ArrayDeque<Report> queue = new ArrayDeque<>();
    private final ArrayDeque<Report> spare = new ArrayDeque<>();

    boolean isEmpty() {
      return queue.isEmpty();
    }

    Report add() {
      Report next = spare.isEmpty() ? new Report() : spare.remove();
      queue.add(next);
      return next;
    }

    Report peek() {
      return queue.element();
    }

    /** Returns the head, which is valid until the next {@link #add}. */
    Report remove() {
      Report head = queue.remove();
      spare.add(head);
      return head;
    }
  }
}
