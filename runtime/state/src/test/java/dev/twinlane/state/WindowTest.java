package dev.twinlane.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Objects;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WindowTest {
  private static final long[] SIZES = {100_000, 2L * Block.LARGEST_ON_HEAP_BYTES};

  private static Window window(Memory memory, long firstWord, long length) {
    return new Window(memory, firstWord * Long.BYTES, length) {
      @Override
      protected long getSlowly(long index) {
        return memory.getWord(firstWord + Objects.checkIndex(index, length));
      }

      @Override
      protected void setSlowly(long index, long value) {
        memory.putWord(firstWord + Objects.checkIndex(index, length), value);
      }
    };
  }

  private static long anyLength(SplittableRandom random) {
    return 1L + random.nextInt(random.nextBoolean() ? 30 : Window.MOST_SMALL_WORDS * 5 / 4);
  }

  @Property(seed = "1", tries = 40)
  void actsLikeItsMemory(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long bytes = SIZES[random.nextInt(SIZES.length)];
    Memory plain = new Memory(bytes);
    Memory memory = new Memory(bytes);
    long first = random.nextInt(20);
    Window window = window(memory, first, anyLength(random));
    for (int event = 0; event < 100; event++) {
      plain.begin();
      memory.begin();
      for (int writes = random.nextInt(300); writes > 0; writes--) {
        long from = random.nextLong(window.length());
        long to = random.nextLong(window.length());
        plain.putWord(first + to, plain.getWord(first + from) + writes);
        window.set(to, window.get(from) + writes);
      }
      assertThat(memory.uncommittedWrites()).isEqualTo(plain.uncommittedWrites());
      if (random.nextInt(4) == 0) {
        plain.rollBack();
        memory.rollBack();
        memory.makeOwedChecks();
      }
      plain.commit();
      memory.commit();
      assertThat(memory.hash()).isEqualTo(plain.hash());
    }
    memory.scan();
    assertThat(memory.damage()).isEmpty();
    plain.free();
    memory.free();
  }

  @Property(seed = "2", tries = 300)
  void aFlipThatWasReadOrOverwrittenIsKnownAfterTheOwedChecks(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Memory memory = new Memory(SIZES[random.nextInt(SIZES.length)]);
    long first = random.nextInt(20);
    Window window = window(memory, first, anyLength(random));
    Window other = window(memory, first + window.length(), 1);
    for (int reads = random.nextInt(3000); reads > 0; reads--) {
      window.get(0);
      other.get(0);
      if (random.nextInt(1000) == 0) {
        memory.makeOwedChecks();
      }
    }
    long[] indexes = {0, window.length() - 1, random.nextLong(window.length())};
    long index = indexes[random.nextInt(indexes.length)];
    Lines lines = memory.retain();
    long offset = (first + index) * Long.BYTES;
    lines.put(offset, lines.get(offset) ^ 1L << random.nextInt(Long.SIZE));
    lines.release();

    memory.begin();
    window.set(index, random.nextBoolean() ? window.get(index) + 1 : 0);
    memory.commit();
    memory.makeOwedChecks();

    assertThat(memory.damage()).contains("flipped");
    memory.free();
  }

  @Test
  void oneThatHasStoppedCheckingStillRefusesWrongIndexesAndAFreedMemory() {
    Memory memory = new Memory(SIZES[1]);
    Window window = window(memory, 5, 3);
    window.get(0);
    assertThat(memory.firstOwing).isSameAs(window);
    memory.begin();

    for (long index : new long[] {-1, 3, Long.MIN_VALUE, Long.MAX_VALUE}) {
      assertThatThrownBy(() -> window.get(index)).isInstanceOf(IndexOutOfBoundsException.class);
      assertThatThrownBy(() -> window.set(index, 1)).isInstanceOf(IndexOutOfBoundsException.class);
    }
    memory.free();
    assertThatThrownBy(() -> window.get(0)).hasMessageContaining("freed");
    assertThatThrownBy(() -> window.set(0, 1)).hasMessageContaining("freed");
  }
}
