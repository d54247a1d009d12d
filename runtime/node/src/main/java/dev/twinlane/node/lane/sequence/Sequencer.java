package dev.twinlane.node.lane.sequence;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.node.lane.command.CommandAppender;
import dev.twinlane.node.lane.feed.RecentFeed;
import dev.twinlane.node.lane.grant.WorkerHealth;
import dev.twinlane.node.lane.limits.LimitAppender;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.LastTick;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.node.venue.Source;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.Input;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.OthersReports;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the feed and the report stream into entries, for one term. It continues from the cursors in
 * the log, and takes an item only if it is the next one, so nothing is skipped or repeated.
 *
 * <p>The feed moves on to the next trading day once both streams have ended the last one, and the
 * reports follow once that day's open is logged. So the open separates the two days in the log.
 * Within a day, {@link EarlyReports} keeps reports from overtaking a backlog of ticks.
 *
 * <p>Log time is the feed's. While that is silent, it goes on as {@link FeedWatch} says, but never
 * past an open that is not logged, since a decision's time tells its trading day.
 *
 * <p>{@link NamedFeeds} adds the ticks of any further feeds.
 */
public final class Sequencer {
  private static final long CLOCK_INTERVAL_NS = 5_000_000L;
  private static final long CHECKPOINT_INTERVAL_NS = 500_000_000L;

  /**
   * Bounds the clock entries that fill one gap. A missed night of 17 hours gets one for each
   * minute.
   */
  private static final long MOST_CLOCKS_PER_SILENCE = 1000;

  public final CommandAppender commands;
  public final LimitAppender limitAppender;

  private final LaneState state;
  private final WorkerHealth health;
  private final Appender appender;
  private final Inputs inputs;

  private final Feed feed;
  private final Reports reports;
  private final TickRuns runs;
  private final NamedFeeds named;
  private final EarlyReports early;
  private final FeedWatch watch;
  private final ReportWatch reportWatch = new ReportWatch();
  private final ReportLateness lateness;
  private final HoursTeller hours;
  private final long backlogClockNs;
  private int version;

  private final Report report = new Report();
  private Entry.@Nullable Session session;
  private Entry.@Nullable Sources sources;
  private FeedSilence silence;
  private boolean halted;
  private boolean deployed;

  /** How far the feed has come. */
  private long timeNs;

  /** The time of the last clock entry. Only in a silence is it ahead of the feed. */
  private long clockNs;

  /** The latest time that the report stream has shown, of a day whose open is logged. */
  private long reportsNs;

  /** The latest time of a report in the log. */
  private long loggedReportNs;

  private long polledNs;
  private long checkpointAtNs;
  private boolean rested;

  public Sequencer(
      LaneState state, WorkerHealth health, Appender appender, Inputs inputs, Settings settings) {
    this.state = state;
    this.health = health;
    this.appender = appender;
    this.inputs = inputs;
    commands = new CommandAppender(this, state, appender, inputs.wanted);
    limitAppender = new LimitAppender(state, appender);
    int window = RecentFeed.window(settings);
    this.feed = new Feed(inputs, window);
    this.reports = new Reports(inputs, Math.max(64, window / 16));
    runs = new TickRuns(appender, inputs.share);
    named = new NamedFeeds(state, inputs, appender, runs, new NamedTime(), settings);
    early = new EarlyReports(settings.readyLagNs());
    watch = new FeedWatch(settings.readyLagNs());
    lateness = new ReportLateness(appender, !state.strategies().isEmpty());
    hours = new HoursTeller(appender, inputs.hours);
    backlogClockNs = settings.readyLagNs();
    version = state.versionToLead();
    session = state.session;
    sources = state.sources;
    halted = !state.stopReason.isEmpty();
    silence = new FeedSilence(state.feedSilentSinceNs);
    timeNs = silence.isOver() ? state.timeNs : silence.sinceNs();
    watch.onClock(timeNs);
    clockNs = state.timeNs;
    loggedReportNs = state.reportedNs;
    state.strategies().forEach(inputs.wanted::update);
    inputs.wanted.publish();
    if (!state.strategies().isEmpty()) {
      // The log may be of a version under which this release cannot run.
      addRulesAndOpen();
    }
  }

