package dev.twinlane.node.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.node.lane.sequence.Sequencer;
import dev.twinlane.node.lane.sequence.SequencerTest;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandBatchTest {
  private final SoloLog log = new SoloLog();

  @Test
  void aCommandThatFillsItsBatchStillSharesItWithItsId() {
    Sequencer sequencer =
        new Sequencer(
            log.state,
            SoloLog.health(),
            log.appender,
            SoloLog.inputs(new SequencerTest.Played(), new SequencerTest.Played()),
            SoloLog.SETTINGS);
    String filler = "x".repeat(Appender.MAX_BODY_BYTES - 100);
    sequencer.commands.command(
        List.of(new LimitEntry.Policy(1, List.of(), filler), new Entry.Commanded(1)));
    sequencer.commands.command(
        List.of(new Entry.ReduceOnly("*", true, false, filler), new Entry.Commanded(2)));
    log.commit();

    assertThat(log.batches)
        .map(batch -> SoloLog.entries(batch, Entry.Commanded.class))
        .containsExactly(List.of(new Entry.Commanded(1)), List.of(new Entry.Commanded(2)));
  }
}
