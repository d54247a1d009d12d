package dev.twinlane.fixvenue;

import dev.twinlane.api.Reason;
import dev.twinlane.fixvenue.VenueEvent.Kind;
import dev.twinlane.fixvenue.VenueEvent.Trade;
import dev.twinlane.host.OwnCores;
import dev.twinlane.io.BadInputException;
import dev.twinlane.market.Market;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Ticks;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One running venue. The engine's threads bring requests, and a thread of its own draws the
 * market's ticks and sends delayed replies. All state is under one lock. A login's orders are
 * cancelled when it disconnects, and all at a restart.
 */
final class FixVenue implements Closeable {
  /** Ticks gather for this long while somebody subscribes, and else only move the matcher. */
  private static final long SUBSCRIBED_BATCH_NS = 250_000;

  private static final long BATCH_NS = 1_000_000;
  private static final long MOST_SLEEP_NS = 5_000_000;

  /** Requests wait for at most so many runs of ticks, which are more than come in a busy turn. */
  private static final int MOST_RUNS = 256;

  final Sessions sessions;
  final VenueJournal journal;

  private final VenueConfig config;
  private final DueTicks ticks;
  private final OrderEntry orders;
  private final Quotes quotes;
  private final Replies replies;
  private final Outbox outbox;
  private final Lag lag = new Lag();
  private final Thread ticker;

  private final ReentrantLock lock = new ReentrantLock();

  private final EndedOrders ended;
  private final NetPositions positions;

  /** Each login's last known site. An engine may hand over messages after their socket closed. */
  private final Map<String, String> sites;

  private final Set<String> connected;

  /** The time of what is being handled. It never goes back, so the record is in order. */
  private long timeNs;

  private volatile long openNs;
  private volatile boolean allDrawn;
  private long ticksSent;
  private boolean closed;
  private volatile boolean stopped;

  /** Starts the venue, where an earlier one in its directory left off. */
  FixVenue(VenueConfig config, Market market, Consumer<String> log) throws IOException {
    this.config = config;
    ticks = new DueTicks(market, config.share());
    ticker = new Thread(this::playMarket, FixVenues.marketThread(config.share().venue()));
    Map<String, Integer> symbols = config.listed();
    Function<String, Pricing> pricings = config.pricings(market);
    replies = new Replies(pricings, config.rules().version());
    sessions = engine(new Requests(), log);
    Restart restart = new Restart(sessions, config);
    journal = new VenueJournal(config.directory(), restart::add);
    restart.catchUpStores();
    timeNs = restart.lastTimeNs;
    openNs = restart.openNs;
    ticksSent = restart.ticksSent;
    outbox = new Outbox(config, sessions, journal, replies, restart.unsent);
    ended = restart.ended;
    positions = restart.positions;
    sites = restart.connected;
    connected = new TreeSet<>(sites.keySet());
    orders = new OrderEntry(config, symbols, pricings, restart.lastOrderId, ended, this::record);
    quotes = new Quotes(config.symbols(), symbols, pricings, sessions::send);
    lock.lock();
    try {
      sessions.start();
      List.copyOf(connected).forEach(this::onDisconnect);
      advanceTo(Wire.nowNs());
      for (VenueEvent last : restart.resting.values()) {
        VenueEvent.OrderState order = Objects.requireNonNull(last.order()).ended();
        record(Kind.CANCELLED, last.login(), null, order, Trade.NONE, Reason.NONE);
      }
      commit();
    } finally {
      lock.unlock();
    }
    ticker.start();
  }

  /** Starts the market's schedule as of a time, unless it has been started. */
  void open(long sinceNs) {
    lock.lock();
    try {
      if (openNs == 0) {
        journal.append(
            new VenueEvent(
                journal.nextNumber(),
                sinceNs,
                Kind.OPEN,
                "",
                "",
                null,
                null,
                Trade.NONE,
                Reason.NONE,
                0));
        journal.flush();
        openNs = sinceNs;
      }
    } finally {
      lock.unlock();
    }
    LockSupport.unpark(ticker);
  }

  FixVenues.Status status() {
    return read(
        () -> {
          boolean idle = outbox.isEmpty() && orders.restingOrders() == 0;
          return new FixVenues.Status(Wire.nowNs(), openNs, closed, idle, ticksSent);
        });
  }

  FixVenues.Pace pace() {
    return read(() -> lag.pace(ticks.leftOut()));
  }

  void copyPositionsTo(Map<Integer, Map<String, Long>> all) {
    lock.lock();
    try {
      positions.copyTo(all);
    } finally {
      lock.unlock();
    }
  }

  /** Stops trading. The journal can still be read. Call it once. */
  @Override
  public void close() throws IOException {
    stopped = true;
    LockSupport.unpark(ticker);
    join(ticker);
    sessions.close();
    journal.close();
  }

