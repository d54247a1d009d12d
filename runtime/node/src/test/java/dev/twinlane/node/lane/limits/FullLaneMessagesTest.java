package dev.twinlane.node.lane.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Link;
import dev.twinlane.io.Site;
import dev.twinlane.node.lane.command.LaneRoom;
import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.node.link.Renewal;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.OrderIds;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;

/** The messages that name each strategy of a full lane, with the highest numbers, fit their way. */
class FullLaneMessagesTest {
  private static final List<Integer> ALL =
      IntStream.range(OrderIds.MAX_STRATEGIES - LaneRoom.MAX_STRATEGIES, OrderIds.MAX_STRATEGIES)
          .boxed()
          .toList();

  @Test
  void theHashesOfOneCheckpointFitAnEntry() {
    var hashes =
        new Entry.Hashes(
            Site.NORTH, 1, ALL.stream().map(one -> new Entry.Hash(one, 1, -1)).toList());

    assertThat(Entry.CODEC.toBytes(hashes).length).isLessThanOrEqualTo(Appender.MAX_BODY_BYTES);
  }

  @Test
  void aTallyFitsAFrame() {
    var tally =
        new LimitMessage.Tally(
            0,
            1,
            1,
            ALL,
            Collections.nCopies(ALL.size(), "n".repeat(64)),
            Collections.nCopies(ALL.size(), -1L),
            1,
            LimitEntry.Losses.NONE);
    byte[] bytes = LimitMessage.CODEC.toBytes(tally);

    assertThat(bytes.length).isLessThanOrEqualTo(Link.MAX_FRAME_BYTES);
    assertThat(LimitMessage.CODEC.fromBytes(bytes)).isEqualTo(tally);
  }

  @Test
  void aRenewalWithADelayAndAnEpochForEachIsReadBack() {
    Renewal sent = new Renewal();
    sent.worker = 1;
    for (int strategy : ALL) {
      sent.addReady(strategy, strategy);
      sent.addEarly(strategy, 7);
    }
    ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    int length = sent.write(buffer);
    Renewal read = new Renewal();
    read.read(buffer, 0, length);

    assertThat(length).isLessThanOrEqualTo(Link.MAX_FRAME_BYTES);
    assertThat(ALL)
        .allMatch(one -> read.ready(one) && read.early(one, 7) && read.delayNs(one) == one);
  }
}
