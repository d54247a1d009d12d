package dev.twinlane.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.log.Limits;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class MemoryTailTest {
  private static final int MEMORY_BYTES = 64 << 20;

  @Test
  void theFullBatchesOfABusyLaneReuseItsMemory() {
    MemoryTail tail = new MemoryTail(new Limits(40_000_000, MEMORY_BYTES, MEMORY_BYTES, 1));
    MemoryTail.Place place = tail.new Place();
    BatchView batch = new BatchView().wrap(new byte[1 << 20], 0);
    UnsafeBuffer payload = new UnsafeBuffer(new byte[330 << 10]);
    SplittableRandom random = new SplittableRandom(1);
    Set<Object> arrays = new HashSet<>();
    long arraysBytes = 0;

    for (long position = 1; position <= 1000; position++) {
      int length = position % 10 == 0 ? 100 : random.nextInt(256 << 10, payload.capacity());
      payload.putLong(length - Long.BYTES, position);
      tail.add(batch.place(position, 1, 1, 1).seal(position - 1, 0, payload, 0, length));
      tail.evict(position);
      byte[] array = place.find(position).buffer().byteArray();
      arraysBytes += arrays.add(array) ? array.length : 0;

      BatchView oldest = place.find(tail.first());
      assertThat(oldest.buffer().getLong(oldest.offset() + oldest.length() - Long.BYTES))
          .isEqualTo(tail.first());
    }

    assertThat(tail.first()).isGreaterThan(700);
    assertThat(arraysBytes).isLessThanOrEqualTo(MEMORY_BYTES / 4 * 5L);
  }
}
