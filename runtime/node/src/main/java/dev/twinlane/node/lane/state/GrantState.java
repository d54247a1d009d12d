package dev.twinlane.node.lane.state;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;

/**
 * A strategy's last grant.
 *
 * @param holder who was granted it, or 0 if it is released or was never granted
 * @param fenced whether the exchange's answer to its fence is in the log
 * @param cancellations how many intents were cancelled unsent, under any grant
 */
public record GrantState(
    long epoch, Site site, long holder, boolean fenced, boolean recalled, long cancellations) {
  static final GrantState NONE = new GrantState(0, Site.NORTH, 0, false, false, 0);

  GrantState granted(long position, Entry.Grant grant) {
    return new GrantState(position, grant.site(), grant.holder(), false, false, cancellations);
  }

  GrantState withFence() {
    return new GrantState(epoch, site, holder, true, recalled, cancellations);
  }

  GrantState withRecall() {
    return new GrantState(epoch, site, holder, fenced, true, cancellations);
  }

  GrantState withRelease() {
    return new GrantState(epoch, site, 0, fenced, false, cancellations);
  }

  GrantState withCancelled(int intents) {
    return new GrantState(epoch, site, holder, fenced, recalled, cancellations + intents);
  }
}
