package dev.twinlane.exchange;

import dev.twinlane.exchange.journal.Event;
import dev.twinlane.exchange.journal.Journal;
import dev.twinlane.exchange.journal.JournalReader;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Milestone;
import dev.twinlane.io.Names;
import dev.twinlane.io.Network;
import dev.twinlane.market.Market;
import dev.twinlane.market.Relistings;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.SymbolTable;
import dev.twinlane.wire.VenueMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The simulated exchange: it publishes a market, takes fenced orders, and reports what became of
 * them. Orders pass through {@link OrderLinks}, the {@link Gate} and the {@link Matcher} into the
 * {@link Journal}, from which {@link Reports} publishes once they are durable.
 */
public final class Exchange implements Agent {
  /** About a second of reports at the highest planned load, in 8 MiB. */
  private static final int ENTRIES_IN_MEMORY = 1 << 16;

  /** A real venue has disks of its own. This one's syncs would crowd out those of a lab's log. */
  private static final long SYNC_GAP_NS = 5_000_000;

  private final Environment environment;
  private final ExchangeConfig config;
  private final Market market;
  private final ExchangeClock clock;
  private final History history;
  private final ListingFile listings;
  private final Ledger ledger;
  private final Journal journal;
  private final Recorder recorder;
  private final StreamMessage.Source source;
  private final StreamMessage.Life life;
  private final Matcher matcher;
  private final Background reading;
  private final Background exporting;
  private final Gate gate;
  private final Feed feed;
  private final MarketBell bell;
  private final OrderLinks orders;
  private final Reports reports;
  private final ControlLinks control;
  private final Event event = new Event();

  /** An earlier life may have shown any time up to this. */
  private final long silentUntilNs;

  private boolean listening;

  private long heartbeatAtNs;
  private long flushAtNs;

  /** Starts an exchange, reading the market's file if it has one. */
  public Exchange(Environment environment, ExchangeConfig config) {
    this(environment, config, config.loadMarket());
  }

  /** Starts an exchange whose market is loaded. */
  public Exchange(Environment environment, ExchangeConfig config, Market market) {
    this(environment, config, Feed.warmed(config, market), Observer.NONE);
  }

  /** Starts an exchange from its journal, or with a new one. {@code market} is the config's. */
  public Exchange(
      Environment environment, ExchangeConfig config, Market market, Observer observer) {
    this(environment, config, market, observer, ENTRIES_IN_MEMORY);
  }

  Exchange(
      Environment environment,
      ExchangeConfig config,
      Market market,
      Observer observer,
      int entriesInMemory) {
    this.environment = environment;
    this.config = config;
    this.market = market;
    clock = new ExchangeClock(environment);
    history = new History(clock, observer, market, config.durationNs());
    listings = new ListingFile(environment, market);
    ledger = new Ledger(listings.symbolsEnd());
    try {
      journal = new Journal(environment, entriesInMemory);
      history.entries = journal.first();
      journal.newReader().scan(journal.end(), (entry, recovered) -> replay(recovered));
      clock.start(history.lastTimeNs);
      silentUntilNs = clock.reservedUntilNs();
      recorder = new Recorder(journal, clock, history.reports);
      beginLife();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the exchange's journal", e);
    }
    source = new StreamMessage.Source(history.sourceId);
    life = history.life();
    reading = environment.background("journal-reader");
    exporting = environment.background("export");
    matcher = new Matcher(config, listings.symbolsEnd(), ledger, recorder);
    matcher.recover();
    gate = new Gate(journal, reading, ledger, recorder, matcher);
    feed = new Feed(environment, config, history, listings, matcher, source, life);
    bell = new MarketBell(config, history, journal, recorder, ledger, matcher, feed);
    orders = new OrderLinks(gate, clock, history, bell);
    reports = new Reports(journal, reading, config.reportDelayNs(), history, this::heartbeat);
    control = new ControlLinks(new Desk(), journal, exporting);
    listenWhenDue();
  }

  private void replay(Event recovered) {
    history.add(recovered);
    ledger.replay(recovered);
  }

  private void beginLife() throws IOException {
    if (journal.end() == 0) {
      history.start(event.values, environment.random().nextLong());
      recorder.record(Event.Kind.START, event);
    }
    recorder.record(Event.Kind.LIFE, event);
    reserveTime();
    journal.syncNow();
    takeInDurable();
  }

  @Override
  public long poll(long nowNs) {
    takeInDurable();
    if (clock.nowNs() >= clock.renewAtNs()) {
      reserveTime();
    }
    long dueNs = listenWhenDue() ? publish() : ifReserved(silentUntilNs);
    return Math.min(flush(nowNs), clock.deadlineNs(Math.min(dueNs, clock.renewAtNs())));
  }

  /** Syncs the journal if it is time, and returns when to try again. */
  private long flush(long nowNs) {
    // A takeover waits for its fence.
    if (nowNs < flushAtNs && journal.durable() >= recorder.fencesEnd()) {
      return journal.durable() < journal.end() ? flushAtNs : Long.MAX_VALUE;
    }
    if (journal.flush()) {
      flushAtNs = nowNs + SYNC_GAP_NS;
    }
    return Long.MAX_VALUE;
  }

  private void reserveTime() {
    environment.passed(Milestone.CLOCK, clock.nowNs());
    clock.reserve(event.values);
    recorder.record(Event.Kind.CLOCK, event);
  }

