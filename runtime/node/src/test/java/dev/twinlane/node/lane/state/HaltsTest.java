package dev.twinlane.node.lane.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Entry;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HaltsTest {
  @Test
  @ExpectedToFail("Z12: a node that returns with a very old halt has it logged again")
  void aLiftedHaltIsNeverForgotten() {
    Halts full =
        new Halts(LongStream.rangeClosed(1, Halts.REMEMBERED).boxed().toList(), HaltState.NONE);

    assertThat(full.with(new Entry.Halt(-1, "one", false, "kim", ""), 9).ids().get(0)).isOne();
  }
}
