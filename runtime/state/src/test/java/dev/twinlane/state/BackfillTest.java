package dev.twinlane.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.state.snapshot.Owner;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A memory that is used while it is filled from another. */
final class BackfillTest {
  private static final int BYTES = 2 * Block.LARGEST_ON_HEAP_BYTES;

  @Property(seed = "1", tries = 60)
  void readsAndHashesAsIfAllHadBeenCopiedFirst(@ForAll long seed, @ForAll boolean sweeps) {
    SplittableRandom random = new SplittableRandom(seed);
    Memory source = new Memory(BYTES);
    for (int at = 0; at < BYTES; at += Long.BYTES) {
      source.putLong(at, random.nextLong());
    }
    Memory eager = new Memory(BYTES + 1000);
    Memory lazy = Memory.toLoad(eager.bytes()).fillFrom(source);
    for (int i = 0; i < 20; i++) {
      assertThat(lazy.getLong(Owner.anyOffset(lazy, random))).isZero();
    }
    long shift = Long.BYTES * random.nextLong(600);
    for (Memory.Copy copy :
        List.of(
            new Memory.Copy(shift, 8, 24, 8, 50_000),
            new Memory.Copy(500_000, 24, 500_000 + shift, 16, 30_000),
            new Memory.Copy(500_016, 24, 500_008 + shift, 16, 30_000))) {
      lazy.copyLater(copy);
      for (long i = 0; i < copy.words(); i++) {
        eager.putLong(
            copy.to() + i * copy.toStep(), source.getLong(copy.from() + i * copy.fromStep()));
      }
    }
    source.free();

    CompletableFuture<Void> sweep = CompletableFuture.runAsync(sweeps ? lazy.filler() : () -> {});
    for (int i = 0; i < 200; i++) {
      long from = Owner.anyOffset(lazy, random);
      long to = Owner.anyOffset(lazy, random);
      lazy.begin();
      lazy.putLong(Owner.anyOffset(lazy, random), i);
      lazy.rollBack();
      lazy.putLong(to, lazy.getLong(from) + i);
      eager.putLong(to, eager.getLong(from) + i);
    }
    if (random.nextBoolean()) {
      sweep.join();
      assertThat(lazy.isFilling()).isEqualTo(!sweeps);
    }
    assertThat(lazy.hash()).isEqualTo(eager.hash());
    lazy.scan();
    assertThat(lazy.damage()).isEmpty();
    lazy.free();
    eager.free();
    sweep.join();
  }

  @Test
  void damageInTheSourceSpoilsTheCopy() {
    Memory source = new Memory(16_384);
    Memory copy = Memory.toLoad(source.bytes()).fillFrom(source);
    copy.copyLater(new Memory.Copy(0, 8, 0, 8, 2048));
    Lines lines = source.retain();
    lines.put(9000, 3);
    lines.release();
    copy.getLong(9000);
    assertThat(copy.damage()).contains("flipped");
  }

  @Test
  void bothMemoriesMayBeFreedBeforeTheSweepRuns() {
    Memory source = new Memory(BYTES);
    Memory copy = Memory.toLoad(BYTES).fillFrom(source);
    copy.copyLater(new Memory.Copy(0, 8, 0, 8, BYTES / 8));
    Runnable sweep = copy.filler();
    source.free();
    copy.free();
    long takenBytes = MemoryBudget.takenBytes();
    sweep.run();
    assertThat(takenBytes - MemoryBudget.takenBytes())
        .isGreaterThanOrEqualTo(2 * Memory.footprint(BYTES));
  }
}
