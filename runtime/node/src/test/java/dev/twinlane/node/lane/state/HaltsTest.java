package dev.twinlane.node.lane.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Entry;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HaltsTest {
  @Test
  void aLiftedHaltIsNeverForgotten() {
    Halts many = new Halts(LongStream.rangeClosed(1, 65_536).boxed().toList(), HaltState.NONE);

    Halts more = many.with(halt(-1), 9);
    assertThat(more.ids().get(0)).isEqualTo(1);
    assertThat(more.ids()).hasSize(65_537);
  }

  @Test
  void aLaterHaltChangesNoEarlierState() {
    Halts first = Halts.NONE.with(halt(1), 1);
    Halts second = first.with(halt(2), 2).with(halt(1), 3);
    Halts other = first.with(halt(3), 2);

    assertThat(Halts.NONE.ids()).isEmpty();
    assertThat(LongStream.of(1, 2, 3).filter(first.ids()::contains)).containsExactly(1L);
    assertThat(second.ids()).containsExactly(1L, 2L);
    assertThat(other.ids()).containsExactly(1L, 3L);
  }

  private static Entry.Halt halt(long id) {
    return new Entry.Halt(id, "one", false, "kim", "");
  }
}
