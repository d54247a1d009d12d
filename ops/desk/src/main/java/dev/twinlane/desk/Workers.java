package dev.twinlane.desk;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Topology;

/** The workers that an operator names: one, or with {@code worker} 0 all at a site. */
record Workers(Site site, int worker) {
  static Workers named(String name, Topology topology) {
    for (Site site : Site.values()) {
      for (int worker = 0; worker <= topology.workersPerSite(); worker++) {
        if (name.equals(worker == 0 ? site.label() : Names.worker(site, worker))) {
          return new Workers(site, worker);
        }
      }
    }
    throw new BadInputException(
        "'"
            + name
            + "' is neither a site nor a worker; each of north and south has workers 1 to "
            + topology.workersPerSite());
  }

  boolean include(int number) {
    return worker == 0 || worker == number;
  }
}
