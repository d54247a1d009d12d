package dev.twinlane.wire;

import static dev.twinlane.wire.Handling.Origin.LEADER;
import static dev.twinlane.wire.Handling.Origin.OPERATOR;
import static dev.twinlane.wire.Handling.Origin.WORKER;
import static dev.twinlane.wire.Handling.Replicas.NONE;
import static dev.twinlane.wire.Handling.Replicas.ONE;

import dev.twinlane.io.Site;
import dev.twinlane.io.Tag;
import java.util.Optional;

/** What becomes of a strategy's code and state, beyond an operator's {@link Entry.Change}. */
public sealed interface ChangeEntry extends Entry {
  /**
   * How the last change up to {@code through} went in a replica. Only replicas run a change, so
   * their workers propose this until it is logged. Until then the change is pending.
   *
   * @param failures how many changes had failed since the one in force, or 0 if the last took
   *     effect
   * @param faultedUnder the deployment in force, if the strategy is faulted, as after any failure
   */
  @Tag(64)
  @Handling(from = WORKER, replicas = NONE, laneState = true, audited = true)
  record Outcome(int strategy, long through, int failures, Optional<Deployment> faultedUnder)
      implements ChangeEntry {}

  /**
   * An operator makes the state of one replica of a suspended strategy that of both. Its hashes
   * alone count until it holds a trusted snapshot from here on. Both are then rebuilt from that,
   * and no replica starts earlier while such a snapshot is left.
   */
  @Tag(65)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record Adopt(int strategy, Site site, String operator) implements ChangeEntry {}

  /**
   * A strategy is suspended as not deterministic, until an {@link Entry.Rebuild} or an {@link
   * Adopt}. The lane knows that from the hashes, but the audit trail and so a backup lack those.
   */
  @Tag(66)
  @Handling(from = LEADER, replicas = NONE, laneState = false, audited = true)
  record Doubt(int strategy) implements ChangeEntry {}

  /**
   * The emitter of a strategy that was retired while suspended has nothing open and nothing left to
   * send. So what a differing twin still has in its outbox was never sent, and is cancelled. It is
   * void once {@code epoch} has ended.
   */
  @Tag(124)
  @Handling(from = WORKER, replicas = ONE, laneState = false, audited = false)
  record WoundUp(int strategy, long epoch) implements ChangeEntry, Addressed {}

  /**
   * The venue's table has taken a change of a symbol. From here on no strategy can take that symbol
   * up on older terms, so all that lack the change are in the log before this.
   */
  @Tag(91)
  @Handling(from = OPERATOR, replicas = NONE, laneState = true, audited = true)
  record Relisted(SymbolTable changes) implements ChangeEntry {
    /** The cluster version that brought it. */
    public static final int SINCE = 4;
  }
}
