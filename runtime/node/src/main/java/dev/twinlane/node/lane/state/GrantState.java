package dev.twinlane.node.lane.state;

import dev.twinlane.io.Since;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import java.util.Collection;
import java.util.List;

/**
 * A strategy's last grant.
 *
 * @param holder who was granted it, or 0 if it is released or was never granted
 * @param fenced whether the exchange's answer to its fence is in the log
 * @param cancellations how many intents were cancelled unsent, under any grant
 * @param repeatable the intents that were cancelled under this grant and may still be in its
 *     holder's outbox, in rising order. A holder that misses the news proposes them again. Only
 *     summaries fill it in; {@link StrategyRecord} has the live set
 */
public record GrantState(
    long epoch,
    Site site,
    long holder,
    boolean fenced,
    boolean recalled,
    long cancellations,
    @Since(3) List<Long> repeatable) {
  static final GrantState NONE = new GrantState(0, Site.NORTH, 0, false, false, 0, List.of());

  GrantState granted(long position, Entry.Grant grant) {
    return new GrantState(
        position, grant.site(), grant.holder(), false, false, cancellations, List.of());
  }

  GrantState withFence() {
    return new GrantState(epoch, site, holder, true, recalled, cancellations, repeatable);
  }

  GrantState withRecall() {
    return new GrantState(epoch, site, holder, fenced, true, cancellations, repeatable);
  }

  GrantState withRelease() {
    return new GrantState(epoch, site, 0, fenced, false, cancellations, repeatable);
  }

  GrantState withCancelled(int intents) {
    return new GrantState(
        epoch, site, holder, fenced, recalled, cancellations + intents, repeatable);
  }

  GrantState withRepeatable(Collection<Long> ids) {
    return new GrantState(epoch, site, holder, fenced, recalled, cancellations, List.copyOf(ids));
  }
}