  private void takeInDurable() {
    while (history.entries < journal.durable()) {
      history.add(journal.read(history.entries, event));
    }
  }

  private boolean listenWhenDue() {
    if (!listening && clock.shownNs() >= silentUntilNs) {
      listening = true;
      advanceFeed(true);
      Network network = environment.network();
      network.listen(VenueMessage.SERVICE, OrderLinks::isWorker, orders);
      network.listen(StreamMessage.FEED, Names::isLogNode, feed.subscribers());
      network.listen(StreamMessage.REPORTS, Names::isLogNode, reports.subscribers());
      network.listen(ExchangeControl.SERVICE, Names::mayOperate, control);
    }
    return listening;
  }

  /** Serves the streams and the operator, and returns when there is more to do. */
  private long publish() {
    long timeNs = clock.nowNs();
    boolean heard = feed.subscribers().size() + reports.subscribers().size() > 0;
    boolean beat = timeNs >= heartbeatAtNs;
    long batchNs = advanceFeed(beat);
    long dueNs = Math.min(ifReserved(batchNs), reports.release(timeNs));
    long waitNs = Math.min(feed.serve(), reports.serve());
    dueNs = Math.min(dueNs, bell.poll(timeNs));
    if (beat) {
      heartbeatAtNs = timeNs + config.heartbeatNs();
      feed.subscribers().sendHeartbeats();
      reports.subscribers().sendHeartbeats();
      expire(timeNs);
    }
    orders.poll();
    control.poll();
    dueNs = heard ? Math.min(dueNs, heartbeatAtNs) : dueNs;
    return waitNs == Long.MAX_VALUE ? dueNs : Math.min(dueNs, timeNs + waitNs);
  }

  /** Deletes the days that have been kept long enough, behind all that may still read them. */
  private void expire(long timeNs) {
    long start = history.forget(timeNs - config.journalKeptNs(), reports.published());
    if (start > journal.first()) {
      Background.Work<Long> deletion = journal.trim(start);
      exporting.submit(() -> start, unused -> journal.attempt(reading, deletion, deleted -> {}));
    }
  }

  /** Returns when the feed has more to publish. */
  private long advanceFeed(boolean evenIfNothingIsDue) {
    if (!bell.catchUp()) {
      return Long.MAX_VALUE;
    }
    long shownNs = clock.shownNs();
    if (evenIfNothingIsDue || shownNs >= feed.nextBatchNs()) {
      feed.advanceTo(shownNs);
    }
    return feed.nextBatchNs();
  }

  /** A time past the reservation cannot be shown, however long one waits: a sync must end first. */
  private long ifReserved(long timeNs) {
    return timeNs <= clock.reservedUntilNs() ? timeNs : Long.MAX_VALUE;
  }

  private StreamMessage.Heartbeat heartbeat() {
    long timeNs = reports.publishedBeforeNs(clock.shownNs());
    return new StreamMessage.Heartbeat(
        source, life, timeNs, reports.published(), journal.hasOneCopy());
  }

  private final class Desk implements ControlLinks.Desk {
    @Override
    public void open(int day) {
      bell.open(day);
    }

    @Override
    public void close(int day) {
      bell.close(day);
    }

    @Override
    public ExchangeControl.Status status(boolean withPositions) {
      boolean settled =
          matcher.isClosed()
              && !bell.hasDaysToCome()
              && gate.isIdle()
              && reports.published() == recorder.nextSequence();
      return new ExchangeControl.Status(
          source,
          clock.shownNs(),
          history.openTimeNs,
          matcher.isClosed(),
          settled,
          feed.ticksPublished(),
          feed.published(),
          reports.published(),
          ledger.restingOrders(),
          withPositions ? ledger.positions() : List.of());
    }

    @Override
    public SymbolTable.News symbolsAfter(long revision) {
      return new SymbolTable.News(listings.table().after(revision), closedDay());
    }

    private int closedDay() {
      ExchangeControl.Status status = status(false);
      return status.day() == 0 || status.closed() ? status.day() : SymbolTable.MARKET_OPEN;
    }

    @Override
    public String relist(int symbol, Instrument instrument) {
      String refusal = listings.table().refusal(symbol, instrument, closedDay());
      if (refusal.isEmpty() && instrument.lineage().revision() > listings.table().revision()) {
        refusal = listings.add(new Relistings.Change(feed.published(), symbol, instrument));
        matcher.makeRoom(listings.symbolsEnd());
      }
      return refusal;
    }

    @Override
    public Background.Work<Long> csvWriter(long end, List<String> strategyNames) {
      List<String> names = strategyNames.isEmpty() ? config.strategyNames() : strategyNames;
      long zeroNs = history.openTimeNs == 0 ? history.startTimeNs : history.openTimeNs;
      List<String> symbols = new ArrayList<>(market.symbols());
      IntStream.range(symbols.size(), listings.symbolsEnd()).forEach(n -> symbols.add("" + n));
      listings.table().instruments().forEach((symbol, one) -> symbols.set(symbol, one.name()));
      ExchangeCsv csv = new ExchangeCsv(names, symbols, zeroNs);
      JournalReader reader = journal.newReader();
      Disk archive = environment.archive();
      return () -> csv.write(reader, end, archive);
    }
  }
}
