package dev.twinlane.lab.stages;

import dev.twinlane.host.DirectoryDisk;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Milestone;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * One life of one agent's milestones, on the monotonic clock that a machine's processes share. The
 * agent only stores two words in a ring. Another thread writes whole blocks of it past the page
 * cache, whose later flush would stall the log's syncs.
 */
public final class Trace {
  private static final int EVENT_BYTES = 2 * Long.BYTES;
  private static final int MILESTONE_BITS = 3;
  private static final int RING_BYTES = 1 << 20;
  private static final long WRITE_EVERY_NS = 250_000_000;
  private static final byte[] PADDING = new byte[Disk.BLOCK_BYTES];

  /** Some minutes at the highest rates. Later milestones are not kept. */
  private static final long MAX_FILE_BYTES = 128 << 20;

  /** Takes what a trace holds, in the order in which it happened. */
  interface Reader {
    void passed(Milestone milestone, long position, long timeNs);
  }

  private final ByteBuffer ring = Disk.alignedBuffer(RING_BYTES);
  private final AtomicLong filledBytes = new AtomicLong();
  private volatile long writtenBytes;

  private Trace() {}

  /** Starts a new file for an endpoint in {@code directory}, which no fault touches. */
  public static Trace open(Path directory, String endpoint) {
    Trace trace = new Trace();
    String name = prefix(endpoint) + System.currentTimeMillis();
    Thread writer = new Thread(() -> trace.writeAll(directory, name), "trace");
    writer.setDaemon(true);
    writer.start();
    return trace;
  }

  /** Notes a milestone, or drops it if the writer is a whole ring behind. For one thread. */
  public void passed(Milestone milestone, long position) {
    long filled = filledBytes.getPlain();
    if (filled - writtenBytes < RING_BYTES) {
      int at = (int) (filled % RING_BYTES);
      // A time since 1970 needs 61 bits, so it fits where a position does.
      ring.putLong(at, position << MILESTONE_BITS | milestone.ordinal());
      ring.putLong(at + Long.BYTES, System.nanoTime());
      filledBytes.setRelease(filled + EVENT_BYTES);
    }
  }

  private void writeAll(Path directory, String name) {
    ByteBuffer blocks = Disk.alignedBuffer(RING_BYTES);
    try (DiskFile file = new DirectoryDisk(directory).openDirect(name)) {
      while (writtenBytes < MAX_FILE_BYTES) {
        LockSupport.parkNanos(WRITE_EVERY_NS);
        long written = writtenBytes;
        int at = (int) (written % RING_BYTES);
        int length = (int) Math.min(filledBytes.get() - written, RING_BYTES - at);
        blocks.clear().put(0, ring, at, length).position(length);
        blocks.put(PADDING, 0, -length & (Disk.BLOCK_BYTES - 1));
        file.write(written, blocks.flip());
        // A partial block is written again with what follows it.
        writtenBytes = written + (length & -Disk.BLOCK_BYTES);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads all the lives of an endpoint, oldest first. */
  static void read(Path directory, String endpoint, Reader reader) throws IOException {
    List<String> names = new DirectoryDisk(directory).list();
    Milestone[] milestones = Milestone.values();
    for (String name : names.stream().filter(n -> n.startsWith(prefix(endpoint))).toList()) {
      ByteBuffer events = ByteBuffer.wrap(Files.readAllBytes(directory.resolve(name)));
      events.order(ByteOrder.LITTLE_ENDIAN);
      while (events.remaining() >= EVENT_BYTES && events.getLong(events.position()) != 0) {
        long word = events.getLong();
        reader.passed(
            milestones[(int) word & ((1 << MILESTONE_BITS) - 1)],
            word >>> MILESTONE_BITS,
            events.getLong());
      }
    }
  }

  private static String prefix(String endpoint) {
    return endpoint.replace('/', '-') + "@";
  }
}
