package dev.twinlane.state.snapshot;

import dev.twinlane.io.Disk;
import dev.twinlane.state.Memory;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What a snapshot is of. It fills the first block of a slot's file, and fits in one sector. */
record Header(int clusterId, int strategy, long bytes, long position, long hash, Proof proof) {
  static final int BYTES = Disk.BLOCK_BYTES;

  private static final int MAGIC = 0x4e534c54; // "TLSN"
  private static final int VERSION = 1;
  private static final int CHECKED_BYTES = 44;

  /** Writes the fields into a zeroed block. */
  void encode(ByteBuffer block) {
    block.putInt(0, MAGIC).putInt(4, VERSION).putInt(8, clusterId).putInt(12, strategy);
    block.putLong(16, bytes).putLong(24, position).putLong(32, hash).putInt(40, proof.code);
    block.putInt(CHECKED_BYTES, checksum(block));
  }

  /** Returns whether a block is what a slot holds while it is being written. */
  static boolean isBlank(ByteBuffer block) {
    return block.getLong(0) == 0;
  }

  /** Returns nothing if the block is blank, damaged or of another version. */
  static @Nullable Header decode(ByteBuffer block) {
    if (block.getInt(0) != MAGIC
        || block.getInt(4) != VERSION
        || block.getInt(CHECKED_BYTES) != checksum(block)) {
      return null;
    }
    return new Header(
        block.getInt(8),
        block.getInt(12),
        block.getLong(16),
        block.getLong(24),
        block.getLong(32),
        Proof.ofCode(block.getInt(40)));
  }

  private static int checksum(ByteBuffer block) {
    CRC32C crc = new CRC32C();
    crc.update(block.slice(0, CHECKED_BYTES));
    return (int) crc.getValue();
  }

  Header with(Proof better) {
    return new Header(clusterId, strategy, bytes, position, hash, better);
  }

  boolean trusted() {
    return proof != Proof.NONE;
  }

  boolean fits(long minPosition, long maxPosition) {
    return bytes > 0
        && bytes <= Memory.MAX_BYTES
        && position >= Math.max(1, minPosition)
        && position <= maxPosition;
  }

  /** Returns the length of the image that follows the header. */
  long imageBytes() {
    return Memory.padded(bytes);
  }
}
