package dev.twinlane.lab.faults;

import dev.twinlane.io.Disk;
import dev.twinlane.lab.rig.Directories;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Copies and damages a node's data directory. */
final class DiskHarm {
  private static final int FLIPS_PER_FILE = 3;
  private static final int SCAN_BYTES = 64 << 10;

  /** File times come from a coarse clock, so a write may seem this much older than it is. */
  private static final long FILE_CLOCK_LAG_MS = 20;

  private DiskHarm() {}

  /** Returns a time for {@link #mirror} that no later write can seem to precede. */
  static FileTime now() {
    return FileTime.fromMillis(System.currentTimeMillis() - FILE_CLOCK_LAG_MS);
  }

  /**
   * Makes {@code copy} like {@code source}, given that it was so for files older than {@code
   * since}.
   */
  static void mirror(Path source, Path copy, FileTime since) throws IOException {
    Map<Path, BasicFileAttributes> wanted = Directories.list(source);
    for (Path path : Directories.list(copy).descendingKeySet()) {
      if (!wanted.containsKey(source.resolve(copy.relativize(path)))) {
        Files.delete(path);
      }
    }
    for (Map.Entry<Path, BasicFileAttributes> entry : wanted.entrySet()) {
      Path to = copy.resolve(source.relativize(entry.getKey()));
      try {
        if (entry.getValue().isDirectory()) {
          Files.createDirectories(to);
        } else if (!Files.exists(to) || entry.getValue().lastModifiedTime().compareTo(since) >= 0) {
          Files.copy(entry.getKey(), to, StandardCopyOption.REPLACE_EXISTING);
        }
      } catch (NoSuchFileException removedMeanwhile) {
        Files.deleteIfExists(to);
      }
    }
  }

  /**
   * Flips a few bits in the written part of each file, and returns how many. A small record is
   * spared half the time, since its loss forces a full recovery that could hide a faulty repair.
   */
  static int corrupt(Path directory, RandomGenerator random) throws IOException {
    int flips = 0;
    for (Map.Entry<Path, BasicFileAttributes> entry : Directories.list(directory).entrySet()) {
      boolean small = entry.getValue().size() < Disk.BLOCK_BYTES;
      if (entry.getValue().isRegularFile() && (!small || random.nextBoolean())) {
        try (RandomAccessFile file = new RandomAccessFile(entry.getKey().toFile(), "rw")) {
          flips += corrupt(file, random);
        }
      }
    }
    return flips;
  }

  /** Only bytes that are not zero are hit, since preallocated space and padding are zeros. */
  private static int corrupt(RandomAccessFile file, RandomGenerator random) throws IOException {
    long last = lastWritten(file, file.length() - 1);
    Set<Long> places = new TreeSet<>();
    for (int i = 0; i < FLIPS_PER_FILE && last >= 0; i++) {
      long place = lastWritten(file, random.nextLong(last + 1));
      places.add(place < 0 ? last : place);
    }
    for (long place : places) {
      file.seek(place);
      int value = file.read();
      file.seek(place);
      file.write(value ^ (1 << random.nextInt(Byte.SIZE)));
    }
    return places.size();
  }

  /** Returns the last place up to {@code from} whose byte is not zero, or -1. */
  private static long lastWritten(RandomAccessFile file, long from) throws IOException {
    byte[] bytes = new byte[SCAN_BYTES];
    for (long end = from + 1; end > 0; end -= SCAN_BYTES) {
      int length = (int) Math.min(SCAN_BYTES, end);
      file.seek(end - length);
      file.readFully(bytes, 0, length);
      for (int i = length - 1; i >= 0; i--) {
        if (bytes[i] != 0) {
          return end - length + i;
        }
      }
    }
    return -1;
  }
}
