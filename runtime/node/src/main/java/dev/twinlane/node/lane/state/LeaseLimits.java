package dev.twinlane.node.lane.state;

import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How long leases may be, by the log. See {@link Entry.LeaseLimit}. */
public final class LeaseLimits {
  private final Map<Long, Entry.LeaseLimit> byHolder = new TreeMap<>();
  private long ofAllNs;

  public void apply(Entry.LeaseLimit limit) {
    if (limit.holder() == 0) {
      ofAllNs = limit.lengthNs();
    } else if (limit.lengthNs() == 0) {
      byHolder.remove(limit.holder());
    } else {
      byHolder.put(limit.holder(), limit);
    }
  }

  /** Returns the limit that covers every holder, which is at least the leader's usual length. */
  public long ofAllNs() {
    return ofAllNs;
  }

  public List<Entry.LeaseLimit> ofHolders() {
    return List.copyOf(byHolder.values());
  }

  public long longestNs() {
    return byHolder.values().stream()
        .mapToLong(Entry.LeaseLimit::lengthNs)
        .reduce(ofAllNs, Math::max);
  }
}