  /** Notes a deployment that is logged, which the lane's state shows only once it is committed. */
  public void onDeployed() {
    deployed = true;
  }

  public void raiseVersion(int next) {
    version = Math.max(version, next);
  }

  /**
   * Logs again what a replica that starts here must know, such as the rules and the open, and ends
   * the batch.
   */
  public void addRulesAndOpen() {
    if (!silence.isOver()) {
      appender.addLeavingOpen(silence);
    }
    tellLateness(logTimeNs());
    appender.addLeavingOpen(new Entry.Rules(version, logTimeNs()));
    hours.tell(logTimeNs());
    if (isOpen()) {
      appender.addLeavingOpen(Objects.requireNonNull(session));
    }
    lateness.repeat();
    appender.flush();
  }

  public long logTimeNs() {
    return Math.max(timeNs, clockNs);
  }

  /** Logs a worker's cancellation, dated after every time that the log may be complete up to. */
  public void addCancellation(DirectBuffer buffer, int offset, int length) {
    report.read(buffer, offset, length);
    long completeNs = Math.max(Math.max(logTimeNs(), state.timeNs), loggedReportNs);
    report.timeNs = Math.max(report.timeNs, completeNs + 1);
    appender.buffer().putBytes(appender.body(), buffer, offset, length);
    report.write(appender.buffer(), appender.body());
    appender.finish(length, 1);
  }

  public boolean isOpen() {
    return session != null && session.open();
  }

  public void poll(long nowNs) {
    if (!appender.hasRoom()) {
      return;
    }
    if (!feed.started && !halted) {
      start(nowNs);
    }
    if (reports.started && !halted) {
      boolean stopped = !feed.started || feed.ended || appender.roomForTicks() == 0;
      early.watch(timeNs, stopped, reports.source.delayNs(nowNs), nowNs);
      reports.takeDue();
      feed.allow(named.holdTheClose() ? 0 : appender.roomForTicks());
      reports.allow(appender.resting() ? 0 : Long.MAX_VALUE);
    }
    long venueNs = Math.max(reportsNs, health.venueNs);
    pollNamedFeeds(venueNs, nowNs);
    watch.look(timeNs + feed.next, venueNs, nowNs);
    if (!feed.heard) {
      watch.inherit(Math.min(inputs.feedUnheardNs(nowNs), venueNs - timeNs));
    }
    if (!appender.resting()) {
      tellTime();
    }
    // Only a checkpoint lets new snapshots free the log, and the disk may be full within a second.
    boolean beginsToRest = appender.resting() && !rested;
    rested = appender.resting();
    if (nowNs >= checkpointAtNs || beginsToRest) {
      checkpointAtNs = nowNs + CHECKPOINT_INTERVAL_NS;
      if (!appender.resting() || health.couldAgreeAnew(state, nowNs)) {
        appender.add(new Entry.Checkpoint());
      }
    }
  }

  private void pollNamedFeeds(long venueNs, long nowNs) {
    polledNs = nowNs;
    if (halted) {
      named.stop();
    } else if (sources != null && isOpen() && version >= NamedFeed.SINCE) {
      named.poll(Objects.requireNonNull(session), version, venueNs, nowNs);
    }
  }

  private void tellTime() {
    if (watch.feedStands() && silence.isOver() && timeNs != 0 && !halted) {
      long venueNs = watch.timeAfter(clockNs, timeNs);
      if (venueNs > logTimeNs()) {
        silence = new FeedSilence(timeNs);
        appender.addLeavingOpen(silence);
        addClock(venueNs);
      }
    } else if (!watch.feedStands()) {
      endSilenceAt(timeNs);
    }
    long nextNs = silence.isOver() ? timeNs : Math.max(timeNs, watch.timeAfter(clockNs, timeNs));
    // Ticks may be paused for lack of room, which clocks must not use up.
    boolean sparing = !silence.isOver() && appender.roomForTicks() == 0;
    if (nextNs >= clockNs + (sparing ? backlogClockNs : CLOCK_INTERVAL_NS)) {
      addClock(nextNs);
    }
  }

