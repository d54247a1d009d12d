package dev.twinlane.desk.board;

import dev.twinlane.admin.client.AgedAnswer;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.health.GatewayHealth;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.RiskHealth;
import dev.twinlane.admin.health.SiteLoss;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.wire.Topology;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as the dashboard draws it. {@code day} is the trading day, or 0 if none is known.
 * {@code columns} names the parts of each row. {@code idleHalts} are the halts of all that hold
 * only strategies yet to be deployed.
 */
public record Board(
    int day,
    List<Place> sites,
    Node witness,
    List<Link> links,
    List<Lane> lanes,
    List<GatewayHealth.Login> logins,
    List<RiskHealth.Halt> idleHalts,
    List<String> columns,
    List<Row> rows) {
  private static final int MAX_OBSTACLES = 10;

  /**
   * One site.
   *
   * @param obstacles the first reasons why it could not be lost now
   * @param obstacleCount how many there are; with none, it could be
   */
  public record Place(
      String name,
      List<Node> nodes,
      boolean handedOver,
      boolean gone,
      List<String> obstacles,
      int obstacleCount) {}

  /**
   * One lane. Its figures are null if neither log node answers.
   *
   * @param leader the site that leads, or empty
   * @param cutOff whether it may have a leader among the log nodes that do not answer
   */
  public record Lane(
      int lane,
      String leader,
      boolean cutOff,
      boolean marketOpen,
      @Nullable Long term,
      @Nullable Long position,
      @Nullable Integer strategies,
      String halt) {}

  /** Takes the names of all nodes, and valuations by strategy number. */
  public static Board of(
      Topology topology,
      Collection<String> nodes,
      Survey survey,
      Health health,
      Map<Integer, AgedAnswer<Valuation>> valuations) {
    List<Lane> lanes =
        IntStream.range(0, topology.lanes()).mapToObj(i -> lane(topology, survey, i)).toList();
    long[] timesNs =
        IntStream.range(0, topology.lanes())
            .mapToLong(i -> survey.lane(i).map(LaneStatus::timeNs).orElse(0L))
            .toArray();
    return new Board(
        health.tradingDay(),
        Arrays.stream(Site.values()).map(s -> place(topology, s, nodes, survey, health)).toList(),
        Node.of(Names.WITNESS, topology.settings(), health),
        Link.all(topology, survey),
        lanes,
        health.logins(),
        RiskHealth.overNobody(survey, topology.lanes()),
        Row.COLUMNS,
        health.strategies().stream()
            .map(
                strategy ->
                    Row.of(
                        strategy,
                        valuations.get(strategy.number()),
                        timesNs[strategy.lane()],
                        topology.settings()))
            .toList());
  }

  private static Place place(
      Topology topology, Site site, Collection<String> names, Survey survey, Health health) {
    List<Node> nodes =
        names.stream()
            .filter(name -> Names.siteOf(name).orElse(null) == site)
            .map(name -> Node.of(name, topology.settings(), health))
            .toList();
    List<String> obstacles = SiteLoss.obstacles(topology, site, survey);
    return new Place(
        site.label(),
        nodes,
        nodes.stream().filter(node -> Names.workerOf(node.name()) > 0).allMatch(Node::handedOver),
        IntStream.range(0, topology.lanes())
            .allMatch(
                lane ->
                    survey
                        .lane(lane)
                        .filter(view -> view.goneSite().equals(site.label()))
                        .isPresent()),
        obstacles.stream().limit(MAX_OBSTACLES).toList(),
        obstacles.size());
  }

  private static Lane lane(Topology topology, Survey survey, int lane) {
    String leader =
        survey.leader(lane).flatMap(log -> Names.siteOf(log.getKey())).map(Site::label).orElse("");
    LaneStatus view = survey.lane(lane).orElse(null);
    return view == null
        ? new Lane(lane, "", true, false, null, null, null, "")
        : new Lane(
            lane,
            leader,
            survey.mayBeLedUnseen(topology, lane),
            view.marketOpen(),
            view.member().term(),
            view.position(),
            (int)
                view.strategies().stream().filter(one -> !one.stopped().equals("retired")).count(),
            view.halt());
  }
}
