package dev.twinlane.node.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.lane.halt.HaltAppender;
import dev.twinlane.node.lane.sequence.Sequencer;
import dev.twinlane.node.lane.sequence.SequencerTest;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Entry.Halt;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a leader logs behind a deployment, whose replica sees nothing that came before it. */
class DeployUnderHaltTest {
  private static final Halt ALL = new Halt(7, Halt.ALL, true, "ann", "bad feed");
  private static final Entry.Session OPEN = new Entry.Session(0, 5, true);

  private final SoloLog log = new SoloLog();
  private final HaltAppender haltAppender = new HaltAppender(log.state, log.appender);
  private final Sequencer sequencer;

  DeployUnderHaltTest() {
    log.commit(OPEN);
    sequencer =
        new Sequencer(
            log.state,
            SoloLog.health(),
            log.appender,
            SoloLog.inputs(new SequencerTest.Played(), new SequencerTest.Played()),
            SoloLog.SETTINGS);
  }

  @Test
  void haltOfAllThatIsNotYetCommittedCoversADeployment() {
    haltAppender.propose(ALL);
    deploy(SoloLog.deploy(3));
    assertThat(log.entries(Halt.class))
        .containsExactly(ALL, new Halt(7, "s3", false, "ann", "bad feed"));
  }

  @Test
  void newStrategyIsHaltedBeforeItHearsOfTheOpen() {
    haltAppender.propose(ALL);
    log.commit();
    deploy(SoloLog.deploy(3));
    assertThat(tags(log.batches.get(log.batches.size() - 1)))
        .containsExactly(
            Entry.CODEC.tagOf(Entry.Deploy.class),
            Entry.CODEC.tagOf(Entry.LateStart.class),
            Entry.CODEC.tagOf(LimitEntry.Binding.class),
            Entry.CODEC.tagOf(Halt.class),
            Entry.CODEC.tagOf(Entry.Rules.class),
            Entry.CODEC.tagOf(Entry.Session.class));
  }

  @Test
  void neitherALiftedHaltNorAnotherStrategysCoversADeployment() {
    haltAppender.propose(ALL);
    log.commit(new Entry.Lift(Halt.ALL, Long.MAX_VALUE, "ann"));
    deploy(SoloLog.deploy(3));
    Halt single = new Halt(8, "s3", false, "ann", "");
    haltAppender.propose(single);
    deploy(SoloLog.deploy(4));
    assertThat(log.entries(Halt.class)).containsExactly(ALL, single);
  }

  @Test
  void noBatchHoldsADeploymentWithoutItsHaltAndTheOpen() {
    haltAppender.propose(ALL);
    log.commit();
    int before = log.batches.size();
    int[] symbols = IntStream.range(0, 20_000).toArray();
    deploy(
        IntStream.range(0, 10)
            .mapToObj(strategy -> SoloLog.deploy(strategy, symbols))
            .toArray(Entry.Deploy[]::new));

    assertThat(log.state.strategies()).hasSize(10);
    assertThat(log.batches.subList(before, log.batches.size()))
        .hasSizeGreaterThan(1)
        .allSatisfy(
            batch -> {
              assertThat(SoloLog.entries(batch, Halt.class))
                  .hasSameSizeAs(SoloLog.entries(batch, Entry.Deploy.class));
              assertThat(tags(batch)).endsWith(Entry.CODEC.tagOf(Entry.Session.class));
            });
  }

  private void deploy(Entry.Deploy... deploys) {
    sequencer.commands.deploy(List.of(deploys), haltAppender.haltOfAll());
    log.commit();
  }

  private static List<Integer> tags(SoloLog.Stored batch) {
    List<Integer> tags = new ArrayList<>();
    for (int at = 0; at < batch.length(); at += Records.length(batch.buffer(), at)) {
      tags.add(Records.tag(batch.buffer(), at));
    }
    return tags;
  }
}
