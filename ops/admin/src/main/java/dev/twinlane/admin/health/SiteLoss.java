package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Topology;
import java.util.List;
import java.util.stream.IntStream;

/** Whether trading would go on if a whole site were lost now. */
public final class SiteLoss {
  private SiteLoss() {}

  /** Returns why the other site and the witness could not carry everything, or nothing. */
  public static List<String> obstacles(Topology topology, Site site, Survey survey) {
    return IntStream.range(0, topology.lanes())
        .mapToObj(lane -> topology.logNodes().name(site, lane))
        .distinct()
        .flatMap(node -> new MaintenanceCover(topology, node, survey).ifLost().stream())
        .distinct()
        .toList();
  }
}
