package dev.twinlane.node.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.PackedRun;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.junit.jupiter.api.Test;

class RunUnpackerTest {
  private static final int COUNT = 300;

  private final MutableDirectBuffer run = new ExpandableArrayBuffer();
  private final PackedRun packed = new PackedRun();
  private final RunUnpacker unpacker = new RunUnpacker();

  RunUnpackerTest() {
    Ticks.putHeader(run, 0, 1_800_000_000_000_000_000L, 77, COUNT);
    for (int i = 0; i < COUNT; i++) {
      run.putLong(Ticks.at(0, i), Ticks.firstWord(i % 3, i / 2 % 7, 1000 + 37L * i * i));
      run.putLong(Ticks.at(0, i) + Long.BYTES, Ticks.secondWord(10L * i, 91 * i, i));
    }
    packed.pack(run, COUNT);
  }

  @Test
  void givesTheBytesThatTheSourceWouldHaveFiltered() {
    Symbols wanted = Symbols.of(1, 4);
    MutableDirectBuffer filtered = new ExpandableArrayBuffer();
    filtered.putBytes(0, run, 0, Ticks.HEADER_BYTES);
    int kept = wanted.filter(run, 0, COUNT, filtered, 0);

    int length = unpacker.unpack(packed.buffer(), 0, packed.length(), wanted);

    assertThat(Arrays.copyOf(unpacker.run.byteArray(), length))
        .isEqualTo(Arrays.copyOf(filtered.byteArray(), Ticks.at(0, kept)));
  }

  @Test
  void frameOfAnyOtherLengthIsRefused() {
    for (int length : new int[] {1, 5, packed.length() - 1, packed.length() + 1}) {
      assertThatThrownBy(() -> unpacker.unpack(packed.buffer(), 0, length, null))
          .isInstanceOf(MalformedException.class);
    }
  }
}
