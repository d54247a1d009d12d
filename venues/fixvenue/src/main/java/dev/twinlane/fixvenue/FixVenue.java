package dev.twinlane.fixvenue;

import dev.twinlane.api.Reason;
import dev.twinlane.fixvenue.VenueEvent.Kind;
import dev.twinlane.fixvenue.VenueEvent.Trade;
import dev.twinlane.io.Names;
import dev.twinlane.market.Dice;
import dev.twinlane.market.Market;
import dev.twinlane.output.TableWriter;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.SessionID;
import quickfix.UnsupportedMessageType;
import quickfix.field.ClOrdID;
import quickfix.field.MsgType;
import quickfix.field.ResetSeqNumFlag;

/**
 * The running venue. The engine's threads bring requests and a thread of its own plays the market,
 * each under one lock. Another sends the replies. A login's orders are cancelled when it
 * disconnects, and all at a restart.
 */
public final class FixVenue implements Closeable {
  /** Beside the simulated exchange's tables: when each login came and went, and from where. */
  public static final String LOGINS_FILE = "logins.csv";

  /** Orders that have the same value in this field do not trade with each other. */
  public static final int SELF_TRADE_TAG = 7928;

  /** Ticks gather for this long, since the engine takes tens of microseconds for each message. */
  private static final long BATCH_NS = 250_000;

  private static final long MOST_SLEEP_NS = 5_000_000;

  /**
   * The venue's state.
   *
   * @param openNs when the market opened, or 0
   * @param idle whether nothing rests and every reply has been sent
   */
  public record Status(long timeNs, long openNs, boolean closed, boolean idle, long ticks) {}

  private final VenueConfig config;
  private final DueTicks ticks;
  private final Sessions sessions;
  private final VenueJournal journal;
  private final OrderEntry orders;
  private final Quotes quotes;
  private final Replies replies;
  private final Thread ticker = new Thread(() -> repeat(this::publish), "market");
  private final Thread replier = new Thread(() -> repeat(this::reply), "replies");

  /** Fair, so that a market that is behind does not keep orders waiting. */
  private final ReentrantLock lock = new ReentrantLock(true);

  private final Queue<VenueEvent> unsent;
  private final EndedOrders ended;
  private final NetPositions positions;

  /** Each login's last known site. The engine may hand over messages after their socket closed. */
  private final Map<String, String> sites;

  private final Set<String> connected;
  private volatile long openNs;
  private long ticksSent;
  private boolean closed;
  private volatile boolean stopped;

  /** Starts the venue, where an earlier one in its directory left off. */
  public FixVenue(VenueConfig config, Consumer<String> log) throws IOException {
    this.config = config;
    Market market = config.exchange().loadMarket();
    ticks = new DueTicks(market);
    Map<String, Integer> symbols = new HashMap<>();
    config.symbols().forEach(name -> symbols.put(name, symbols.size()));
    Function<String, Pricing> pricings = config.pricings(market);
    replies = new Replies(pricings);
    WarmUp.run(config, symbols, market);
    sessions = new Sessions(config, new Requests(), log);
    Restart restart = new Restart(sessions, config.logins());
    journal = new VenueJournal(config.directory(), restart::add);
    restart.catchUpStores();
    openNs = restart.openNs;
    ticksSent = restart.ticksSent;
    unsent = new ConcurrentLinkedQueue<>(restart.unsent);
    ended = restart.ended;
    positions = restart.positions;
    sites = restart.connected;
    connected = new TreeSet<>(sites.keySet());
    orders = new OrderEntry(config, symbols, pricings, restart.lastOrderId, ended, this::record);
    quotes = new Quotes(config.symbols(), symbols, pricings);
    lock.lock();
    try {
      sessions.start();
      List.copyOf(connected).forEach(this::onDisconnect);
      for (VenueEvent last : restart.resting.values()) {
        record(
            Kind.CANCELLED,
            last.login(),
            null,
            Objects.requireNonNull(last.order()).ended(),
            Trade.NONE,
            Reason.NONE);
      }
    } finally {
      lock.unlock();
    }
    ticker.start();
    replier.start();
  }

  /** Starts the market's schedule, unless it has been started. */
  public void open() {
    lock.lock();
    try {
      if (openNs == 0) {
        openNs = record(Kind.OPEN, "", null, null, Trade.NONE, Reason.NONE).timeNs();
      }
    } finally {
      lock.unlock();
    }
    LockSupport.unpark(ticker);
  }

  public Status status() {
    lock.lock();
    try {
      boolean idle = unsent.isEmpty() && orders.restingOrders() == 0;
      return new Status(Wire.nowNs(), openNs, closed, idle, ticksSent);
    } finally {
      lock.unlock();
    }
  }

  /** Returns the net of the fills, by the strategy that a ClOrdID names and by ticker. */
  public Map<Integer, Map<String, Long>> positions() {
    lock.lock();
    try {
      return positions.copy();
    } finally {
      lock.unlock();
    }
  }

  /** Writes the tables of all that has happened, and returns how many requests they hold. */
  public long writeRecord(Path directory, List<String> strategyNames) throws IOException {
    try (VenueRecord record = new VenueRecord(directory, strategyNames, status().openNs)) {
      journal.scan(record::add);
      return record.rows();
    }
  }

  /** Writes {@code positions.csv}, in which strategies go by their numbers. */
  public void writePositions(Path directory) throws IOException {
    List<String> columns = List.of("strategy", "symbol", "source", "position");
    try (TableWriter table = new TableWriter(directory.resolve("positions.csv"), columns)) {
      positions()
          .forEach(
              (strategy, held) ->
                  held.forEach((symbol, net) -> table.row(strategy, symbol, Names.EXCHANGE, net)));
    }
  }

