package dev.twinlane.node.admin;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.TickRation;
import dev.twinlane.engine.orders.Denials;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.engine.orders.Inventory;
import dev.twinlane.engine.orders.ManualResult;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Site;
import dev.twinlane.io.Tag;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.state.snapshot.Snapshots;
import dev.twinlane.wire.Crossing;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.SignalBatch;
import dev.twinlane.wire.SignalEntry;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What an operator asks of an endpoint, and the answers. Each request gets one answer, and a client
 * waits for it before it sends the next.
 */
public sealed interface AdminMessage {
  String SERVICE = "admin";
  int MAX_JAR_BYTES = 8 << 20;

  Codec<AdminMessage> CODEC = Codec.of(AdminMessage.class);

  /**
   * Answered by a {@link LaneStatus}, {@link WorkerStatus} or {@link WitnessStatus}.
   *
   * @param withPositions whether a worker lists positions and hashes, which holds up its replay for
   *     a moment
   * @param from 0, or the {@code next} of a {@link Part}
   * @param most how many strategies to list. If there are more, the answer is a {@link Part}
   */
  @Tag(16)
  record GetStatus(boolean withPositions, int from, int most) implements AdminMessage {
    /** Asks for all at once, which holds up a lane of thousands of strategies for milliseconds. */
    public GetStatus(boolean withPositions) {
      this(withPositions, 0, Integer.MAX_VALUE);
    }

    public GetStatus {
      if (from < 0 || most < 1) {
        throw new BadInputException(
            "a status is asked for from 0 up, and for one strategy or more");
      }
    }
  }

  /** An encoded status that lists only some strategies. The rest are {@code from} {@code next}. */
  @Tag(36)
  record Part(byte[] status, int next) implements AdminMessage {}

  /** Answered by a worker's {@link Inventories} of some strategies, from a number on. */
  @Tag(37)
  record GetInventories(int from) implements AdminMessage {}

  /** See {@link Valuations}. */
  @Tag(38)
  record Inventories(List<Inventory> inventories, List<Age> ages, int next)
      implements AdminMessage {}

  /** Stores a jar durably at a log node's lane. Both sites need it before it is deployed. */
  @Tag(17)
  record PutJar(byte[] jar) implements AdminMessage {}

  /**
   * Has a lane's leader log encoded {@link Entry} values, those that {@code Commands} lists. It is
   * answered once they are committed. Repeating a command is harmless.
   *
   * @param id chosen at random, and the same in every copy. The leader logs a command once
   * @param seen how far its operator had seen the log. It is refused if it would undo a later one
   * @param trial whether it is only checked
   */
  @Tag(18)
  record Command(List<byte[]> entries, long id, long seen, boolean trial) implements AdminMessage {
    /** How a refusal ends if something newer stands. */
    public static final String LOOK_AGAIN = "; look at it, and give the command again";

    /** Makes one that is sure to be the last word, because its sender is the only operator. */
    public Command(List<byte[]> entries) {
      this(entries, 0, Long.MAX_VALUE, false);
    }
  }

  /** Answered by the {@link Claims} that there are on these names. */
  @Tag(40)
  record GetClaims(List<String> names) implements AdminMessage {}

  @Tag(41)
  record Claims(List<Entry.Claim> claims) implements AdminMessage {}

  /** Answered by a log node's {@link Description} of a strategy, or a worker's {@link Books}. */
  @Tag(25)
  record Describe(int strategy) implements AdminMessage {}

  /**
   * A strategy as the log has it, with the deployment in force.
   *
   * @param changes the number of its last change, or 0
   * @param position where that change, or else its deployment, stands in the log
   * @param operator who asked for that
   * @param halt who halted it and why, or empty
   * @param pending whether the log lacks the outcome of a change, which {@code deployment} is then
   *     of
   * @param failedAt the position of the last change that failed, or 0
   */
  @Tag(26)
  record Description(
      Deployment deployment,
      long changes,
      long position,
      String operator,
      boolean paused,
      String halt,
      Optional<Deployment.Code> formerCode,
      boolean pending,
      long failedAt)
      implements AdminMessage {}

