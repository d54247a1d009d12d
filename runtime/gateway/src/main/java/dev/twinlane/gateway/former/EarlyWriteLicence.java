package dev.twinlane.gateway.former;

import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.io.Site;

/**
 * A connection's leave to write early. It lasts until the holder has said that the connection is
 * over, or has lost its tenure.
 *
 * @param exactBelow every message below this number is logged, under the number that it has on the
 *     wire. A later one moves up by one for each early write that is yet to be logged
 * @param seenPosition the holder writes nothing under an epoch that was fenced up to here
 * @param ceilingNs no intent with a later cause is written early, so a holder that is lost leaves
 *     no doubt about what is decided after that
 */
public record EarlyWriteLicence(
    long connection, Site site, long exactBelow, long seenPosition, long ceilingNs) {
  public boolean hasLapsed(long timeNs) {
    return timeNs > ceilingNs + Login.PULSE_GRACE_NS;
  }

  EarlyWriteLicence movedTo(long number, long position) {
    return new EarlyWriteLicence(
        connection,
        site,
        Math.max(exactBelow, number),
        Math.max(seenPosition, position),
        ceilingNs);
  }

  EarlyWriteLicence raisedTo(long timeNs) {
    return new EarlyWriteLicence(
        connection, site, exactBelow, seenPosition, Math.max(ceilingNs, timeNs));
  }
}
