package dev.twinlane.node.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.grant.Renewals;
import dev.twinlane.node.lane.grant.WorkerHealth;
import dev.twinlane.node.lane.state.Placement;
import dev.twinlane.wire.Entry;
import java.util.List;
import org.junit.jupiter.api.Test;

class MoveFinisherTest {
  private static final long MS = 1_000_000;

  private final SoloLog log = new SoloLog();
  private final WorkerHealth health = SoloLog.health();
  private final MoveFinisher moveFinisher =
      new MoveFinisher(log.state, health, log.appender, SoloLog.SETTINGS);
  private final long since;
  private long nowNs = 10_000 * MS;

  MoveFinisherTest() {
    log.commit(SoloLog.deploy(0), new Entry.Grant(0, Site.NORTH, 7), new Entry.Move(0, 2));
    since = log.state.position;
  }

  @Test
  void moveEndsOnlyWithATrustedSnapshotAtBothNewWorkers() {
    log.commit(held(Site.NORTH, 2, since), held(Site.SOUTH, 2, since - 1));
    runMs(2000, 0, 0);
    log.commit(new Entry.SnapshotsHeld(Site.SOUTH, 2, 0, 0, since, 0));
    runMs(2000, 0, 0);
    assertThat(log.strategy(0).worker()).isEqualTo(1);

    log.commit(held(Site.SOUTH, 2, since));
    runMs(200, 0, 0);
    assertThat(log.strategy(0).worker()).isEqualTo(2);
    assertThat(log.strategy(0).right.recalled()).isTrue();
  }

  @Test
  void newReplicasMustBeAsFarOnAsTheOld() {
    log.commit(held(Site.NORTH, 2, since), held(Site.SOUTH, 2, since));
    runMs(2000, 0, 3000);
    assertThat(log.strategy(0).worker()).isEqualTo(1);
    runMs(200, 3000, 3000);
    assertThat(log.strategy(0).worker()).isEqualTo(2);
  }

  @Test
  void logIsKeptForTheNewWorkersUntilTheMoveIsCalledOff() {
    for (int i = 0; i < 10; i++) {
      log.commit(new Entry.Checkpoint());
    }
    log.commit(held(Site.NORTH, 1, since + 9), held(Site.SOUTH, 1, since + 9));
    assertThat(log.state.keepFrom()).isEqualTo(since + 1);
    log.commit(new Entry.Move(0, 1));
    assertThat(log.state.keepFrom()).isEqualTo(since + 10);
  }

  @Test
  void repeatKeepsAMoveAndAnotherTargetVoidsItsEnd() {
    log.commit(new Entry.Move(0, 2));
    assertThat(log.strategy(0).hosting()).isEqualTo(new Placement(1, 2, since, List.of()));
    log.commit(new Entry.Move(0, 3), new Entry.Moved(0, since));
    assertThat(log.strategy(0).hosting()).isEqualTo(new Placement(1, 3, since + 2, List.of(2)));
  }

  private static Entry held(Site site, int worker, long position) {
    return new Entry.SnapshotsHeld(site, worker, 0, position, position, position);
  }

  private void runMs(long durationMs, long oldLagMs, long newLagMs) {
    for (int i = 0; i < durationMs; i++) {
      nowNs += MS;
      for (Site site : Site.values()) {
        renew(site, 1, oldLagMs);
        renew(site, 2, newLagMs);
      }
      moveFinisher.poll(nowNs);
      log.commit();
    }
  }

  private void renew(Site site, int worker, long lagMs) {
    Renewals.deliver(Renewals.of(site, worker, 7, lagMs * MS), health, nowNs);
  }
}
