package dev.twinlane.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.agrona.MutableDirectBuffer;

/** Words of a plain array, for loops over ticks. A buffer reloads its fields at every access. */
public final class Words {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private Words() {}

  public static long get(byte[] bytes, int at) {
    return (long) WORD.get(bytes, at);
  }

  public static void put(byte[] bytes, int at, long word) {
    WORD.set(bytes, at, word);
  }

  /** Grows an expandable buffer to a length, and returns its array. */
  public static byte[] arrayOf(MutableDirectBuffer expandable, int length) {
    expandable.checkLimit(length);
    return expandable.byteArray();
  }
}
