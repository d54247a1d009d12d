package dev.twinlane.node.lane.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Site;
import dev.twinlane.node.lane.SoloLog;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Strategy 0 has gone on as 1 in lane 1, and from there as 2 in lane 2. */
class LateReportRelayTest {
  private static final Topology TOPOLOGY =
      new Topology(1, 1, Topology.crossedLanes(3), Settings.DEFAULTS);

  private final World world = new World(1);
  private final List<SoloLog> lanes = List.of(new SoloLog(), new SoloLog(), new SoloLog());

  @Test
  void bustsWaitForTheNewLaneAndFollowTheStrategyOnce() {
    move(Entry.Rules.LATEST);
    lanes.get(0).commitReport(Report.Type.BUSTED, 0, 0);
    lanes.get(0).commitReport(Report.Type.BUSTED, 0, 0);
    start(0);
    world.runFor(World.SECOND_NS);
    assertThat(
            LaneState.strategiesIn(lanes.get(0).state.summary().get()).get(0).lateReports.waiting())
        .hasSize(2);

    start(1);
    start(2);
    world.runFor(2 * World.SECOND_NS);

    assertThat(lanes.get(2).strategy(2).lateReports.taken()).isEqualTo(2);
    for (int lane = 0; lane < 2; lane++) {
      assertThat(lanes.get(lane).strategy(lane).lateReports.waiting()).isEmpty();
      assertThat(lanes.get(lane).alarms).isEmpty();
    }
  }

  @Test
  void aLaneOfTheFormerVersionKeepsTheBust() {
    move(LaneChange.FOLLOWED_SINCE - 1);
    lanes.get(0).commitReport(Report.Type.BUSTED, 0, 0);

    assertThat(lanes.get(0).strategy(0).lateReports.waiting()).isEmpty();
    assertThat(lanes.get(0).alarms).singleElement().asString().contains("booked to s0~0");
  }

  private void move(int version) {
    for (int lane = 0; lane < lanes.size(); lane++) {
      lanes.get(lane).commit(new Entry.Rules(version, 0), SoloLog.deploy(lane));
    }
    for (int lane = 0; lane < 2; lane++) {
      long leaveAt = lanes.get(lane).commit(new LaneChange.Leave(lane, lane + 1, "ann"));
      lanes.get(lane).commit(new LaneChange.Left(lane, leaveAt, lane + 1, "ann"));
    }
  }

  private void start(int lane) {
    SoloLog log = lanes.get(lane);
    world.start(
        TOPOLOGY.logNodes().endpoint(Site.NORTH, lane),
        environment -> {
          var relay =
              new LateReportRelay(
                  environment, TOPOLOGY, () -> log.state, entry -> log.commit(entry, entry));
          return (Agent)
              nowNs -> {
                relay.poll(nowNs);
                return nowNs + World.MILLISECOND_NS;
              };
        });
  }
}