  /** Stops trading. The record can still be written. */
  @Override
  public void close() throws IOException {
    lock.lock();
    try {
      stopped = true;
    } finally {
      lock.unlock();
    }
    try {
      replier.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    sessions.close();
    journal.close();
  }

  /** Repeats a step, which returns when it is next due, until the venue stops. */
  private void repeat(LongUnaryOperator step) {
    while (!stopped) {
      long sleepNs = step.applyAsLong(Wire.nowNs()) - Wire.nowNs();
      if (sleepNs > 0) {
        LockSupport.parkNanos(Math.min(MOST_SLEEP_NS, sleepNs));
      }
    }
  }

  /** Sends one message's worth of the ticks that are due, and returns when more are. */
  private long publish(long nowNs) {
    if (openNs == 0 || closed) {
      return Long.MAX_VALUE;
    }
    long durationNs = config.exchange().durationNs();
    long untilNs = Math.min(nowNs - openNs, durationNs);
    ticks.draw(untilNs);
    lock.lock();
    try {
      if (stopped) {
        return nowNs;
      }
      ticks.deal(this::onTick);
      quotes.flush();
      if (untilNs == durationNs && ticks.nextNs() >= durationNs) {
        closed = true;
        orders.matcher().close(nowNs);
      }
    } finally {
      lock.unlock();
    }
    long nextNs = ticks.nextNs();
    return openNs
        + Math.min(durationNs, nextNs < untilNs ? nextNs : Math.max(nextNs, untilNs + BATCH_NS));
  }

  private void onTick(long sinceOpenNs, long firstWord, long size) {
    quotes.onTick(openNs + sinceOpenNs, firstWord, size);
    orders.matcher().onTick(openNs + sinceOpenNs, firstWord, size);
    ticksSent++;
  }

  /** Sends the next reply if it is due, and returns when to look again. It needs no lock. */
  private long reply(long nowNs) {
    VenueEvent next = unsent.peek();
    long dueNs = next == null ? Long.MAX_VALUE : next.timeNs() + config.exchange().reportDelayNs();
    if (next != null && dueNs <= nowNs) {
      (isOdd(next) ? replies.oddlyTo(next) : List.of(replies.to(next)))
          .forEach(sessions.of(next.login())::send);
      unsent.remove();
    }
    return dueNs;
  }

  private boolean isOdd(VenueEvent event) {
    return Dice.fraction(Dice.roll(config.exchange().seed(), -event.number()))
        < config.exchange().surpriseRatio();
  }

  private VenueEvent record(
      Kind kind,
      String login,
      VenueEvent.@Nullable Request request,
      VenueEvent.@Nullable OrderState order,
      Trade trade,
      Reason reason) {
    String site = sites.getOrDefault(login, "");
    VenueEvent event =
        new VenueEvent(
            journal.nextNumber(),
            Wire.nowNs(),
            kind,
            login,
            site,
            request,
            order,
            trade,
            reason,
            ticksSent);
    journal.append(event);
    ended.add(event);
    positions.add(event);
    if (event.refusesAnUnknownOrder() && isOdd(event)) {
      sessions.of(login).send(replies.outOfTurn(event));
    } else if (event.hasReply()) {
      unsent.add(event);
      LockSupport.unpark(replier);
    }
    return event;
  }

  private void onDisconnect(String login) {
    if (connected.remove(login)) {
      record(Kind.LOGOUT, login, null, null, Trade.NONE, Reason.NONE);
    }
    if (config.logins().contains(login)) {
      orders.cancelAll(login);
    }
  }

  private final class Requests extends ApplicationAdapter {
    @Override
    public void fromAdmin(Message message, SessionID id) throws FieldNotFound {
      if (message.getHeader().getString(MsgType.FIELD).equals(MsgType.LOGON)) {
        boolean resets =
            message.isSetField(ResetSeqNumFlag.FIELD) && message.getBoolean(ResetSeqNumFlag.FIELD);
        String login = id.getTargetCompID();
        lock.lock();
        try {
          onDisconnect(login);
          sessions.siteOf(login).ifPresent(site -> sites.put(login, site));
          connected.add(login);
          record(
              resets ? Kind.RESET_LOGON : Kind.LOGON, login, null, null, Trade.NONE, Reason.NONE);
        } finally {
          lock.unlock();
        }
      }
    }

    @Override
    public void onLogout(SessionID id) {
      lock.lock();
      try {
        quotes.forget(sessions.of(id.getTargetCompID()));
        onDisconnect(id.getTargetCompID());
      } finally {
        lock.unlock();
      }
    }

    @Override
    public void fromApp(Message message, SessionID id)
        throws FieldNotFound, UnsupportedMessageType {
      String login = id.getTargetCompID();
      String type = message.getHeader().getString(MsgType.FIELD);
      if (config.dataLogins().contains(login) != type.equals(MsgType.MARKET_DATA_REQUEST)) {
        throw new UnsupportedMessageType();
      }
      lock.lock();
      try {
        switch (type) {
          case MsgType.MARKET_DATA_REQUEST -> quotes.onRequest(sessions.of(login), message);
          case MsgType.ORDER_SINGLE -> orders.onRequest(login, Order.Kind.NEW, message);
          case MsgType.ORDER_CANCEL_REQUEST -> orders.onRequest(login, Order.Kind.CANCEL, message);
          case MsgType.ORDER_CANCEL_REPLACE_REQUEST ->
              orders.onRequest(login, Order.Kind.REPLACE, message);
          case MsgType.ORDER_STATUS_REQUEST -> {
            VenueEvent.OrderState order = orders.find(login, message.getString(ClOrdID.FIELD));
            sessions.of(login).send(replies.status(message, order));
          }
          default -> throw new UnsupportedMessageType();
        }
      } finally {
        lock.unlock();
      }
    }
  }
}
