package dev.twinlane.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Small, checksummed files that are replaced whole. */
public final class SmallFiles {
  private SmallFiles() {}

  /** Replaces a file durably. A crash leaves the old content or the new. */
  public static void write(Disk disk, String name, byte[] content) throws IOException {
    String draft = name + ".draft";
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + content.length);
    bytes.putInt(checksum(content)).put(content).flip();
    try (DiskFile file = disk.open(draft)) {
      file.truncate(0);
      file.write(0, bytes);
      file.sync();
    }
    disk.rename(draft, name);
    disk.sync();
  }

  /** Returns a file's content, or nothing if it is missing or damaged. */
  public static Optional<byte[]> read(Disk disk, String name) throws IOException {
    if (!disk.exists(name)) {
      return Optional.empty();
    }
    try (DiskFile file = disk.open(name)) {
      ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
      if (file.read(0, bytes) < Integer.BYTES) {
        return Optional.empty();
      }
      byte[] content = Arrays.copyOfRange(bytes.array(), Integer.BYTES, bytes.capacity());
      return bytes.getInt(0) == checksum(content) ? Optional.of(content) : Optional.empty();
    }
  }

  private static int checksum(byte[] content) {
    CRC32C crc = new CRC32C();
    crc.update(1); // so that a file of zeros is never valid
    crc.update(content);
    return (int) crc.getValue();
  }
}
