package dev.twinlane.gateway.state;

import dev.twinlane.gateway.state.login.Holding;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.io.Since;
import dev.twinlane.io.Site;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The trading days, and the numbers of their ticks. Each day, item 0 is the open, then come the
 * ticks, then the close. A number that no tick has stands for a gap.
 */
public final class Feed {
  /** Ticks bear the venue's times, which lie a little behind the log's when they get there. */
  public static final long TICK_LAG_NS = 10_000_000L;

  /** A quiet connection shows within this that it lives. */
  public static final long GRACE_NS = 750_000_000L;

  private final Effects effects;
  private final List<Day> days = new ArrayList<>();
  private final List<Line> lines = new ArrayList<>();
  private final Map<Integer, Hours> hours = new TreeMap<>();
  private final Map<Integer, Input.AwaitOpen> openings = new TreeMap<>();

  /** As bits, the venues whose ticks and gaps are those of another. */
  private int borrowers;

  private long next;
  private long ticks;

  /** {@code closeSequence} is {@link Long#MAX_VALUE} while it is open. */
  public record Day(long openNs, long closeNs, long closeSequence) {}

  /**
   * One venue's market data.
   *
   * @param inGap whether a gap was told since the venue was last heard
   */
  record Line(Holding holding, long heardNs, boolean inGap) {}

  /**
   * Where a venue's own sessions differ from the days.
   *
   * @param closedNs nothing that was decided before this may trade there any more
   * @param goesOn whether its session has outlasted the last day's close
   * @param shutUntilNs until when it has its night, while another venue keeps the market open
   */
  record Hours(long closedNs, boolean goesOn, long shutUntilNs) {
    static final Hours NONE = new Hours(0, false, 0);
  }

  record Saved(
      List<Day> days,
      List<Line> lines,
      long next,
      long ticks,
      @Since(2) Map<Integer, Hours> hours,
      @Since(8) List<Input.AwaitOpen> openings,
      @Since(8) int borrowers) {
    static final Saved EMPTY = new Saved(List.of(), List.of(), 0, 0, Map.of(), List.of(), 0);
  }

  Feed(Saved saved, Effects effects) {
    this.effects = effects;
    days.addAll(saved.days);
    lines.addAll(saved.lines);
    hours.putAll(saved.hours);
    saved.openings.forEach(this::await);
    borrowers = saved.borrowers;
    next = saved.next;
    ticks = saved.ticks;
  }

  Saved saved() {
    return new Saved(
        List.copyOf(days),
        List.copyOf(lines),
        next,
        ticks,
        new TreeMap<>(hours),
        List.copyOf(openings.values()),
        borrowers);
  }

  /** Returns the data login that is in use at a venue, or was last. */
  public Holding holding(int venue) {
    return venue < lines.size() ? lines.get(venue).holding : Holding.free("");
  }

  public long next() {
    return next;
  }

  public long ticks() {
    return ticks;
  }

  /** Returns the day that opened last, or 0. */
  public int today() {
    return days.size();
  }

  public Day day(int number) {
    return days.get(number - 1);
  }

  public boolean isOpen() {
    return today() > 0 && day(today()).closeSequence == Long.MAX_VALUE;
  }

  /** Returns the time before which no decision may trade at any venue, or 0 on the first day. */
  public long dayEndedNs() {
    return hours.keySet().stream().mapToLong(this::dayEndedNs).reduce(turnedNs(), Math::min);
  }

  public long dayEndedNs(int venue) {
    return Math.max(hours(venue).closedNs, hours(venue).goesOn ? 0 : turnedNs());
  }

  long turnedNs() {
    return today() > 1 ? day(today()).openNs : 0;
  }

  private Hours hours(int venue) {
    return hours.isEmpty() ? Hours.NONE : hours.getOrDefault(venue, Hours.NONE);
  }

  /** Returns whether the market is open, or a venue's session goes on between two days. */
  public boolean isOpenAt(int venue) {
    return isOpen() || hours(venue).goesOn;
  }

  boolean outlastsTheDay(LiveOrder order) {
    Hours own = hours(order.login.venue());
    return own.goesOn && order.root.causeTimeNs > own.closedNs;
  }

  void await(Input.AwaitOpen opening) {
    openings.put(opening.venue(), opening);
  }

  public boolean awaits(Input.AwaitOpen opening) {
    return opening.equals(openings.get(opening.venue()));
  }

  /** Returns whether an order is for an opening auction that its venue is about to hold. */
  public boolean isForComingOpen(LiveOrder order, long timeNs) {
    Input.AwaitOpen opening = openings.get(order.login.venue());
    return opening != null
        && order.root.auction == Order.Auction.OPEN
        && order.root.causeTimeNs > opening.closedNs()
        && timeNs < opening.opensNs();
  }

