package dev.twinlane.node.lane;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Report;
import org.agrona.DirectBuffer;

/** Checks what workers ask to have logged, before it can reach the log. */
final class Proposals {
  /** Workers join a running lane, so this bounds their numbers in place of the topology. */
  private static final int MAX_WORKERS = 4096;

  private final Report report = new Report();

  /**
   * Throws if a worker at {@code site} may not make the proposal.
   *
   * @param worker who made it, or 0 if the other site's log node has checked that
   */
  void check(Site site, int worker, DirectBuffer buffer, int offset, int length) {
    MalformedException.check(length <= Appender.MAX_BODY_BYTES, "a proposal is too large");
    if (Codec.tag(buffer, offset) == Report.TAG) {
      report.read(buffer, offset, length);
      MalformedException.check(
          report.type == Report.Type.CANCELLED_UNSENT, "a worker cannot speak for the exchange");
      return;
    }
    Entry entry = Entry.CODEC.decode(buffer, offset, length);
    MalformedException.check(
        entry instanceof Entry.Release
            || entry instanceof Entry.Halt
            || entry instanceof Entry.LoneStateCopied
            || ((entry instanceof Entry.TrustAlone
                    || entry instanceof Entry.Abandon
                    || entry instanceof Entry.Recheck)
                && worker == 0)
            || (entry instanceof Entry.Hashes hashes && hashes.site() == site)
            || (entry instanceof Entry.SnapshotsHeld held && isOwn(held, site, worker))
            || (entry instanceof Entry.Unanswered waiting && isOwn(waiting.held(), site, worker)),
        "a worker may not propose that entry");
  }

  private static boolean isOwn(Entry.SnapshotsHeld held, Site site, int worker) {
    return held.site() == site && fits(held.worker(), worker);
  }

  static boolean fits(int named, int worker) {
    return named >= 1 && named <= MAX_WORKERS && (worker == 0 || named == worker);
  }
}
