package dev.twinlane.bench.aeron;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.agrona.concurrent.Agent;

/**
 * Drops all but the newest part of a member's log from the page cache. A virtual machine can take
 * long over the first touch of a page, and Aeron should not pay for that on every write.
 */
record CacheTrimmer(Path archive, LongSupplier commitPosition) implements Agent {
  private static final long KEPT_BYTES = 8 << 20;

  @Override
  public int doWork() throws IOException {
    try (DirectoryStream<Path> segments = Files.newDirectoryStream(archive, "*.rec")) {
      for (Path segment : segments) {
        // A segment is named <recording>-<first position>.rec.
        long first = Long.parseLong(String.valueOf(segment.getFileName()).split("[-.]", -1)[1]);
        long oldBytes = commitPosition.getAsLong() - KEPT_BYTES - first;
        if (oldBytes > 0) {
          Libc.uncache(segment, oldBytes);
        }
      }
    }
    return 0;
  }

  @Override
  public String roleName() {
    return "cache-trimmer";
  }
}
