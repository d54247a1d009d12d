package dev.twinlane.evidence;

import dev.twinlane.io.Site;
import org.jspecify.annotations.Nullable;

/**
 * A fence or an order that reached the exchange: one row of {@code exchange.csv}.
 *
 * @param fencedEpoch the strategy's highest accepted fence before this row, or 0
 */
public record Arrival(
    Row row,
    long timeNs,
    Replayed.Deployed strategy,
    long epoch,
    Site site,
    String result,
    long fencedEpoch) {

  /**
   * An arrival that is an order.
   *
   * @param key stands for its order ID
   * @param id its place in log order
   * @param intent the saved intent with its order ID, if there is one
   * @param writer the node that wrote it: a worker, or the log node that held the FIX login
   * @param writerLane a lane whose majority that node needs
   * @param notBeforeNs its cause or its epoch's fence, whichever came later
   * @param sentNs its arrival, less the time for which faults can have held it
   */
  public record OfOrder(
      Arrival at,
      long key,
      long id,
      Replayed.@Nullable Intent intent,
      String writer,
      int writerLane,
      long notBeforeNs,
      long sentNs) {
    public boolean taken() {
      return Words.taken(at.result);
    }
  }

  public Emitters.Worker sender() {
    return strategy.sender(epoch, site);
  }

  public String place() {
    return row.place();
  }
}