  /**
   * How old a replica's answer is.
   *
   * @param reachedNs its log time, or 0 if it has seen none since it was deployed
   * @param reportedNs it holds all that the exchange has reported before this time
   * @param clockNs the exchange's clock as its worker knows it
   */
  record Age(long reachedNs, long reportedNs, long clockNs) {
    /** A worker that has never heard the exchange cannot tell, so the lane's time counts too. */
    public long ns(long laneTimeNs) {
      return Math.max(0, Math.max(clockNs, laneTimeNs) - reportedNs);
    }

    public boolean hasReached(long laneTimeNs) {
      return reachedNs >= laneTimeNs;
    }
  }

  /**
   * One replica's books.
   *
   * @param problem its fault or contradiction, or empty
   * @param trace the stack trace of its fault, or empty if this worker has none
   */
  @Tag(27)
  record Books(
      long position,
      Age age,
      String problem,
      String trace,
      int openOrders,
      List<Holding> holdings,
      Denials denials)
      implements AdminMessage {}

  /** Asks a worker for a page of {@link Valuations}, of the strategies numbered from here on. */
  @Tag(28)
  record GetValuations(int from) implements AdminMessage {}

  /**
   * The valuations of replicas that have once caught up.
   *
   * @param ages one for each valuation
   * @param next starts the next page, or is {@link #END}
   */
  @Tag(29)
  record Valuations(List<Valuation> valuations, List<Age> ages, int next) implements AdminMessage {
    public static final int END = -1;
  }

  /**
   * Has a worker fetch and load what a deployment names, ahead of its entry. Until it has all, the
   * answer says to retry.
   *
   * @param rehearse a change to try on the replica too, which is answered with {@link Rehearsed}.
   *     The replica stands still meanwhile, and keeps no trace
   */
  @Tag(30)
  record Prepare(Deployment deployment, Optional<Entry.Change.Action> rehearse, Scrutiny scrutiny)
      implements AdminMessage {
    /** What the code must pass. */
    public enum Scrutiny {
      /** It has run before, and need only load. */
      LOAD,
      /** It is new to its strategy, and must pass today's whole check. */
      ADMIT,
      /** It must also start, and have a use for each parameter. */
      START,
      /** Nothing. Its change will copy the state, so the worker readies a memory if it has room. */
      COPY,
      /** It has run in another cluster, and must start from its saved state. */
      RESTORE
    }
  }

  /** Asks a log node how much its lane holds. */
  @Tag(31)
  record GetRoom() implements AdminMessage {}

  /** The number of a lane's strategies, and the size of their deployments. */
  @Tag(32)
  record Room(int strategies, long bytes) implements AdminMessage {}

  /** {@code heapGrowthBytes} is what the change would add to each of its workers' heaps. */
  @Tag(33)
  record Rehearsed(Replica.Rehearsal outcome, Age age, long heapGrowthBytes)
      implements AdminMessage {}

  /** Asks a worker for a strategy's {@link Weight}. */
  @Tag(43)
  record Weigh(int strategy) implements AdminMessage {}

  @Tag(44)
  record Weight(long heapBytes) implements AdminMessage {}

  /** Asks a worker whether its heap can take so much more of strategies' fields. */
  @Tag(45)
  record CheckHeap(long bytes) implements AdminMessage {}

  /**
   * Has a worker or a log node obey a halt at once. It needs no leader.
   *
   * @param anyName whether to latch it even if the node knows no strategy of that name
   */
  @Tag(34)
  record Latch(Entry.Halt halt, boolean anyName) implements AdminMessage {}

