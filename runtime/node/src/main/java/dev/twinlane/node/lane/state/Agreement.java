package dev.twinlane.node.lane.state;

import dev.twinlane.io.Since;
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
 * @param suspended why the strategy may not trade, or empty
 * @param waiting hashes that the other site has not matched yet, oldest first
 * @param alone the site whose hash alone made {@code agreed}, if the other had none to compare
 */
public record Agreement(
    long agreed,
    long agreedHash,
    long rebuild,
    String suspended,
    List<Published> waiting,
    @Since(3) Optional<Site> alone) {
  public static final Agreement NONE = new Agreement(0, 0, 0, "", List.of(), Optional.empty());

  private static final int MAX_WAITING = 8;
  private static final String HOPELESS =
      "its replicas differ even when rebuilt: it is not deterministic";
  private static final String RECHECKING =
      HOPELESS + ". They are rebuilt once more, since a site cannot keep their log";
  private static final String RECHECKED =
      "it seemed not deterministic. Its replicas agree again, and `rebuild` lets it trade";
  private static final String ABANDONED = "it was retired, and the log to rebuild it is gone";

  /** One replica's hash at one checkpoint. */
  public record Published(Site site, long checkpoint, long hash) {}

  boolean sameVerdict(Agreement other) {
    return agreed == other.agreed && rebuild == other.rebuild && suspended.equals(other.suspended);
  }

  /** Returns whether the strategy is suspended because its replicas' hashes differed. */
  public boolean differs() {
    return suspended.startsWith("its replicas differ");
  }

  /** Returns whether a rebuild has failed to make the replicas agree, or none is possible. */
  boolean hopeless() {
    return differedWhenRebuilt() || isAbandoned();
  }

  public boolean differedWhenRebuilt() {
    return suspended.equals(HOPELESS);
  }

  /** Returns whether nothing speaks against the replicas, though trading may await an operator. */
  public boolean settled() {
    return suspended.isEmpty() || suspended.equals(RECHECKED);
  }

  /** Rebuilds again, if the rebuild at {@code failed} is the last, and they still differ. */
  public Agreement rechecking(long position, long failed) {
    return differedWhenRebuilt() && rebuild == failed ? rebuilding(position, RECHECKING) : this;
  }

  public boolean isAbandoned() {
    return suspended.equals(ABANDONED);
  }

  Agreement abandoned() {
    return rebuilding(rebuild, ABANDONED);
  }

  /** Returns whether the hashes were equal at one of the last three checkpoints. */
  public boolean recent() {
    return agreed > rebuild && waiting.size() < 3;
  }

  /** Suspends the strategy until both replicas are rebuilt from agreed state and agree again. */
  public Agreement rebuilding(long position, String reason) {
    return new Agreement(agreed, agreedHash, position, reason, List.of(), alone);
  }

  /**
   * Takes in a hash that was logged at {@code position}.
   *
   * @param noTwin whether there is no twin to wait for, as when the other site is declared gone
   */
  public Agreement with(long position, Published published, boolean noTwin) {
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
      return new Agreement(agreed, agreedHash, rebuild, suspended, rest, alone);
    }
    rest.removeIf(other -> other.checkpoint() <= checkpoint);
    if (twin == null || twin.hash() == published.hash()) {
      return new Agreement(
          checkpoint,
          published.hash(),
          rebuild,
          checkpoint > rebuild ? suspensionOnceAgreed() : suspended,
          rest,
          twin == null ? Optional.of(published.site()) : Optional.empty());
    }
    return suspended.isEmpty()
        ? rebuilding(position, "its replicas differed at position " + checkpoint)
        : new Agreement(agreed, agreedHash, rebuild, HOPELESS, rest, alone);
  }

  /** No operator asked for a recheck, so none expects the strategy to trade after it. */
  private String suspensionOnceAgreed() {
    return suspended.equals(RECHECKING) || suspended.equals(RECHECKED) ? RECHECKED : "";
  }
}
