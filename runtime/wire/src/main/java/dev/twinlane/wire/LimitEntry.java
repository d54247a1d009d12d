package dev.twinlane.wire;

import static dev.twinlane.wire.Handling.Origin.LEADER;
import static dev.twinlane.wire.Handling.Origin.OPERATOR;
import static dev.twinlane.wire.Handling.Origin.WORKER;
import static dev.twinlane.wire.Handling.Replicas.NONE;
import static dev.twinlane.wire.Handling.Replicas.ONE;

import dev.twinlane.io.Amounts;
import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import java.util.List;
import java.util.Map;

/**
 * Limits over groups of strategies, and each strategy's share of them. None of these reloads a
 * strategy or can fail. Amounts are by {@link Measures measure}.
 */
public sealed interface LimitEntry extends Entry {
  /** The cluster version from which they may be logged. */
  int SINCE = 3;

  /** The cluster version from which log nodes value positions, and every lane judges losses. */
  int TALLIES_SINCE = 4;

  /**
   * All of the firm's groups. It is decided in one lane, and copied to the others.
   *
   * @param number one more than that of the policy that it replaces
   * @param operator empty if it only stops a group for its loss
   */
  @Tag(55)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record Policy(long number, List<RiskGroup> groups, String operator) implements LimitEntry {
    public static final int LANE = 0;
    public static final Policy EMPTY = new Policy(0, List.of(), "");
  }

  /**
   * What a policy means for one strategy. Its share of a measure that is new to it is zero.
   *
   * @param selfTradeGroup the mark of its new orders
   * @param limited whether any of its groups has a limit, so that its {@link Usage} is needed
   * @param stopped whether it may only close positions
   * @param restricted those of its symbols in which it may only close them
   * @param measures those in which it must keep to a {@link Share}
   * @param startsFlat whether it has only just been deployed, and with no position
   * @param held whether it may only close positions for now, while its open orders stay
   */
  @Tag(56)
  @Handling(from = LEADER, replicas = ONE, laneState = true, audited = true)
  record Binding(
      int strategy,
      long policy,
      int selfTradeGroup,
      boolean limited,
      boolean stopped,
      List<Integer> restricted,
      List<Integer> measures,
      boolean startsFlat,
      @Since(6) boolean held)
      implements LimitEntry, Addressed {
    /** The mark that all of a firm's orders share, unless they are exempt. */
    public static final int FIRM = 1;

    public Binding(
        int strategy,
        long policy,
        int selfTradeGroup,
        boolean limited,
        boolean stopped,
        List<Integer> restricted,
        List<Integer> measures,
        boolean startsFlat) {
      this(
          strategy,
          policy,
          selfTradeGroup,
          limited,
          stopped,
          restricted,
          measures,
          startsFlat,
          false);
    }
  }

  /** How far a strategy's orders may take some measures. Those that do not bind it are ignored. */
  @Tag(57)
  @Handling(from = LEADER, replicas = ONE, laneState = true, audited = false)
  record Share(int strategy, Map<Integer, Long> amounts) implements LimitEntry, Addressed {}

  /**
   * What a strategy used at a position. It releases what was taken from its share before that.
   *
   * @param used leaves out what is not above zero
   * @param wanted the shares that its last denied orders would have needed
   * @param dayPnl the profit of trading day {@code day}, in units of price
   * @param positions what it held. A lane's state does not keep them
   */
  @Tag(58)
  @Handling(from = WORKER, replicas = NONE, laneState = true, audited = false)
  record Usage(
      int strategy,
      long position,
      Map<Integer, Long> used,
      Map<Integer, Long> wanted,
      int day,
      long dayPnl,
      @Since(6) List<Position> positions)
      implements LimitEntry {
    public Usage {
      used = Amounts.of(used);
      wanted = Amounts.of(wanted);
    }

    public Usage(
        int strategy,
        long position,
        Map<Integer, Long> used,
        Map<Integer, Long> wanted,
        int day,
        long dayPnl) {
      this(strategy, position, used, wanted, day, dayPnl, List.of());
    }

    /** Returns it with another profit, and without its positions. */
    public Usage withProfit(int otherDay, long otherPnl) {
      return new Usage(strategy, position, used, wanted, otherDay, otherPnl);
    }

    public static Usage none(int strategy) {
      return new Usage(strategy, 0, Map.of(), Map.of(), 0, 0);
    }

    public boolean hasFiguresOf(Usage other) {
      return equals(
          new Usage(
              strategy, position, other.used, other.wanted, other.day, other.dayPnl, positions));
    }
  }

  /**
   * The shares held in one symbol.
   *
   * @param mark the stored price at which they count in the day's profit, or 0
   * @param stepWorth see {@link Pricing#stepWorth}
   */
  record Position(int symbolId, long shares, long mark, double stepWorth) {}

  /**
   * What a lane has found of its groups' losses, beyond what the policy says.
   *
   * @param reached the groups that are to be stopped, each with how it stood before
   * @param unjudged the groups whose loss cannot be told, each with the cause
   * @param lanesInUse the lanes that are known to have strategies
   */
  @Tag(83)
  @Handling(from = LEADER, replicas = NONE, laneState = true, audited = false)
  record Losses(
      Map<String, RiskGroup.LossStop> reached,
      Map<String, String> unjudged,
      List<Integer> lanesInUse)
      implements LimitEntry {
    public static final Losses NONE = new Losses(Map.of(), Map.of(), List.of());

    /** Returns whether a group has reached its limit, and its policy has yet to say so. */
    public boolean stops(RiskGroup group) {
      return group.watchesLoss() && group.lossStop().equals(reached.get(group.name()));
    }

    /** Returns whether a group may open nothing until its loss can be judged again. */
    public boolean holds(RiskGroup group) {
      return group.watchesLoss() && unjudged.containsKey(group.name());
    }
  }

  /**
   * The latest prices, as they are stored, of symbols that a strategy holds and gets no ticks of.
   *
   * @param prices by feed number
   */
  @Tag(82)
  @Handling(from = LEADER, replicas = ONE, laneState = false, audited = false)
  record Marks(int strategy, int day, long timeNs, Map<Integer, Long> prices)
      implements LimitEntry, Addressed {}

  /**
   * Ends what one round of allotting has logged in a lane. No earlier round counts there after it.
   *
   * @param term that of the leader of {@link Policy#LANE}, who allots
   */
  @Tag(59)
  @Handling(from = LEADER, replicas = NONE, laneState = true, audited = false)
  record Round(long term, long number) implements LimitEntry {
    public static final Round FIRST = new Round(0, 0);

    public boolean isAfter(Round other) {
      return term != other.term ? term > other.term : number > other.number;
    }
  }
}
