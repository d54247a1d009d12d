package dev.twinlane.feed;

import dev.twinlane.api.TickKind;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the ticks of a source whose two sites share no numbering, and serves them to the lanes of
 * both sites. The numbering is this recorder's own, so a lane that comes from the other site's
 * recorder tells its strategies of a gap, and asks for the present quotes.
 */
public final class TickRecorder implements TickPort {
  private static final int KEPT_TICKS = 1 << 20;

  /** The venue's clock is heard a commit late, so the wall clock may be believed for so much. */
  private static final long MOST_AHEAD_NS = 100_000_000;

  /** It serves for so long after its source has gone, so that the lanes hear of the gap. */
  private static final long LAST_WORD_NS = 100_000_000;

  /** Each such gap restates every quote. */
  private static final long GAPS_APART_NS = 100_000_000;

  /** Whether lanes are to read this recorder. */
  public enum Role {
    /** The other site's serves. */
    STANDBY,
    /** It hears no source, and serves only while the market is closed. */
    DEAF,
    LIVE
  }

  /**
   * How a source keeps time.
   *
   * @param jitterNs how much later than usual a tick may come
   * @param quietNs for how long it may say nothing
   * @param lastsTheNight whether its quotes outlast a close, so that each open restates them
   */
  public record Pace(long jitterNs, long quietNs, boolean lastsTheNight) {}

  private final Environment environment;
  private final VenueDays days;
  private final FeedClock clock;
  private final Tape tape;
  private final TickServer server;
  private final int symbols;
  private final boolean lastsTheNight;
  private final RepeatedTrades trades;

  /** What the source has quoted since the last loss. */
  private Quotes quotes;

  /** The tape's next number when it last told of a loss. */
  private long lostAt;

  /** Whether it has left a trade out behind ticks that followed that loss. */
  private boolean owesGap;

  private long gapAtNs;
  private boolean inLoss;
  private long presentNs;

  /** No later tick bears an earlier time. */
  private long latestNs;

  private long lostUntilNs;
  private long lastTradeNs;
  private long lastChangeNs;

  /** The latest time that the source has told since the last poll, or 0. */
  private long toldNs;

  /** It was judged at the source's last message, so it says nothing once that source is lost. */
  private long timeErrorNs;

  private long losses;
  private long liveAtNs = Long.MIN_VALUE / 2;
  private int day;

  public TickRecorder(Environment environment, Topology topology, Site site, int feed, Pace pace) {
    this.environment = environment;
    Outlet outlet =
        Outlet.alone(
            topology.feed(feed),
            environment.random().nextLong(),
            pace.lastsTheNight ? Outlet.Restating.EACH_DAY : Outlet.Restating.NEVER);
    symbols = outlet.symbols();
    lastsTheNight = pace.lastsTheNight;
    days = new VenueDays(environment, topology.venueEndpoint(site));
    clock = new FeedClock(days, pace.jitterNs, pace.quietNs);
    tape = new Tape(KEPT_TICKS, symbols);
    quotes = new Quotes(symbols);
    trades = new RepeatedTrades(symbols);
    server = new TickServer(topology.settings(), symbols, tape, days, clock, outlet);
    environment.network().listen(StreamMessage.FEED, Names::isLogNode, server);
  }

  /** Returns whether it has heard what time it is. Until then, nothing may be added. */
  public boolean hasBegun() {
    return tape.next() != 0;
  }

  public boolean isMarketOpen() {
    return days.isOpen();
  }

  /** Returns whether the site's gateway tells the time. */
  public boolean hearsTheVenue(long nowNs) {
    return hasBegun() && days.unheardNs(nowNs) < FeedSilence.AFTER_NS;
  }

  /** Returns the day that opened last. */
  public StreamMessage.@Nullable Hours today() {
    return days.today();
  }

  /** Reads the clocks. Call it before each batch of ticks. */
  public void beginBatch() {
    long venueNs =
        days.timeNs() + Math.min(FeedSilence.AFTER_NS, days.unheardNs(environment.nowNs()));
    presentNs = Math.max(venueNs, Math.min(environment.wallClockNs(), venueNs + MOST_AHEAD_NS));
  }

  @Override
  public long presentNs() {
    return presentNs;
  }

