package dev.twinlane.node.lane.state;

import dev.twinlane.io.About;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Since;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.log.Batch;
import dev.twinlane.node.admin.LaneChangeMessage;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.EntryKinds;
import dev.twinlane.wire.FeedPlaces;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.Input;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.SignalEntry;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A log node's own state for one lane: a pure function of the committed log. */
public final class LaneState {
  /**
   * Fills are counted only from this version on, since the former release cannot read a summary
   * with the count.
   */
  private static final int FILLS_COUNTED_SINCE = 3;

  private static final int AFTER_HOURS_TOLD_SINCE = 4;
  private static final long LATELY_NS = 60_000_000_000L;

  private static final Codec<Summary> CODEC = Codec.of(Summary.class);

  private static final Site[] SITES = Site.values();

  /** Hears of changes, in log order. */
  public interface Listener {
    void onDeployed(StrategyRecord strategy);

    void onChanged(StrategyRecord strategy);

    /** An entry that the node acts on: a request for snapshots, a strategy's change. */
    void onPassing(Entry entry);

    /** A cancellation has counted, under the present grant. */
    void onCancelled(StrategyRecord strategy, long id);

    void onAlarm(About about, String message);
  }

  /** The stored form. Its tag is its version. */
  record Summary(
      long position,
      Entry.Clock clock,
      long ticks,
      long bytes,
      String stopReason,
      Halts halts,
      List<Entry.Sources> sources,
      List<Entry.Session> session,
      List<Site> gone,
      List<Entry.Handover> drains,
      List<Integer> retired,
      List<StrategyRecord.Saved> strategies,
      @Since(2) List<Entry.Claim> claims,
      @Since(2) long leaseLimitNs,
      @Since(2) Optional<Entry.ReduceOnly> reduceAll,
      @Since(3) Decisions.Saved decisions,
      @Since(3) List<Entry.Maintenance> maintenance,
      @Since(3) List<Entry.LeaseLimit> holderLimits,
      @Since(4) Entry.Rules rules,
      @Since(4) List<Long> cursors,
      @Since(4) long feedSilentSinceNs,
      @Since(4) List<String> changedJars,
      @Since(4) GroupStakes.Saved stakes,
      @Since(4) SignalSources.Saved signals,
      @Since(4) List<ManualEntry.Key> manualKeys,
      @Since(6) Map<Integer, Lineage> symbols,
      @Since(6) Map<Integer, Map<String, Long>> unsplitLimits,
      @Since(8) LastTick.Saved lastTick,
      @Since(8) FeedPlaces feeds) {}

  private final Listener listener;
  private final StrategyEntries strategyEntries;
  private final Report report = new Report();
  private final Int2ObjectHashMap<StrategyRecord> byNumber = new Int2ObjectHashMap<>();
  private final List<StrategyRecord> strategies = new ArrayList<>();

  public final Absences absences = new Absences();
  public final Decisions decisions = new Decisions();
  public final EarlyHalts earlyHalts = new EarlyHalts();
  public final GroupStakes stakes = new GroupStakes();
  public final SignalSources signals = new SignalSources();
  public final ManualKeys manualKeys = new ManualKeys();

  /** The workers that take no further strategies. */
  public final Set<Integer> retired = new TreeSet<>();

  /** The names that were claimed for any lane. */
  public final Map<String, Entry.Claim> claims = new TreeMap<>();

  /** By symbol, what its last {@link ChangeEntry.Relisted} says. */
  public final Map<Integer, Lineage> symbols = new TreeMap<>();

  /** By symbol and group, the limit in shares before that symbol's latest night of splits. */
  public final Map<Integer, Map<String, Long>> unsplitLimits = new TreeMap<>();

  /** The entry that raised the cluster version last. */
  private Entry.Rules rules = new Entry.Rules(0, 0, "");

  /**
   * The jars that changes have named or replaced. They are kept as long as the record of their
   * orders.
   */
  public final Set<String> changedJars = new TreeSet<>();

  public long position;
  public long timeNs;

  /** See {@link FeedSilence}. */
  public long feedSilentSinceNs;

  /**
   * Whether the last silence began soon after the one before it ended. It only advises the leader,
   * so no snapshot keeps it.
   */
  public boolean feedIsFitful;

  private long feedBackAtNs;

  /** The latest time of a venue's report. No summary keeps it, since log time soon passes it. */
  public long reportedNs;

  /** Where the last cancellation that this process has read stands. */
  public long cancelledAt;