  /** Ends a silence once the feed has reached log time, unless the feed keeps stalling. */
  private void endSilenceAt(long feedNs) {
    if (!silence.isOver() && feedNs >= clockNs) {
      timeNs = logTimeNs();
      if (!state.feedIsFitful || watch.feedFlowsSteadily()) {
        silence = FeedSilence.OVER;
        appender.add(silence);
      }
    }
  }

  private void tellLateness(long atNs) {
    if (deployed || !state.strategies().isEmpty()) {
      if (!halted) {
        reportWatch.poll(reports.source, reports.next, appender.lastPosition());
      }
      lateness.tell(Math.max(atNs, logTimeNs()), reportWatch.beforeNs());
    }
  }

  private void addClock(long atNs) {
    hours.onTime(atNs);
    tellLateness(atNs);
    clockNs = atNs;
    watch.onClock(timeNs);
    appender.add(new Entry.Clock(atNs, feed.next, reports.next));
  }

  /**
   * Logs clock entries up to an item's time. A backlog has no heartbeats, and without these entries
   * timers that were due before the item would fire after it.
   */
  private void tellTimeUpTo(long itemNs) {
    if (clockNs == 0 || appender.resting()) {
      return;
    }
    long lastNs = Math.max(timeNs, itemNs - 1);
    long steps = Math.max(1, Math.min((lastNs - timeNs) / backlogClockNs, MOST_CLOCKS_PER_SILENCE));
    for (; steps > 0; steps--) {
      timeNs += (lastNs - timeNs) / steps;
      reports.takeDue();
      addClock(timeNs);
    }
  }

  public void stop() {
    inputs.wanted.onTermEnded();
    feed.source.stop();
    named.stop();
    reports.source.stop();
  }

  /**
   * Starts the inputs. Reports start even while the feed is down, since a new emitter needs them
   * before it can send cancels.
   */
  private void start(long nowNs) {
    StreamMessage.Source feedIdentity = feed.source.identity(nowNs);
    StreamMessage.Source reportIdentity = reports.source.identity(nowNs);
    if (reportIdentity == null) {
      return;
    }
    if (feedIdentity != null) {
      if (sources == null) {
        skipEarlierDays();
        // A lane that has no strategy yet must not seem to be of an earlier release.
        appender.addLeavingOpen(new Entry.Rules(version, timeNs));
        logSources(new Entry.Sources(feedIdentity, reportIdentity, reports.source.life()));
      }
      feed.start(feedIdentity);
    }
    if (sources != null && !reports.started) {
      reports.start(reportIdentity);
    }
  }

  private void logSources(Entry.Sources next) {
    sources = next;
    appender.add(next);
  }

  /**
   * Logs each restart of the exchange (a new <em>life</em>) before anything that it sends, on
   * whichever stream shows it first. All reports up to the cursor are then from earlier lives, and
   * the lane halts if the new life has forgotten any. An earlier life that is still heard is only
   * late data from a slow link.
   */
  private void onLife(Entry.Sources logged, Source source) {
    StreamMessage.Life heard = source.life();
    if (halted || heard.startedNs() <= logged.life().startedNs()) {
      return;
    }
    long readBelow = Math.max(reports.next, reports.heardBelow);
    long knownBelow = source.successorOf(logged.life()).firstReport();
    if (!logged.life().equals(StreamMessage.Life.UNKNOWN) && readBelow > knownBelow) {
      haltForForgetting(knownBelow, readBelow);
    } else {
      logSources(new Entry.Sources(logged.feed(), logged.reports(), heard));
    }
  }

