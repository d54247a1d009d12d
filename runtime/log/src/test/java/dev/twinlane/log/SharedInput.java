package dev.twinlane.log;

import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.log.frame.Packing;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Makes and packs a {@link Driver}'s payloads: a key, and then bytes drawn from it. Both sites get
 * them as input, so they can be named, and the key alone is their packed form.
 */
final class SharedInput implements Packing {
  /** Whether this site's input comes after the leader's batches. */
  boolean late;

  /** Whether this site's input has other bytes than the leader's. */
  boolean different;

  int named;
  int missed;
  int packedAside;
  private boolean inTime;

  static byte[] payload(int key, int length) {
    byte[] payload = new byte[length];
    new SplittableRandom(key).nextBytes(payload);
    if (length >= Integer.BYTES) {
      new UnsafeBuffer(payload).putInt(0, key);
    }
    return payload;
  }

  /** Leaves a third as they are, so that every form is in use. */
  @Override
  public boolean pack(Batch batch, boolean refer, VarintWriter out) {
    if (batch.length() < Integer.BYTES || batch.length() % 3 == 0) {
      return false;
    }
    out.put(refer ? 1 : 0).put(batch.length()).putInt(batch.buffer().getInt(batch.offset()));
    // Half the size, so that the witness's quota is still within a test's reach.
    out.skip(refer ? 0 : batch.length() / 2);
    for (int at = out.length() - (refer ? 0 : batch.length() / 2); at < out.length(); at++) {
      out.buffer().putByte(at, (byte) 0);
    }
    return true;
  }

  @Override
  public boolean unpack(VarintReader in, long firstPosition, VarintWriter out) {
    boolean refers = in.get() == 1;
    int length = (int) in.get();
    int key = in.getInt() + (refers && different ? 1 : 0);
    inTime = !late;
    named += refers ? 1 : 0;
    missed += refers && (late || different) ? 1 : 0;
    out.putBytes(new UnsafeBuffer(payload(key, length)), 0, length);
    return !(refers && late);
  }

  @Override
  public Packing forAnotherThread() {
    return new Packing() {
      @Override
      public boolean pack(Batch batch, boolean refer, VarintWriter out) {
        packedAside++;
        return SharedInput.this.pack(batch, refer, out);
      }
    };
  }

  @Override
  public boolean inputInTime() {
    return inTime;
  }
}
