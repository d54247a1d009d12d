package dev.twinlane.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.state.snapshot.Owner;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

final class MemoryTest {
  private static final int OFF_HEAP_BYTES = Block.LARGEST_ON_HEAP_BYTES + 4096;

  @Property(seed = "1", tries = 60)
  void runningHashEqualsTheHashOfTheContent(@ForAll long seed, @ForAll boolean offHeap) {
    SplittableRandom random = new SplittableRandom(seed);
    Memory memory = new Memory(offHeap ? OFF_HEAP_BYTES : 1000);
    for (int i = 0; i < 500; i++) {
      memory.putLong(Owner.anyOffset(memory, random), random.nextLong() >> random.nextInt(64));
    }
    UnsafeBuffer content = new UnsafeBuffer(new byte[(int) memory.bytes()]);
    Memory backwards = new Memory(memory.bytes());
    for (int at = content.capacity() - 8; at >= 0; at -= 8) {
      content.putLong(at, memory.getLong(at));
      backwards.putLong(at, memory.getLong(at));
    }
    assertThat(memory.hash())
        .isEqualTo(WordHash.of(0, content, 0, content.capacity()))
        .isEqualTo(backwards.hash());
    memory.free();
    backwards.free();
  }

  @Property(seed = "2", tries = 200)
  void rollBackRestoresContentAndHash(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Memory memory = new Memory(256);
    memory.begin();
    for (int at = 0; at < 256; at += 8) {
      memory.putLong(at, at);
    }
    memory.commit();
    long hash = memory.hash();
    int writes = random.nextInt(200);
    memory.begin();
    for (int i = 0; i < writes; i++) {
      memory.putLong(Owner.anyOffset(memory, random), random.nextLong());
    }
    assertThat(memory.uncommittedWrites()).isEqualTo(writes);
    memory.rollBack();
    assertThat(memory.uncommittedWrites()).isZero();
    assertThat(memory.hash()).isEqualTo(hash);
    for (int at = 0; at < 256; at += 8) {
      assertThat(memory.getLong(at)).isEqualTo(at);
    }
  }

  @Test
  void everyBitAtEveryOffsetHashesDifferentlyAndZeroToZero() {
    Memory memory = new Memory(16_384);
    LongHashSet hashes = new LongHashSet();
    for (int at = 0; at < memory.bytes(); at += 8) {
      for (int bit = 0; bit < 64; bit++) {
        memory.putLong(at, 1L << bit);
        assertThat(hashes.add(memory.hash())).isTrue();
      }
      memory.putLong(at, 0);
      assertThat(memory.hash()).isZero();
    }
  }

  @Test
  void movingSharesBetweenTwoCountersChangesTheHash() {
    Memory memory = new Memory(16);
    LongHashSet hashes = new LongHashSet();
    for (int moved = -50_000; moved < 50_000; moved++) {
      memory.putLong(0, moved);
      memory.putLong(8, 100 - moved);
      assertThat(hashes.add(memory.hash())).isTrue();
    }
  }

  @Test
  void hashIsPartOfTheSnapshotFormat() {
    Memory memory = new Memory(4096);
    memory.putLong(0, 1);
    memory.putLong(4088, -7);
    assertThat(memory.hash()).isEqualTo(0xb4c2394d5b594e23L);
  }

  @Test
  void rollBackIsExactAfterAStackOverflow() {
    Memory memory = new Memory(4096);
    for (int i = 0; i < 20; i++) {
      memory.begin();
      assertThatThrownBy(() -> writeDeeper(memory, 1)).isInstanceOf(StackOverflowError.class);
      memory.rollBack();
      assertThat(memory.hash()).isZero();
    }
  }

  private static void writeDeeper(Memory memory, long depth) {
    memory.putLong(depth % 512 * Long.BYTES, depth);
    if (depth < Integer.MAX_VALUE) {
      writeDeeper(memory, depth + 1);
    }
  }

  @Test
  void refusesOffsetsThatAreNotWholeWords() {
    Memory memory = new Memory(OFF_HEAP_BYTES + 4);
    for (long offset : new long[] {-8, 1, 4, 7, OFF_HEAP_BYTES, 1L << 35, Long.MIN_VALUE}) {
      assertThatThrownBy(() -> memory.getLong(offset))
          .isInstanceOf(IndexOutOfBoundsException.class);
      assertThatThrownBy(() -> memory.putLong(offset, 1))
          .isInstanceOf(IndexOutOfBoundsException.class);
    }
    assertThat(memory.hash()).isZero();
  }