  public final Cursors cursors = new Cursors();
  public final FeedCursors feeds = new FeedCursors();
  public final LastTick lastTick = new LastTick();
  public final LeaseLimits leaseLimits = new LeaseLimits();
  public long ticks;
  public long bytes;

  /** Why the lane has stopped for good, or empty. Operators' halts are in {@link #halts}. */
  public String stopReason = "";

  public Halts halts = Halts.NONE;
  public Entry.@Nullable Sources sources;
  public Entry.@Nullable Session session;

  /** Where that was logged, or 0. Summaries do not store it. */
  private long sessionAt;

  public @Nullable Site gone;

  /** The order that makes strategies reduce-only as they are deployed, while it stands. */
  public Optional<Entry.ReduceOnly> reduceAll = Optional.empty();

  public LaneState(byte[] summary, Listener listener) {
    this.listener = listener;
    strategyEntries = new StrategyEntries(this, listener);
    if (summary.length > 0) {
      Summary saved = CODEC.fromBytes(summary);
      adopt(saved.rules());
      position = saved.position();
      tell(saved.clock());
      cursors.load(saved.cursors());
      feedSilentSinceNs = saved.feedSilentSinceNs();
      ticks = saved.ticks();
      lastTick.load(saved.lastTick());
      feeds.load(saved.feeds());
      leaseLimits.apply(new Entry.LeaseLimit(saved.leaseLimitNs(), 0));
      saved.holderLimits().forEach(leaseLimits::apply);
      bytes = saved.bytes();
      stopReason = saved.stopReason();
      halts = saved.halts();
      reduceAll = saved.reduceAll();
      sources = saved.sources().stream().findAny().orElse(null);
      session = saved.session().stream().findAny().orElse(null);
      gone = saved.gone().stream().findAny().orElse(null);
      absences.handovers.addAll(saved.drains());
      absences.maintenance.addAll(saved.maintenance());
      decisions.load(saved.decisions());
      stakes.load(saved.stakes());
      signals.load(saved.signals());
      saved.manualKeys().forEach(manualKeys::add);
      retired.addAll(saved.retired());
      symbols.putAll(saved.symbols());
      unsplitLimits.putAll(saved.unsplitLimits());
      changedJars.addAll(saved.changedJars());
      saved.claims().forEach(this::apply);
      saved.strategies().forEach(strategy -> add(new StrategyRecord(strategy)));
    }
  }

  /** Throws {@link dev.twinlane.io.MalformedException} if a summary cannot be read. */
  public static void check(byte[] summary) {
    if (summary.length > 0) {
      CODEC.fromBytes(summary);
    }
  }

  /** Returns the strategies in a summary. */
  public static List<StrategyRecord> strategiesIn(byte[] summary) {
    return summary.length == 0
        ? List.of()
        : CODEC.fromBytes(summary).strategies().stream().map(StrategyRecord::new).toList();
  }

  /** Returns an encoder of the state as it is now, for any thread. */
  public Supplier<byte[]> summary() {
    Summary summary =
        new Summary(
            position,
            new Entry.Clock(timeNs, cursors.next(Input.FEED), cursors.next(Input.REPORTS)),
            ticks,
            bytes,
            stopReason,
            halts,
            Stream.ofNullable(sources).toList(),
            Stream.ofNullable(session).toList(),
            Stream.ofNullable(gone).toList(),
            List.copyOf(absences.handovers),
            List.copyOf(retired),
            strategies.stream().map(StrategyRecord::save).toList(),
            List.copyOf(claims.values()),
            leaseLimits.ofAllNs(),
            reduceAll,
            decisions.save(),
            absences.maintenance(),
            leaseLimits.ofHolders(),
            rules,
            cursors.save(),
            feedSilentSinceNs,
            List.copyOf(changedJars),
            stakes.save(),
            signals.save(),
            manualKeys.save(),
            new TreeMap<>(symbols),
            new TreeMap<>(unsplitLimits),
            version() >= LastTick.SAVED_SINCE ? lastTick.save() : LastTick.Saved.NONE,
            feeds.save());
    return () -> CODEC.toBytes(summary);
  }

  /**
   * Returns the lane's cluster version. Older summaries do not hold it, so any below 3 may read as
   * 0.
   */
  public int version() {
    return rules.version();
  }

  /** Returns the version under which this release leads the lane. */
  public int versionToLead() {
    return Versions.OWN.toLead(version(), isNew());
  }

  private boolean isNew() {
    return version() == 0 && sources == null;
  }

