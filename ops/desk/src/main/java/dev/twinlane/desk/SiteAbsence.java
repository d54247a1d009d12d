package dev.twinlane.desk;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.Trouble;
import dev.twinlane.log.timing.Delay;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Where a site can be declared gone.
 *
 * @param lanes those in which its log node is out of touch, or stores nothing in good time
 * @param doubt why that is not yet known of some lane, or empty
 */
record SiteAbsence(List<Integer> lanes, String doubt) {
  static SiteAbsence of(Site site, Topology topology, Survey survey) {
    Map<String, MemberStatus> members = new TreeMap<>();
    survey.lanes().forEach((endpoint, lane) -> members.put(endpoint, lane.member()));
    return of(site, topology, members);
  }

  /**
   * Throws if the site is at work in every lane.
   *
   * @param members those that answered, by endpoint
   */
  static SiteAbsence of(Site site, Topology topology, Map<String, MemberStatus> members) {
    List<Integer> lanes = new ArrayList<>();
    String doubt = "";
    String atWork = "";
    for (int lane = 0; lane < topology.lanes(); lane++) {
      String node = topology.logNodes().name(site, lane);
      String other = topology.logNodes().endpoint(site.other(), lane);
      MemberStatus own = members.get(Names.endpoint(node, lane));
      MemberStatus survivor = members.get(other);
      boolean heard = survivor != null && !survivor.troubles().contains(Trouble.outOfTouch(node));
      if (own != null && survivor != null && storesTooLittle(own, survivor, topology)) {
        lanes.add(lane);
      } else if (own != null && (heard || leads(own))) {
        atWork = atWork.isEmpty() ? node + " takes part in lane " + lane : atWork;
      } else if (survivor == null || heard) {
        doubt = other + (heard ? " is still in touch with " + node : " does not answer");
      } else {
        lanes.add(lane);
      }
    }
    if (lanes.isEmpty() && doubt.isEmpty()) {
      throw new BadInputException(site.label() + " is not gone: " + atWork);
    }
    return new SiteAbsence(lanes, doubt);
  }

  private static boolean storesTooLittle(
      MemberStatus own, MemberStatus survivor, Topology topology) {
    long timeoutNs = TimeUnit.MILLISECONDS.toNanos(topology.settings().failureTimeoutMs());
    return !leads(own)
        && (own.has(Trouble.Kind.DISK_STALLED)
            || own.delays().stream()
                .anyMatch(d -> d.part() == Delay.Part.DISK && d.meanNs() > timeoutNs)
            || (own.has(Trouble.Kind.DISK_FULL) && own.lastPosition() < survivor.commitPosition()));
  }

  private static boolean leads(MemberStatus member) {
    return member.role().equals("leader");
  }
}
