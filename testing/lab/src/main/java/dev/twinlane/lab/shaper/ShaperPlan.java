package dev.twinlane.lab.shaper;

import java.util.List;

/**
 * What the shaper relays. All ports are on the loopback address.
 *
 * @param spin whether its threads spin, which is exact, or sleep, which spares cores
 * @param witnessBitsPerSecond the witness's bandwidth each way, or 0 for no cap
 * @param tapFile where to record what nodes write to the exchange, or empty
 */
public record ShaperPlan(
    long seed, boolean spin, long witnessBitsPerSecond, List<Route> routes, String tapFile) {
  /**
   * The way from one node to one endpoint of another.
   *
   * @param delayNs the delay each way
   * @param jitterNs the most random delay added each way
   * @param thread which thread carries it; the witness's routes must share one
   */
  public record Route(
      Hop hop, int listenPort, int targetPort, long delayNs, long jitterNs, int thread) {}
}
