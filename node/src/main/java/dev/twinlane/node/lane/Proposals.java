package dev.twinlane.node.lane;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Topology;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Checks what workers ask to have logged, before it can reach the log. */
final class Proposals {
  private final Report report = new Report();
  private final int workersPerSite;

  Proposals(Topology topology) {
    workersPerSite = topology.workersPerSite();
  }

  /** Returns the proposal if it is a lease. Throws if a worker at {@code site} may not make it. */
  Entry.@Nullable Lease check(Site site, DirectBuffer buffer, int offset, int length) {
    MalformedException.check(length <= Appender.MAX_BODY_BYTES, "a proposal is too large");
    if (Codec.tag(buffer, offset) == Report.TAG) {
      report.read(buffer, offset, length);
      MalformedException.check(
          report.type == Report.Type.CANCELLED_UNSENT, "a worker cannot speak for the exchange");
      return null;
    }
    Entry entry = Entry.CODEC.decode(buffer, offset, length);
    if (entry instanceof Entry.Lease lease) {
      MalformedException.check(
          lease.site() == site && lease.worker() >= 1 && lease.worker() <= workersPerSite,
          "a lease names another worker");
      return lease;
    }
    MalformedException.check(
        entry instanceof Entry.Release
            || (entry instanceof Entry.Hashes hashes && hashes.site() == site)
            || (entry instanceof Entry.SnapshotsHeld held && held.site() == site),
        "a worker may not propose that entry");
    return null;
  }
}
