package dev.twinlane.lab.rig;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@code resources.csv}: what a node holds, and what all its lives have used so far.
 *
 * @param traffic null where it is not counted
 */
public record Reading(
    long timeNs,
    String node,
    long pid,
    long residentBytes,
    double cpuSeconds,
    long dataBytes,
    long archiveBytes,
    @Nullable Traffic traffic) {
  /** Bytes that a node sent, how many of them to the other site, and bytes sent to it. */
  public record Traffic(long sent, long sentToOtherSite, long received) {}

  /** Where readings come from. */
  public interface Source {
    /** Returns the readings since the last call. */
    List<Reading> take(long nowNs) throws IOException;
  }
}
