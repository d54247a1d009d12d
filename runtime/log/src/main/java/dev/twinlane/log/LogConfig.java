package dev.twinlane.log;

import dev.twinlane.io.LogNodes;
import dev.twinlane.io.Site;
import java.util.List;

/**
 * Settings of the replicated log.
 *
 * @param preferredLeaders for each lane, the site that leads it when all is well
 * @param failureTimeoutNs how long a silent member is trusted; heartbeats take a tenth of it
 * @param memoryBytes how much of a lane's newest log is served from memory
 * @param witnessQuotaBytes the most that the witness stores, if its disk has room for that
 * @param archiveLimitBytes the most that one log node's archived segments take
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
    long archiveLimitBytes) {
  LogNodes logNodes() {
    return new LogNodes(preferredLeaders.size(), logNodesPerSite);
  }

  int lanesPerLogNode() {
    return (preferredLeaders.size() + logNodesPerSite - 1) / logNodesPerSite;
  }
}
