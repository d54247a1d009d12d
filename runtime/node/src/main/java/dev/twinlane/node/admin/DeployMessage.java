package dev.twinlane.node.admin;

import dev.twinlane.engine.Replica;
import dev.twinlane.io.Tag;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.Optional;

/** What an operator asks of the nodes before it deploys or changes a strategy. */
public sealed interface DeployMessage extends AdminMessage {
  /**
   * Answered by a log node's {@link Description} of a strategy, or a worker's {@link
   * BooksMessage.Books}.
   */
  @Tag(25)
  record Describe(int strategy) implements DeployMessage {}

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
      implements DeployMessage {}

  /** Stores a jar durably at a log node's lane. Both sites need it before it is deployed. */
  @Tag(17)
  record PutJar(byte[] jar) implements DeployMessage {}

  /** Answered by the {@link Claims} that there are on these names. */
  @Tag(40)
  record GetClaims(List<String> names) implements DeployMessage {}

  @Tag(41)
  record Claims(List<Entry.Claim> claims) implements DeployMessage {}

  /**
   * Asks the leader of one lane for the turn to change the fleet, or renews or {@code ends} that.
   * Answered by a {@link Turn}.
   */
  @Tag(120)
  record TakeTurn(long id, boolean ends) implements DeployMessage {
    public static final int SINCE = 4;
    public static final int LANE = 0;
    public static final long LASTS_NS = 3_000_000_000L;
  }

  @Tag(121)
  record Turn(boolean yours) implements DeployMessage {}

  /** Asks a log node how much its lane holds. */
  @Tag(31)
  record GetRoom() implements DeployMessage {}

  /** The number of a lane's strategies, and the size of their deployments. */
  @Tag(32)
  record Room(int strategies, long bytes) implements DeployMessage {}

  /**
   * Has a worker fetch and load what a deployment names, ahead of its entry. Until it has all, the
   * answer says to retry.
   *
   * @param rehearse a change to try on the replica too, which is answered with {@link Rehearsed}.
   *     The replica stands still meanwhile, and keeps no trace
   */
  @Tag(30)
  record Prepare(Deployment deployment, Optional<Entry.Change.Action> rehearse, Scrutiny scrutiny)
      implements DeployMessage {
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

  /** {@code heapGrowthBytes} is what the change would add to each of its workers' heaps. */
  @Tag(33)
  record Rehearsed(Replica.Rehearsal outcome, Age age, long heapGrowthBytes)
      implements DeployMessage {}

  /** Asks a worker for a strategy's {@link Weight}. */
  @Tag(43)
  record Weigh(int strategy) implements DeployMessage {}

  @Tag(44)
  record Weight(long heapBytes) implements DeployMessage {}

  /** Asks a worker whether its heap can take so much more of strategies' fields. */
  @Tag(45)
  record CheckHeap(long bytes) implements DeployMessage {}
}
