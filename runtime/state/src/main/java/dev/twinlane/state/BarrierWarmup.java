package dev.twinlane.state;

/**
 * Runs every branch of the write barrier before any strategy does. The compiler leaves out branches
 * that it has never seen taken, so the first snapshot would otherwise throw away the compiled path
 * of a tick, and stall its strategy for milliseconds. It also shows the compiler how ticks use a
 * {@link Window}, which would otherwise be compiled for the way that {@code onStart} fills one.
 */
public final class BarrierWarmup {
  private static final int ROUNDS = 4;
  private static final int SMALL_WORDS = 50;
  private static final int WORDS_BETWEEN_CHECKS = 1000;
  private static final long BYTES = 2L * Block.LARGEST_ON_HEAP_BYTES;

  static {
    Memory memory = new Memory(BYTES);
    Window small = new Probe(memory, SMALL_WORDS);
    Window large = new Probe(memory, BYTES / Long.BYTES);
    for (int round = 0; round < ROUNDS; round++) {
      Lines live = memory.retain();
      FrozenView view = new FrozenView(live, BYTES, BYTES / 2);
      memory.freeze(view);
      view.passed(BYTES / 4);
      for (long offset = 0; offset < BYTES; offset += FrozenView.LINE_BYTES / 2) {
        long word = offset / Long.BYTES;
        memory.begin();
        memory.putLong(offset, round);
        large.set(word, large.get(word) + small.get(word % SMALL_WORDS));
        small.set(word % SMALL_WORDS, word);
        memory.commit();
        if (word % WORDS_BETWEEN_CHECKS == 0) {
          memory.makeOwedChecks();
        }
      }
      memory.thaw();
      view.close();
      live.release();
    }
    memory.free();
  }

  private static final class Probe extends Window {
    Probe(Memory memory, long length) {
      super(memory, 0, length);
    }

    @Override
    protected long getSlowly(long index) {
      throw new IndexOutOfBoundsException(index);
    }

    @Override
    protected void setSlowly(long index, long value) {
      throw new IndexOutOfBoundsException(index);
    }
  }

  private BarrierWarmup() {}

  /** Makes sure that it has run, once in this process. */
  public static void require() {}
}
