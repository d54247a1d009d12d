package dev.twinlane.sim.check;

import static dev.twinlane.sim.Events.violation;

import dev.twinlane.io.Site;
import dev.twinlane.log.Batch;
import dev.twinlane.node.lane.state.LeaseLimits;
import dev.twinlane.sim.Events;
import dev.twinlane.sim.Plan;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Reads each committed batch once: checks that its inputs are whole, and keeps what others ask. */
public final class LogFacts {
  /** The time that each cancellation bears, in the order of their commits. */
  public final List<Long> cancellationTimesNs = new ArrayList<>();

  final boolean hasGateway;
  private final Events events;
  private final long[] positions;
  private final long[] nextFeedSequences;
  private final long[] nextReportSequences;
  private final long[] returns;
  private final long[] leasesNs;
  private final Set<Integer> foreignTags = new HashSet<>();
  private final long[] epochs;
  private final int[] hosts;
  private final int[] targets;
  private final long[] movingSince;
  private final Map<List<Long>, Site> grants = new HashMap<>();
  private final Map<List<Object>, Entry.SnapshotsHeld> snapshots = new HashMap<>();
  private final Map<Integer, Site> gone = new HashMap<>();
  private final Set<List<Long>> cancellations = new HashSet<>();
  private final Map<Integer, Entry.Session> sessions = new HashMap<>();

  /** For each lane that had no strategy when it first heard the exchange, the day that it was. */
  private final Map<Integer, Integer> firstDays = new HashMap<>();

  private final Map<Integer, LeaseLimits> leaseLimits = new HashMap<>();
  private final Map<Integer, Long> lastRules = new HashMap<>();
  private final ChangeCheck changes;
  final ReductionCheck reductions;
  private final HaltCheck halts;
  private final LimitCheck limits;
  private final ShareLogCheck shares;
  private final SignalCheck signals = new SignalCheck();
  private final ManualCheck manual = new ManualCheck();
  private final GroupCheck groups;
  public final StuckCancelCheck stuckCancels = new StuckCancelCheck();
  public final DayCheck days = new DayCheck();
  public final TradeCheck trades = new TradeCheck();
  private final Report report = new Report();
  private final Set<List<Long>> resting = new HashSet<>();
  private final Set<List<Long>> rejectedWhileResting = new HashSet<>();
  private IntConsumer moved = strategy -> {};

  public LogFacts(Plan plan, Events events) {
    this.events = events;
    hasGateway = plan.topology().hasGateway();
    changes = new ChangeCheck(plan, events);
    reductions = new ReductionCheck(plan, events);
    halts = new HaltCheck(plan, events, this::leaseNs);
    limits = new LimitCheck(plan);
    shares = new ShareLogCheck(plan, events);
    groups = new GroupCheck(plan, events);
    positions = new long[plan.topology().lanes()];
    nextFeedSequences = new long[positions.length];
    nextReportSequences = new long[positions.length];
    returns = new long[positions.length];

    leasesNs = new long[positions.length];
    Arrays.fill(leasesNs, plan.topology().settings().leaseNs());
    epochs = new long[plan.deployments().size()];
    hosts = plan.deployments().stream().mapToInt(Deployment::worker).toArray();
    targets = hosts.clone();
    movingSince = new long[hosts.length];
  }

  /** Returns the highest position that any site has applied. */
  public long position(int lane) {
    return positions[lane];
  }

  /** Holds only at a FIX venue. */
  boolean isOfAnEarlierDay(Order order) {
    return order.causeTimeNs < days.lastOpenNs();
  }

  /** Returns the position of the latest grant. */
  public long epoch(int strategy) {
    return epochs[strategy];
  }

  /** Returns the longest that a lease which runs now in a lane may be, by its log. */
  public long leaseNs(int lane) {
    return leasesNs[lane];
  }

  /** Passes over a kind of entry that only a later release can read. */
  public void expectTag(int tag) {
    foreignTags.add(tag);
  }

  public ChangeCheck changes() {
    return changes;
  }

  public HaltCheck halts() {
    return halts;
  }

  public ManualCheck manual() {
    return manual;
  }

  public SignalCheck signals() {
    return signals;
  }

  public GroupCheck groups() {
    return groups;
  }

  LimitCheck limits() {
    return limits;
  }

  public int host(int strategy) {
    return hosts[strategy];
  }

  /** Returns the worker that a strategy is on or is moving to. */
  public int target(int strategy) {
    return targets[strategy];
  }

  /** Returns whether a worker hosts a strategy, or is about to. */
  public boolean needs(int strategy, int worker) {
    return hosts[strategy] == worker || targets[strategy] == worker;
  }

  /** Has {@code action} told of each strategy that changes workers. */
  void whenMoved(IntConsumer action) {
    moved = action;
  }

