package dev.twinlane.node.lane.limits;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.LimitEntry;
import java.util.List;
import java.util.Optional;

/** What other lanes and operators say to a lane's log nodes, and hear from them. */
public sealed interface LimitMessage {
  String SERVICE = "limits";
  Codec<LimitMessage> CODEC = Codec.of(LimitMessage.class);

  /**
   * Asks the lane's leader to log a round. It has no answer, and is safe to repeat.
   *
   * @param policy the policy, if the lane may lack it
   * @param sharesUnder the number of the policy under which alone the shares count
   */
  @Tag(1)
  record Allot(
      LimitEntry.Round round,
      Optional<LimitEntry.Policy> policy,
      long sharesUnder,
      List<LimitEntry.Share> shares)
      implements LimitMessage {}

  /**
   * Asks for what has changed after a position. A node answers only if it has applied the round.
   */
  @Tag(2)
  record Look(long after, LimitEntry.Round round) implements LimitMessage {
    public static final Look AT_ALL = new Look(0, LimitEntry.Round.FIRST);
  }

  /**
   * The lane's committed state.
   *
   * @param policy only in the answer to a look from the start
   * @param strategies how many the lane has, with a stake or not
   * @param losses only if the lane is of a version that judges them itself
   */
  @Tag(3)
  record View(
      long position,
      boolean leads,
      LimitEntry.Round round,
      long policyNumber,
      long policyAt,
      Optional<LimitEntry.Policy> policy,
      boolean preventsSelfTrade,
      int strategies,
      List<GroupStake> stakes,
      @Since(6) Optional<LimitEntry.Losses> losses)
      implements LimitMessage {}

  /**
   * The day's profit of each of a lane's strategies at one time, which its leader tells all lanes.
   *
   * @param timeNs the feed's time, or 0 from a node that does not lead and gives no profits
   * @param names empty for a strategy that has no books any more
   * @param profits in units of price
   */
  @Tag(4)
  record Tally(
      int lane,
      long timeNs,
      int day,
      List<Integer> strategies,
      List<String> names,
      List<Long> profits,
      long policy,
      LimitEntry.Losses losses)
      implements LimitMessage {
    /** In place of the profit of a strategy that may hold anything. */
    static final long UNKNOWN = Long.MIN_VALUE;

    /** Likewise for one whose books have yet to be loaded, or are gone. */
    static final long NO_BOOKS = UNKNOWN + 1;

    static final long LEAST = NO_BOOKS + 1;

    boolean hasFigures() {
      return timeNs != 0;
    }
  }
}
