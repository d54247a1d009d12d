package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.Trouble;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/** The alerts about sites, nodes, links and lanes that one {@link Survey} shows. */
final class NodeAlerts {
  private final Survey survey;
  private final Map<String, List<MemberStatus>> members;
  private final List<Alert> alerts = new ArrayList<>();

  private NodeAlerts(Survey survey, Map<String, List<MemberStatus>> members) {
    this.survey = survey;
    this.members = members;
  }

  /** {@code spare} tells the numbers of the workers that are retired and empty. */
  static List<Alert> of(
      Topology topology,
      Survey survey,
      Map<String, List<MemberStatus>> members,
      IntPredicate spare) {
    NodeAlerts found = new NodeAlerts(survey, members);
    for (int lane = 0; lane < topology.lanes(); lane++) {
      found.checkLane(topology, lane);
    }
    members.forEach((node, lanes) -> lanes.forEach(member -> found.checkMember(node, member)));
    found.checkNodes(spare);
    found.checkGroups(topology);
    found.alerts.addAll(Copies.alerts(survey));
    for (Site site : Site.values()) {
      found.checkSite(topology, site);
    }
    return found.alerts;
  }

  private void checkGroups(Topology topology) {
    Set<String> stopped = new TreeSet<>();
    Map<String, String> unjudged = new TreeMap<>();
    survey.lane(LimitEntry.Policy.LANE).stream()
        .flatMap(lane -> lane.groupStops().entrySet().stream())
        .filter(group -> group.getValue().stopped())
        .forEach(group -> stopped.add(group.getKey()));
    for (int lane = 0; lane < topology.lanes(); lane++) {
      survey
          .leader(lane)
          .map(leader -> leader.getValue().losses())
          .ifPresent(
              losses -> {
                stopped.addAll(losses.reached().keySet());
                unjudged.putAll(losses.unjudged());
              });
    }
    for (String name : stopped) {
      add(
          AlertKind.GROUP_STOPPED,
          name,
          "it has reached its limit on the day's loss, and only closes positions");
    }
    unjudged.forEach(
        (name, cause) ->
            add(
                AlertKind.GROUP_UNJUDGED,
                name,
                "its loss cannot be judged, so it only closes positions: " + cause));
  }

  private void checkSite(Topology topology, Site site) {
    if (isLost(site)) {
      boolean led = survey.isLed(topology.lanes());
      add(
          AlertKind.SITE_LOST,
          site.label(),
          "none of its nodes answers" + (led ? "; the other site leads every lane" : ""));
    }
    List<String> obstacles = SiteLoss.obstacles(topology, site, survey);
    if (!obstacles.isEmpty()) {
      add(
          AlertKind.SITE_CANNOT_BE_LOST,
          site.label(),
          survey.lost(site.other())
              ? "the other site " + (survey.isLed(topology.lanes()) ? "is lost" : "is out of reach")
              : Alert.some(obstacles, "; "));
    }
  }

  /** It may be this desk that is cut off, unless a leader misses the site too. */
  private boolean isLost(Site site) {
    return survey.lost(site)
        && survey.lanes().values().stream()
            .flatMap(view -> survey.leader(view.member().lane()).stream())
            .flatMap(leader -> leader.getValue().member().troubles().stream())
            .anyMatch(
                trouble ->
                    trouble.kind() == Trouble.Kind.OUT_OF_TOUCH
                        && Names.siteOf(trouble.peer()).equals(Optional.of(site)));
  }

  /** Says which of a lane's members do not serve. */
  private String absent(Topology topology, int lane) {
    List<String> absent = new ArrayList<>();
    for (String node :
        List.of(
            topology.logNodes().name(Site.NORTH, lane),
            topology.logNodes().name(Site.SOUTH, lane),
            Names.WITNESS)) {
      List<MemberStatus> own =
          members.getOrDefault(node, List.of()).stream().filter(one -> one.lane() == lane).toList();
      if (own.isEmpty()) {
        absent.add(node + " does not answer");
      } else if (!own.get(0).waiting().isEmpty()) {
        absent.add(node + " is recovering");
      }
    }
    return absent.isEmpty() ? "all three members run, but elect none" : String.join("; ", absent);
  }

