package dev.twinlane.node.lane.state;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.wire.Entry;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HaltsTest {
  @Test
  @ExpectedToFail(
      value = "Z12: a node that returns with a very old halt has it logged again",
      withExceptions = KnownBug.class)
  void aLiftedHaltIsNeverForgotten() {
    Halts full =
        new Halts(LongStream.rangeClosed(1, Halts.REMEMBERED).boxed().toList(), HaltState.NONE);

    long oldest = full.with(new Entry.Halt(-1, "one", false, "kim", ""), 9).ids().get(0);
    KnownBug.costs("halts forgotten", oldest - 1, 1);
  }
}
