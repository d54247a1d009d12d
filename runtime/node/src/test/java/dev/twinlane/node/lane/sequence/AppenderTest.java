package dev.twinlane.node.lane.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.lane.SoloLog;
import dev.twinlane.wire.Entry;
import org.junit.jupiter.api.Test;

class AppenderTest {
  private final SoloLog log = new SoloLog();

  @Test
  void entriesShareOneBatchDuringASyncButDoNotWaitOutASlowDisk() {
    log.syncing = true;
    log.appender.add(new Entry.Checkpoint());
    long dueNs = log.appender.flushUnlessSyncing(0);
    log.appender.add(new Entry.Checkpoint());

    assertThat(log.appender.flushUnlessSyncing(dueNs - 1)).isEqualTo(dueNs).isEqualTo(1_000_000);
    assertThat(log.batches).isEmpty();
    assertThat(log.appender.flushUnlessSyncing(dueNs)).isEqualTo(Long.MAX_VALUE);
    assertThat(log.batches).singleElement().matches(batch -> batch.lastPosition() == 2);
  }

  @Test
  void nothingWaitsForAnIdleDisk() {
    log.appender.add(new Entry.Checkpoint());
    log.appender.flushUnlessSyncing(0);

    assertThat(log.batches).hasSize(1);
  }
}
