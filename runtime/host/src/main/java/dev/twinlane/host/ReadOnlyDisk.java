package dev.twinlane.host;

import com.sun.nio.file.ExtendedOpenOption;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Another process's directory. Nothing in it is created or changed. */
public final class ReadOnlyDisk implements Disk {
  private final Path directory;

  private final Map<String, String> aliases;
  private boolean direct;

  public ReadOnlyDisk(Path directory) {
    this(directory, Map.of());
  }

  /** Shows further names, each for one of the directory's files. */
  public ReadOnlyDisk(Path directory, Map<String, String> aliases) {
    this.directory = directory;
    this.aliases = aliases;
  }

  /**
   * Returns one whose {@link #openDirect} bypasses the page cache where it can. A node's direct
   * writes would have to evict, and wait for, the pages that a reader had left there.
   */
  public static ReadOnlyDisk uncached(Path directory) {
    ReadOnlyDisk disk = new ReadOnlyDisk(directory);
    disk.direct = true;
    return disk;
  }

  @Override
  public List<String> list() throws IOException {
    return Stream.concat(DirectoryDisk.list(directory).stream(), aliases.keySet().stream())
        .sorted()
        .toList();
  }

  @Override
  public boolean exists(String name) {
    return Files.exists(file(name));
  }

  @Override
  public DiskFile open(String name) throws IOException {
    return new ChannelFile(file(name), FileChannel.open(file(name)));
  }

  @Override
  public DiskFile openDirect(String name) throws IOException {
    if (!direct) {
      return open(name);
    }
    try {
      DirectoryDisk.checkAlignment(directory, Files.getFileStore(directory).getBlockSize());
      return new ChannelFile(
          file(name),
          FileChannel.open(file(name), StandardOpenOption.READ, ExtendedOpenOption.DIRECT));
    } catch (IOException | UnsupportedOperationException noDirectAccess) {
      return open(name);
    }
  }

  @Override
  public long modifiedMs(String name) throws IOException {
    return Files.getLastModifiedTime(file(name)).toMillis();
  }

  @Override
  public void rename(String from, String to) throws IOException {
    throw refusal();
  }

  @Override
  public void moveTo(String name, Disk other) throws IOException {
    throw refusal();
  }

  @Override
  public void delete(String name) throws IOException {
    throw refusal();
  }

  @Override
  public void sync() throws IOException {
    throw refusal();
  }

  @Override
  public Space space() throws IOException {
    return DirectoryDisk.space(Files.getFileStore(directory));
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  private Path file(String name) {
    return directory.resolve(aliases.getOrDefault(name, name));
  }

  private IOException refusal() {
    return new IOException(directory + " is open only for reading");
  }
}