  /** Returns whether self-trades are prevented for a strategy of which no group says otherwise. */
  public boolean preventsSelfTrade() {
    return isNew() ? versionToLead() >= LimitEntry.SINCE : stakes.preventsSelfTrade;
  }

  private void adopt(Entry.Rules next) {
    next.requireKnown();
    if (next.version() > rules.version()) {
      rules = next;
    }
  }

  public LaneChangeMessage.StandingOrders standingOrders(int lanes) {
    List<Entry> commands = new ArrayList<>(absences.handovers);
    absences.maintenance.stream().filter(order -> order.worker() > 0).forEach(commands::add);
    retired.forEach(worker -> commands.add(new Entry.DrainWorker(worker, true)));
    reduceAll.ifPresent(commands::add);
    return new LaneChangeMessage.StandingOrders(
        lanes,
        !strategies.isEmpty(),
        timeNs,
        stakes.policy.number(),
        halts.all().halt(),
        commands.stream().map(Entry.CODEC::toBytes).toList());
  }

  public List<StrategyRecord> strategies() {
    return strategies;
  }

  public @Nullable StrategyRecord find(int strategy) {
    return byNumber.get(strategy);
  }

  /** Returns whether no worker may emit for a strategy. */
  public boolean barsEmitter(StrategyRecord strategy) {
    return !stopReason.isEmpty()
        || (version() >= LaneChange.FOLLOWED_SINCE && strategy.isSettlingIn())
        || (!strategy.agreement.suspended().isEmpty() && !strategy.windsUp());
  }

  /** Returns why a strategy may not trade, or empty. */
  public String suspension(StrategyRecord strategy) {
    return stopReason.isEmpty() ? strategy.agreement.suspended() : stopReason;
  }

  /**
   * Returns whether the venue has lately accepted an order that a strategy made since the close. A
   * tick that is logged before the close can bear a later time, so the log's order counts too. A
   * signal can follow the close before log time has moved on.
   */
  public boolean tradesAfterHours(StrategyRecord strategy) {
    return version() >= AFTER_HOURS_TOLD_SINCE
        && session != null
        && !session.open()
        && strategy.acceptedFrom > sessionAt
        && strategy.acceptedCauseNs >= Math.max(session.timeNs(), timeNs - LATELY_NS);
  }

  public boolean drained(Site site, int worker) {
    return absences.drained(site, worker);
  }

  /** Returns the lowest position that some replica may still need. */
  public long keepFrom() {
    long needed = position + 1;
    for (int i = 0; i < strategies.size(); i++) {
      needed = Math.min(needed, neededFrom(strategies.get(i)));
    }
    return needed;
  }

  long neededFrom(StrategyRecord strategy) {
    long needed = position + 1;
    for (Site site : SITES) {
      if (site != gone && strategy.needsLog()) {
        needed = Math.min(needed, strategy.neededFrom(site));
      }
    }
    return needed;
  }

  public void apply(Batch batch) {
    DirectBuffer buffer = batch.buffer();
    int end = batch.offset() + batch.length();
    for (int record = batch.offset(); record < end; record += Records.length(buffer, record)) {
      position = Records.position(buffer, record);
      int body = Records.body(record);
      int length = Records.bodyLength(buffer, record);
      switch (Records.tag(buffer, record)) {
        case Ticks.TAG -> {
          ticks += Ticks.count(length);
          if (Ticks.feed(buffer, body) == 0) {
            lastTick.take(buffer, body, Ticks.count(length));
            cursors.set(Input.FEED, Ticks.nextSequence(buffer, body));
          } else {
            feeds.take(buffer, body, Ticks.count(length));
          }
        }
        case Report.TAG -> {
          report.read(buffer, body, length);
          applyReport(1 + report.legs(length));
        }
        default -> {
          if (EntryKinds.of(Records.tag(buffer, record)).laneState()) {
            apply(Records.entry(buffer, record));
          }
        }
      }
    }
    bytes += batch.length();
    position = batch.lastPosition();
  }

