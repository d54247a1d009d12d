package dev.twinlane.node.lane.limits;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.LimitEntry;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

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
   *
   * @param from 0, or the {@link Page#next} of the page before
   */
  @Tag(2)
  record Look(long after, LimitEntry.Round round, @Since(8) int from) implements LimitMessage {
    public static final Look AT_ALL = new Look(0, LimitEntry.Round.FIRST, 0);
  }

  /**
   * The lane's committed state, with one page of the stakes that were asked for.
   *
   * @param policy only in the answer to a look from the start
   * @param strategies how many the lane has, with a stake or not
   * @param losses only if the lane is of a version that judges them itself
   * @param sameShares the strategies whose stakes leave out their shares, since those have not
   *     changed after the look's position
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
      @Since(6) Optional<LimitEntry.Losses> losses,
      @Since(8) Page page,
      @Since(9) List<Integer> sameShares)
      implements LimitMessage {
    /** The cluster version from which a view may leave shares out. */
    static final int SAME_SHARES_SINCE = 6;

    /**
     * Returns it with the stakes of the next page too. All are as new as its position, or newer.
     */
    public View plus(View later) {
      return new View(
          position,
          leads,
          round,
          policyNumber,
          policyAt,
          policy,
          preventsSelfTrade,
          strategies,
          Stream.concat(stakes.stream(), later.stakes.stream()).toList(),
          losses,
          new Page(page.from, later.page.next),
          Stream.concat(sameShares.stream(), later.sameShares.stream()).toList());
    }
  }

  /**
   * The strategies whose stakes a view has, by their numbers. A stake can take 100 KB, so a large
   * lane's would neither fit one frame nor be encoded without holding its ticks up.
   *
   * @param next where the next page begins, or 0 if this is the last
   */
  record Page(int from, int next) {
    /** The first cluster version in which a view can end before the last strategy. */
    static final int SINCE = 5;

    /** About half a megabyte. */
    static final int MOST_AMOUNTS = 40_000;

    /** Returns the page that begins at a strategy. */
    static Page of(List<GroupStake> stakes, int from) {
      long amounts = 0;
      for (GroupStake stake :
          stakes.stream()
              .filter(stake -> stake.strategy() >= from)
              .sorted(Comparator.comparingInt(GroupStake::strategy))
              .toList()) {
        if (amounts > MOST_AMOUNTS) {
          return new Page(from, stake.strategy());
        }
        amounts += stake.amountCount();
      }
      return new Page(from, 0);
    }

    boolean has(GroupStake stake) {
      return stake.strategy() >= from && (isLast() || stake.strategy() < next);
    }

    public boolean isLast() {
      return next == 0;
    }
  }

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
