package dev.twinlane.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.state.snapshot.Owner;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

final class FrozenViewTest {
  private static final int BYTES = 4 * FrozenView.CHUNK_BYTES;

  private final SplittableRandom random = new SplittableRandom(3);
  private final Memory memory = new Memory(BYTES);
  private final UnsafeBuffer chunk = new UnsafeBuffer(new byte[FrozenView.CHUNK_BYTES]);

  @Test
  void readerThreadSeesOneInstantWhileTheWriterRunsOn() {
    for (int round = 0; round < 100; round++) {
      Lines live = memory.retain();
      FrozenView view = new FrozenView(live, BYTES, Long.MAX_VALUE);
      long frozenHash = memory.hash();
      memory.freeze(view);
      AtomicLong passed = new AtomicLong();
      AtomicLong saved = new AtomicLong();
      CompletableFuture<Long> reader =
          CompletableFuture.supplyAsync(() -> hashOf(view, passed, saved));
      while (!reader.isDone()) {
        memory.begin();
        memory.putLong(Owner.anyOffset(memory, random), random.nextLong());
        if (random.nextInt(8) == 0) {
          memory.rollBack();
        }
        memory.commit();
        view.passed(passed.get());
        saved.lazySet(view.savedBytes());
      }
      assertThat(reader.join()).isEqualTo(frozenHash);
      memory.thaw();
      view.close();
      live.release();
    }
  }

  @Test
  void savesEachLineOnceAndOutlivesTheMemory() {
    memory.putLong(BYTES - 8, 5);
    long frozenHash = memory.hash();
    FrozenView view = new FrozenView(memory.retain(), BYTES, Long.MAX_VALUE);
    memory.freeze(view);
    for (int at = 0; at < 3 * BYTES; at += 8) {
      memory.putLong(at % BYTES, at + 1);
    }
    memory.free();
    assertThat(view.savedBytes()).isEqualTo(BYTES + BYTES / 8);
    assertThat(hashOf(view, new AtomicLong(), new AtomicLong())).isEqualTo(frozenHash);
  }

  private long hashOf(FrozenView view, AtomicLong passed, AtomicLong saved) {
    long hash = 0;
    for (long at = 0; at < BYTES; at += FrozenView.CHUNK_BYTES) {
      view.makeRoom(saved.get());
      view.read(at, chunk);
      passed.set(at + FrozenView.CHUNK_BYTES);
      hash += WordHash.of(at, chunk, 0, FrozenView.CHUNK_BYTES);
    }
    return hash;
  }
}
