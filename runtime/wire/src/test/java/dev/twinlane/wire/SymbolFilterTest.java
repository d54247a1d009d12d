package dev.twinlane.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SymbolFilterTest {
  private static final int BYTES = 4096;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 63, 64, 65, 200})
  void keepsTheWantedTicksFromAnyBufferAndInPlace(int count) {
    MutableDirectBuffer out = new ExpandableArrayBuffer(BYTES);
    MutableDirectBuffer direct = new UnsafeBuffer(ByteBuffer.allocateDirect(BYTES));
    MutableDirectBuffer slice = new UnsafeBuffer(new byte[BYTES], 7, BYTES - 7);
    for (MutableDirectBuffer in : List.of(direct, slice, out)) {
      out.setMemory(0, BYTES, (byte) 0);
      for (int i = 0; i < count; i++) {
        in.putLong(Ticks.at(9, i), Ticks.firstWord(0, i % 5, i));
        in.putLong(Ticks.at(9, i) + Long.BYTES, i);
      }

      int kept = Symbols.of(0, 3).filter(in, 9, count, out, 3);

      int[] wanted = IntStream.range(0, count).filter(i -> i % 5 % 3 == 0).toArray();
      assertThat(kept).isEqualTo(wanted.length);
      for (int i = 0; i < kept; i++) {
        assertThat(Ticks.price(out.getLong(Ticks.at(3, i)))).isEqualTo(wanted[i]);
        assertThat(out.getLong(Ticks.at(3, i) + Long.BYTES)).isEqualTo(wanted[i]);
      }
    }
  }
}
