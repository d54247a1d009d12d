package dev.twinlane.engine;

import dev.twinlane.io.Link;
import dev.twinlane.io.MalformedException;
import dev.twinlane.state.Memory;
import dev.twinlane.state.snapshot.StoredSnapshot;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.BitUtil;

/**
 * The deployment that a memory was laid out for, kept in that memory. A snapshot thus says which
 * code, parameters and data it goes with, however many changes the log has seen since.
 */
public final class DeploymentRecord {
  /** No deployment that the log takes reaches further into a memory. */
  private static final long END_AT_MOST = 2 << 20;

  private static final long LARGE_STATE_BYTES = 1 << 20;

  private static final long LENGTH_AT = (long) ReplicaFields.WORDS * Long.BYTES;
  private static final long CONTENT_AT = LENGTH_AT + Long.BYTES;

  private DeploymentRecord() {}

  /** Room comes in blocks, so that few changes move large state, which lies behind it. */
  static long words(Deployment deployment) {
    int blockBytes = deployment.stateBytes() > LARGE_STATE_BYTES ? 16 << 10 : 256;
    return 1L + BitUtil.align(deployment.toBytes().length, blockBytes) / Long.BYTES;
  }

  static void write(Memory memory, Deployment deployment) {
    byte[] bytes = deployment.toBytes();
    ByteBuffer padded =
        ByteBuffer.wrap(Arrays.copyOf(bytes, (int) (words(deployment) - 1) * Long.BYTES));
    memory.putLong(LENGTH_AT, bytes.length);
    while (padded.hasRemaining()) {
      memory.putLong(CONTENT_AT + padded.position(), padded.getLong());
    }
  }

  /** Returns the deployment that a snapshot goes with, or throws {@link MalformedException}. */
  public static Deployment read(Memory memory) {
    long length = memory.bytes() > CONTENT_AT ? memory.getLong(LENGTH_AT) : 0;
    MalformedException.check(
        length > 0 && length <= Math.min(Link.MAX_FRAME_BYTES, memory.bytes() - CONTENT_AT),
        "a snapshot names no deployment");
    ByteBuffer padded = ByteBuffer.allocate(BitUtil.align((int) length, Long.BYTES));
    while (padded.hasRemaining()) {
      padded.putLong(memory.getLong(CONTENT_AT + padded.position()));
    }
    return Deployment.fromBytes(Arrays.copyOf(padded.array(), (int) length));
  }

  /** Reads the deployment from the start of a snapshot's file, without verifying the file. */
  public static Deployment read(StoredSnapshot snapshot) throws IOException {
    Memory start = snapshot.readStart(END_AT_MOST);
    try {
      return read(start);
    } finally {
      start.free();
    }
  }
}
