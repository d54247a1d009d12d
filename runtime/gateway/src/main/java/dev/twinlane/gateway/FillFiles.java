package dev.twinlane.gateway;

import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.fill.FillSearch;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Since;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** The files of {@link OldFills}. Its calls block, so only jobs use it. */
final class FillFiles {

  private static final long FILE_BYTES = 64 << 20;

  /** A chunk starts with its length and its checksum. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final Codec<Chunk> CODEC = Codec.of(Chunk.class);

  private final Disk disk;
  private final Kind kind;

  /** Each life starts a file of its own, so none writes behind a torn chunk. */
  private String current = "";

  private long writtenBytes;

  /**
   * Fills that were forgotten one after the other.
   *
   * @param start where the first stands, if they have numbers
   */
  record Chunk(List<BookedFill> fills, @Since(2) Optional<FillSearch.Place> start) {}

  /** Orders far outnumber fills, and must not displace them. */
  enum Kind {
    FILLS("old-fills-", 32),
    ORDERS("old-orders-", 16);

    private final String prefix;
    private final int mostFiles;

    Kind(String prefix, int mostFiles) {
      this.prefix = prefix;
      this.mostFiles = mostFiles;
    }

    boolean has(String id) {
      return BookedFill.namesAnOrder(id) == (this == ORDERS);
    }
  }

  FillFiles(Disk disk, Kind kind) {
    this.kind = kind;
    this.disk = disk;
  }

  List<String> newestFirst() throws IOException {
    return disk.list().stream()
        .filter(name -> name.matches(kind.prefix + "\\d{9}"))
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  /** Makes chunks durable. After a failure, the next ones take their place. */
  void write(List<Chunk> chunks) throws IOException {
    if (current.isEmpty() || writtenBytes >= FILE_BYTES || !disk.exists(current)) {
      beginFile();
    }
    long at = writtenBytes;
    try (DiskFile file = disk.open(current)) {
      for (Chunk chunk : chunks) {
        byte[] bytes = CODEC.toBytes(chunk);
        ByteBuffer framed = ByteBuffer.allocate(HEADER_BYTES + bytes.length);
        file.writeGently(at, framed.putInt(bytes.length).putInt(checksum(bytes)).put(bytes).flip());
        at += framed.capacity();
      }
      file.sync();
    }
    if (writtenBytes == 0) {
      disk.sync();
    }
    writtenBytes = at;
  }

  private void beginFile() throws IOException {
    List<String> names = newestFirst();
    long bytes = FILE_BYTES;
    for (String name : names) {
      try (DiskFile file = disk.open(name)) {
        bytes += file.size();
      }
      if (bytes > kind.mostFiles * FILE_BYTES) {
        disk.delete(name);
      }
    }
    int last = names.isEmpty() ? 0 : Integer.parseInt(names.get(0).substring(kind.prefix.length()));
    current = String.format(Locale.ROOT, "%s%09d", kind.prefix, last + 1);
    writtenBytes = 0;
  }

  /** Reads the sound chunks of a file, as far as their lengths lead. */
  void read(String name, Consumer<Chunk> reader) throws IOException {
    try (DiskFile file = disk.open(name)) {
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      for (long at = 0; file.read(at, header.clear()) == HEADER_BYTES; ) {
        int length = header.getInt(0);
        if (length <= 0 || length > file.size() - at) {
          return;
        }
        byte[] chunk = new byte[length];
        file.read(at + HEADER_BYTES, ByteBuffer.wrap(chunk));
        if (checksum(chunk) == header.getInt(Integer.BYTES)) {
          reader.accept(CODEC.fromBytes(chunk));
        }
        at += HEADER_BYTES + length;
      }
    }
  }

  private static int checksum(byte[] bytes) {
    CRC32C sum = new CRC32C();
    sum.update(bytes);
    return (int) sum.getValue();
  }
}
