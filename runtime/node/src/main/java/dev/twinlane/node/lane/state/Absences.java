package dev.twinlane.node.lane.state;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import java.util.ArrayList;
import java.util.List;

/** The workers that operators keep emitters off, by a handover or for maintenance. */
public final class Absences {
  final List<Entry.Handover> handovers = new ArrayList<>();

  /** Only those that stand. */
  final List<Entry.Maintenance> maintenance = new ArrayList<>();

  void apply(Entry.Handover order) {
    handovers.removeIf(old -> old.site() == order.site() && old.worker() == order.worker());
    handovers.add(order);
  }

  void apply(Entry.Maintenance order) {
    maintenance.removeIf(old -> old.site() == order.site() && old.worker() == order.worker());
    if (order.on()) {
      maintenance.add(order);
    }
  }

  public List<Entry.Maintenance> maintenance() {
    return List.copyOf(maintenance);
  }

  public boolean handedOver(Site site, int worker) {
    for (int i = handovers.size() - 1; i >= 0; i--) {
      Entry.Handover order = handovers.get(i);
      if (order.site() == site && (order.worker() == 0 || order.worker() == worker)) {
        return order.drained();
      }
    }
    return false;
  }

  boolean drained(Site site, int worker) {
    return inMaintenance(site, worker) || handedOver(site, worker);
  }

  /** Worker 0 is the site's log node, whose maintenance takes in all its workers. */
  public boolean inMaintenance(Site site, int worker) {
    for (int i = 0; i < maintenance.size(); i++) {
      Entry.Maintenance order = maintenance.get(i);
      if (order.site() == site && (order.worker() == 0 || order.worker() == worker)) {
        return true;
      }
    }
    return false;
  }
}