  private void haltForForgetting(long from, long to) {
    halt("history is lost: the exchange has forgotten reports " + Sequences.range(from, to));
  }

  /**
   * Skips past days in a lane that has never had a strategy. It does not need them, and the
   * exchange may no longer have them.
   */
  private void skipEarlierDays() {
    int today = reports.source.day();
    if (today > 1 && state.strategies().isEmpty() && !deployed) {
      feed.next = Sequences.first(today);
      reports.next = feed.next;
      appender.add(new Entry.Clock(timeNs, feed.next, reports.next));
    }
  }

  private void onDayEnd() {
    if (feed.ended && reports.ended) {
      feed.moveTo(Sequences.day(feed.next) + 1);
    }
  }

  private void halt(String reason) {
    if (!halted) {
      halted = true;
      appender.add(new Entry.HistoryLost(reason));
    }
  }

  private void tellTimeBefore(long runNs) {
    endSilenceAt(runNs);
    if (runNs - clockNs > backlogClockNs) {
      tellTimeUpTo(runNs);
    }
  }

  private final class NamedTime implements NamedFeeds.Timekeeper {
    @Override
    public long feedNs() {
      return timeNs;
    }

    @Override
    public void beforeTicks(long firstNs, long lastNs) {
      tellTimeBefore(firstNs);
      tellLateness(lastNs);
    }

    @Override
    public void onFeedsReached(long feedNs) {
      timeNs = Math.max(timeNs, feedNs);
      reports.takeDue();
    }
  }

  /** An input that the venue numbers by trading day. */
  private abstract class VenueIntake extends Intake {
    private final Input input;

    VenueIntake(Input input, Inputs inputs, int window) {
      super(inputs.source(input), state.cursors.next(input), window);
      this.input = input;
    }

    void start(StreamMessage.Source identity) {
      verify(identity);
      start();
    }

    void verify(StreamMessage.Source heard) {
      Entry.Sources logged = Objects.requireNonNull(sources);
      if (!heard.equals(input == Input.FEED ? logged.feed() : logged.reports())) {
        halt("the exchange numbers its streams anew, so the log cannot continue them");
      }
      onLife(logged, source);
    }

    @Override
    public void onItem(DirectBuffer buffer, int offset, int length) {
      if (!halted) {
        take(buffer, offset, length);
      }
    }

    @Override
    public void onHeartbeat(StreamMessage.Source identity, long heartbeatNs, long published) {
      verify(identity);
    }

    abstract void take(DirectBuffer buffer, int offset, int length);

    void take(StreamMessage.DayEnd end) {
      if (end.next() == next) {
        ended = true;
        onDayEnd();
      }
    }
  }

  private final class Feed extends VenueIntake {
    /** Whether a heartbeat has come in this term. */
    boolean heard;

    private final LastTick lastTick = state.lastTick.copy();

    /** The day of which it has left out ticks that the day before had, and has logged a gap. */
    private int repeatingDay;

    Feed(Inputs inputs, int window) {
      super(Input.FEED, inputs, window);
    }

    @Override
    public void onHeartbeat(StreamMessage.Source identity, long heartbeatNs, long published) {
      super.onHeartbeat(identity, heartbeatNs, published);
      heard = true;
      if (published <= next && !named.keepTheTime()) {
        timeNs = Math.max(timeNs, heartbeatNs);
      }
    }

