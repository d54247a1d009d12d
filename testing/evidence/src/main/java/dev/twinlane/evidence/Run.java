package dev.twinlane.evidence;

import dev.twinlane.io.Disk;
import dev.twinlane.io.Site;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A finished run, whose nodes have stopped and whose {@code exchange.csv} is written.
 *
 * @param openNs the exchange's time of the open, from which the evidence counts
 * @param symbols each symbol's name, by number
 * @param lanes where each lane's log lies, by number
 * @param jars each deployed jar, by its hash
 * @param hashLogs the directory that the workers' {@link HashLog}s wrote to
 * @param replicas the last state of each replica that was live and within reach of the log
 * @param exchangePositions by strategy, then by symbol
 */
public record Run(
    Conditions conditions,
    int clusterId,
    long openNs,
    List<String> symbols,
    List<LaneLog> lanes,
    Map<String, byte[]> jars,
    Path hashLogs,
    List<LastReplica> replicas,
    Map<Integer, Map<Integer, Long>> exchangePositions) {

  public String symbol(int symbol) {
    return symbol >= 0 && symbol < symbols.size() ? symbols.get(symbol) : "#" + symbol;
  }

  /**
   * The arguments of {@code History.read}. The commit position must have been read after the
   * replicas' last states.
   */
  public record LaneLog(List<Disk> disks, long commitPosition) {}

  /**
   * What a replica last said of itself.
   *
   * @param problem its fault or contradiction, or empty
   * @param positions by symbol
   */
  public record LastReplica(
      int strategy,
      Site site,
      long position,
      long hash,
      String problem,
      Map<Integer, Long> positions) {}
}
