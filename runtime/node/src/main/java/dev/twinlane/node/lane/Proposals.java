package dev.twinlane.node.lane;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.EntryKinds;
import dev.twinlane.wire.Handling;
import dev.twinlane.wire.Report;
import org.agrona.DirectBuffer;

/** Checks what workers ask to have logged, before it can reach the log. */
public final class Proposals {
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
    Handling.Origin from = EntryKinds.of(entry).from();
    MalformedException.check(
        (from == Handling.Origin.WORKER || (from == Handling.Origin.LOG_NODE && worker == 0))
            && speaksOfItself(entry, site, worker),
        "a worker may not propose that entry");
  }

  /** An entry that names the site or the worker that it comes from must name the true one. */
  private static boolean speaksOfItself(Entry entry, Site site, int worker) {
    if (entry instanceof Entry.Hashes hashes) {
      return hashes.site() == site;
    } else if (entry instanceof AuditEntry.Denied denied) {
      return denied.site() == site;
    } else if (entry instanceof Entry.SnapshotsHeld held) {
      return isOwn(held, site, worker);
    } else if (entry instanceof Entry.Unanswered waiting) {
      return isOwn(waiting.held(), site, worker);
    }
    return true;
  }

  private static boolean isOwn(Entry.SnapshotsHeld held, Site site, int worker) {
    return held.site() == site && fits(held.worker(), worker);
  }

  public static boolean fits(int named, int worker) {
    return named >= 1 && named <= MAX_WORKERS && (worker == 0 || named == worker);
  }
}
