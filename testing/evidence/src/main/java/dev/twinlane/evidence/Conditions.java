package dev.twinlane.evidence;

import dev.twinlane.io.LogNodes;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import java.util.List;
import java.util.Map;

/**
 * The content of {@code run.json}: what the lab did and measured. Times count from the open.
 *
 * @param failureTimeoutNs 0 in evidence of version 1, which has too little to judge P9
 * @param fix whether the venue spoke FIX, and so knew no epochs and no age limits
 * @param unsettled why the cluster did not settle, or empty if it did
 * @param members the last status of each lane at each log node and witness that answered
 * @param processes by node name, summed over its restarts
 */
public record Conditions(
    String name,
    long seed,
    long durationNs,
    long measureFromNs,
    long measureToNs,
    RoundTrips roundTrips,
    long failureTimeoutNs,
    long reportDelayNs,
    boolean fix,
    LogNodes logNodes,
    List<Fault> faults,
    String unsettled,
    List<Member> members,
    long ticksSent,
    IdleSync idleSync,
    ShaperError shaperError,
    Map<String, Usage> processes) {

  /** Returns the time over which latency is measured. */
  public Span window() {
    return new Span(measureFromNs, Math.min(measureToNs, durationNs));
  }

  /** Returns a lane that has the same members as the FIX gateway's log. */
  public int gatewayLane() {
    return logNodes.lanes() - 1;
  }

  /** Returns the node of a site that may hold the FIX login. */
  public String gatewayNode(Site site) {
    return logNodes.name(site, gatewayLane());
  }

  /** The round trips that the lab set, and the most that jitter adds to one. */
  public record RoundTrips(
      long northSouthNs,
      long northWitnessNs,
      long southWitnessNs,
      long northExchangeNs,
      long southExchangeNs,
      long jitterNs) {}

  /**
   * One lane at one member of the log.
   *
   * @param node a log node, or {@code witness}
   * @param halt why the lane is halted, or empty
   */
  public record Member(String node, MemberStatus status, String halt) {}

  /** How long a small write and its {@code fdatasync} took on the idle disk. */
  public record IdleSync(long p50Ns, long p99Ns) {}

  /** How much later than due the shaper delivered. */
  public record ShaperError(long p50Ns, long p99Ns, long maxNs) {}

  /** What one process used. {@code sentBytes} is by receiver, and empty where nobody counted. */
  public record Usage(double cpuSeconds, long peakMemoryBytes, Map<String, Long> sentBytes) {
    public Usage(double cpuSeconds, long peakMemoryBytes) {
      this(cpuSeconds, peakMemoryBytes, Map.of());
    }

    public Usage sending(Map<String, Long> bytes) {
      return new Usage(cpuSeconds, peakMemoryBytes, bytes);
    }
  }
}
