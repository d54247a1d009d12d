package dev.twinlane.evidence;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.io.MoveReason;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Who held each strategy's epoch at the exchange, and whose orders it took. */
public final class Emitters implements Arrivals.Listener {
  /**
   * A fence that raised a strategy's epoch.
   *
   * @param from the site of the epoch before, if there was one
   * @param reason that of its grant
   */
  public record Change(long timeNs, String strategy, @Nullable Site from, Site to, String reason) {}

  /** A worker process. */
  public record Worker(Site site, int number) {
    public String name() {
      return Names.worker(site, number);
    }
  }

  private static final long WAVE_GAP_NS = 1_000_000_000;

  public final List<Change> changes = new ArrayList<>();
  public final Map<Worker, LongArrayList> orderTimesNs = new HashMap<>();
  private final Map<Integer, Site> siteByStrategy = new HashMap<>();

  @Override
  public void onFence(Arrival fence) {
    if (fence.result().equals(Words.ACCEPTED) && fence.epoch() > fence.fencedEpoch()) {
      Site before = siteByStrategy.put(fence.strategy().index(), fence.site());
      String reason =
          fence.strategy().grantReasons().getOrDefault(fence.epoch(), MoveReason.NONE.label());
      changes.add(
          new Change(fence.timeNs(), fence.strategy().plainName(), before, fence.site(), reason));
    }
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    if (order.taken()) {
      Arrival at = order.at();
      orderTimesNs.computeIfAbsent(at.sender(), w -> new LongArrayList()).addLong(at.timeNs());
    }
  }

  /** Returns the changes after the open, apart from a strategy's first emitter. */
  public List<Change> moves() {
    return changes.stream().filter(change -> change.from != null && change.timeNs >= 0).toList();
  }

  /**
   * Gathers the moves that go the same way for one reason in quick succession, in the order of
   * their first.
   */
  public static List<List<Change>> inWaves(List<Change> moves) {
    List<List<Change>> waves = new ArrayList<>();
    Map<String, List<Change>> latestByWay = new HashMap<>();
    for (Change move : moves) {
      String way = move.from + " " + move.to + " " + move.reason;
      List<Change> wave = latestByWay.get(way);
      if (wave == null || move.timeNs - wave.get(wave.size() - 1).timeNs > WAVE_GAP_NS) {
        wave = new ArrayList<>();
        waves.add(wave);
        latestByWay.put(way, wave);
      }
      wave.add(move);
    }
    return waves;
  }

  void writeTo(ObjectNode report) {
    List<Change> moves = moves();
    ObjectNode reasons =
        report
            .putObject("emitter_moves")
            .put("count", moves.size())
            .put("changed_site", moves.stream().filter(move -> move.from != move.to).count())
            .putObject("reasons");
    moves.forEach(move -> reasons.put(move.reason, reasons.path(move.reason).asInt() + 1));
  }
}
