package dev.twinlane.node.lane.state;

import dev.twinlane.io.Formerly;
import dev.twinlane.io.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Whether a strategy's two replicas agree, judged from the hashes in the log.
 *
 * @param agreed the last checkpoint with equal hashes
 * @param agreedHash the hash at that checkpoint
 * @param rebuild the position of the last order to rebuild both replicas, or 0
 * @param suspension why the strategy may not trade
 * @param differedAt the last checkpoint whose hashes stopped its trading, or 0
 * @param waiting hashes that the other site has not matched yet, oldest first
 * @param alone the site whose hash alone made {@code agreed}, if the other had none to compare
 */
@Formerly(as = FormerSummaries.WordedAgreement.class, before = 4)
public record Agreement(
    long agreed,
    long agreedHash,
    long rebuild,
    Suspension suspension,
    long differedAt,
    List<Published> waiting,
    Optional<Site> alone) {
  public static final Agreement NONE =
      new Agreement(0, 0, 0, Suspension.NONE, 0, List.of(), Optional.empty());

  private static final int MAX_WAITING = 8;

  /**
   * Under earlier versions, a strategy that was suspended as not deterministic traded again as soon
   * as its replicas agreed.
   */
  private static final int DOUBT_LASTS_SINCE = 3;

  /** One replica's hash at one checkpoint. */
  public record Published(Site site, long checkpoint, long hash) {}

  boolean sameVerdict(Agreement other) {
    return agreed == other.agreed && rebuild == other.rebuild && suspension == other.suspension;
  }

  /** Returns why the strategy may not trade, in words, or empty. */
  public String suspended() {
    return suspension.describe(differedAt);
  }

  /** Returns whether the strategy is suspended because its replicas' hashes differed. */
  public boolean differs() {
    return suspension == Suspension.DIFFERED
        || suspension == Suspension.NOT_DETERMINISTIC
        || suspension == Suspension.RECHECKING;
  }

  /** Returns whether a rebuild has failed to make the replicas agree, or none is possible. */
  boolean hopeless() {
    return differedWhenRebuilt() || isAbandoned();
  }

  public boolean differedWhenRebuilt() {
    return suspension == Suspension.NOT_DETERMINISTIC;
  }

  /** Returns whether the strategy has seemed not deterministic, and awaits an operator. */
  public boolean isDoubted() {
    return switch (suspension) {
      case NOT_DETERMINISTIC, RECHECKING, AGREED_AGAIN, LEFT_ALONE -> true;
      case NONE, ASKED, DIFFERED, ABANDONED, ADOPTING -> false;
    };
  }

  /** Returns whether nothing speaks against the replicas, though trading may await an operator. */
  public boolean settled() {
    return suspension == Suspension.NONE
        || suspension == Suspension.AGREED_AGAIN
        || suspension == Suspension.LEFT_ALONE;
  }

  /** Rebuilds again, if the rebuild at {@code failed} is the last, and they still differ. */
  public Agreement rechecking(long position, long failed) {
    return differedWhenRebuilt() && rebuild == failed
        ? rebuilding(position, Suspension.RECHECKING)
        : this;
  }

  /** Leaves the replicas as they are, since one of them is what the operator wants. */
  Agreement adopting() {
    return rebuilding(rebuild, Suspension.ADOPTING);
  }

  public boolean isAbandoned() {
    return suspension == Suspension.ABANDONED;
  }

  Agreement abandoned() {
    return rebuilding(rebuild, Suspension.ABANDONED);
  }

  /** Returns whether the hashes were equal at one of the last three checkpoints. */
  public boolean recent() {
    return agreed > rebuild && waiting.size() < 3;
  }

  /** Suspends the strategy until both replicas are rebuilt from agreed state and agree again. */
  public Agreement rebuilding(long position, Suspension reason) {
    return new Agreement(agreed, agreedHash, position, reason, differedAt, List.of(), alone);
  }

  /**
   * Takes in a hash that was logged at {@code position}.
   *
   * @param noTwin whether there is no twin to wait for, as when the other site is declared gone
   * @param version the cluster's version at that position
   */
  public Agreement with(long position, Published published, boolean noTwin, int version) {
    long checkpoint = published.checkpoint();
    if (checkpoint <= agreed) {
      return this;
    }
    Published twin = null;
    List<Published> rest = new ArrayList<>();
    for (Published other : waiting) {
      if (other.site() != published.site() && other.checkpoint() == checkpoint) {
        twin = other;
      } else if (other.site() == published.site()
          ? other.checkpoint() < checkpoint
          : other.checkpoint() > checkpoint) {
        rest.add(other);
      }
    }
    if (twin == null && !noTwin) {
      rest.add(published);
      if (rest.size() > MAX_WAITING) {
        // The oldest stay, so a twin that lags by any amount still reaches one to compare with.
        rest.remove(MAX_WAITING / 2);
      }
      return new Agreement(agreed, agreedHash, rebuild, suspension, differedAt, rest, alone);
    }
    rest.removeIf(other -> other.checkpoint() <= checkpoint);
    if (twin == null || twin.hash() == published.hash()) {
      return new Agreement(
          checkpoint,
          published.hash(),
          rebuild,
          checkpoint > rebuild ? suspensionOnceAgreed(twin == null, version) : suspension,
          differedAt,
          rest,
          twin == null ? Optional.of(published.site()) : Optional.empty());
    }
    return suspension == Suspension.NONE
        ? new Agreement(
            agreed, agreedHash, position, Suspension.DIFFERED, checkpoint, List.of(), alone)
        : new Agreement(
            agreed, agreedHash, rebuild, Suspension.NOT_DETERMINISTIC, differedAt, rest, alone);
  }

  /**
   * Returns the suspension that remains once the hashes agree. A strategy that has seemed not
   * deterministic stays suspended until an operator rebuilds it.
   */
  private Suspension suspensionOnceAgreed(boolean alone, int version) {
    Suspension doubted = alone ? Suspension.LEFT_ALONE : Suspension.AGREED_AGAIN;
    return switch (suspension) {
      case NONE, ASKED, DIFFERED, ABANDONED -> Suspension.NONE;
      case ADOPTING -> Suspension.ADOPTING;
      case NOT_DETERMINISTIC -> version < DOUBT_LASTS_SINCE ? Suspension.NONE : doubted;
      case RECHECKING, AGREED_AGAIN, LEFT_ALONE ->
          version < DOUBT_LASTS_SINCE ? Suspension.AGREED_AGAIN : doubted;
    };
  }
}
