package dev.twinlane.node.lane.limits;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Tag;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.LimitEntry;
import java.util.List;
import java.util.Optional;

/** What the {@link Allotter} and operators say to a lane's log nodes, and hear from them. */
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
      List<GroupStake> stakes)
      implements LimitMessage {}
}
