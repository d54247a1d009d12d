package dev.twinlane.node.lane.retention;

import dev.twinlane.log.ReplicatedLog;

/** How much room one lane's log has left. The lanes are taken to share the data disk equally. */
final class LogRoom {
  private static final long EVERY_NS = 250_000_000L;

  /** About how far back the rate of growth looks. */
  private static final double RATE_SPAN_NS = 30e9;

  private final ReplicatedLog log;
  private final int lanes;
  private long storedBytes = -1;
  private long measuredNs;
  private double grownBytes;
  private double grownNs;

  LogRoom(ReplicatedLog log, int lanes) {
    this.log = log;
    this.lanes = lanes;
  }

  void poll(long nowNs) {
    if (storedBytes >= 0 && nowNs - measuredNs < EVERY_NS) {
      return;
    }
    long stored = log.status().storedBytes();
    // If segments were removed since the last measurement, the difference says nothing about
    // growth.
    if (storedBytes >= 0 && stored >= storedBytes) {
      double kept = Math.exp((measuredNs - nowNs) / RATE_SPAN_NS);
      grownBytes = kept * grownBytes + (double) (stored - storedBytes);
      grownNs = kept * grownNs + (double) (nowNs - measuredNs);
    }
    storedBytes = stored;
    measuredNs = nowNs;
  }

  /** Returns whether the log has taken more than half of its room on the data disk. */
  boolean dataIsShort() {
    return storedBytes > log.dataRoomBytes() / lanes;
  }

  boolean takesLessThan(long bytes) {
    return storedBytes < bytes;
  }

  /** Returns whether the archive would have to drop a position to take what is on the data disk. */
  boolean archiveIsShort(long position) {
    return log.archiveRoomBytes() < 0 || (double) storedBytes > archiveBytes(position);
  }

  /** Returns the archive's room, with what the entries below a position could give up. */
  private double archiveBytes(long position) {
    double entryBytes = storedBytes / (log.lastPosition() + 2.0 - log.firstPosition());
    long older = Math.max(0, Math.min(position, log.firstPosition()) - log.oldestPosition());
    return entryBytes * (double) older + (double) Math.max(0, log.archiveRoomBytes());
  }

  /** Returns for how long a position can be kept if the log grows as it does, or -1 if unknown. */
  long secondsLeft(long position) {
    if (log.dataRoomBytes() == 0 && log.archiveRoomBytes() <= 0) {
      return 0; // It grows slowly only because its ticks have paused.
    }
    long dataBytes = Math.max(0, (log.dataRoomBytes() / lanes - storedBytes) / 2);
    // The two may be one disk, so only the larger is sure.
    double roomBytes = Math.max(archiveBytes(position), (double) dataBytes);
    return grownBytes == 0 ? -1 : (long) (roomBytes * grownNs / grownBytes / 1e9);
  }
}