  @Nullable Site grantee(int strategy, long epoch) {
    return grants.get(List.of((long) strategy, epoch));
  }

  /** Returns whether a site is declared gone. It stays so until its log node is back. */
  public boolean anyGone() {
    return !gone.isEmpty();
  }

  /** Returns whether the log holds a cancellation of this intent that no grant made void. */
  boolean cancels(Order order) {
    return cancellations.contains(List.of((long) order.strategy, order.id));
  }

  /** Returns where a gone site was last heard again. Nothing below that was kept for it. */
  public long returnedAt(int lane) {
    return returns[lane];
  }

  /** Returns a worker's newest snapshot, or 0 if it holds none that a rebuild could start from. */
  public long newestSnapshot(Site site, int worker, int strategy) {
    Entry.SnapshotsHeld held = snapshots.get(List.of(site, worker, strategy));
    return held == null || held.trusted() == 0 ? 0 : held.newer();
  }

  void read(int lane, String endpoint, Batch batch) {
    positions[lane] = batch.lastPosition();
    DirectBuffer buffer = batch.buffer();
    int end = batch.offset() + batch.length();
    for (int record = batch.offset(); record < end; record += Records.length(buffer, record)) {
      int body = Records.body(record);
      long position = Records.position(buffer, record);
      switch (Records.tag(buffer, record)) {
        case Ticks.TAG -> {
          advance(nextFeedSequences, lane, Ticks.firstSequence(buffer, body), position);
          nextFeedSequences[lane] = Ticks.nextSequence(buffer, body);
          checkDay(lane, nextFeedSequences[lane], position);
          for (int i = 0; i < Ticks.count(Records.bodyLength(buffer, record)); i++) {
            long tick = buffer.getLong(Ticks.at(body, i));
            groups.onPrice(Ticks.symbol(tick), Ticks.price(tick));
          }
        }
        case Report.TAG -> {
          report.readWithDetails(buffer, body, Records.bodyLength(buffer, record));
          readReport(lane, endpoint, position);
        }
        default -> {
          if (foreignTags.contains(Records.tag(buffer, record))) {
            events.count("entry of a later release");
          } else {
            readEntry(lane, endpoint, position, Records.entry(buffer, record));
          }
        }
      }
    }
  }

  private void readReport(int lane, String endpoint, long position) {
    if (report.type != Report.Type.CANCELLED_UNSENT) {
      advance(nextReportSequences, lane, report.sequence, position);
      checkDay(lane, report.sequence, position);
      reductions.logged(position, report);
      groups.logged(position, report);
      manual.logged(report);
      if (hasGateway) {
        trades.logged(position, report);
        followResting();
      }
    } else if (report.epoch != epochs[report.order.strategy]) {
      events.log(endpoint, "cancellation void after a grant", "at", position);
    } else {
      cancellations.add(List.of((long) report.order.strategy, report.order.id));
      cancellationTimesNs.add(report.timeNs);
    }
  }

  private void followResting() {
    Order order = report.order;
    List<Long> root = List.of((long) order.strategy, order.rootId);
    if (report.type == Report.Type.REJECTED) {
      boolean mustWait =
          order.kind != Order.Kind.CANCEL
              && (order.linked || order.maxAgeNs == Order.NEVER_EXPIRES);
      boolean stuck =
          !mustWait && report.details.reason().startsWith("the gateway did not send it, since");
      events.count("change that stepped aside at the gateway", stuck ? 1 : 0);
      if (stuck && order.kind == Order.Kind.CANCEL) {
        stuckCancels.onRejected(order.strategy, order.rootId, report.sequence);
      } else if (resting.contains(root) && !stuck) {
        rejectedWhileResting.add(List.of((long) order.strategy, order.id));
      }
    } else if (report.leavesQuantity == 0) {
      resting.remove(root);
    } else if (report.type == Report.Type.ACCEPTED) {
      resting.add(root);
    }
  }

  /**
   * Returns whether the log showed a change's order as resting when it rejected that change, and
   * not for being stuck in the gateway's queue.
   */
  boolean wasRejectedWhileResting(Order change) {
    return rejectedWhileResting.contains(List.of((long) change.strategy, change.id));
  }

