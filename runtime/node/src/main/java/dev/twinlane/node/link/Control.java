package dev.twinlane.node.link;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Since;
import dev.twinlane.io.Site;
import dev.twinlane.io.Tag;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.Optional;

/**
 * A worker's control link to a log node. It overtakes the worker's backlog of ticks. The worker
 * sends proposals, which are encoded entries, reports or {@link Renewal}s; the log node sends
 * {@link Confirmation}s and these messages, in the order of the committed log.
 */
public sealed interface Control {
  String SERVICE = "control";

  Codec<Control> CODEC = Codec.of(Control.class);

  /** A strategy that was deployed at {@code position}. Its {@link Standing} follows. */
  @Tag(16)
  record Assigned(Deployment deployment, long position) implements Control {}

  /** What a worker is to a strategy. */
  enum Role {
    HOST,
    /** The strategy is moving here. */
    TARGET,
    /** It has moved away, or a move here was called off. */
    NONE
  }

  /**
   * A worker's part in a strategy's placement.
   *
   * @param host the worker that hosts it now
   * @param movingSince the position at which a move that is under way was ordered, or 0
   * @param hostHasSnapshot whether this site's host has a trusted snapshot from there on
   * @param hostAbsent whether a move is under way and this site's host runs no replica
   * @param twinAbsent the same of the other site's host
   * @param adoptedAt where a replica was last adopted, or 0. An earlier start would undo that
   */
  record Part(
      Role role,
      int host,
      long movingSince,
      boolean hostHasSnapshot,
      boolean hostAbsent,
      boolean twinAbsent,
      long adoptedAt) {
    /**
     * Returns the lowest position from which the worker may start a replica. With a host absent no
     * newer snapshot can become trusted, so a move starts from an older one.
     */
    public long earliestStart() {
      return role == Role.TARGET && !hostAbsent && !twinAbsent ? movingSince : 0;
    }

    /**
     * Returns whether the worker's hashes stand for its site. One replica speaks for a site, or a
     * sound one could hide the emitter's divergence. An absent host emits nothing.
     */
    public boolean speaksForSite() {
      return role == Role.HOST || (role == Role.TARGET && hostAbsent);
    }
  }

  /**
   * How far a strategy's state has been compared.
   *
   * @param agreedAlone the site whose hash alone counts as agreed, if the other had none to compare
   * @param twinGone whether the other site is declared gone
   * @param differs whether the strategy is suspended because its replicas differ
   * @param copied whether the log holds a {@link Entry.LoneStateCopied} for it
   */
  record Comparison(
      Optional<Site> agreedAlone, boolean twinGone, boolean differs, boolean copied) {}

  /**
   * What the log says of one strategy, as of {@code position}.
   *
   * @param holder who holds {@code epoch}, or 0 once it is released
   * @param mustRelease whether the holder is to stop and give up its right
   * @param rebuild the position of the last order to rebuild the replicas, or 0
   * @param agreed the last checkpoint at which the replicas were seen to agree
   * @param agreedHash their hash at that checkpoint
   * @param held what the log knows of this worker's snapshots
   * @param twinHasSnapshot whether the twin holds a trusted one from which the log here runs on
   * @param logStart the lowest position on the log node's data disk
   * @param archiveStart the lowest position that it can stream, from either site's archive
   * @param lostBelow the same if the other site has said what it has or is gone, and otherwise 0
   * @param snapshotFrom the worker is to hold a snapshot from this position on, or 0
   * @param heldBelow no order from an entry below this position may be sent. It is that of the last
   *     halt or lifting, or above all for a strategy that was retired while suspended
   * @param pendingChange the position from which the log wants the last change's outcome, or 0
   */
  @Tag(17)
  record Standing(
      int strategy,
      long position,
      long epoch,
      long holder,
      boolean mustRelease,
      boolean suspended,
      long rebuild,
      long agreed,
      long agreedHash,
      Comparison comparison,
      Entry.SnapshotsHeld held,
      boolean twinHasSnapshot,
      long logStart,
      long archiveStart,
      long lostBelow,
      long snapshotFrom,
      Part part,
      long pendingChange,
      long heldBelow,
      boolean halted)
      implements Control {
    /** Returns whether the strategy was retired while suspended, and so may only cancel. */
    public boolean windsUp() {
      return heldBelow == Long.MAX_VALUE;
    }
  }

  /**
   * Tells a worker that has gone quiet what time it is, in case its own clock stands still.
   *
   * @param timeNs a time that the venue's clock has surely reached
   * @param likelyNs what that clock probably shows, or 0. No order may be timed by it.
   */
  @Tag(22)
  record LogTime(long timeNs, @Since(6) long likelyNs) implements Control {}

  /**
   * The log node has no lease to give, but runs, so the worker is not to turn to the other site.
   */
  @Tag(85)
  record Running() implements Control {}

  /** The cancellation of an intent is committed, and counts. Only the holder hears of it. */
  @Tag(21)
  record Cancelled(int strategy, long epoch, long id) implements Control {}

  /** An operator wants snapshots now, by the entry at {@code position}. */
  @Tag(18)
  record SnapshotsDue(long position) implements Control {}

  /** A halt that the log node has latched, and the log does not hold yet. */
  @Tag(19)
  record Latch(Entry.Halt halt) implements Control {}

  /** The IDs of the latest halts in the log. The standings sent before this reflect them. */
  @Tag(20)
  record HaltsLogged(List<Long> ids) implements Control {}
}