  /**
   * Answers a {@link Latch} once it is durable.
   *
   * @param known whether it knows a strategy that the halt names
   * @param leads whether it leads its lane, and so knows every strategy and every lifting
   * @param cancelAsked whether it has asked the exchange to cancel resting orders
   * @param problem why the halt holds in memory only, or empty
   * @param lanes how many lanes the cluster has by a log node's files, or 0
   */
  @Tag(35)
  record Latched(
      HaltStage stage, boolean known, boolean leads, boolean cancelAsked, String problem, int lanes)
      implements AdminMessage {
    public Latched(
        HaltStage stage, boolean known, boolean leads, boolean cancelAsked, String problem) {
      this(stage, known, leads, cancelAsked, problem, 0);
    }

    public Latched withLanes(int count) {
      return new Latched(stage, known, leads, cancelAsked, problem, count);
    }
  }

  /** Asks a log node when the strategies that a halt would name were {@link Freed}. */
  @Tag(75)
  record GetFreed(String strategy) implements AdminMessage {}

  /**
   * Tells of those that are not halted now.
   *
   * @param position where the earliest of their last liftings stands. It is 0 if one was never
   *     halted, and {@link #NONE} if none is free
   */
  @Tag(76)
  record Freed(long position) implements AdminMessage {
    public static final long NONE = Long.MAX_VALUE;
  }

  /** How far a halt has got, as one node sees it. */
  enum HaltStage {
    /** The node knows no such strategy, and has done nothing. */
    IGNORED,
    LATCHED,
    LOGGED,
    /** The log held it before, and some of what it names has been freed since. */
    LIFTED
  }

  /**
   * Tells a recovering log node or witness that its disk is current.
   *
   * @param moved whether the operator adds that the machine it came from has no copy left
   */
  @Tag(19)
  record Vouch(boolean moved) implements AdminMessage {}

  /**
   * Has a log node's lane check its copies, since another member is about to be stopped.
   *
   * @param withArchivedLog whether that member has archived segments, which take long to read
   */
  @Tag(42)
  record ReadBack(boolean withArchivedLog) implements AdminMessage {}

  /** A worker answers once its data disk has, whether that took a write or refused it. */
  @Tag(39)
  record ProbeDisk() implements AdminMessage {}

  /**
   * The answer to a request.
   *
   * @param refusal why it was not done, or empty if it was
   * @param retry whether the other site, or a later try, may do it
   */
  @Tag(20)
  record Answer(String refusal, boolean retry) implements AdminMessage {
    public static final Answer DONE = new Answer("", false);
  }

  /**
   * A lane's committed state at one log node.
   *
   * @param position the last position reflected here
   * @param timeNs log time
   * @param nextFeedSequence every feed item below this is in the log
   * @param nextReportSequence every report below this is in the log
   * @param ticks how many ticks the log has held since its start
   * @param bytes how many payload bytes the log has held since its start
   * @param halt why the lane is halted, or empty
   * @param haltsOfAll the halts that a newly deployed strategy would come under
   * @param drainedWorkers those that are {@code handedOver}, or kept idle by some {@code
   *     maintenance}
   * @param shortestAgeNs the least time for which the intents of any of its strategies last
   */
  @Tag(21)
  record LaneStatus(
      MemberStatus member,
      boolean hasInputs,
      boolean marketOpen,
      long position,
      long timeNs,
      long nextFeedSequence,
      long nextReportSequence,
      Reported reported,
      long ticks,
      long bytes,
      String halt,
      List<Entry.Halt> haltsOfAll,
      String goneSite,
      List<String> drainedWorkers,
      List<String> handedOver,
      List<Entry.Maintenance> maintenance,
      List<Integer> retiredWorkers,
      Retention retention,
      long shortestAgeNs,
      List<WorkerPath> paths,
      List<StrategyStatus> strategies,
      Map<String, RiskGroup.LossStop> groupStops)
      implements AdminMessage {
    public LaneStatus with(List<StrategyStatus> all) {
      return new LaneStatus(
          member,
          hasInputs,
          marketOpen,
          position,
          timeNs,
          nextFeedSequence,
          nextReportSequence,
          reported,
          ticks,
          bytes,
          halt,
          haltsOfAll,
          goneSite,
          drainedWorkers,
          handedOver,
          maintenance,
          retiredWorkers,
          retention,
          shortestAgeNs,
          paths,
          all,
          groupStops);
    }
  }

