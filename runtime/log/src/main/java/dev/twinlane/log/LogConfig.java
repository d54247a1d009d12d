package dev.twinlane.log;

import dev.twinlane.io.LogNodes;
import dev.twinlane.io.Site;
import java.util.List;

/**
 * Settings of the replicated log.
 *
 * @param preferredLeaders for each log, the site that leads it when all is well
 * @param failureTimeoutNs how long a silent member is trusted; heartbeats take a tenth of it
 * @param memoryBytes how much of a lane's newest log is served from memory
 * @param witnessQuotaBytes the most that the witness stores, if its disk has room for that
 * @param archiveLimitBytes the most that one log node's archived segments take
 * @param lanes how many of the logs are spread over the log nodes. The rest lie on the last one
 */
public record LogConfig(
    int clusterId,
    List<Site> preferredLeaders,
    int logNodesPerSite,
    long failureTimeoutNs,
    int segmentBytes,
    int memoryBytes,
    long witnessQuotaBytes,
    long archiveRetentionMs,
    long archiveLimitBytes,
    int lanes) {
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
        logNodesPerSite,
        failureTimeoutNs,
        segmentBytes,
        memoryBytes,
        witnessQuotaBytes,
        archiveRetentionMs,
        archiveLimitBytes,
        preferredLeaders.size());
  }

  LogNodes logNodes() {
    return new LogNodes(lanes, logNodesPerSite);
  }

  int lanesPerLogNode() {
    return (lanes + logNodesPerSite - 1) / logNodesPerSite + preferredLeaders.size() - lanes;
  }
}