    @Override
    void take(DirectBuffer buffer, int offset, int length) {
      if (Codec.tag(buffer, offset) == Ticks.TAG) {
        takeTicks(buffer, offset, length);
        reports.takeDue();
        return;
      }
      StreamMessage message = StreamMessage.CODEC.decode(buffer, offset, length);
      if (message instanceof StreamMessage.Gap gap) {
        take(gap);
      } else if (message instanceof StreamMessage.Skip skip) {
        next = skip.from() <= next ? Math.max(next, skip.to()) : next;
      } else if (message instanceof StreamMessage.Repeated repeated) {
        takeRepeated(new UnsafeBuffer(repeated.run()));
      } else if (message instanceof StreamMessage.Session news && news.sequence() == next) {
        if (!news.open() && !namedFeedsHaveEnded()) {
          refused = true;
          return;
        }
        endSilenceAt(news.timeNs());
        if (news.timeNs() - clockNs > CLOCK_INTERVAL_NS) {
          tellTimeUpTo(news.timeNs());
        }
        hours.tell(news.timeNs());
        tellLateness(news.timeNs());
        session = new Entry.Session(next++, news.timeNs(), news.open(), news.splits());
        appender.add(session);
        timeNs = Math.max(timeNs, news.timeNs());
        if (Sequences.day(next) > Sequences.day(reports.next)) {
          reports.moveTo(Sequences.day(next));
        }
        pollNamedFeeds(Math.max(reportsNs, health.venueNs), polledNs);
      } else if (message instanceof StreamMessage.DayEnd end) {
        take(end);
      }
    }

    /** The close may be the first item of a term, before the named feeds have been started. */
    private boolean namedFeedsHaveEnded() {
      pollNamedFeeds(Math.max(reportsNs, health.venueNs), polledNs);
      return named.mayClose();
    }

    @Override
    void onGap(long to, int venues) {
      appender.add(new Entry.FeedGap(next, to, venues));
      next = to;
    }

    /** One that is no item may be passed over, since it will soon come again. */
    private void takeRepeated(MutableDirectBuffer run) {
      int count = Ticks.count(run.capacity());
      MalformedException.check(count > 0, "a repeated run has no tick");
      boolean isItem = Ticks.covered(run, 0) == 1;
      if (Ticks.firstSequence(run, 0) != next) {
        return;
      } else if (appender.roomForTicks() == 0) {
        refused |= isItem;
        return;
      }
      if (version >= StreamMessage.Repeated.SINCE && isOpen()) {
        if (isItem) {
          tellTimeBefore(Ticks.baseTimeNs(run, 0));
          timeNs = Math.max(timeNs, Ticks.baseTimeNs(run, 0));
        }
        tellLateness(timeNs);
        runs.logUnnumbered(0, next, timeNs, run);
      }
      next += isItem ? 1 : 0;
    }

    private void takeTicks(DirectBuffer buffer, int run, int length) {
      Ticks.checkFeedRun(buffer, run, length);
      int count = Ticks.count(length);

      long first = Ticks.firstSequence(buffer, run);
      long end = Ticks.nextSequence(buffer, run);
      if (first > next || end <= next) {
        return;
      }
      if (appender.roomForTicks() == 0) {
        // These ticks were asked for while the disk still had room.
        refused = true;
        return;
      }
      long baseNs = Ticks.baseTimeNs(buffer, run);
      if (baseNs <= lastTick.repeatedUntilNs(next)) {
        passRepeats(buffer, run, count);
        if (next == end) {
          return;
        }
      }
      tellTimeBefore(baseNs);
      long lastNs = count == 0 ? baseNs : Ticks.timeNs(buffer, run, count - 1);
      tellLateness(lastNs);
      if (runs.log(0, next, buffer, run, count)) {
        lastTick.take(next, runs.lastNs);
      }
      next = end;
      timeNs = Math.max(timeNs, lastNs);
    }

    /**
     * The open's quotes are among them, so strategies are told that they do not know the prices.
     */
    private void passRepeats(DirectBuffer buffer, int run, int count) {
      int fresh = 0;
      while (fresh < count && Ticks.timeNs(buffer, run, fresh) <= lastTick.repeatedUntilNs(next)) {
        fresh++;
      }
      long to =
          fresh == count
              ? Ticks.nextSequence(buffer, run)
              : Ticks.firstSequence(buffer, run)
                  + Ticks.index(buffer.getLong(Ticks.at(run, fresh) + Long.BYTES));
      if (to > next && repeatingDay != Sequences.day(next)) {
        repeatingDay = Sequences.day(next);
        onGap(next + 1, 0);
      }
      next = Math.max(next, to);
    }
  }