  static void join(Thread thread) {
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private <T> T read(Supplier<T> state) {
    lock.lock();
    try {
      return state.get();
    } finally {
      lock.unlock();
    }
  }

  private Sessions engine(Requests requests, Consumer<String> log) throws IOException {
    boolean builtIn = config.rules().engine() == VenueRules.Engine.BUILT_IN;
    String others = builtIn ? QuickFixSessions.DIRECTORY : BuiltInSessions.DIRECTORY;
    if (Files.exists(config.directory().resolve(others))) {
      throw new BadInputException(
          config.directory()
              + " holds the sequence numbers of the other engine; go on with that one");
    }
    return builtIn
        ? new BuiltInSessions(config, lock, requests, lag, log)
        : new QuickFixSessions(config, lock, requests, log);
  }

  private void playMarket() {
    OwnCores.moveTo(ticker.getName());
    while (!stopped) {
      long sleepNs = step(Wire.nowNs()) - Wire.nowNs();
      if (sleepNs > 0) {
        LockSupport.parkNanos(Math.min(MOST_SLEEP_NS, sleepNs));
      }
    }
  }

  /**
   * Draws a run of ticks, sends what is due unless the lock is taken, and returns when to go on.
   */
  private long step(long nowNs) {
    long dueNs = Long.MAX_VALUE;
    if (openNs != 0 && !allDrawn) {
      long durationNs = config.exchange().durationNs();
      long untilNs = Math.min(nowNs - openNs, durationNs);
      ticks.draw(openNs, untilNs);
      long nextNs = ticks.nextNs();
      allDrawn = untilNs == durationNs && nextNs >= durationNs;
      long batchNs = quotes.hasSubscribers() ? SUBSCRIBED_BATCH_NS : BATCH_NS;
      dueNs =
          openNs
              + Math.min(
                  durationNs, nextNs < untilNs ? nextNs : Math.max(nextNs, untilNs + batchNs));
    }
    if (!lock.tryLock()) {
      return Math.min(dueNs, nowNs + SUBSCRIBED_BATCH_NS);
    }
    try {
      commit();
      return Math.min(dueNs, outbox.nextDueNs());
    } finally {
      lock.unlock();
    }
  }

  private void moveMarket() {
    boolean closes = allDrawn && !closed;
    DirectBuffer run = null;
    for (int i = 0; i < MOST_RUNS && (run = ticks.take()) != null; i++) {
      advanceTo(Wire.nowNs());
      ticksSent += Ticks.count(run.capacity());
      if (!config.dataLogins().isEmpty()) {
        quotes.onTicks(run);
      }
      orders.matcher().onTicks(timeNs, run);
    }
    if (closes && run == null) {
      closed = true;
      advanceTo(Wire.nowNs());
      orders.matcher().close(timeNs);
    }
  }

  private void advanceTo(long nowNs) {
    timeNs = Math.max(timeNs, nowNs);
  }

  private void commit() {
    // A send that fails in QuickFIX/J calls back at once, from the midst of other work.
    if (lock.getHoldCount() == 1) {
      moveMarket();
    }
    journal.flush();
    outbox.sendDue(Math.max(timeNs, Wire.nowNs()));
    sessions.flush();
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
            timeNs,
            kind,
            login,
            site,
            request,
            order,
            trade,
            reason,
            ticksSent);
    ended.add(event);
    positions.add(event);
    outbox.add(event, journal.append(event));
    return event;
  }

  private void onDisconnect(String login) {
    advanceTo(Wire.nowNs());
    quotes.forget(login);
    if (connected.remove(login)) {
      record(Kind.LOGOUT, login, null, null, Trade.NONE, Reason.NONE);
    }
    if (config.logins().contains(login)) {
      orders.cancelAll(login);
    }
  }

  private final class Requests implements Sessions.Listener {
    @Override
    public void onLogon(String login, Optional<String> address, boolean resets) {
      onDisconnect(login);
      address.ifPresent(known -> sites.put(login, config.sites().getOrDefault(known, known)));
      connected.add(login);
      record(resets ? Kind.RESET_LOGON : Kind.LOGON, login, null, null, Trade.NONE, Reason.NONE);
    }

    @Override
    public void onLogout(String login) {
      onDisconnect(login);
    }

    @Override
    public boolean onMessage(String login, Inbound message, long arrivedNs) {
      char type = message.type();
      if (!(type == Type.DATA_REQUEST ? config.dataLogins() : config.logins()).contains(login)) {
        return false;
      }
      advanceTo(arrivedNs);
      switch (type) {
        case Type.DATA_REQUEST -> quotes.onRequest(login, message);
        case Type.NEW_ORDER -> orders.onRequest(login, Order.Kind.NEW, message, timeNs);
        case Type.CANCEL -> orders.onRequest(login, Order.Kind.CANCEL, message, timeNs);
        case Type.REPLACE -> orders.onRequest(login, Order.Kind.REPLACE, message, timeNs);
        case Type.STATUS_REQUEST ->
            sessions.send(
                login, replies.status(message, orders.find(login, message.text(Tag.CL_ORD_ID))));
        default -> {
          return false;
        }
      }
      // Unless replies are delayed, the answer to a TestRequest must not overtake this one's.
      outbox.sendDue(timeNs);
      return true;
    }

    @Override
    public void commit() {
      FixVenue.this.commit();
      if (outbox.nextDueNs() - timeNs < MOST_SLEEP_NS) {
        LockSupport.unpark(ticker);
      }
    }

    @Override
    public Outbound recall(long key) {
      return outbox.recall(key);
    }
  }
}
