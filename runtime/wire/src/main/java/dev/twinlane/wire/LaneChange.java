package dev.twinlane.wire;

import static dev.twinlane.wire.Handling.Origin.OPERATOR;
import static dev.twinlane.wire.Handling.Replicas.NONE;
import static dev.twinlane.wire.Handling.Replicas.ONE;

import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import java.util.List;
import java.util.Optional;

/**
 * The steps by which a strategy goes to another lane, in their order. Order IDs and epochs are
 * positions of one log, so it goes on there as a <em>successor</em>: a deployment with the same
 * name, a new number and a new series, which starts from its state and books.
 */
public sealed interface LaneChange extends Entry {

  /** The cluster version from which halts and reports follow a strategy to its new lane. */
  int FOLLOWED_SINCE = 4;

  /** Stands in a refusal that holds only until a move has ended. */
  String ON_ITS_WAY = "is on its way to lane";

  /** Returns who asked for it, or empty for what log nodes do by themselves. */
  default String operator() {
    return "";
  }

  /** Returns the name for a strategy that has left, which no deployment can have. */
  static String alias(Deployment deployment) {
    return deployment.name() + "~" + deployment.strategy();
  }

  /** Returns the strategy's own name, given that or an {@link #alias}. */
  static String nameIn(String listed) {
    return listed.contains("~") ? listed.replaceFirst("~[0-9]{1,6}$", "") : listed;
  }

  /** Its code gets no more events, so its state can be copied. Naming its own lane ends that. */
  @Tag(95)
  @Handling(from = OPERATOR, replicas = ONE, laneState = true, audited = true)
  record Leave(int strategy, int lane, String operator) implements LaneChange, Addressed {}

  /** It will never run here again. {@code leaveAt} is the position of the {@link Leave}. */
  @Tag(96)
  @Handling(from = OPERATOR, replicas = ONE, laneState = true, audited = true)
  record Left(int strategy, long leaveAt, int successor, String operator)
      implements LaneChange, Addressed {}

  /** In the new lane. The leader logs the deployment and its restraints in one batch with this. */
  @Tag(97)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record Arrive(Deployment successor, int predecessor, Baggage baggage, String operator)
      implements LaneChange {}

  /** Its successor runs. The leader logs its retirement behind this, which empties its books. */
  @Tag(98)
  @Handling(from = OPERATOR, replicas = NONE, laneState = false, audited = true)
  record Vacate(int strategy, String operator) implements LaneChange, Addressed {}

  /**
   * In the new lane, a trade that the venue has reported to the old one since {@link Left}. It
   * counts only if it is the next.
   *
   * @param number counts the predecessor's late reports from 1
   */
  @Tag(89)
  @Handling(from = Handling.Origin.LOG_NODE, replicas = ONE, laneState = true, audited = true)
  record LateReport(int strategy, long number, byte[] report) implements LaneChange, Addressed {}

  /** In the new lane, before {@link Arrive}: sources of signals for which that has no room. */
  @Tag(92)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record CarriedSources(int successor, List<SignalEntry.Published> signals, String operator)
      implements LaneChange {}

  /** In the old lane: the new one has committed so many late reports. */
  @Tag(90)
  @Handling(from = Handling.Origin.LOG_NODE, replicas = NONE, laneState = true, audited = false)
  record PassedOn(int strategy, long count) implements LaneChange {}

  /**
   * What a lane keeps of a strategy, beside what its replicas do.
   *
   * @param formerCode what a rollback returns to
   * @param signals the last batch of each source, the oldest first
   * @param haltsLifted the IDs of the halts of all that stand, if any was lifted for this strategy.
   *     Of these, only those in {@code halts} bind it
   * @param reduceAllUndone likewise for reduce-only
   * @param reduceAllId the ID of that order
   */
  record Baggage(
      List<Entry.Halt> halts,
      boolean paused,
      boolean reduceOnly,
      Optional<Deployment.Code> formerCode,
      List<SignalEntry.Published> signals,
      List<Long> haltsLifted,
      boolean reduceAllUndone,
      List<ManualEntry.Key> manualKeys,
      @Since(6) long reduceAllId) {
    public static final int MOST_SOURCES = 500;

    public boolean isExemptFrom(Entry.ReduceOnly ofAll) {
      return reduceAllUndone && reduceAllId == ofAll.id();
    }
  }
}
