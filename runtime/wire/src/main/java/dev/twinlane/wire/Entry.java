package dev.twinlane.wire;

import static dev.twinlane.wire.Handling.Origin.LEADER;
import static dev.twinlane.wire.Handling.Origin.LOG_NODE;
import static dev.twinlane.wire.Handling.Origin.NOBODY;
import static dev.twinlane.wire.Handling.Origin.OPERATOR;
import static dev.twinlane.wire.Handling.Origin.WORKER;
import static dev.twinlane.wire.Handling.Replicas.ALL;
import static dev.twinlane.wire.Handling.Replicas.NONE;
import static dev.twinlane.wire.Handling.Replicas.ONE;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MoveReason;
import dev.twinlane.io.Names;
import dev.twinlane.io.Since;
import dev.twinlane.io.Site;
import dev.twinlane.io.Tag;
import dev.twinlane.io.Versions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The log's entries, other than {@link Ticks} and {@link Report}. Each has a {@link Tag} and a
 * {@link Handling}. A further subject is a sealed interface in a file of its own, permitted here.
 */
public sealed interface Entry
    permits AuditEntry,
        ChangeEntry,
        Entry.Abandon,
        Entry.Acknowledge,
        Entry.Change,
        Entry.Checkpoint,
        Entry.Claim,
        Entry.Clock,
        Entry.Commanded,
        Entry.Deploy,
        Entry.DrainWorker,
        Entry.EndHalts,
        Entry.FeedGap,
        FeedPlaces,
        FeedSilence,
        PeakLoad,
        RationEntry,
        ReportsLate,
        LaneChange,
        LimitEntry,
        SignalEntry,
        ManualEntry,
        TradingHours,
        Entry.Grant,
        Entry.Halt,
        Entry.Handover,
        Entry.Hashes,
        Entry.HistoryLost,
        Entry.LateStart,
        Entry.Lease,
        Entry.LeaseLimit,
        Entry.Lift,
        Entry.LoneStateCopied,
        Entry.Maintenance,
        Entry.Move,
        Entry.Moved,
        Entry.Rebuild,
        Entry.Recall,
        Entry.Recheck,
        Entry.ReduceOnly,
        Entry.Release,
        Entry.Rules,
        Entry.Session,
        Entry.SiteBack,
        Entry.SiteGone,
        Entry.SnapshotsHeld,
        Entry.Sources,
        Entry.TakeSnapshots,
        Entry.TrustAlone,
        Entry.Unanswered,
        Finalize {
  Codec<Entry> CODEC = Codec.of(Entry.class);

  /** An entry that goes to the replicas of {@linkplain Handling.Replicas#ONE one} strategy. */
  interface Addressed {
    int strategy();
  }

  /** Moves log time on and fires timers. It also records where both inputs continue. */
  @Tag(16)
  @Handling(from = LEADER, replicas = ALL, laneState = true, audited = false)
  record Clock(long timeNs, long nextFeedSequence, long nextReportSequence) implements Entry {}

  /**
   * The market opened or closed. An open begins the trading day that its sequence number names, and
   * stands behind every report of the day before.
   *
   * @param splits for an open, the last night's by symbol. So no replica begins a day without one
   */
  @Tag(17)
  @Handling(from = LEADER, replicas = ALL, laneState = true, audited = true)
  record Session(
      long feedSequence, long timeNs, boolean open, @Since(5) Map<Integer, Lineage.Split> splits)
      implements Entry {
    public Session(long feedSequence, long timeNs, boolean open) {
      this(feedSequence, timeNs, open, Map.of());
    }
  }

  /**
   * From here on the lane is at this cluster version, and replicas follow its rules of replay.
   * Before the first such entry they follow version 0, so a log that an earlier release wrote gives
   * the results that it gave then. A leader repeats it when its term begins, and behind each
   * deployment. Its form must not change, since a release that lacks the version has to read it.
   *
   * @param timeNs log time, which a newly deployed strategy does not know yet
   * @param release one that knows the version
   */
  @Tag(41)
  @Handling(from = LEADER, replicas = ALL, laneState = true, audited = true)
  record Rules(int version, long timeNs, @Since(4) String release) implements Entry {
    /** The highest version that this release knows. */
    public static final int LATEST = Versions.OWN.newest();

    public Rules(int version, long timeNs) {
      this(version, timeNs, Versions.OWN.release());
    }

    /** Throws {@link dev.twinlane.io.BadInputException} if it needs a later release. */
    public void requireKnown() {
      Versions.OWN.requireKnown(version, release);
    }
  }

  /**
   * The feed could not supply its items from {@code from} up to but excluding {@code to}.
   *
   * @param venues those whose ticks they were, as bits, or 0 for all
   * @param scope the named feed whose items they were, if any. It then stands in for the venues
   */
  @Tag(18)
  @Handling(from = LEADER, replicas = ALL, laneState = true, audited = true)
  record FeedGap(long from, long to, @Since(2) int venues, @Since(8) Optional<Scope> scope)
      implements Entry {
    /** The {@link NamedFeed} of a number, or with 0 all that there were. */
    public record Scope(int feed, String name, SymbolRanges symbols) {}

    public FeedGap(long from, long to) {
      this(from, to, 0);
    }

    public FeedGap(long from, long to, int venues) {
      this(from, to, venues, Optional.empty());
    }

    /** Returns whether a strategy with these symbols is to hear of the gap. */
    public boolean concernsAny(int[] symbols) {
      return (venues == 0 && scope.isEmpty()) || IntStream.of(symbols).anyMatch(this::concerns);
    }

    public boolean concerns(int symbol) {
      return scope.isPresent()
          ? scope.get().symbols.has(symbol)
          : VenueSymbols.isAmong(VenueSymbols.venueOf(symbol), venues);
    }
  }

  /** Replicas publish their hashes at this position. */
  @Tag(19)
  @Handling(from = LEADER, replicas = ALL, laneState = false, audited = false)
  record Checkpoint() implements Entry {}

  /** Gives the right to emit to one holder. The epoch is this entry's position. */
  @Tag(20)
  @Handling(from = LEADER, replicas = ONE, laneState = true, audited = true)
  record Grant(int strategy, Site site, long holder, @Since(2) MoveReason reason)
      implements Entry, Addressed {

    public Grant(int strategy, Site site, long holder) {
      this(strategy, site, holder, MoveReason.NONE);
    }
  }

  /** A strategy starts at this position, and sees the entries after it. */
  @Tag(21)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record Deploy(Deployment deployment, String operator) implements Entry {
    /** Makes one that no person asked for. */
    public Deploy(Deployment deployment) {
      this(deployment, "");
    }
  }

  /**
   * Reserves a name and a number for a strategy that is about to be deployed in {@code lane}. Lanes
   * cannot see each other's deployments, so all claims go to the one lane {@link #LANE}.
   *
   * @param strategy in a command, the lowest number that will do. The leader logs a free one
   * @param supersedes whether it took the place of a claim for another lane. It is then copied to
   *     every lane before it is used, so that the earlier one can no longer be
   */
  @Tag(42)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record Claim(String name, int strategy, int lane, boolean supersedes) implements Entry {
    public static final int LANE = 0;

    /** Makes a request for a claim, or a name's first claim. */
    public Claim(String name, int strategy, int lane) {
      this(name, strategy, lane, false);
    }
  }

  /**
   * An operator changes a running strategy, at this position.
   *
   * @param deployment what it is to be from here on
   * @param number counts the strategy's changes from 1. The leader logs only the next, so a repeat
   *     or a change made from old knowledge has no effect
   * @param replaced only in a log from before outcomes were logged: the code in force, if the last
   *     change had failed
   */
  @Tag(37)
  @Handling(from = OPERATOR, replicas = ONE, laneState = true, audited = true)
  record Change(
      Action action,
      Deployment deployment,
      long number,
      String operator,
      @Since(3) Optional<Deployment.Code> replaced)
      implements Entry, Addressed {
    public Change(Action action, Deployment deployment, long number, String operator) {
      this(action, deployment, number, operator, Optional.empty());
    }

    @Override
    public int strategy() {
      return deployment.strategy();
    }

    /** What is done. */
    public enum Action {
      /** Takes up the deployment. New code ends a fault. */
      REVISE,
      /** Takes up the deployment, and ends a pause, a fault or the latch on a runaway. */
      RESUME,
      /** Denies all further requests but cancels. */
      PAUSE,
      /** Cancels the orders that are open. */
      CANCEL_ORDERS,
      /** Takes up the deployment, and its start-of-day positions even if they are as before. */
      SET_POSITIONS,
      /** Like {@link #REVISE}, and a rollback will return to what it replaces. */
      UPGRADE,
      /** Like {@link #REVISE}, and leaves no earlier code to return to. */
      ROLLBACK,
      /** Like {@link #SET_POSITIONS}, but the symbols that it does not name stay as they are. */
      CORRECT_POSITIONS,
      /** Like {@link #CORRECT_POSITIONS}, for positions that are the old ones in other shares. */
      SPLIT_POSITIONS;

      public boolean setsPositions() {
        return this == SET_POSITIONS || setsOnlyNamedPositions();
      }

      public boolean setsOnlyNamedPositions() {
        return this == CORRECT_POSITIONS || this == SPLIT_POSITIONS;
      }

      /** Returns whether it takes up its deployment, which can fail. The others ignore theirs. */
      public boolean revises() {
        return this != PAUSE && this != CANCEL_ORDERS;
      }
    }
  }

  /**
   * An operator stops a strategy's orders. Nodes obey it before it is logged, and propose it until
   * it is.
   *
   * @param id chosen at random. The leader logs each halt once
   * @param strategy a name, or {@link #ALL}, which covers those deployed later too
   * @param cancelOrders whether resting orders are cancelled
   */
  @Tag(38)
  @Handling(from = WORKER, replicas = ALL, laneState = true, audited = true)
  record Halt(long id, String strategy, boolean cancelOrders, String operator, String reason)
      implements Entry {
    public static final String ALL = "*";

    public boolean covers(String name) {
      return names(strategy, name);
    }

    /** Returns it as it is logged again, behind the deployment of a strategy that it covers. */
    public Halt repeatedFor(String name) {
      return new Halt(id, name, false, operator, reason);
    }

    public Halt as(long newId, String newReason) {
      return new Halt(newId, strategy, cancelOrders, operator, newReason);
    }

    /** Says who gave it, and why. */
    public String describe() {
      return "by " + operator + (reason.isEmpty() ? "" : ": " + reason);
    }

    /** Describes each of several halts, or returns empty if there is none. */
    public static String describe(List<Halt> halts) {
      return String.join("; ", halts.stream().map(halt -> halt.describe()).toList());
    }

    /** Returns the ID as operators see it. */
    public String label() {
      return Long.toHexString(id);
    }
  }

  /**
   * An operator ends the halt of a strategy, or of {@link Halt#ALL}.
   *
   * @param through how far the operator had seen the log. A later halt stands
   */
  @Tag(39)
  @Handling(from = OPERATOR, replicas = ALL, laneState = true, audited = true)
  record Lift(String strategy, long through, String operator) implements Entry {
    public boolean frees(String name, long haltedAt) {
      return haltedAt <= through && names(strategy, name);
    }
  }

  /**
   * An operator ends some halts of a strategy, or of {@link Halt#ALL}, and leaves the others. It
   * frees nobody: the leader logs a {@link Lift} before it for each strategy that has no other
   * halt.
   */
  @Tag(49)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record EndHalts(String strategy, List<Long> ids, String operator) implements Entry {
    public boolean covers(String name) {
      return names(strategy, name);
    }
  }

  /** Follows the entries of an operator's command, so that a retry of it is not logged again. */
  @Tag(48)
  @Handling(from = LEADER, replicas = NONE, laneState = true, audited = true)
  record Commanded(long id) implements Entry {}

  /**
   * An operator lets a strategy send only hedges and orders that shrink a position, or ends that.
   *
   * @param strategy a name, or {@link Halt#ALL}, which covers those deployed later too
   * @param cancelOrders whether the orders that are open are cancelled
   * @param id of an order for all, the same in every lane, so that an exemption can name it. Else 0
   */
  @Tag(44)
  @Handling(from = OPERATOR, replicas = ALL, laneState = true, audited = true)
  record ReduceOnly(
      String strategy, boolean on, boolean cancelOrders, String operator, @Since(6) long id)
      implements Entry {

    public ReduceOnly(String strategy, boolean on, boolean cancelOrders, String operator) {
      this(strategy, on, cancelOrders, operator, 0);
    }

    public ReduceOnly withId(long other) {
      return new ReduceOnly(strategy, on, cancelOrders, operator, other);
    }

    public boolean covers(String name) {
      return names(strategy, name);
    }

    /** Returns the order that covers later deployments after this one, given the one before. */
    public Optional<ReduceOnly> standingForAll(Optional<ReduceOnly> before) {
      return strategy.equals(Halt.ALL) ? Optional.of(this).filter(ReduceOnly::on) : before;
    }

    /** Returns it as it is logged again, behind the deployment of a strategy that it covers. */
    public ReduceOnly repeatedFor(String name) {
      return new ReduceOnly(name, true, false, operator);
    }
  }

  /** Returns whether a scope, which is a name or {@link Halt#ALL}, covers a strategy. */
  static boolean names(String scope, String name) {
    return scope.equals(Halt.ALL) || scope.equals(name);
  }

  /**
   * A worker's renewal, as the first release logged it. It is only read, and has no effect.
   *
   * @param holder one process with one exchange connection, or 0 while it has none
   * @param askedNs when the worker asked, on its own clock
   * @param appliedTimeNs the log time that its {@code ready} strategies have reached, but for those
   *     {@code apart}
   * @param echoNs how long its exchange connection takes to echo
   * @param ready the strategies that it could emit for, sorted
   */
  @Tag(22)
  @Handling(from = NOBODY, replicas = NONE, laneState = false, audited = false)
  record Lease(
      Site site,
      int worker,
      long holder,
      long askedNs,
      long appliedTimeNs,
      long echoNs,
      int[] ready,
      List<Apart> apart)
      implements Entry {}

  /** A ready strategy that replays apart from its worker's others, and the log time reached. */
  record Apart(int strategy, long appliedTimeNs) {}

  /**
   * Bounds how long leases can last, so that a new leader knows how long to wait. A holder's
   * current and future leases last no longer than the greatest of three values: the usual length,
   * that holder's limit, and the limit of holder 0, which stands for all holders.
   */
  @Tag(43)
  @Handling(from = LEADER, replicas = NONE, laneState = true, audited = false)
  record LeaseLimit(long lengthNs, @Since(3) long holder) implements Entry {}

  /** Asks the holder of {@code epoch} to release it. */
  @Tag(23)
  @Handling(from = LEADER, replicas = NONE, laneState = true, audited = true)
  record Recall(int strategy, long epoch) implements Entry {}

  /** The holder of {@code epoch} has stopped sending for good. */
  @Tag(24)
  @Handling(from = WORKER, replicas = NONE, laneState = true, audited = true)
  record Release(int strategy, long epoch) implements Entry {}

  /** One worker's hashes at the {@link Checkpoint} whose position is {@code checkpoint}. */
  @Tag(25)
  @Handling(from = WORKER, replicas = NONE, laneState = true, audited = false)
  record Hashes(Site site, long checkpoint, List<Hash> hashes) implements Entry {}

  /**
   * One replica's hash.
   *
   * @param rebuild the position of the last order to rebuild that the replica has obeyed, or 0
   */
  record Hash(int strategy, long rebuild, long hash) {}

  /**
   * The positions of the two snapshots that a worker holds of a strategy; 0 for none.
   *
   * @param trusted the newest of them that a rebuild or the twin may use
   */
  @Tag(26)
  @Handling(from = WORKER, replicas = NONE, laneState = true, audited = false)
  record SnapshotsHeld(Site site, int worker, int strategy, long older, long newer, long trusted)
      implements Entry {}

  /**
   * A worker proposes this in place of {@code held} if intents from before its newer snapshot have
   * no outcome yet. That snapshot allows the log with their causes to be deleted, so the audit
   * trail must keep them. The leader logs {@code held} behind it.
   *
   * @param causes their positions, less those that the worker has named with an earlier snapshot
   */
  @Tag(52)
  @Handling(from = WORKER, replicas = NONE, laneState = true, audited = true)
  record Unanswered(SnapshotsHeld held, List<Long> causes) implements Entry {}

  /**
   * The log that a strategy's absent twin would need is lost, or soon will be. The hashes of the
   * replica at {@code site} count as agreed until it holds a trusted snapshot from here on.
   */
  @Tag(40)
  @Handling(from = LOG_NODE, replicas = NONE, laneState = true, audited = true)
  record TrustAlone(int strategy, Site site) implements Entry {}

  /**
   * A replica is about to start from state that only its twin vouches for. That the two agree from
   * here on says nothing of what came before.
   */
  @Tag(51)
  @Handling(from = WORKER, replicas = NONE, laneState = true, audited = true)
  record LoneStateCopied(int strategy) implements Entry {}

  /** A retired strategy runs nowhere, and the log that could rebuild it is gone from both sites. */
  @Tag(47)
  @Handling(from = LOG_NODE, replicas = NONE, laneState = true, audited = true)
  record Abandon(int strategy) implements Entry {}

  /** An operator suspends a strategy until both replicas are rebuilt and agree. */
  @Tag(27)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record Rebuild(int strategy) implements Entry {}

  /**
   * Replicas that differed when rebuilt are rebuilt again, since a site cannot keep their log. The
   * strategy stays suspended even if they agree.
   *
   * @param rebuild the position of the rebuild that failed. After a later one this has no effect
   */
  @Tag(53)
  @Handling(from = NOBODY, replicas = NONE, laneState = true, audited = true)
  record Recheck(int strategy, long rebuild) implements Entry {}

  /** An operator has a worker start its snapshots now. Worker 0 means all at the site. */
  @Tag(28)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record TakeSnapshots(Site site, int worker, String operator) implements Entry {
    /** Makes one that no person asked for. */
    public TakeSnapshots(Site site, int worker) {
      this(site, worker, "");
    }
  }

  /** An operator moves emitters off a worker, or lets them back. Worker 0 means all at the site. */
  @Tag(29)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record Handover(Site site, int worker, boolean drained, String operator) implements Entry {
    /** Makes one that no person asked for. */
    public Handover(Site site, int worker, boolean drained) {
      this(site, worker, drained, "");
    }
  }

  /**
   * An operator takes a worker out of use, or puts it back. It keeps emitters away as a {@link
   * Handover} does, and neither ends the other. Worker 0 is the site's log node, which feeds all.
   */
  @Tag(50)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record Maintenance(Site site, int worker, boolean on, String operator) implements Entry {
    private static final int WITNESS = -1;

    /** Makes one for the witness, which is at no site and moves no emitter. */
    public static Maintenance ofWitness(boolean on, String operator) {
      return new Maintenance(Site.NORTH, WITNESS, on, operator);
    }

    public boolean isOfWitness() {
      return worker == WITNESS;
    }

    /** Returns its node's name, given that of the site's log node. */
    public String node(String logNode) {
      if (isOfWitness()) {
        return Names.WITNESS;
      }
      return worker == 0 ? logNode : Names.worker(site, worker);
    }
  }

  /**
   * An operator wants a strategy on this worker at both sites. It takes the place of a move under
   * way, so naming the present worker calls that off.
   */
  @Tag(34)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record Move(int strategy, int worker) implements Entry {}

  /** The new workers are ready, and take over. {@code since} is the {@link Move}'s position. */
  @Tag(35)
  @Handling(from = LEADER, replicas = NONE, laneState = true, audited = true)
  record Moved(int strategy, long since) implements Entry {}

  /** An operator closes a worker, at both sites, to further strategies, or opens it again. */
  @Tag(36)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record DrainWorker(int worker, boolean retired) implements Entry {}

  /** An operator declares a site gone, so that nothing is kept for it until it returns. */
  @Tag(30)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record SiteGone(Site site, @Since(4) String operator) implements Entry {
    public SiteGone(Site site) {
      this(site, "");
    }
  }

  /** The log node of a site that was declared gone is in touch again. */
  @Tag(33)
  @Handling(from = LEADER, replicas = NONE, laneState = true, audited = true)
  record SiteBack(Site site) implements Entry {}

  /** History is lost, so nothing in the lane may trade. */
  @Tag(31)
  @Handling(from = LEADER, replicas = NONE, laneState = true, audited = true)
  record HistoryLost(String reason) implements Entry {}

  /** Names the streams that the lane's cursors count in, and their venue's latest life. */
  @Tag(32)
  @Handling(from = LEADER, replicas = NONE, laneState = true, audited = true)
  record Sources(
      StreamMessage.Source feed, StreamMessage.Source reports, @Since(3) StreamMessage.Life life)
      implements Entry {}

  /**
   * An operator has seen the first {@code count} intents of a strategy that were cancelled unsent.
   */
  @Tag(45)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record Acknowledge(int strategy, long count, String operator) implements Entry {}

  /**
   * A strategy was just deployed into an open market. It only notes prices until it has an emitter,
   * since what it decided while its replicas were loading would be too old to send. It also waits
   * for a price in each of its symbols, but not beyond {@code pricesByNs} of log time.
   */
  @Tag(46)
  @Handling(from = LEADER, replicas = ONE, laneState = false, audited = true)
  record LateStart(int strategy, long pricesByNs) implements Entry, Addressed {}
}
