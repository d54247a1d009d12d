package dev.twinlane.host;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Another process's directory. Nothing in it is created or changed. */
public final class ReadOnlyDisk implements Disk {
  private final Path directory;

  public ReadOnlyDisk(Path directory) {
    this.directory = directory;
  }

  @Override
  public List<String> list() throws IOException {
    return DirectoryDisk.list(directory);
  }

  @Override
  public boolean exists(String name) {
    return Files.exists(directory.resolve(name));
  }

  @Override
  public DiskFile open(String name) throws IOException {
    return new ChannelFile(directory.resolve(name), FileChannel.open(directory.resolve(name)));
  }

  @Override
  public DiskFile openDirect(String name) throws IOException {
    return open(name);
  }

  @Override
  public long modifiedMs(String name) throws IOException {
    return Files.getLastModifiedTime(directory.resolve(name)).toMillis();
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

  private IOException refusal() {
    return new IOException(directory + " is open only for reading");
  }
}