  /** After a loss, a trade that the source may be repeating is left out, and a gap says so. */
  @Override
  public void add(long timeNs, TickKind kind, int symbol, long price, long size) {
    if (lastsTheNight
        && kind != TickKind.TRADE
        && size > 0
        && timeNs < openNs()
        && server.isSplitSince(symbol, timeNs)) {
      add(timeNs, kind, symbol, 0, 0);
      return;
    }
    onHeard(timeNs);
    long firstWord = Ticks.firstWord(kind, symbol, price);
    if (kind != TickKind.TRADE) {
      lastChangeNs = quotes.isChangedBy(firstWord, size) ? latestNs : lastChangeNs;
      quotes.take(latestNs, firstWord, size);
    } else if (trades.take(symbol, timeNs, latestNs)) {
      lastTradeNs = latestNs;
    } else {
      owesGap |= tape.next() != lostAt;
      return;
    }
    tape.add(latestNs, firstWord, size);
  }

  private long openNs() {
    StreamMessage.Hours today = days.today();
    return today == null ? 0 : today.openNs();
  }

  @Override
  public void onHeard(long timeNs) {
    if (inLoss) {
      endLoss();
    }
    toldNs = Math.max(toldNs, Math.max(1, timeNs));
    latestNs = Math.max(latestNs, Math.min(timeNs, presentNs));
  }

  /** Has no later tick bear an earlier time, whatever the source's clock says. */
  public void advanceTo(long timeNs) {
    latestNs = Math.max(latestNs, timeNs);
  }

  /** The loss is dated by the source, since what follows it may be a backlog of old quotes. */
  @Override
  public void onLoss() {
    advanceTo(Math.max(openNs(), lastTradeNs + 1));
    inLoss = true;
    losses++;
    tellLoss();
    forgetQuotes();
  }

  private void tellLoss() {
    lostUntilNs = latestNs;
    leap(lostUntilNs);
    lostAt = tape.next();
    owesGap = false;
  }

  /** Notes that the source is heard again. If a day has opened meanwhile, that lacks ticks too. */
  private void endLoss() {
    inLoss = false;
    trades.onReturn();
    trades.beginAt(lastsTheNight ? openNs() : 0);
    if (lastsTheNight && lostUntilNs < openNs()) {
      advanceTo(openNs());
      tellLoss();
    }
  }

  /** Notes that another handler may have given the trades until now. */
  public void onTakeover() {
    trades.beginAt(presentNs);
  }

  public void forgetQuotes() {
    tape.assume(new Quotes(symbols));
    quotes = new Quotes(symbols);
  }

  /** The numbers must stay near the time, from which each day's are counted. */
  private void leap(long lostNs) {
    tape.leapTo(Math.max(tape.next() + 1, days.timeNs() / TickNumberer.NS_PER_NUMBER), lostNs);
  }

  public long latestNs() {
    return latestNs;
  }

  public long lastTradeNs() {
    return lastTradeNs;
  }

  /** Returns when a quote last changed. A snapshot, which only one site may get, changes none. */
  public long lastChangeNs() {
    return lastChangeNs;
  }

  /** Serves what has been added. Returns when it is next due. */
  public long poll(Role role, long nowNs) {
    long dueNs = days.poll(nowNs);
    if (!days.isKnown()) {
      return dueNs;
    }
    StreamMessage.Hours today = days.today();
    if (tape.next() == 0) {
      onLoss();
      losses = 0;
    } else if (today != null && today.day() != day) {
      day = today.day();
      leap(0);
    }
    if (owesGap && nowNs >= gapAtNs) {
      gapAtNs = nowNs + GAPS_APART_NS;
      tellLoss();
      quotes.repeatOn(tape, latestNs);
    }
    if (toldNs != 0) {
      long aheadNs = toldNs - presentNs;
      boolean wrong =
          aheadNs > TickNumberer.MOST_AHEAD_NS || aheadNs < -TickNumberer.MOST_BEHIND_NS;
      timeErrorNs = wrong ? aheadNs : 0;
      clock.onLiveMessage(toldNs);
      clock.onUpToDate();
      toldNs = 0;
    }
    liveAtNs = role == Role.LIVE ? nowNs : liveAtNs;
    clock.update(role == Role.LIVE, true, latestNs);
    advanceTo(clock.provenNs());
    server.restrict(role == Role.STANDBY, role == Role.LIVE);
    server.update(true, nowNs - liveAtNs < LAST_WORD_NS, true);
    return Math.min(dueNs, server.poll(nowNs));
  }

  /** {@code messages} is how many the source has sent. */
  public FeedControl.Status status(String feed, long messages, List<FeedControl.Line> lines) {
    return new FeedControl.Status(
        "",
        days.isOpen(),
        server.isServing(),
        messages + 1,
        0,
        false,
        true,
        0,
        losses,
        0,
        0,
        inLoss ? 0 : timeErrorNs,
        lines,
        feed);
  }
}
