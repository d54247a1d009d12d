package dev.twinlane.node.admin;

/**
 * How much of the exchange's report stream a lane's committed log holds. Log time cannot say that,
 * since it goes on while reports are late.
 *
 * @param beforeNs it holds every report that the exchange made before this time, which is 0 if the
 *     log node has yet to hear the exchange
 * @param position it holds none of them after this position
 */
public record Reported(long beforeNs, long position) {
  public static final Reported UNKNOWN = new Reported(0, 0);
}
