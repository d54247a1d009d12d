package dev.twinlane.state;

/**
 * Runs every branch of the write barrier before any strategy does. The compiler leaves out branches
 * that it has never seen taken, so the first snapshot would otherwise throw away the compiled path
 * of a tick, and stall its strategy for milliseconds.
 */
public final class BarrierWarmup {
  private static final int ROUNDS = 4;
  private static final long BYTES = 2L * Block.LARGEST_ON_HEAP_BYTES;

  static {
    Memory memory = new Memory(BYTES);
    for (int round = 0; round < ROUNDS; round++) {
      Lines live = memory.retain();
      FrozenView view = new FrozenView(live, BYTES, BYTES / 2);
      memory.freeze(view);
      view.passed(BYTES / 4);
      for (long offset = 0; offset < BYTES; offset += FrozenView.LINE_BYTES / 2) {
        memory.begin();
        memory.putLong(offset, round);
        memory.commit();
      }
      memory.thaw();
      view.close();
      live.release();
    }
    memory.free();
  }

  private BarrierWarmup() {}

  /** Makes sure that it has run, once in this process. */
  public static void require() {}
}