  /** {@code intents} is more than 1 for the cancellation of a linked group. */
  private void applyReport(int intents) {
    boolean fromExchange = report.type != Report.Type.CANCELLED_UNSENT;
    if (fromExchange) {
      cursors.set(Input.REPORTS, report.sequence + 1);
      reportedNs = Math.max(reportedNs, report.timeNs);
    } else {
      cancelledAt = position;
    }
    StrategyRecord strategy = find(report.order.strategy);
    if (strategy == null) {
      return;
    }

    if (strategy.crossing.isFrozen() && fromExchange && report.type != Report.Type.FENCED) {
      onReportAfterLeaving(strategy, report);
    }
    if (report.type == Report.Type.ACCEPTED && report.order.kind != Order.Kind.CANCEL) {
      strategy.acceptedFrom = OrderIds.position(report.order.id);
      strategy.acceptedCauseNs = report.order.causeTimeNs;
    }

    if (report.type == Report.Type.FILL && version() >= FILLS_COUNTED_SINCE) {
      strategy.fills++;
    } else if (fromExchange && report.type.isOutcome()) {
      strategy.expiries.onTaken();
    }
    if (fromExchange && report.epoch > strategy.right.epoch()) {
      stopLane(
          "history is lost: the exchange knows the epoch "
              + report.epoch
              + " and the log does not");
    } else if (report.epoch == strategy.right.epoch() && report.type == Report.Type.FENCED) {
      strategy.right = strategy.right.withFence();
    } else if (report.epoch == strategy.right.epoch() && !fromExchange) {
      if (strategy.countCancelled(report.order.id, intents, report.sequence)) {
        strategy.mishaps =
            strategy.mishaps.withCancellation(position, timeNs, intents, report.order.causeTimeNs);
        if (report.unsent() != Report.Unsent.HALTED) {
          strategy.expiries.onCancelled(timeNs);
        }
      }
      listener.onCancelled(strategy, report.order.id);
    }
  }

  void onReportAfterLeaving(StrategyRecord strategy, Report late) {
    if (strategy.crossing.hasLeft()
        && late.type.isTrade()
        && version() >= LaneChange.FOLLOWED_SINCE) {
      strategy.lateReports = strategy.lateReports.withWaiting(late.toBytes());
      return;
    }
    strategy.crossing = strategy.crossing.withReport();
    if (strategy.crossing.hasLeft()) {
      listener.onAlarm(
          About.numbered(strategy.number()),
          "the venue reports on an order from before "
              + strategy.deployment.name()
              + " changed lanes. It is booked to "
              + strategy.listedName()
              + "; check both with twinlane positions");
    }
  }

  private void apply(Entry entry) {
    decisions.apply(entry, position);
    if (entry instanceof Entry.Clock clock) {
      tell(clock);
    } else if (entry instanceof Entry.Rules next) {
      stakes.preventsSelfTrade |= isNew() && next.version() >= LimitEntry.SINCE;
      adopt(next);
    } else if (entry instanceof LimitEntry limit) {
      stakes.apply(limit, this);
    } else if (entry instanceof SignalEntry.Published batch) {
      signals.apply(batch);
    } else if (entry instanceof ManualEntry manual) {
      manualKeys.apply(manual, timeNs, version());
    } else if (entry instanceof Entry.Commanded command) {
      decisions.remember(command);
    } else if (entry instanceof Entry.LeaseLimit limit) {
      leaseLimits.apply(limit);
    } else if (entry instanceof Entry.Session news) {
      session = news;
      sessionAt = position;
      int day = Sequences.day(news.feedSequence());
      cursors.raise(Input.REPORTS, Sequences.first(day));
      cursors.raise(Input.FEED, news.feedSequence() + 1);
    } else if (entry instanceof FeedSilence silence) {
      if (feedSilentSinceNs == 0 && !silence.isOver()) {
        listener.onAlarm(
            About.ALL, "the feed is silent; only cancels, hedges and closing orders pass");
        feedIsFitful =
            feedBackAtNs != 0 && silence.sinceNs() - feedBackAtNs < 4 * FeedSilence.AFTER_NS;
      } else if (silence.isOver()) {
        feedBackAtNs = timeNs;
      }
      feedSilentSinceNs = silence.sinceNs();
    } else if (entry instanceof FeedPlaces places) {
      feeds.load(places);
    } else if (entry instanceof Entry.FeedGap gap && gap.scope().isPresent()) {
      feeds.take(gap.scope().get().feed(), gap);
      listener.onAlarm(About.ALL, "ticks of " + gap.scope().get().name() + " are missing");
    } else if (entry instanceof Entry.FeedGap gap) {
      cursors.set(Input.FEED, gap.to());
      listener.onAlarm(
          About.ALL, "the feed could not supply items " + Sequences.range(gap.from(), gap.to()));
    } else if (entry instanceof Entry.Sources named) {
      sources = named;
    } else if (entry instanceof Entry.HistoryLost order) {
      stopLane(order.reason());
    } else if (entry instanceof ChangeEntry.Relisted news) {
      news.changes().instruments().forEach((symbol, terms) -> relist(symbol, terms.lineage()));
    } else if (entry instanceof Entry.Claim claim) {
      claims.put(claim.name(), claim);
    } else if (entry instanceof Entry.Deploy deploy) {
      StrategyRecord strategy = new StrategyRecord(deploy, position);
      strategy.hold = halts.all().stands() ? halts.all() : HaltState.NONE;
      add(strategy);
      listener.onDeployed(strategy);
    } else if (entry instanceof Entry.Halt
        || entry instanceof Entry.Lift
        || entry instanceof Entry.EndHalts) {
      haltOrLift(entry);
    } else if (entry instanceof Entry.ReduceOnly order) {
      reduceAll = order.standingForAll(reduceAll);
      strategies.stream()
          .filter(one -> order.covers(one.deployment.name()))
          .forEach(one -> one.reduceOnly = order.on());
      listener.onPassing(order);
    } else if (entry instanceof Entry.Handover drain) {
      absences.apply(drain);
    } else if (entry instanceof Entry.Maintenance order) {
      absences.apply(order);
    } else if (entry instanceof Entry.DrainWorker order) {
      retired.remove(order.worker());
      if (order.retired()) {
        retired.add(order.worker());
      }
    } else if (entry instanceof Entry.SiteGone declared) {
      gone = declared.site();
    } else if (entry instanceof Entry.SiteBack back) {
      gone = back.site() == gone ? null : gone;
    } else if (entry instanceof Entry.TakeSnapshots || entry instanceof Entry.Unanswered) {
      listener.onPassing(entry);
    } else {
      strategyEntries.apply(entry);
    }
  }

