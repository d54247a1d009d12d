package dev.twinlane.bench.aeron;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import java.nio.file.Path;

/** The calls of 64-bit Linux that Java 17 lacks. */
final class Libc {
  private static final Calls CALLS = Native.load("c", Calls.class);
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  interface Calls extends Library {
    int open(String path, int flags) throws LastErrorException;

    void posix_fadvise(int file, long offset, long length, int advice);

    void close(int file);
  }

  private Libc() {}

  /** Drops the clean pages among a file's first {@code bytes} from the page cache. */
  static void uncache(Path path, long bytes) {
    int file = CALLS.open(path.toString(), O_RDONLY);
    CALLS.posix_fadvise(file, 0, bytes, POSIX_FADV_DONTNEED);
    CALLS.close(file);
  }
}