  /**
   * One strategy, as the log knows it.
   *
   * @param code the first digits of its jar's hash, or "pending" while a change of jar is
   * @param movingTo the worker that it is moving to, or 0
   * @param emitter the site whose grant stands, or empty
   * @param trading whether nothing keeps that site from sending its orders in time
   * @param standbyReady whether the other site's replica could take over now
   * @param twins how its two replicas compare
   * @param cancelledUnsent how many of its intents the log has cancelled unsent
   * @param stopped "halted", "paused" or "retired" if an operator has stopped it, or empty
   * @param suspended why it may not trade, or empty
   * @param halts all that stand, the oldest first
   * @param peakLoadNs how long its code ran a second at the peak of the last closed day, or 0
   */
  record StrategyStatus(
      int strategy,
      String name,
      String code,
      Site home,
      int worker,
      int movingTo,
      long stateBytes,
      String emitter,
      long epoch,
      boolean trading,
      boolean standbyReady,
      Emission emission,
      Twins twins,
      Mishaps mishaps,
      long cancelledUnsent,
      String stopped,
      boolean reduceOnly,
      String suspended,
      List<Entry.Halt> halts,
      boolean paused,
      long peakLoadNs,
      long fills,
      boolean groupStopped) {
    /** Returns who halted it and why, or nothing. */
    public String halt() {
      return Entry.Halt.describe(halts);
    }

    /** Returns this status with what another log node hears of the same emitter and its twin. */
    public StrategyStatus asHeardBy(StrategyStatus other) {
      if (other.epoch != epoch || !other.emitter.equals(emitter)) {
        return this;
      }
      return new StrategyStatus(
          strategy,
          name,
          code,
          home,
          worker,
          movingTo,
          stateBytes,
          emitter,
          epoch,
          other.trading,
          other.standbyReady,
          other.emission,
          twins,
          mishaps,
          cancelledUnsent,
          stopped,
          reduceOnly,
          suspended,
          halts,
          paused,
          peakLoadNs,
          fills,
          groupStopped);
    }
  }

  /**
   * How a strategy's two replicas compare.
   *
   * @param standbyLagNs how far the standby is behind log time, or -1 if there is no standby
   * @param agreedPosition the last checkpoint at which their hashes were equal, or 0
   */
  record Twins(long standbyLagNs, Hashes hashes, long agreedPosition) {}

  /** What the latest checkpoints say. {@code UNCHECKED} means that a replica is absent or late. */
  enum Hashes {
    AGREE,
    DIFFER,
    UNCHECKED
  }

  /**
   * One lane at one worker. Counters start with the process.
   *
   * @param lagNs how far its replicas are behind the exchange's clock, but for those behind alone,
   *     unless all are
   * @param longestStepNs the longest that replaying a few entries has taken in the last one to two
   *     seconds, by the clock: with the saving of memory for a snapshot, page faults and
   *     collections
   * @param loading how many of its strategies have no caught-up replica yet
   * @param memoryBytes all the memory of its machine or container
   * @param dataBytes the data sets that this lane holds
   * @param clockNs the exchange's clock as it knows it
   */
  @Tag(22)
  record WorkerStatus(
      long position,
      long lagNs,
      long longestStepNs,
      long deliveries,
      int loading,
      long memoryBytes,
      long dataBytes,
      Snapshots.Counts snapshots,
      List<ReplicaStatus> replicas,
      long clockNs)
      implements AdminMessage {
    public WorkerStatus with(int allLoading, List<ReplicaStatus> all) {
      return new WorkerStatus(
          position,
          lagNs,
          longestStepNs,
          deliveries,
          allLoading,
          memoryBytes,
          dataBytes,
          snapshots,
          all,
          clockNs);
    }
  }

