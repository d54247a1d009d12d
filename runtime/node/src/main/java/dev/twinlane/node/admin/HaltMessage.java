package dev.twinlane.node.admin;

import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import dev.twinlane.wire.Entry;

/** How a halt reaches each node directly, so that it does not have to wait for the log. */
public sealed interface HaltMessage extends AdminMessage {
  /**
   * Has a worker or a log node obey a halt at once. It needs no leader.
   *
   * @param anyName whether to latch it even if the node knows no strategy of that name
   */
  @Tag(34)
  record Latch(Entry.Halt halt, boolean anyName) implements HaltMessage {}

  /**
   * Answers a {@link Latch} once it is durable.
   *
   * @param known whether it knows a strategy that the halt names
   * @param leads whether it leads its lane, and so knows every strategy and every lifting
   * @param cancelAsked whether it has asked the exchange to cancel resting orders
   * @param problem why the halt holds in memory only, or empty
   * @param lanes how many lanes the cluster has by a log node's files, or 0
   * @param leaving whether the strategy is on its way to another lane, which may have it already
   */
  @Tag(35)
  record Latched(
      HaltStage stage,
      boolean known,
      boolean leads,
      boolean cancelAsked,
      String problem,
      int lanes,
      @Since(6) boolean leaving)
      implements HaltMessage {
    public Latched(
        HaltStage stage, boolean known, boolean leads, boolean cancelAsked, String problem) {
      this(stage, known, leads, cancelAsked, problem, 0, false);
    }

    public Latched withLanes(int count) {
      return new Latched(stage, known, leads, cancelAsked, problem, count, leaving);
    }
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

  /** Asks a log node when the strategies that a halt would name were {@link Freed}. */
  @Tag(75)
  record GetFreed(String strategy) implements HaltMessage {}

  /**
   * Tells of those that are not halted now.
   *
   * @param position where the earliest of their last liftings stands. It is 0 if one was never
   *     halted, and {@link #NONE} if none is free
   */
  @Tag(76)
  record Freed(long position) implements HaltMessage {
    public static final long NONE = Long.MAX_VALUE;
  }
}
