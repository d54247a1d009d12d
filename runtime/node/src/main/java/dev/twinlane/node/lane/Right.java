package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;

/**
 * A strategy's last grant.
 *
 * @param holder who was granted it, or 0 if it is released or was never granted
 * @param fenced whether the exchange's answer to its fence is in the log
 * @param cancellations how many cancellation records have counted, under any grant
 */
record Right(
    long epoch, Site site, long holder, boolean fenced, boolean recalled, long cancellations) {
  static final Right NONE = new Right(0, Site.NORTH, 0, false, false, 0);

  Right granted(long position, Entry.Grant grant) {
    return new Right(position, grant.site(), grant.holder(), false, false, cancellations);
  }

  Right withFence() {
    return new Right(epoch, site, holder, true, recalled, cancellations);
  }

  Right withRecall() {
    return new Right(epoch, site, holder, fenced, true, cancellations);
  }

  Right withRelease() {
    return new Right(epoch, site, 0, fenced, false, cancellations);
  }

  Right withCancellation() {
    return new Right(epoch, site, holder, fenced, recalled, cancellations + 1);
  }
}
