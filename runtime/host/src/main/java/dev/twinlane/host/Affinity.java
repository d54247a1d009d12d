package dev.twinlane.host;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import dev.twinlane.io.BadInputException;
import java.io.File;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;

/** Which cores Linux may run a thread on. Threads and processes inherit that from their maker. */
public final class Affinity {
  private static final int MASK_WORDS = 16;
  private static final int MASK_BYTES = MASK_WORDS * Long.BYTES;
  private static final int THIS_THREAD = 0;
  private static final int NO_SUCH_THREAD = 3;
  private static final int SCHED_BATCH = 3;
  private static final int PRIO_PROCESS = 0;

  /** Such a thread gets a tenth of a core that an ordinary one wants. */
  private static final int YIELDING_NICE = 10;

  static {
    Native.register(Platform.C_LIBRARY_NAME);
  }

  private Affinity() {}

  public static BitSet ofThisThread() {
    long[] mask = new long[MASK_WORDS];
    sched_getaffinity(THIS_THREAD, MASK_BYTES, mask);
    return BitSet.valueOf(mask);
  }

  public static void confineThisThread(BitSet cores) {
    confine(THIS_THREAD, cores);
  }

  /**
   * Keeps the calling thread from taking a core when it wakes. Linux often wakes a thread on its
   * waker's core, above all in a virtual machine, and would let it run there for a millisecond.
   */
  static boolean wakeThisThreadGently() {
    return sched_setscheduler(THIS_THREAD, SCHED_BATCH, new int[] {0}) == 0;
  }

  /** Has the calling thread, for good, give way to all ordinary ones. */
  static boolean giveWayOnThisThread() {
    return wakeThisThreadGently() && setpriority(PRIO_PROCESS, THIS_THREAD, YIELDING_NICE) == 0;
  }

  /** Confines every thread that this process has now, and so all that they start. */
  public static void confineProcess(BitSet cores) {
    for (String thread : Objects.requireNonNull(new File("/proc/self/task").list())) {
      confine(Integer.parseInt(thread), cores);
    }
  }

  private static void confine(int thread, BitSet cores) {
    try {
      sched_setaffinity(thread, MASK_BYTES, Arrays.copyOf(cores.toLongArray(), MASK_WORDS));
    } catch (LastErrorException e) {
      if (e.getErrorCode() != NO_SUCH_THREAD) {
        throw new BadInputException("cannot run on the cores " + cores + ": " + e.getMessage());
      }
    }
  }

  private static native int sched_getaffinity(int thread, long bytes, long[] mask)
      throws LastErrorException;

  private static native int sched_setaffinity(int thread, long bytes, long[] mask)
      throws LastErrorException;

  private static native int sched_setscheduler(int thread, int policy, int[] priority);

  private static native int setpriority(int kind, int thread, int nice);
}
