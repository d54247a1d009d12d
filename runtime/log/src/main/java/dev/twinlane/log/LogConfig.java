package dev.twinlane.log;

import dev.twinlane.io.LogNodes;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Settings of the replicated log.
 *
 * @param preferredLeaders for each of the {@link #logs}, the site that leads it when all is well
 * @param failureTimeoutNs how long a silent member is trusted; heartbeats take a tenth of it
 * @param memoryBytes how much of a lane's newest log is served from memory
 * @param witnessQuotaBytes the most that the witness stores, if its disk has room for that
 * @param archiveLimitBytes the most that one log node's archived segments take
 * @param otherLogs the numbers of the logs that are no lanes
 */
public record LogConfig(
    int clusterId,
    List<Site> preferredLeaders,
    LogNodes logNodes,
    long failureTimeoutNs,
    int segmentBytes,
    int memoryBytes,
    long witnessQuotaBytes,
    long archiveRetentionMs,
    long archiveLimitBytes,
    List<Integer> otherLogs) {
  /** Makes the settings of a cluster whose logs are all lanes. */
  public LogConfig(
      int clusterId,
      List<Site> preferredLeaders,
      int logNodesPerSite,
      long failureTimeoutNs,
      int segmentBytes,
      int memoryBytes,
      long witnessQuotaBytes,
      long archiveRetentionMs,
      long archiveLimitBytes) {
    this(
        clusterId,
        preferredLeaders,
        new LogNodes(preferredLeaders.size(), logNodesPerSite),
        failureTimeoutNs,
        segmentBytes,
        memoryBytes,
        witnessQuotaBytes,
        archiveRetentionMs,
        archiveLimitBytes,
        List.of());
  }

  public Site preferredLeader(int log) {
    return preferredLeaders.get(logs().indexOf(log));
  }

  /** Returns the numbers of the lanes, and then of the other logs. */
  List<Integer> logs() {
    return Stream.concat(IntStream.range(0, logNodes.lanes()).boxed(), otherLogs.stream()).toList();
  }

  /** Returns how many logs the log node has that holds this one. */
  int logsOnNodeOf(int log) {
    return (int)
        logs().stream().filter(other -> logNodes.number(other) == logNodes.number(log)).count();
  }
}
