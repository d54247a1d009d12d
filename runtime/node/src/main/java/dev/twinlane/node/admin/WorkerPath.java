package dev.twinlane.node.admin;

/**
 * What one worker last reported to a lane's log node.
 *
 * @param silentNs how long ago that was
 * @param delayNs the time from tick to order of its quickest strategies
 * @param echoNs the round trip to the exchange
 * @param renewalNs the round trip of a renewal, through the leader and a commit
 * @param sickness which part of its way is at fault, as a sentence that names it, or empty
 */
public record WorkerPath(
    String worker, long silentNs, long delayNs, long echoNs, long renewalNs, String sickness) {}
