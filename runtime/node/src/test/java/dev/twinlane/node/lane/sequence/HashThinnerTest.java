package dev.twinlane.node.lane.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.SoloLog;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HashThinnerTest {
  private final SoloLog log = new SoloLog();
  private final HashThinner thinner = new HashThinner(log.state);
  private int strategies;

  @Test
  void smallLaneIsComparedWholeAtEveryCheckpoint() {
    deploy(HashThinner.SHARE);
    compare();
    assertThat(compare()).isEqualTo(HashThinner.SHARE);
  }

  @Test
  void largeLaneIsComparedInTurns() {
    deploy(8 * HashThinner.SHARE);
    assertThat(compare()).as("compared when new").isEqualTo(strategies);
    long first = log.state.position;
    for (int turn = 0; turn < 8; turn++) {
      assertThat(compare()).isLessThan(HashThinner.SHARE * 5 / 4);
    }
    assertThat(log.state.strategies()).allMatch(strategy -> strategy.agreement.agreed() > first);
  }

  @Test
  void twinThatLagsFarIsStillCompared() {
    deploy(2 * HashThinner.SHARE);
    compare();
    long old = checkpoint();
    publish(Site.NORTH, old);
    IntStream.range(0, 100).forEach(later -> publish(Site.NORTH, checkpoint()));
    publish(Site.SOUTH, old);
    assertThat(log.state.strategies()).anyMatch(strategy -> strategy.agreement.agreed() == old);
  }

  @Test
  void replayOnALowDiskLogsFewHashesAndStillGetsItsSnapshotAgreed() {
    deploy(1);
    List<Long> backlog = IntStream.range(0, 1000).mapToObj(each -> checkpoint()).toList();
    log.commit(new Entry.SnapshotsHeld(Site.NORTH, 1, 0, 0, backlog.get(500), 0));
    thinner.setDiskLow(true);

    assertThat(backlog.subList(600, 900).stream().mapToInt(at -> publish(Site.NORTH, at)).sum())
        .isEqualTo(1);
    assertThat(backlog.subList(0, 900).stream().mapToInt(at -> publish(Site.SOUTH, at)).sum())
        .isEqualTo(2);
    assertThat(log.strategy(0).agreement.agreed()).isEqualTo(backlog.get(600));
    assertThat(compare()).as("at a new checkpoint").isEqualTo(1);
  }

  private void deploy(int count) {
    strategies = count;
    IntStream.range(0, count).forEach(strategy -> log.commit(SoloLog.deploy(strategy)));
  }

  /** Returns how many hashes of each site were logged. */
  private int compare() {
    long position = checkpoint();
    int logged = publish(Site.NORTH, position);
    assertThat(publish(Site.SOUTH, position)).isEqualTo(logged);
    return logged;
  }

  private long checkpoint() {
    log.commit(new Entry.Checkpoint());
    return log.state.position;
  }

  private int publish(Site site, long position) {
    List<Entry.Hash> all =
        IntStream.range(0, strategies).mapToObj(each -> new Entry.Hash(each, 0, position)).toList();
    Entry.Hashes due = thinner.thin(new Entry.Hashes(site, position, all));
    log.commit(due);
    return due.hashes().size();
  }
}