  public void readEntry(int lane, String endpoint, long position, Entry entry) {
    checkFeed(lane, position, entry);
    if (entry instanceof Entry.Session session) {
      if (session.open() && hasGateway) {
        days.onLogged(Sequences.day(session.feedSequence()), session.timeNs());
      }
      events.reach(Events.Moment.DAY, endpoint);
    }
    if (entry instanceof Entry.SiteGone declared) {
      gone.put(lane, declared.site());
    } else if (entry instanceof Entry.SiteBack back && gone.remove(lane, back.site())) {
      returns[lane] = position;
    }
    readMove(endpoint, position, entry);
    halts.logged(lane, position, entry);
    reductions.logged(lane, position, entry);
    shares.logged(lane, position, entry);
    signals.logged(position, entry);
    manual.logged(lane, position, entry);
    groups.logged(position, entry);
    if (entry instanceof ChangeEntry.Outcome outcome) {
      changes.logged(outcome);
    } else if (entry instanceof LaneChange.Arrive arrive) {
      changes.logged(arrive);
    } else if (entry instanceof Entry.Change change) {
      changes.logged(position, change);
      events.reach(Events.Moment.CHANGE, endpoint);
    }
    if (entry instanceof Entry.Grant grant) {
      epochs[grant.strategy()] = position;
      grants.put(List.of((long) grant.strategy(), position), grant.site());
      events.log(endpoint, "grant", "at", position, grant);
      events.reach(Events.Moment.GRANT, endpoint);
    } else if (entry instanceof Entry.HistoryLost halt) {
      throw violation("lane", lane, "halted with its history whole:", halt.reason());
    } else if (entry instanceof Entry.LeaseLimit limit) {
      events.log(endpoint, "lease limit", "at", position, limit);
      LeaseLimits limits = leaseLimits.computeIfAbsent(lane, unused -> new LeaseLimits());
      limits.apply(limit);
      leasesNs[lane] = limits.longestNs();
    } else if (entry instanceof Entry.SnapshotsHeld held) {
      snapshots.put(List.of(held.site(), held.worker(), held.strategy()), held);
      events.log(endpoint, "snapshot held", "at", position, held);
    } else if (!(entry instanceof Entry.Clock
        || entry instanceof Entry.Hashes
        || entry instanceof Entry.Checkpoint)) {
      events.log(endpoint, "entry " + entry.getClass().getSimpleName(), "at", position, entry);
    }
  }

  private void readMove(String endpoint, long position, Entry entry) {
    if (entry instanceof Entry.Move move && targets[move.strategy()] != move.worker()) {
      targets[move.strategy()] = move.worker();
      movingSince[move.strategy()] = position;
      events.count("move called off", hosts[move.strategy()] == move.worker() ? 1 : 0);
      events.reach(Events.Moment.MOVE, endpoint);
    } else if (entry instanceof Entry.Moved done && movingSince[done.strategy()] == done.since()) {
      hosts[done.strategy()] = targets[done.strategy()];
      moved.accept(done.strategy());
      events.reach(Events.Moment.MOVE, endpoint);
    }
  }

  /** The one input that may be repeated is the open, straight after the rules. */
  private void checkFeed(int lane, long position, Entry entry) {
    if (entry instanceof Entry.Rules) {
      lastRules.put(lane, position);
    } else if (entry instanceof Entry.Clock clock && !lastRules.containsKey(lane)) {
      firstDays.put(lane, Sequences.day(clock.nextReportSequence()));
    } else if (entry instanceof Entry.FeedGap gap) {
      advance(nextFeedSequences, lane, gap.from(), position);
      nextFeedSequences[lane] = gap.to();
    } else if (entry instanceof Entry.Session session) {
      Entry.Session last = sessions.put(lane, session);
      boolean reopens = session.equals(last) && session.open();
      if (!reopens && !follows(lane, last, session)) {
        throw violation("lane", lane, "has", session, "after", String.valueOf(last));
      }
      if (!reopens || lastRules.getOrDefault(lane, -1L) != position - 1) {
        advance(nextFeedSequences, lane, session.feedSequence(), position);
      }
    }
  }

  /** Each day opens and then closes, and none is left out. */
  private boolean follows(int lane, Entry.@Nullable Session last, Entry.Session next) {
    int lastDay =
        last == null ? firstDays.getOrDefault(lane, 1) - 1 : Sequences.day(last.feedSequence());
    boolean wasOpen = last != null && last.open();
    return next.open()
        ? !wasOpen && next.feedSequence() == Sequences.first(lastDay + 1)
        : wasOpen && Sequences.day(next.feedSequence()) == lastDay;
  }

  /** Every input stands between its own day's open and the next. */
  private void checkDay(int lane, long sequence, long position) {
    Entry.Session last = sessions.get(lane);
    int day = last == null ? firstDays.getOrDefault(lane, 1) : Sequences.day(last.feedSequence());
    if (Sequences.day(sequence) != day) {
      throw violation("lane", lane, "has an input of another day at", position);
    }
  }

  /** A lane logs only the items that it needs, so numbers may be skipped but never repeated. */
  private static void advance(long[] nextSequences, int lane, long sequence, long position) {
    if (sequence < nextSequences[lane]) {
      throw violation("P8: lane", lane, "repeats the input", sequence, "at", position);
    }
    nextSequences[lane] = sequence + 1;
  }
}