  /** Returns until when no order may come to rest at a venue. */
  public long shutUntilNs(int venue) {
    return hours(venue).shutUntilNs;
  }

  void shut(int venue, long untilNs) {
    hours.put(venue, new Hours(hours(venue).closedNs, hours(venue).goesOn, untilNs));
  }

  void onSessionOver(int venue, long closedNs) {
    if (closedNs > hours(venue).closedNs) {
      hours.put(venue, new Hours(closedNs, false, shutUntilNs(venue)));
    }
  }

  /**
   * Returns the time up to which the prices are known. It stands while every venue is silent on an
   * open market, so that the lanes tell their strategies.
   */
  public long timeNs(long logTimeNs) {
    long heardNs = 0;
    for (Line line : lines) {
      heardNs = Math.max(heardNs, line.heardNs);
    }
    return Math.min(logTimeNs - TICK_LAG_NS, isOpen() ? heardNs + GRACE_NS : Long.MAX_VALUE);
  }

  /** Returns whether a venue has been unheard for so long that its prices cannot be trusted. */
  public boolean isSilent(int venue, long logTimeNs) {
    return isOpen()
        && venue < lines.size()
        && (borrowers & 1 << venue) == 0
        && logTimeNs - lines.get(venue).heardNs > GRACE_NS + FeedSilence.AFTER_NS;
  }

  void addVenue(long timeNs) {
    lines.add(new Line(Holding.free(""), timeNs, false));
  }

  void setBorrowsPrices(int venue, boolean borrows) {
    borrowers = borrows ? borrowers | 1 << venue : borrowers & ~(1 << venue);
  }

  public void onHeard(int venue, long sentNs) {
    lines.set(venue, new Line(holding(venue), Math.max(lines.get(venue).heardNs, sentNs), false));
  }

  /** Time goes on while any venue is heard, so only a gap can tell of another's silence. */
  void onTime(long timeNs) {
    for (int venue = 0; venue < lines.size() && lines.size() > 1; venue++) {
      if (isSilent(venue, timeNs) && !lines.get(venue).inGap) {
        onGap(venue);
      }
    }
  }

  void open(long timeNs) {
    lines.replaceAll(line -> new Line(line.holding, timeNs, false));
    days.add(new Day(timeNs, 0, Long.MAX_VALUE));
    next = Sequences.first(today()) + 1;
  }

  void close(long timeNs, List<Input.CloseDay.Session> goingOn) {
    hours.replaceAll(
        (venue, old) -> new Hours(old.closedNs, false, goingOn.isEmpty() ? 0 : old.shutUntilNs));
    goingOn.forEach(one -> hours.put(one.venue(), new Hours(one.closedNs(), true, 0)));
    lines.replaceAll(line -> new Line(line.holding.ended("", false), line.heardNs, false));
    days.set(today() - 1, new Day(day(today()).openNs, timeNs, next++));
  }

  boolean connect(Input.ConnectData claim, Site site) {
    Holding holding = holding(claim.venue());
    boolean wanted = isOpen() && holding.isFree();
    if (wanted) {
      hold(claim.venue(), holding.claimed(claim.login(), site, claim.connection()));
    }
    return wanted;
  }

  public void onOpened(int venue) {
    hold(venue, holding(venue).at(Holding.Stage.OPEN));
  }

  public void onGap(int venue) {
    lines.set(venue, new Line(holding(venue), lines.get(venue).heardNs, true));
    if (lines.size() > 1) {
      effects.onGap(next, venue);
    }
    next++;
  }

  /** The gap is told at once, so that no strategy trades on quotes that nothing keeps current. */
  public void disconnect(int venue, String problem) {
    if (holding(venue).isOpen()) {
      onGap(venue);
    }
    hold(venue, holding(venue).ended(problem, false));
  }

  private void hold(int venue, Holding holding) {
    lines.set(venue, new Line(holding, lines.get(venue).heardNs, lines.get(venue).inGap));
  }

  /** Numbers and publishes a run. Returns the time of its last tick. */
  public long publish(byte[] run) {
    UnsafeBuffer buffer = new UnsafeBuffer(run);
    int count = Ticks.count(run.length);
    long baseNs = Ticks.baseTimeNs(buffer, 0);
    Ticks.putHeader(buffer, 0, baseNs, next, count);
    next += count;
    ticks += count;
    effects.onTicks(run);
    return baseNs + Ticks.timeOffsetNs(buffer.getLong(Ticks.at(0, count - 1) + Long.BYTES));
  }
}
