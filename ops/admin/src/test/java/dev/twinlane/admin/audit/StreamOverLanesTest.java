package dev.twinlane.admin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.Site;
import dev.twinlane.trail.TailService;
import dev.twinlane.trail.Trail;
import dev.twinlane.trail.TrailMessage;
import dev.twinlane.wire.LaneChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A strategy trades in lane 1, and a day later in lane 0. */
class StreamOverLanesTest extends AuditFixture {
  private final AuditFixture former = new AuditFixture() {};

  @Test
  @ExpectedToFail(
      value = "TC7: the stream reads each lane by itself, also across a strategy's move",
      withExceptions = KnownBug.class)
  void aStrategysRowsFromTwoLanesComeInTheOrderOfItsDays() throws IOException {
    former.trade(1);
    long leaveAt = former.lane.add(new LaneChange.Leave(0, 0, "kim"));
    former.lane.add(new LaneChange.Left(0, leaveAt, 1, "kim"));
    former.lane.settle();
    lane.timeNs += DAY_NS;
    trade(1);
    lane.settle();

    List<LiveLane> lanes = List.of(follow(this), follow(former));
    var cluster = new OrderStream.Cluster(ScriptedLane.CLUSTER, lanes, any -> "S", any -> true);
    List<Long> times = new ArrayList<>();
    try (var stream =
        new OrderStream(cluster, "", Filter.parse("fills", "", "", "", "", ""), () -> {})) {
      for (long nowNs = 0; nowNs < 5_000_000_000L; nowNs += 100_000_000) {
        for (LiveLane live : lanes) {
          live.fetch(nowNs);
        }
        stream.poll(row -> times.add(row.timeNs()), nowNs);
      }
    }

    assertThat(times).hasSize(2);
    KnownBug.shows("is not sorted", () -> assertThat(times).isSorted());
  }

  private static LiveLane follow(AuditFixture of) {
    TailService tail = new TailService(of.lane.log(Site.NORTH));
    Trail trail = Audit.trailIn(List.of(of.data, of.archive), ScriptedLane.CLUSTER, 0);
    LiveLane.Source north =
        new LiveLane.Source() {
          @Override
          public TrailMessage.Tail tail(long position) {
            return tail.read(this, position);
          }

          @Override
          public CompletableFuture<TrailMessage.Part> part(Trail.Query query) {
            try {
              return CompletableFuture.completedFuture(trail.part(query));
            } catch (IOException failure) {
              return CompletableFuture.failedFuture(failure);
            }
          }

          @Override
          public long surveyed() {
            return 0;
          }
        };
    return new LiveLane(List.of(north), 16 << 10);
  }
}
