package dev.twinlane.node.lane.sequence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.TickKind;
import dev.twinlane.feed.FeedHandler;
import dev.twinlane.gateway.TradingCalendar;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import dev.twinlane.node.lane.SoloLog;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.venue.Source;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.Finalize;
import dev.twinlane.wire.Input;
import dev.twinlane.wire.OthersReports;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.TradingHours;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public class SequencerTest {
  private static final long MS = 1_000_000;
  private static final StreamMessage.Source TODAY = new StreamMessage.Source(1);

  private final SoloLog log = new SoloLog();
  private final Played feed = new Played();
  private final Played reports = new Played();
  private Sequencer sequencer;

  SequencerTest() {
    log.commit(SoloLog.deploy(0));
    sequencer = newLeader();
  }

  @Test
  void onlyWantedTicksAreLoggedAndNoneTwice() {
    feed.give(ticks(0, 1, 2, 1));
    feed.give(ticks(1, 2, 1, 1));
    feed.give(ticks(5, 1));
    log.commit();

    assertThat(log.state.ticks).isEqualTo(3);
    assertThat(log.state.cursors.next(Input.FEED)).isEqualTo(4);
  }

  @Test
  void finalizingRaisesTheVersionInOneBatchAndForLaterDeployments() {
    int next = Entry.Rules.LATEST + 1;
    log.commit();
    int before = log.batches.size();

    sequencer.commands.command(new Finalize(next, "ann"));
    sequencer.commands.command(new Finalize(1, "late"));
    sequencer.commands.deploy(List.of(SoloLog.deploy(1)), Optional.empty());

    assertThat(SoloLog.entries(log.batches.get(before), Finalize.class)).hasSize(1);
    assertThat(log.batches.subList(before, log.batches.size()))
        .map(batch -> SoloLog.entries(batch, Entry.Rules.class).get(0).version())
        .containsExactly(next, next, next);
  }

  @Test
  void h19NewLeaderResumesFromTheLastReportInTheLog() {
    for (long sequence : new long[] {0, 1, 1, 3}) {
      reports.give(SoloLog.report(Report.Type.FILL, 0, 0, sequence));
    }
    long before = log.state.position;
    assertThat(log.commit()).isEqualTo(before + 2);

    sequencer = newLeader();
    assertThat(reports.from).isEqualTo(2);
  }

  @Test
  void newLeaderNeitherRepeatsNorSkipsATick() {
    feed.give(ticks(0, 1, 1));
    log.commit();
    sequencer = newLeader();
    feed.give(ticks(0, 1, 1, 1, 1));
    log.commit();

    assertThat(log.state.ticks).as("ticks logged").isEqualTo(4);
  }

  /** The follower commits first, so its worker's fence can be answered before the leader knows. */
  @Test
  void reportMayNameAGrantThatTheLeaderHasNotAppliedYet() {
    log.appender.add(new Entry.Grant(0, Site.NORTH, 1));
    reports.give(SoloLog.report(Report.Type.FENCED, 0, log.appender.lastPosition(), 0));
    log.commit();

    assertThat(log.state.stopReason).as("halt").isEmpty();
    assertThat(log.strategy(0).right.fenced()).isTrue();
  }

  @Test
  void reportsThatWereLeftOutBeforeADeploymentAreAskedForAgain() {
    reports.give(othersReports(0, 5));
    reports.give(othersReports(6, 7));
    assertThat(reports.consumer.next()).isEqualTo(5);
    assertThat(reports.selected.isSameAs(Symbols.of(0))).isTrue();

    log.commit(SoloLog.deploy(1));
    reports.give(othersReports(5, 9));
    assertThat(reports.consumer.next()).isEqualTo(5);
    assertThat(reports.selected.isSameAs(Symbols.of(0, 1))).isTrue();

    reports.give(othersReports(5, 8));
    assertThat(reports.consumer.next()).isEqualTo(8);
  }

  private static UnsafeBuffer othersReports(long from, long to) {
    UnsafeBuffer frame = new UnsafeBuffer(new byte[1 + 2 * Long.BYTES]);
    frame.putByte(0, (byte) OthersReports.TAG);
    frame.putLong(1, from);
    frame.putLong(1 + Long.BYTES, to);
    return frame;
  }

  @Test
  void reportsOfOtherLanesOnlyMoveTheCursor() {
    long before = log.commit();
    reports.give(SoloLog.report(Report.Type.FILL, 9, 0, 0));
    assertThat(log.commit()).isEqualTo(before);

    heartbeat(10_000_000, 0);
    assertThat(log.state.cursors.next(Input.REPORTS)).isOne();
  }

  @Test
  void logTimeNeitherPassesTicksThatAreStillToComeNorGoesBack() {
    heartbeat(10_000_000, 0);
    heartbeat(20_000_000, 1);
    heartbeat(5_000_000, 0);

    assertThat(log.entries(Entry.Clock.class)).containsExactly(new Entry.Clock(10_000_000, 0, 0));
  }

  @Test
  void feedGapIsLoggedFromTheCursorOn() {
    feed.give(ticks(0, 1, 1));
    feed.give(new StreamMessage.Gap(1, 7));
    feed.give(new StreamMessage.Gap(1, 7));

    assertThat(log.entries(Entry.FeedGap.class)).containsExactly(new Entry.FeedGap(2, 7));
    assertThat(log.state.stopReason).isEmpty();
  }

  @Test
  void gapInTheReportsHaltsTheLaneAndItsNextLeader() {
    reports.give(new StreamMessage.Gap(0, 5));
    feed.give(ticks(0, 1));
    log.commit();
    assertThat(log.state.suspension(log.strategy(0))).contains("cannot supply reports 0 to 4");
    assertThat(log.state.ticks).isZero();

    sequencer = newLeader();
    assertThat(feed.consumer).isNull();
  }

  @Test
  void theNextDayOpensOnlyBehindTheLastReportOfTheDayBefore() {
    long second = Sequences.first(2);
    feed.give(new StreamMessage.DayEnd(0));
    reports.give(new StreamMessage.DayEnd(1));
    feed.give(new StreamMessage.Session(second, 50, true));
    assertThat(log.entries(Entry.Session.class)).as("opened with a report to come").isEmpty();

    reports.give(SoloLog.report(Report.Type.FILL, 0, 0, 0));
    reports.give(new StreamMessage.DayEnd(1));
    assertThat(List.of(feed.from, reports.from)).containsExactly(second, 0L);

    feed.give(new StreamMessage.Session(second, 50, true));
    assertThat(reports.from).isEqualTo(second);
    log.commit();
    sequencer = newLeader();
    assertThat(List.of(feed.from, reports.from)).containsExactly(second + 1, second);
  }

  @Test
  void aLaneThatHasNeverHadAStrategyStartsOnThePresentDay() {
    SoloLog empty = new SoloLog();
    reports.day = 9;
    new Sequencer(
            empty.state,
            SoloLog.health(),
            empty.appender,
            SoloLog.inputs(feed, reports),
            SoloLog.SETTINGS)
        .poll(1);
    empty.commit();
    assertThat(List.of(feed.from, reports.from, empty.state.cursors.next(Input.REPORTS)))
        .containsOnly(Sequences.first(9));

    sequencer = newLeader();
    assertThat(reports.from).as("for a lane that has traded").isZero();
  }

  @Test
  void aDeploymentThatIsNotYetCommittedKeepsALaneFromSkippingDays() {
    SoloLog empty = new SoloLog();
    reports.day = 9;
    Sequencer first =
        new Sequencer(
            empty.state,
            SoloLog.health(),
            empty.appender,
            SoloLog.inputs(feed, reports),
            SoloLog.SETTINGS);
    first.commands.deploy(List.of(SoloLog.deploy(0)), Optional.empty());
    first.poll(1);
    empty.commit();
    assertThat(List.of(feed.from, reports.from, empty.state.cursors.next(Input.REPORTS)))
        .containsOnly(0L);
  }

  @Test
  void exchangeThatForgotAReportHaltsTheLaneThoughItHasMadeMoreSince() {
    takeTwoReports();
    reports.life = new StreamMessage.Life(20, 1);
    sequencer = newLeader();

    assertThat(log.state.stopReason).contains("the exchange has forgotten reports");
  }

  @Test
  void exchangeThatGoesBackWithinOneLifeHaltsTheLane() {
    takeTwoReports();
    Objects.requireNonNull(reports.consumer).onHeartbeat(TODAY, 30, 1);
    log.commit();

    assertThat(log.state.stopReason).contains("the exchange has forgotten reports");
  }

  @Test
  void neitherARestartOfTheExchangeNorLateNewsOfItsLastLifeHaltsTheLane() {
    takeTwoReports();
    feed.life = new StreamMessage.Life(20, 2);
    heartbeat(30, 0);
    reports.give(SoloLog.report(Report.Type.FILL, 0, 0, 2));
    log.commit();

    sequencer = newLeader();
    Objects.requireNonNull(reports.consumer).onHeartbeat(TODAY, 15, 1);
    log.commit();

    assertThat(log.state.stopReason).isEmpty();
  }

  @Test
  void reportWaitsForABacklogOfTicksAndThenKeepsItsPlaceAmongThem() {
    reports.give(fillAt(20_000 * MS));
    for (long ms = 0; ms < 20_000; ms += 50) {
      heartbeat(ms * MS, 0);
    }
    assertThat(log.state.cursors.next(Input.REPORTS)).isZero();

    heartbeat(20_000 * MS, 0);
    assertThat(log.state.cursors.next(Input.REPORTS)).isOne();
  }

  @Test
  void reportWaitsOnlyBrieflyForAFeedThatStands() {
    reports.give(fillAt(20_000 * MS));
    sequencer.poll(60_000 * MS);
    log.commit();
    assertThat(log.state.cursors.next(Input.REPORTS)).as("after a pause of the leader").isZero();

    for (long ms = 0; ms <= 500; ms += 10) {
      sequencer.poll((60_000 + ms) * MS);
    }
    log.commit();
    assertThat(log.state.cursors.next(Input.REPORTS)).isOne();
  }

  @Test
  void nightThatWasMissedIsToldInStepsBeforeTheOpen() {
    long hourNs = 3_600_000 * MS;
    heartbeat(hourNs, 0);
    feed.give(new StreamMessage.Session(0, 2 * hourNs, false));
    feed.give(new StreamMessage.Session(1, 19 * hourNs, true));

    List<Entry.Clock> clocks = log.entries(Entry.Clock.class);
    assertThat(clocks).extracting(Entry.Clock::timeNs).isSorted().hasSizeLessThan(2010);
    assertThat(clocks)
        .filteredOn(clock -> clock.nextFeedSequence() == 1)
        .extracting(Entry.Clock::timeNs)
        .anyMatch(timeNs -> Math.abs(timeNs - 10 * hourNs) < hourNs / 60)
        .endsWith(19 * hourNs - 1);
  }

  @Test
  void backlogOfTicksThatComesInOneRoundHasClocksAmongIt() {
    heartbeat(10 * MS, 0);
    for (int i = 0; i < 100; i++) {
      UnsafeBuffer run = ticks(i, 1);
      Ticks.putHeader(run, 0, (20 + 30 * i) * MS, i, 1);
      feed.give(run);
    }

    assertThat(log.entries(Entry.Clock.class))
        .as("clocks in 3 s, each just before the tick that it names")
        .hasSizeGreaterThan(20)
        .filteredOn(clock -> clock.nextFeedSequence() > 0)
        .allMatch(clock -> clock.timeNs() == (20 + 30 * clock.nextFeedSequence()) * MS - 1);
  }

  @Test
  void logTimeGoesOnByTheVenuesClockUntilASilentFeedIsLevelAgain() {
    heartbeat(1000 * MS, 0);
    hearOnlyReports(1000, 1300);
    assertThat(log.state.timeNs).as("in a mere delay").isEqualTo(1000 * MS);
    hearOnlyReports(1300, 3000);
    assertThat(log.state.timeNs).isEqualTo(3000 * MS);

    sequencer = newLeader();
    heartbeat(2000 * MS, 0);
    assertThat(log.state.feedSilentSinceNs).as("in the backlog").isEqualTo(1000 * MS);
    heartbeat(3010 * MS, 0);
    assertThat(log.state.feedSilentSinceNs).isZero();
    assertThat(log.entries(Entry.Clock.class)).extracting(Entry.Clock::timeNs).isSorted();
  }

  @Test
  void aFeedThatStaysLateDrawsLevelWhileTimeGoesOn() {
    heartbeat(1000 * MS, 0);
    hearOnlyReports(1000, 3000);
    for (long ms = 3010; ms < 7100; ms += 10) {
      Objects.requireNonNull(feed.consumer).onHeartbeat(TODAY, (ms - 2000) * MS, 0);
      hearOnlyReports(ms, ms);
      assertThat(log.state.timeNs).isGreaterThanOrEqualTo((3000 + (ms - 3000) / 2 - 10) * MS);
    }
    assertThat(log.state.feedSilentSinceNs).isZero();
  }

  @Test
  void aFeedThatKeepsFallingBehindIsSilentAndTimeGoesOn() {
    heartbeat(1000 * MS, 0);
    for (long ms = 1000; ms < 6000; ms += 10) {
      Objects.requireNonNull(feed.consumer).onHeartbeat(TODAY, (750 + ms / 4) * MS, 0);
      hearOnlyReports(ms, ms);
      assertThat(log.state.timeNs).isGreaterThan((ms - 650) * MS);
    }
    assertThat(log.entries(FeedSilence.class)).hasSize(1);

    heartbeat(6000 * MS, 0);
    assertThat(log.state.feedSilentSinceNs).isZero();
  }

  @Test
  void whatAQuietFeedRepeatsIsLoggedOnlyAtItsPlaceAndTakesNoNumber() {
    feed.give(
        new UnsafeBuffer(StreamMessage.CODEC.toBytes(new StreamMessage.Session(0, MS, true))));
    for (long place = 0; place < 3; place++) {
      UnsafeBuffer run = ticks(place, 1, 2);
      run.putLong(Ticks.at(0, 0), BookNews.STATUS.firstWord(1, 2));
      feed.give(
          new UnsafeBuffer(
              StreamMessage.CODEC.toBytes(new StreamMessage.Repeated(run.byteArray()))));
    }
    log.commit();

    assertThat(log.state.ticks).isOne();
    assertThat(log.state.cursors.next(Input.FEED)).isOne();
  }

  /** Regression for NIGHT. The second day opens at 100, and the lane has had ticks up to 102. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "2, 1", "3, 1", "4, 2", "5, 1"})
  void ticksThatAHandlerServedPastTheCloseAreNotLoggedAgain(int newLeaderAfter, int gaps) {
    long tape = 1L << 46;
    long close = FeedHandler.closeSequence(1);
    long open = Sequences.first(2);
    List<Runnable> steps =
        List.of(
            () -> {
              feed.give(new StreamMessage.Skip(0, tape));
              feed.give(ticksFrom(tape, 101, 2));
            },
            () -> {
              feed.give(new StreamMessage.Skip(tape + 2, close));
              feed.give(new StreamMessage.Session(close, 90, false));
            },
            () -> {
              feed.give(new StreamMessage.DayEnd(close + 1));
              reports.give(new StreamMessage.DayEnd(0));
              feed.give(new StreamMessage.Session(open, 100, true));
            },
            () -> feed.give(ticksFrom(open + 1, 100, 1)),
            () -> {
              feed.give(new StreamMessage.Skip(open + 2, open + tape));
              feed.give(ticksFrom(open + tape, 101, 4));
            });
    for (int step = 0; step < steps.size(); step++) {
      steps.get(step).run();
      log.commit();
      if (step + 1 == newLeaderAfter) {
        sequencer = newLeader();
      }
    }

    assertThat(log.state.ticks).as("those at 101 to 104").isEqualTo(4);
    assertThat(log.state.cursors.next(Input.FEED)).isEqualTo(open + tape + 4);
    assertThat(log.entries(Entry.FeedGap.class)).hasSize(gaps);
    LaneState restarted = new LaneState(log.state.summary().get(), log.listener);
    assertThat(restarted.lastTick.repeatedUntilNs(Sequences.first(3))).isEqualTo(104);
  }

  /** Returns ticks of the wanted symbol, a nanosecond apart. */
  private static UnsafeBuffer ticksFrom(long firstSequence, long firstNs, int count) {
    UnsafeBuffer run = new UnsafeBuffer(new byte[Ticks.at(0, count)]);
    Ticks.putHeader(run, 0, firstNs, firstSequence, count);
    for (int i = 0; i < count; i++) {
      run.putLong(Ticks.at(0, i), Ticks.firstWord(TickKind.TRADE, 1, 1));
      run.putLong(Ticks.at(0, i) + Long.BYTES, Ticks.secondWord(1, i, i));
    }
    return run;
  }

  @Test
  void aPauseOfTheLeaderIsNoSilence() {
    heartbeat(1000 * MS, 0);
    hearOnlyReports(9000, 9020);
    assertThat(log.entries(FeedSilence.class)).isEmpty();
  }

  @Test
  void aChangeOfLeaderEarlyInASilenceDoesNotRestartTheCount() {
    heartbeat(1000 * MS, 0);
    feed.silentSinceNs = 1000 * MS;
    sequencer = newLeader();
    hearOnlyReports(1400, 1550);
    assertThat(log.state.feedSilentSinceNs).isEqualTo(1000 * MS);
  }

  @Test
  void symbolThatAChangeDropsIsLoggedUntilTheChangeHasSucceeded() {
    Deployment without = log.strategy(0).current().with(draft -> draft.unsubscribe(1));
    long at = log.commit(new Entry.Change(Entry.Change.Action.REVISE, without, 1, "kim"));
    sequencer = newLeader();
    feed.give(ticks(0, 1));
    log.commit(new ChangeEntry.Outcome(0, at, 0, Optional.empty()));
    assertThat(log.state.ticks).isOne();

    sequencer = newLeader();
    feed.give(ticks(1, 1));
    log.commit();
    assertThat(log.state.ticks).isOne();
  }

  @Test
  void aNewLeaderTakesReportsWithoutTheFeed() {
    heartbeat(1000 * MS, 0);
    feed.heard = false;
    sequencer = newLeader();
    reports.give(fillAt(20_000 * MS));
    log.commit();
    assertThat(log.state.cursors.next(Input.REPORTS)).isOne();
  }

  private void hearOnlyReports(long fromMs, long toMs) {
    for (long ms = fromMs; ms <= toMs; ms += 10) {
      Objects.requireNonNull(reports.consumer).onHeartbeat(TODAY, ms * MS, 0);
      sequencer.poll(ms * MS);
    }
    log.commit();
  }

  private static UnsafeBuffer fillAt(long timeNs) {
    Report report = new Report();
    report.type = Report.Type.FILL;
    report.timeNs = timeNs;
    UnsafeBuffer buffer = new UnsafeBuffer(new byte[Report.BYTES]);
    report.write(buffer, 0);
    return buffer;
  }

  private void takeTwoReports() {
    reports.give(SoloLog.report(Report.Type.FILL, 0, 0, 0));
    reports.give(SoloLog.report(Report.Type.FILL, 0, 0, 1));
    log.commit();
  }

  @Test
  void reportsOnTheirWayLeaveAShortReserveAloneAndAreAskedForAgain() {
    takeTwoReports();
    log.reserveIsShort = true;
    reports.give(SoloLog.report(Report.Type.FILL, 0, 0, 2));
    log.commit();
    assertThat(log.state.cursors.next(Input.REPORTS)).isEqualTo(2);

    log.reserveIsShort = false;
    sequencer.poll(0);
    assertThat(reports.from).isEqualTo(2);
    reports.give(SoloLog.report(Report.Type.FILL, 0, 0, 2));
    log.commit();
    assertThat(log.state.cursors.next(Input.REPORTS)).isEqualTo(3);
  }

  @Test
  void malformedItemsLogNothing() {
    long before = log.commit();
    UnsafeBuffer unknownKind = ticks(0, 1, 1);
    unknownKind.putLong(Ticks.at(0, 1), Ticks.firstWord(TickKind.values()[0], 1, 1) | 15L << 60);
    for (DirectBuffer item : List.of(unknownKind, new UnsafeBuffer(ticks(0, 1), 0, 30))) {
      assertThatThrownBy(() -> feed.give(item)).isInstanceOf(MalformedException.class);
    }
    assertThatThrownBy(() -> reports.give(SoloLog.report(Report.Type.CANCELLED_UNSENT, 0, 0, 0)))
        .isInstanceOf(MalformedException.class);
    assertThat(log.commit()).isEqualTo(before);
  }

  @Test
  void theNextSessionsHoursAreLoggedOnceWhenOneEnds() {
    long hourNs = Duration.ofHours(1).toNanos();
    TradingCalendar calendar =
        new TradingCalendar(
            ZoneOffset.UTC,
            List.of(DayOfWeek.values()),
            LocalTime.of(1, 0),
            LocalTime.of(3, 0),
            List.of(LocalDate.EPOCH.plusDays(1)),
            List.of(
                new TradingCalendar.EarlyClose(LocalDate.EPOCH.plusDays(2), LocalTime.of(2, 0))),
            LocalDate.MAX,
            TradingCalendar.NONE.logins());
    sequencer = newLeader(List.of(TradingCalendar.NONE, calendar));
    heartbeat(2 * hourNs, 0);
    int before = log.entries(TradingHours.class).size();
    heartbeat(3 * hourNs, 0);
    heartbeat(4 * hourNs, 0);

    assertThat(log.entries(TradingHours.class).stream().skip(before - 1))
        .allMatch(hours -> hours.at(0).equals(TradingHours.Span.UNKNOWN))
        .map(hours -> hours.at(1))
        .containsExactly(
            new TradingHours.Span(hourNs, 3 * hourNs),
            new TradingHours.Span(49 * hourNs, 50 * hourNs));
  }

  private Sequencer newLeader() {
    return newLeader(List.of());
  }

  private Sequencer newLeader(List<TradingCalendar> calendars) {
    feed.stop();
    reports.stop();
    Sequencer next =
        new Sequencer(
            log.state,
            SoloLog.health(),
            log.appender,
            SoloLog.inputs(feed, reports)
                .withHours(timeNs -> TradingCalendar.hoursAt(calendars, timeNs)),
            SoloLog.SETTINGS);
    next.poll(1);
    log.commit();
    return next;
  }

  private void heartbeat(long timeNs, long published) {
    Objects.requireNonNull(feed.consumer).onHeartbeat(TODAY, timeNs, published);
    sequencer.poll(2);
    log.commit();
  }

  private static UnsafeBuffer ticks(long firstSequence, int... symbols) {
    UnsafeBuffer run = new UnsafeBuffer(new byte[Ticks.at(0, symbols.length)]);
    Ticks.putHeader(run, 0, 0, firstSequence, symbols.length);
    for (int i = 0; i < symbols.length; i++) {
      run.putLong(Ticks.at(0, i), Ticks.firstWord(TickKind.values()[0], symbols[i], 1));
      run.putLong(Ticks.at(0, i) + 8, Ticks.secondWord(1, 0, i));
    }
    return run;
  }

  public static final class Played implements Source {
    Source.@Nullable Consumer consumer;
    long from;
    int day = 1;
    boolean heard = true;
    long silentSinceNs = Long.MAX_VALUE;
    StreamMessage.Life life = new StreamMessage.Life(10, 0);
    Symbols selected = Symbols.NONE;

    @Override
    public void select(Symbols numbers) {
      selected = numbers;
    }

    @Override
    public StreamMessage.Life life() {
      return life;
    }

    @Override
    public long unheardNs(long nowNs) {
      return Math.max(0, nowNs - silentSinceNs);
    }

    @Override
    public int day() {
      return day;
    }

    void give(StreamMessage message) {
      give(new UnsafeBuffer(StreamMessage.CODEC.toBytes(message)));
    }

    void give(DirectBuffer item) {
      Objects.requireNonNull(consumer).onItem(item, 0, item.capacity());
    }

    @Override
    public StreamMessage.@Nullable Source identity(long nowNs) {
      return heard ? TODAY : null;
    }

    @Override
    public void start(long from, Source.Consumer consumer) {
      this.from = from;
      this.consumer = consumer;
    }

    @Override
    public void allow(long until) {}

    @Override
    public long delayNs(long nowNs) {
      return 0;
    }

    @Override
    public void stop() {
      consumer = null;
    }

    @Override
    public long poll(long nowNs) {
      return Long.MAX_VALUE;
    }
  }
}
