package dev.twinlane.admin.setup;

import dev.twinlane.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.HdrHistogram.Histogram;

/** How long a small write and its {@code fdatasync} take on an idle disk. */
public record SyncTimes(long p50Ns, long p99Ns) {
  private static final int SYNC_SAMPLES = 500;
  private static final long SYNC_BUDGET_NS = 500_000_000;

  /** Times overwriting one block and syncing it. Call it while no node runs. */
  public static SyncTimes measure(Path directory) throws IOException {
    Path path = Files.createTempFile(directory, "sync", ".probe");
    Histogram times = new Histogram(3);
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
      ByteBuffer block = Disk.alignedBuffer(Disk.BLOCK_BYTES);
      file.write(block, 0);
      file.force(true);
      long endNs = System.nanoTime() + SYNC_BUDGET_NS;
      do {
        long startNs = System.nanoTime();
        file.write(block.clear().putLong(0, startNs), 0);
        file.force(false);
        times.recordValue(System.nanoTime() - startNs);
      } while (times.getTotalCount() < SYNC_SAMPLES && System.nanoTime() < endNs);
    }
    return new SyncTimes(times.getValueAtPercentile(50), times.getValueAtPercentile(99));
  }
}
