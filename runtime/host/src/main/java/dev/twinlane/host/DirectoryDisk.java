package dev.twinlane.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/** A {@link Disk} on a real directory. Every failure names the file. Safe for any thread. */
public final class DirectoryDisk implements Disk {
  /** For a file system that reports no size, as some in user space do. It must not seem full. */
  private static final Space UNKNOWN_SPACE = new Space(1L << 50, 1L << 50);

  private final Path directory;
  private final FileStore store;
  private final boolean needsDirect;

  /** Opens a directory, creating it durably if need be. */
  public DirectoryDisk(Path directory) throws IOException {
    this(directory, true);
  }

  /**
   * Opens an archive. That often lies on NFS or ZFS, and no order waits for it, so it goes through
   * the page cache where direct I/O is not to be had.
   */
  public static DirectoryDisk archive(Path directory) throws IOException {
    return new DirectoryDisk(directory, false);
  }

  private DirectoryDisk(Path directory, boolean needsDirect) throws IOException {
    this.needsDirect = needsDirect;
    this.directory = directory.toAbsolutePath();
    create(this.directory);
    this.store = Files.getFileStore(this.directory);
  }

  @Override
  public List<String> list() throws IOException {
    return list(directory);
  }

  List<String> list(Runnable afterEach) throws IOException {
    return list(directory, afterEach);
  }

  static List<String> list(Path directory) throws IOException {
    return list(directory, () -> {});
  }

  private static List<String> list(Path directory, Runnable afterEach) throws IOException {
    List<String> names = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        if (!Files.isDirectory(file)) {
          names.add(file.getFileName().toString());
        }
        afterEach.run();
      }
    } catch (DirectoryIteratorException e) {
      throw new IOException("cannot list " + directory + ": " + e.getMessage(), e);
    }
    return names.stream().sorted().toList();
  }

  @Override
  public boolean exists(String name) {
    // Files.exists also says no when the disk fails to answer.
    return !Files.notExists(path(name));
  }

  @Override
  public DiskFile open(String name) throws IOException {
    Path path = path(name);
    try {
      return new ChannelFile(path, FileChannel.open(path, CREATE, READ, WRITE));
    } catch (FileSystemException refusal) {
      // A file system that has turned read-only still holds a copy.
      if (!Files.isRegularFile(path)) {
        throw refusal;
      }
      return new UnwritableFile(readOnly().open(name), refusal);
    }
  }

  @Override
  public Disk readOnly() {
    return new ReadOnlyDisk(directory);
  }

  @Override
  public DiskFile openDirect(String name) throws IOException {
    if (store.type().equals("tmpfs")) {
      return open(name); // a file in memory has no cache to bypass
    }
    try {
      checkAlignment(directory, store.getBlockSize());
      return new ChannelFile(
          path(name), FileChannel.open(path(name), CREATE, READ, WRITE, ExtendedOpenOption.DIRECT));
    } catch (IOException | UnsupportedOperationException e) {
      if (needsDirect) {
        throw e;
      }
      return open(name);
    }
  }

  /** The JDK opens such a file, and then refuses each access that is not in whole blocks. */
  static void checkAlignment(Path directory, long blockBytes) throws IOException {
    if (BLOCK_BYTES % blockBytes != 0) {
      throw new IOException(
          "%s is on a file system with blocks of %d bytes; direct I/O needs at most %d"
              .formatted(directory, blockBytes, BLOCK_BYTES));
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(path(from), path(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void moveTo(String name, Disk other) throws IOException {
    String draft = name + ".moving";
    other.delete(draft);
    boolean linked =
        other instanceof WatchedDisk watched
            ? watched.link(path(name), draft)
            : other instanceof DirectoryDisk neighbor && neighbor.link(path(name), draft);
    if (!linked) {
      copy(name, other, draft);
    }
    other.rename(draft, name);
    other.delete(draft); // a rename does nothing when both names are already links to one file
    other.sync();
    delete(name);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(path(name));
  }

  @Override
  public long modifiedMs(String name) throws IOException {
    return Files.getLastModifiedTime(path(name)).toMillis();
  }

  @Override
  public void sync() throws IOException {
    sync(directory);
  }

  @Override
  public Space space() throws IOException {
    return space(store);
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  /**
   * Gives a file a second name here, and returns whether it could. Only trying tells: no link
   * crosses two mounts of one file system, and some file systems have no links at all.
   */
  boolean link(Path file, String name) throws IOException {
    try {
      Files.createLink(path(name), file);
      return true;
    } catch (FileSystemException refused) {
      return false;
    }
  }

  private Path path(String name) {
    if (name.contains("/")) {
      throw new IllegalArgumentException(name + " is not a file name");
    }
    return directory.resolve(name);
  }

  private void copy(String name, Disk other, String copyName) throws IOException {
    try (DiskFile from = new ChannelFile(path(name), FileChannel.open(path(name), READ));
        DiskFile to = other.open(copyName)) {
      from.copyTo(to);
    } catch (IOException e) {
      other.delete(copyName); // or it would hold the last of a full disk's space
      throw e;
    }
  }

  static Space space(FileStore store) throws IOException {
    long totalBytes = store.getTotalSpace();
    return totalBytes == 0 ? UNKNOWN_SPACE : new Space(totalBytes, store.getUsableSpace());
  }

  static void create(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      create(parent);
      Files.createDirectories(directory);
      sync(parent);
    }
  }

  static void sync(Path directory) throws IOException {
    FileChannel channel = FileChannel.open(directory, READ);
    try (channel) {
      channel.force(true);
    } catch (IOException e) {
      throw ChannelFile.failure("sync", directory, e);
    }
  }
}