  @Test
  void refusesUseAfterFree() {
    Memory memory = new Memory(OFF_HEAP_BYTES);
    memory.free();
    memory.free();
    assertThatThrownBy(() -> memory.getLong(0)).hasMessageContaining("freed");
  }

  @Test
  void addressesWordsPastFourGibibytes() {
    long far = (4L << 30) + 8;
    Memory memory = Memory.toLoad(far + 8); // touches no page, so it costs only address space
    DirectBuffer zeros = new UnsafeBuffer(new byte[16]);
    memory.load(0, zeros, 16, 0);
    memory.load(far - 8, zeros, 16, 0);
    memory.putLong(far, 42);
    assertThat(memory.getLong(far)).isEqualTo(42);
    assertThat(memory.getLong(8)).isZero();
    memory.free();
  }

  @Property(seed = "3", tries = 100)
  void damageToAWordIsKnownAtItsNextAccess(
      @ForAll long seed, @ForAll boolean offHeap, @ForAll boolean writes, @ForAll boolean oneBit) {
    SplittableRandom random = new SplittableRandom(seed);
    int bytes = offHeap ? OFF_HEAP_BYTES : 8192;
    UnsafeBuffer content = new UnsafeBuffer(new byte[bytes]);
    random.nextBytes(content.byteArray());
    Memory memory = Memory.toLoad(bytes);
    memory.load(0, content, bytes, WordHash.of(0, content, 0, bytes));
    memory.begin();
    for (int i = 0; i < 2000; i++) {
      memory.putLong(Owner.anyOffset(memory, random), random.nextLong());
    }
    memory.rollBack();
    for (int at = 0; at < bytes; at += Long.BYTES) {
      memory.putLong(at, memory.getLong(at) + at);
    }
    memory.scan();
    assertThat(memory.damage()).isEmpty();

    long offset = Owner.anyOffset(memory, random);
    flip(memory, offset, (oneBit ? 1 : random.nextLong() | 1) << random.nextInt(Long.SIZE));
    if (writes) {
      memory.putLong(offset, 1);
    } else {
      memory.getLong(offset);
    }
    assertThat(memory.damage()).contains("flipped");
    memory.free();
  }

  /** The content decides the sign with which each flip counts. */
  @Property(seed = "4", tries = 8)
  void anyTwoFlippedBitsInALineAreKnown(@ForAll long seed) {
    byte[] line = new byte[Lines.CONTENT_BYTES];
    new SplittableRandom(seed).nextBytes(line);
    for (int first = 0; first < line.length * Byte.SIZE; first++) {
      for (int second = 0; second < first; second++) {
        Memory memory = new Memory(line.length);
        memory.load(0, new UnsafeBuffer(line), line.length, 0);
        flip(memory, (long) (first / Long.SIZE) * Long.BYTES, 1L << first);
        flip(memory, (long) (second / Long.SIZE) * Long.BYTES, 1L << second);
        memory.getLong(0);
        assertThat(memory.damage()).as("bits %d and %d", first, second).contains("flipped");
        memory.free();
      }
    }
  }

  @Test
  void aKnownWordIsCheckedOnceItDiffers() {
    Memory memory = new Memory(Lines.CONTENT_BYTES);
    memory.putLong(8, 6);
    assertThat(memory.getKnown(8, 6)).isEqualTo(6);
    assertThat(memory.getKnown(8, 5)).isEqualTo(6);
    assertThat(memory.damage()).isEmpty();

    flip(memory, 8, 1);
    memory.getKnown(8, 6);
    assertThat(memory.damage()).contains("flipped");
  }

  @Test
  void scanFindsDamageThatNothingHasRead() {
    Memory memory = new Memory(200_000);
    flip(memory, 150_000, 3);
    memory.scan();
    assertThat(memory.damage()).contains("hash");
  }

  private static void flip(Memory memory, long offset, long bits) {
    Lines lines = memory.retain();
    lines.put(offset, lines.get(offset) ^ bits);
    lines.release();
  }

  /** Each kept a megabyte of heap for good. */
  @Test
  void memoriesShareOneLongUndoLog() {
    com.sun.management.ThreadMXBean threads =
        ManagementFactory.getPlatformMXBean(com.sun.management.ThreadMXBean.class);
    List<Memory> memories = Stream.generate(() -> new Memory(8)).limit(50).toList();
    long before = threads.getCurrentThreadAllocatedBytes();
    for (Memory memory : memories) {
      memory.begin();
      for (int i = 0; i < 60_000; i++) {
        memory.putLong(0, i);
      }
      memory.commit();
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(10 << 20);
  }
}
