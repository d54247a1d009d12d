package dev.twinlane.desk.board;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.Trouble;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The way between two places, as the ends that answered see it.
 *
 * @param state {@code down} if an end misses the other in any lane, {@code unknown} if neither end
 *     answered, and otherwise {@code up}
 */
public record Link(String from, String to, String state) {
  static List<Link> all(Topology topology, Survey survey) {
    List<Link> links = new ArrayList<>();
    links.add(between(topology, survey, Site.NORTH.label(), Site.SOUTH.label()));
    for (Site site : Site.values()) {
      links.add(between(topology, survey, site.label(), Names.WITNESS));
      Stream<Boolean> hearsExchange =
          survey.lanes().entrySet().stream()
              .filter(lane -> place(lane.getKey()).equals(site.label()))
              .map(lane -> lane.getValue().hasInputs());
      links.add(
          of(
              site.label(),
              Names.EXCHANGE,
              topology.hasGateway() ? hearsVenue(survey, site) : hearsExchange));
    }
    return links;
  }

  /**
   * A site that holds no login has not tried the way, unless no site can open one at some venue.
   */
  private static Stream<Boolean> hearsVenue(Survey survey, Site site) {
    return survey.gateway().stream()
        .flatMap(
            gateway -> {
              List<GatewayControl.LoginStatus> open =
                  gateway.logins().stream()
                      .filter(login -> login.stage() == GatewayControl.LoginStage.OPEN)
                      .toList();
              boolean venueLost =
                  gateway.logins().stream()
                      .filter(login -> login.stage() != GatewayControl.LoginStage.IDLE)
                      .anyMatch(
                          login -> open.stream().noneMatch(one -> one.venue() == login.venue()));
              return open.isEmpty() || venueLost
                  ? Stream.of(false)
                  : open.stream()
                      .filter(login -> login.holder().equals(site.label()))
                      .map(here -> true);
            });
  }

  private static Link between(Topology topology, Survey survey, String from, String to) {
    return of(
        from,
        to,
        Stream.concat(hears(topology, survey, from, to), hears(topology, survey, to, from)));
  }

  /** Returns, for each lane that answered at one place, whether it hears its peer at another. */
  private static Stream<Boolean> hears(Topology topology, Survey survey, String at, String peer) {
    return members(survey, at)
        .map(
            member ->
                !member
                    .troubles()
                    .contains(Trouble.outOfTouch(node(topology, peer, member.lane()))));
  }

  private static String node(Topology topology, String place, int lane) {
    return Arrays.stream(Site.values())
        .filter(site -> site.label().equals(place))
        .map(site -> topology.logNodes().name(site, lane))
        .findAny()
        .orElse(Names.WITNESS);
  }

  private static Stream<MemberStatus> members(Survey survey, String place) {
    if (place.equals(Names.WITNESS)) {
      return Stream.ofNullable(survey.witness()).flatMap(witness -> witness.lanes().stream());
    }
    return survey.lanes().entrySet().stream()
        .filter(lane -> place(lane.getKey()).equals(place))
        .map(lane -> lane.getValue().member());
  }

  private static String place(String endpoint) {
    return Names.siteOf(endpoint).orElseThrow().label();
  }

  private static Link of(String from, String to, Stream<Boolean> heard) {
    String state =
        heard.reduce(Boolean::logicalAnd).map(up -> up ? "up" : "down").orElse("unknown");
    return new Link(from, to, state);
  }
}