  /**
   * One replica.
   *
   * @param hash its state's, or 0 if positions were not asked for
   * @param overloaded whether it needs more than a core, and so falls behind
   * @param loadNs how long its code has lately run for each second of log time
   * @param problem its fault or contradiction, or empty
   * @param latch who gave a halt that holds here but is not in the log yet, and why, or empty
   */
  record ReplicaStatus(
      int strategy,
      long position,
      long hash,
      long stateBytes,
      int outbox,
      int openOrders,
      boolean emitting,
      boolean overloaded,
      long loadNs,
      String problem,
      Map<Integer, Long> positions,
      Denials denials,
      String latch,
      TickRation.Summary ration) {}

  /** Each lane at the witness. */
  @Tag(23)
  record WitnessStatus(List<MemberStatus> lanes) implements AdminMessage {}

  /** Asks a log node for its lane's cluster version. */
  @Tag(95)
  record GetVersion() implements AdminMessage {}

  @Tag(96)
  record Version(int version) implements AdminMessage {}

  /** Asks a log node for a strategy's {@link Passage}. */
  @Tag(99)
  record GetPassage(int strategy) implements AdminMessage {}

  /** What a change of lanes goes by. {@code saved} says that each site has a trusted snapshot. */
  @Tag(100)
  record Passage(
      Description description,
      int worker,
      Crossing crossing,
      LaneChange.Baggage baggage,
      boolean saved)
      implements AdminMessage {}

  /** Asks a worker for a {@link LuggagePiece} of the replica that was frozen at a position. */
  @Tag(101)
  record GetCarriedState(int strategy, long frozenAt, int piece) implements AdminMessage {
    /** Small enough to copy and encrypt without holding up the worker's other strategies. */
    public static final int PIECE_BYTES = 128 << 10;

    public GetCarriedState {
      if (piece < 0) {
        throw new BadInputException("pieces count from 0");
      }
    }

    public long offset() {
      return (long) piece * PIECE_BYTES;
    }
  }

  /** See {@link dev.twinlane.engine.CarriedState}. {@code bytes} counts all pieces. */
  @Tag(102)
  record LuggagePiece(byte[] content, long bytes, long day, String obstacle)
      implements AdminMessage {}

  /** Asks a log node for its lane's {@link StandingOrders}. */
  @Tag(97)
  record GetStandingOrders() implements AdminMessage {}

  /**
   * What a strategy would come under if it were deployed in a lane now.
   *
   * @param lanes how many lanes the cluster has by the node's files
   * @param used whether the lane has ever had a strategy
   * @param timeNs log time
   * @param policy the number of the groups' policy
   * @param commands encoded entries that would bring about the rest in another lane
   */
  @Tag(98)
  record StandingOrders(
      int lanes,
      boolean used,
      long timeNs,
      long policy,
      List<Entry.Halt> halts,
      List<byte[]> commands)
      implements AdminMessage {}

  /** Asks a leader to log signals. */
  @Tag(105)
  record Publish(SignalBatch batch) implements AdminMessage {}

  /** The batch is committed, and its last signal has the number {@code through}. */
  @Tag(106)
  record Signalled(long through) implements AdminMessage {}

  /** Asks a log node for each strategy's last batch of signals. */
  @Tag(107)
  record GetSignals() implements AdminMessage {}

  @Tag(108)
  record Signals(List<SignalEntry.Published> latest) implements AdminMessage {}

  /** Asks a worker which of a batch's signals their strategy has {@link Missed}. */
  @Tag(109)
  record GetMissed(int strategy, long first, long last) implements AdminMessage {
    public GetMissed {
      if (first < 1 || last < first || last - first >= SignalEntry.MAX_BATCH_SIGNALS) {
        throw new BadInputException("no batch has the signals " + first + " to " + last);
      }
    }
  }

  /** Its replica has passed them all. {@code numbers} is absent if it no longer remembers. */
  @Tag(110)
  record Missed(Optional<List<Long>> numbers) implements AdminMessage {}

  /** Asks a worker what has become of the manual request with a key. */
  @Tag(111)
  record GetManual(int strategy, long key) implements AdminMessage {}

  @Tag(112)
  record Manual(ManualResult result) implements AdminMessage {}
}
