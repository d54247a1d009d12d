package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.client.SymbolLookup;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.Reported;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.lane.feed.WitnessBatches;
import dev.twinlane.trail.StoredTrail;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** A cluster's audit trail. One instance serves one thread. */
public final class Audit {
  private final int clusterId;
  private final Map<Integer, List<Trail>> lanes;
  private final SymbolLookup symbols;
  private final IntFunction<Coverage> coverage;

  Audit(int clusterId, Map<Integer, List<Trail>> lanes, SymbolLookup symbols) {
    this(clusterId, lanes, symbols, lane -> Coverage.OF_FILES);
  }

  Audit(
      int clusterId,
      Map<Integer, List<Trail>> lanes,
      SymbolLookup symbols,
      IntFunction<Coverage> coverage) {
    this.coverage = coverage;
    this.clusterId = clusterId;
    this.lanes = lanes;
    this.symbols = symbols;
  }

  /**
   * Asks the running log nodes, but for one that a recent survey missed while the other answered.
   */
  public static Audit of(Operator operator, Survey survey, SymbolLookup symbols) {
    Topology topology = operator.config().topology();
    Map<Integer, List<Trail>> lanes = new TreeMap<>();
    for (int lane = 0; lane < topology.lanes(); lane++) {
      for (Site site : Site.values()) {
        String endpoint = topology.logNodes().endpoint(site, lane);
        String silence = survey.lane(lane).isPresent() ? survey.unreachable().get(endpoint) : null;
        LaneStatus status = survey.lanes().get(endpoint);
        lanes
            .computeIfAbsent(lane, first -> new ArrayList<>())
            .add(
                new RemoteTrail(
                    operator, endpoint, silence, status == null ? 0 : status.position()));
      }
    }
    return new Audit(
        topology.clusterId(),
        lanes,
        symbols,
        lane -> new Coverage(survey.doubt(lane), survey.reported(lane), survey.settled(lane)));
  }

  /** Reads a lane's directories of any of its members. */
  static Trail trailIn(List<Disk> disks, int clusterId, int lane) {
    return new StoredTrail(disks, clusterId, lane, new WitnessBatches()::unpacked);
  }

  /** Reads files, and changes none. */
  public static Audit of(LogDirectories directories, SymbolLookup symbols) {
    int clusterId = directories.requireClusterId();
    Map<Integer, List<Trail>> lanes = new TreeMap<>();
    directories
        .lanes()
        .forEach((lane, disks) -> lanes.put(lane, List.of(trailIn(disks, clusterId, lane))));
    Map<Integer, Path> empty = directories.emptyLanes();
    empty.keySet().forEach(lane -> lanes.put(lane, List.of(trailIn(List.of(), clusterId, lane))));
    return new Audit(
        clusterId,
        lanes,
        symbols,
        lane ->
            new Coverage(
                Optional.ofNullable(empty.get(lane))
                    .map(at -> at + " holds no record of lane " + lane),
                Reported.UNKNOWN));
  }

  /** Throws {@link UnknownOrderException} if the record shows no sign of the order. */
  public Explanation explain(OrderIds.Parts order) throws IOException {
    List<Trail> trails = lanes.get(order.lane());
    if (trails == null) {
      throw new UnknownOrderException(
          order.text(),
          "it is of lane " + order.lane() + ", and only " + lanes.keySet() + " are here",
          true);
    }
    IntentFacts known = IntentFacts.gather(trails, order);
    int own = known.history.series(clusterId);
    if (own != OrderIds.UNKNOWN_SERIES && own != order.series()) {
      throw new UnknownOrderException(
          order.text(),
          "it is of another cluster, or of a log that is lost; here the IDs of strategy "
              + order.strategy()
              + " start with "
              + OrderIds.prefix(own));
    }
    try {
      return new Explainer(order, known, symbols).explain();
    } catch (UnknownOrderException unknown) {
      Optional<String> doubt = coverage.apply(order.lane()).doubt();
      if (doubt.isPresent()) {
        throw new IOException(
            "INCOMPLETE: the record in reach lacks that order, but " + doubt.get(), unknown);
      }
      throw unknown;
    }
  }

  /**
   * Finds what a filter selects, without reading it yet.
   *
   * @param partial whether to give all there is: a gap is no error, and each lane goes on to its
   *     own end
   */
  public Selection select(Filter filter, boolean partial) throws IOException {
    List<LaneReader> readers = new ArrayList<>();
    for (Map.Entry<Integer, List<Trail>> lane : lanes.entrySet()) {
      LaneIndex index = new LaneIndex(clusterId, lane.getKey(), symbols);
      readers.add(
          new LaneReader(index, lane.getValue(), coverage.apply(lane.getKey()).under(filter)));
    }
    return new Selection(readers, filter, partial);
  }
}
