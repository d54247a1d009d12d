package dev.twinlane.node.admin;

import dev.twinlane.engine.TickRation;
import dev.twinlane.engine.orders.Denials;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Since;
import dev.twinlane.io.Site;
import dev.twinlane.io.Tag;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.state.snapshot.Snapshots;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RiskGroup;
import java.util.List;
import java.util.Map;

/** How an operator asks a node for its status, and what each kind of node answers. */
public sealed interface StatusMessage extends AdminMessage {
  /**
   * Answered by a {@link LaneStatus}, {@link WorkerStatus} or {@link WitnessStatus}.
   *
   * @param withPositions whether a worker lists positions and hashes, which holds up its replay for
   *     a moment
   * @param from 0, or the {@code next} of a {@link Part}
   * @param most how many strategies to list. If there are more, the answer is a {@link Part}
   */
  @Tag(16)
  record GetStatus(boolean withPositions, int from, int most) implements StatusMessage {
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
  record Part(byte[] status, int next) implements StatusMessage {}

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
      Map<String, RiskGroup.LossStop> groupStops,
      @Since(6) LimitEntry.Losses losses)
      implements StatusMessage {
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
          groupStops,
          losses);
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
      implements StatusMessage {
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
   * @param missedReports how many it has yet to hear, before any tick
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
      TickRation.Summary ration,
      @Since(6) int missedReports) {}

  /** Each lane at the witness. */
  @Tag(23)
  record WitnessStatus(List<MemberStatus> lanes) implements StatusMessage {}
}
