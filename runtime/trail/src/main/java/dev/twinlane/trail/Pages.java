package dev.twinlane.trail;

import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * A file of pages that each end in a checksum, so that a lookup can trust the few that it reads. It
 * keeps the page last read.
 */
final class Pages {
  static final int PAGE_BYTES = 4096;
  private static final int DATA_BYTES = PAGE_BYTES - Integer.BYTES;

  /** A page cannot be trusted. */
  static final class Damage extends IOException {
    private static final long serialVersionUID = 1;

    final long offset;

    Damage(long offset, String what) {
      super(what);
      this.offset = offset;
    }
  }

  private final ByteBuffer page = ByteBuffer.allocate(PAGE_BYTES);
  private final CRC32C crc = new CRC32C();
  private int loaded = -1;

  /** Writes content to a file that is open for direct access, through aligned {@code blocks}. */
  void write(DirectBuffer content, int length, DiskFile file, ByteBuffer blocks)
      throws IOException {
    forget();
    long written = 0;
    blocks.clear();
    for (int at = 0; at < length; at += DATA_BYTES) {
      content.getBytes(at, page.array(), 0, Math.min(DATA_BYTES, length - at));
      blocks.put(page.clear().putInt(DATA_BYTES, checksum(at / DATA_BYTES)));
      if (!blocks.hasRemaining() || at + DATA_BYTES >= length) {
        file.write(written, blocks.flip());
        written += blocks.limit();
        blocks.clear();
      }
    }
  }

  /** Must be called before reading another file. */
  void forget() {
    loaded = -1;
  }

  void read(DiskFile file, int offset, MutableDirectBuffer into, int start, int length)
      throws IOException {
    for (int done = 0; done < length; ) {
      load(file, (offset + done) / DATA_BYTES);
      int within = (offset + done) % DATA_BYTES;
      int part = Math.min(length - done, DATA_BYTES - within);
      into.putBytes(start + done, page.array(), within, part);
      done += part;
    }
  }

  /** Throws {@link Damage} unless all pages of that much content are sound. */
  void check(DiskFile file, int length) throws IOException {
    for (int at = 0; at < length; at += DATA_BYTES) {
      load(file, at / DATA_BYTES);
    }
  }

  private void load(DiskFile file, int number) throws IOException {
    if (number != loaded) {
      forget();
      long offset = (long) number * PAGE_BYTES;
      if (file.read(offset, page.clear()) < PAGE_BYTES) {
        throw new Damage(offset, "the file is cut short");
      } else if (page.getInt(DATA_BYTES) != checksum(number)) {
        throw new Damage(offset, "a page's checksum does not hold");
      }
      loaded = number;
    }
  }

  /** The page's number counts, so that neither zeros nor a misplaced page pass. */
  private int checksum(int number) {
    crc.reset();
    crc.update(page.array(), 0, DATA_BYTES);
    return (int) crc.getValue() + number;
  }
}