  private void checkLane(Topology topology, int lane) {
    LaneStatus view = survey.lane(lane).orElse(null);
    if (!survey.hasLeader(lane)) {
      add(AlertKind.LANE_WITHOUT_LEADER, "lane " + lane, absent(topology, lane));
    }
    if (view != null && !view.halt().isEmpty()) {
      add(AlertKind.LANE_HALTED, "lane " + lane, view.halt());
    }
    if (view != null && view.maintenance().stream().anyMatch(Entry.Maintenance::isOfWitness)) {
      add(AlertKind.NODE_IN_MAINTENANCE, Names.WITNESS, "it is in maintenance");
    }
    if (view != null && !view.goneSite().isEmpty()) {
      add(AlertKind.SITE_DECLARED_GONE, view.goneSite(), "one disk holds the only copy of the log");
    }
  }

  private void checkNodes(IntPredicate spare) {
    survey
        .unreachable()
        .forEach(
            (endpoint, why) -> {
              String node = Names.nodeOf(endpoint);
              if (!spare.test(Names.workerOf(node))
                  && Names.siteOf(node).filter(this::isLost).isEmpty()) {
                add(AlertKind.NODE_UNREACHABLE, node, why);
              }
            });
    survey
        .lanes()
        .forEach(
            (endpoint, lane) -> {
              if (!lane.hasInputs()) {
                add(
                    AlertKind.EXCHANGE_UNHEARD,
                    Names.nodeOf(endpoint),
                    "it does not hear the exchange's feed and reports");
              }
            });
  }

  private void checkMember(String node, MemberStatus member) {
    // If the other two trade on, an operator's word would be a risk with nothing to gain.
    boolean needsVouching = !survey.hasLeader(member.lane()) && member.has(Trouble.Kind.UNVOUCHED);
    if (!member.waiting().isEmpty()) {
      AlertKind kind =
          needsVouching ? AlertKind.MEMBER_NEEDS_VOUCHING : AlertKind.MEMBER_RECOVERING;
      add(kind, node, member.waiting());
    }
    for (Trouble trouble : member.troubles()) {
      switch (trouble.kind()) {
        case OUT_OF_TOUCH -> checkLink(node, trouble.peer());
        case DISK_STALLED -> add(AlertKind.DISK_STALLED, node, trouble.text());
        case LOG_DAMAGED, ARCHIVE_DAMAGED -> add(AlertKind.LOG_DAMAGED, node, trouble.text());
        case QUOTA_HALF_USED -> add(AlertKind.WITNESS_FILLING, node, trouble.text());
        case QUOTA_REACHED -> add(AlertKind.WITNESS_FULL, node, trouble.text());
        case TIE_BROKEN -> add(AlertKind.SITES_SPLIT, node, trouble.text());
        case IN_MAINTENANCE -> add(AlertKind.NODE_IN_MAINTENANCE, node, trouble.text());
        case DISK_FULL -> add(AlertKind.DISK_FULL, node, trouble.text());
        case ARCHIVE_FILLING -> add(AlertKind.ARCHIVE_FILLING, node, trouble.text());
        case ARCHIVE_FULL, ARCHIVE_WAS_FULL -> add(AlertKind.ARCHIVE_FULL, node, trouble.text());
        case UNVOUCHED, LOG_UNREAD -> {}
      }
    }
  }

  /** A peer that does not answer here either has an alert of its own. */
  private void checkLink(String node, String peer) {
    if (members.containsKey(peer)) {
      add(
          AlertKind.LINK_DOWN,
          ends(node, peer),
          "both run, but " + node + " is out of touch with " + peer);
    }
  }

  static String ends(String node, String peer) {
    return node.compareTo(peer) < 0 ? node + " to " + peer : peer + " to " + node;
  }

  private void add(AlertKind kind, String subject, String text) {
    alerts.add(Alert.of(kind, subject, text));
  }
}
