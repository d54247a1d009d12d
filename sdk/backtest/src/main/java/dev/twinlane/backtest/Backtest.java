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
import java.util.ArrayList;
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

  /** A recording that lacks more than this at one end of a session holds only a part of it. */
  private static final long LONGEST_UNRECORDED_NS = 3_600_000_000_000L;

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
  private final boolean hasHours;
  private final UnheardTicks unheard = new UnheardTicks();

  /** The session that is under way, or else the next that has ticks. */
  private TradingHours.Span session;

  private boolean isOpen;
  private boolean awaitsOpen;
  private long lastTickNs;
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
    lastTickNs = market.openTimeNs();
    hasHours = !calendar.apply(lastTickNs).equals(TradingHours.NONE);
    session = sessionOf(lastTickNs);
    nowNs =
        hasHours && !beginsMidSession(lastTickNs)
            ? Math.max(0, Math.min(lastTickNs, session.dawnNs()))
            : lastTickNs;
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
      Backtest backtest = new Backtest(market, replica, conditions, blotter);
      backtest.play(conditions.outage());
      replica
          .hiddenState()
          .ifPresent(
              problem -> {
                throw new BadInputException(replica.deployment().className() + " " + problem);
              });
      List<String> summary = new ArrayList<>(blotter.finish(replica));
      if (backtest.unheard.count() > 0) {
        summary.add(
            1, Blotter.line("Unheard", "%,d ticks outside the hours", backtest.unheard.count()));
      }
      return summary;
    }
  }

  private void play(FeedOutage outage) {
    LongConsumer advance = this::advanceTo;
    long firstNs = market.openTimeNs();
    if (hasHours) {
      exchange.close(nowNs);
      tellHours();
    } else {
      open();
    }
    for (long tick = 0; tick < market.tickCount() && replica.fault().isEmpty(); tick++) {
      long sinceNs = market.timeNs(tick);
      long firstWord = market.firstWord(tick, sinceNs);
      long size = market.size(tick);
      turnDays(firstNs + sinceNs);
      if (!isOpen) {
        if (unheard.take(firstWord, size)) {
          exchange.onTick(nowNs, firstWord, size);
        }
        continue;
      }
      boolean lost = outage.loses(firstNs, sinceNs, lane, advance);
      advanceTo(firstNs + sinceNs);
      boolean priced = !BookNews.is(firstWord);
      if (priced) {
        blotter.onTick(nowNs, firstWord, size);
      } else {
        outage.onNews(firstWord, size);
        if (hasHours) {
          unheard.onHeardNews(firstWord, size);
        }
      }
      if (!lost) {
        lane.appendTick(nowNs, firstWord, size);
      }
      if (priced) {
        exchange.onTick(nowNs, firstWord, size);
      }
      deliverReports(Fee.Liquidity.MAKER);
    }
    if (isOpen) {
      closeAfterTheLastTick();
    } else if (day == 0 && replica.fault().isEmpty()) {
      throw new BadInputException("no tick lies within --hours. Is --time-zone right?");
    }
    advanceTo(nowNs + latencyNs + SETTLE_NS);
  }

  /** Closes and opens the market as is due before a tick. */
  private void turnDays(long tickNs) {
    boolean afterNight = market.isNight(lastTickNs, tickNs);
    boolean quotesGo = afterNight && !market.holdsQuotes(lastTickNs, tickNs);
    lastTickNs = tickNs;
    if (isOpen && (hasHours ? tickNs <= session.closeNs() : !afterNight)) {
      return;
    } else if (isOpen && afterNight) {
      closeAfterTheLastTick();
    } else if (isOpen) {
      advanceTo(session.closeNs());
      close();
    }
    long openNs = hasHours ? awaitOpen(tickNs) : tickNs;
    advanceTo(Math.min(openNs, tickNs));
    if (quotesGo) {
      forgetQuotes();
    }
    if (openNs <= tickNs) {
      open();
    }
  }

  /** Passes the night until the dawn of a tick's session, and returns when that session opens. */
  private long awaitOpen(long tickNs) {
    if (tickNs > session.closeNs()) {
      session = sessionOf(tickNs);
    }
    if (!awaitsOpen && tickNs >= session.dawnNs()) {
      advanceTo(session.dawnNs());
      exchange.awaitOpen();
      awaitsOpen = true;
    }
    return day == 0 && beginsMidSession(tickNs) ? tickNs : session.openNs();
  }

  /** A tick at the very close is the closing auction's, and so belongs to that session. */
  private TradingHours.Span sessionOf(long tickNs) {
    return calendar.apply(tickNs - 1).at(0);
  }

  private boolean beginsMidSession(long tickNs) {
    return tickNs == market.openTimeNs() && tickNs - session.openNs() > LONGEST_UNRECORDED_NS;
  }

  private void closeAfterTheLastTick() {
    if (hasHours && session.closeNs() - nowNs <= LONGEST_UNRECORDED_NS) {
      advanceTo(session.closeNs());
    }
    close();
  }

  private void forgetQuotes() {
    exchange.forgetQuotes();
    unheard.forgetQuotes();
  }

  private void open() {
    isOpen = true;
    awaitsOpen = false;
    exchange.openKeepingQuotes(nowNs);
    blotter.onOpen(nowNs, replica);
    tellHours();
    lane.append(new Entry.Session(Sequences.first(++day), nowNs, true));
    unheard.restate(lane, blotter, nowNs);
  }

  private void tellHours() {
    TradingHours hours = calendar.apply(nowNs);
    hoursEndNs = hours.endsNs();
    if (!hours.equals(TradingHours.NONE)) {
      lane.append(hours);
    }
  }

  private void close() {
    isOpen = false;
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
        forgetQuotes();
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