  private void relist(int symbol, Lineage next) {
    Lineage known = symbols.getOrDefault(symbol, Lineage.NONE);
    if (next.revision() <= known.revision()) {
      return;
    }
    symbols.put(symbol, next);
    if (next.split().day() != known.split().day() || known.split().equals(Lineage.Split.NONE)) {
      Map<String, Long> limits = new TreeMap<>();
      stakes
          .policy
          .groups()
          .forEach(
              group ->
                  limits.compute(group.name(), (name, any) -> group.maxPosition().get(symbol)));
      unsplitLimits.put(symbol, limits);
    }
  }

  private void haltOrLift(Entry entry) {
    halts = halts.with(entry, position);
    if (entry instanceof Entry.Halt halt
        && strategies.stream().noneMatch(one -> halt.covers(one.deployment.name()))) {
      earlyHalts.add(halt, position);
    }
    for (StrategyRecord strategy : strategies) {
      HaltState next = strategy.hold.with(entry, strategy.deployment.name(), position);
      if (!next.equals(strategy.hold)) {
        strategy.hold = next;
        listener.onChanged(strategy);
      }
    }
    listener.onPassing(entry);
  }

  public LaneChangeMessage.Passage passage(StrategyRecord strategy) {
    List<Long> ofAll = idsOf(halts.all());
    var baggage =
        new LaneChange.Baggage(
            strategy.hold.halt(),
            strategy.changes.paused(),
            strategy.reduceOnly,
            strategy.changes.formerCode(),
            signals.latestOf(strategy.number(), LaneChange.Baggage.MOST_SOURCES),
            // Those that still bind it travel with its own halts.
            idsOf(strategy.hold).containsAll(ofAll) ? List.of() : ofAll,
            reduceAll.isPresent() && !strategy.reduceOnly,
            manualKeys.latestOf(strategy.number()),
            reduceAll.map(Entry.ReduceOnly::id).orElse(0L));
    boolean saved =
        Stream.of(SITES).allMatch(site -> site == gone || strategy.held(site).trusted() > 0);
    return new LaneChangeMessage.Passage(
        strategy.describe(), strategy.worker(), strategy.crossing, baggage, saved);
  }

  private static List<Long> idsOf(HaltState state) {
    return state.halt().stream().map(Entry.Halt::id).toList();
  }

  private void stopLane(String reason) {
    if (stopReason.isEmpty()) {
      stopReason = reason;
      listener.onAlarm(About.ALL, "trading is halted: " + reason);
      strategies.forEach(listener::onChanged);
    }
  }

  private void tell(Entry.Clock clock) {
    timeNs = clock.timeNs();
    cursors.set(Input.FEED, clock.nextFeedSequence());
    cursors.set(Input.REPORTS, clock.nextReportSequence());
  }

  private void add(StrategyRecord strategy) {
    byNumber.put(strategy.number(), strategy);
    strategies.add(strategy);
  }
}