  private final class Reports extends VenueIntake {
    /** The number after the last report heard in this term. No later heartbeat can show less. */
    private long heardBelow;

    private final OthersReports others = new OthersReports();

    /** How many strategies the source has been told of. A lane's list of them only grows. */
    private int selected;

    Reports(Inputs inputs, int window) {
      super(Input.REPORTS, inputs, window);
    }

    @Override
    void start() {
      selectStrategies();
      super.start();
    }

    private void selectStrategies() {
      List<StrategyRecord> all = state.strategies();
      selected = all.size();
      source.select(Symbols.of(all.stream().mapToInt(StrategyRecord::number).toArray()));
    }

    @Override
    public void onHeartbeat(StreamMessage.Source identity, long heartbeatNs, long published) {
      super.onHeartbeat(identity, heartbeatNs, published);
      if (Sequences.day(published) <= Sequences.day(next)) {
        reportsNs = Math.max(reportsNs, heartbeatNs);
      }
      // An exchange that was restored with its memory or its clock shows no new life, so its lost
      // reports are found here.
      if (published < heardBelow) {
        haltForForgetting(published, heardBelow);
      }
    }

    @Override
    void take(DirectBuffer buffer, int offset, int length) {
      long madeNs = 0;
      if (Codec.tag(buffer, offset) == Report.TAG) {
        report.read(buffer, offset, length);
        MalformedException.check(
            report.type != Report.Type.CANCELLED_UNSENT, "only an emitter cancels unsent");
        heardBelow = Math.max(heardBelow, report.sequence + 1);
        madeNs = report.timeNs;
        reportsNs = Math.max(reportsNs, madeNs);
      } else if (Codec.tag(buffer, offset) == OthersReports.TAG) {
        heardBelow = Math.max(heardBelow, others.read(buffer, offset, length).to);
        if (selected != state.strategies().size()) {
          // One of them may be a newer strategy's. The source now sends them again.
          selectStrategies();
          return;
        }
      } else {
        StreamMessage.CODEC.decode(buffer, offset, length);
      }
      if (!early.hold(madeNs, timeNs, buffer, offset, length)) {
        log(buffer, offset, length);
      }
    }

    @Override
    void onGap(long to, int venues) {
      if (deployed || !state.strategies().isEmpty()) {
        halt("the exchange cannot supply reports " + Sequences.range(next, to));
      } else {
        // They are from before the lane was added, and none can be its own.
        next = to;
        appender.add(new Entry.Clock(clockNs, feed.next, next));
      }
    }

    /** Logs the reports that the feed has caught up with. */
    void takeDue() {
      DirectBuffer item;
      while (!halted && (item = early.takeDue(timeNs)) != null) {
        log(item, 0, item.capacity());
      }
    }

    private void log(DirectBuffer buffer, int offset, int length) {
      if (Codec.tag(buffer, offset) == Report.TAG) {
        report.read(buffer, offset, length);
        if (report.sequence == next && appender.resting()) {
          // This report was asked for while the disk still had room.
          refused = true;
        } else if (report.sequence == next) {
          if (state.find(report.order.strategy) != null) {
            tellLateness(report.timeNs);
            loggedReportNs = Math.max(loggedReportNs, report.timeNs);
            appender.add(buffer, offset, length);
          }
          next++;
        }
        return;
      } else if (Codec.tag(buffer, offset) == OthersReports.TAG) {
        next = others.read(buffer, offset, length).from <= next ? Math.max(next, others.to) : next;
        return;
      }
      StreamMessage message = StreamMessage.CODEC.decode(buffer, offset, length);
      if (message instanceof StreamMessage.Gap gap) {
        take(gap);
      } else if (message instanceof StreamMessage.DayEnd end) {
        take(end);
      }
    }
  }
}
