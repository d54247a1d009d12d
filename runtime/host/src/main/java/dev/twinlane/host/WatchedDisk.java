package dev.twinlane.host;

import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An archive that may hang, fail or be missing, at the start or later. No call waits for longer
 * than its {@link Watchdog} allows, and each works again once the directory does.
 */
public final class WatchedDisk implements Disk {
  private final Path directory;
  private final Watchdog watchdog;
  private final Background.Work<DirectoryDisk> opener;
  private final AtomicReference<@Nullable DirectoryDisk> opened;
  private final UnaryOperator<Disk> view;

  /** {@code opener} runs before the first call, and again if it fails or the directory vanishes. */
  public WatchedDisk(Path directory, Watchdog watchdog, Background.Work<DirectoryDisk> opener) {
    this(directory, watchdog, opener, new AtomicReference<>(), UnaryOperator.identity());
  }

  private WatchedDisk(
      Path directory,
      Watchdog watchdog,
      Background.Work<DirectoryDisk> opener,
      AtomicReference<@Nullable DirectoryDisk> opened,
      UnaryOperator<Disk> view) {
    this.directory = directory;
    this.watchdog = watchdog;
    this.opener = opener;
    this.opened = opened;
    this.view = view;
  }

  @Override
  public List<String> list() throws IOException {
    try {
      return watchdog.callInSteps(afterStep -> real().list(afterStep));
    } catch (NoSuchFileException vanished) {
      opened.set(null);
      throw vanished;
    }
  }

  @Override
  public boolean exists(String name) throws IOException {
    return watchdog.call(() -> disk().exists(name));
  }

  @Override
  public DiskFile open(String name) throws IOException {
    return new WatchedFile(watchdog.call(() -> disk().open(name)), watchdog);
  }

  @Override
  public DiskFile openDirect(String name) throws IOException {
    return new WatchedFile(watchdog.call(() -> disk().openDirect(name)), watchdog);
  }

  @Override
  public Disk readOnly() {
    return new WatchedDisk(directory, watchdog, opener, opened, Disk::readOnly);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    watchdog.run(() -> disk().rename(from, to));
  }

  @Override
  public void moveTo(String name, Disk other) throws IOException {
    watchdog.run(() -> disk().moveTo(name, other));
  }

  @Override
  public void delete(String name) throws IOException {
    watchdog.run(() -> disk().delete(name));
  }

  @Override
  public long modifiedMs(String name) throws IOException {
    return watchdog.call(() -> disk().modifiedMs(name));
  }

  @Override
  public void sync() throws IOException {
    watchdog.run(() -> disk().sync());
  }

  /** Fails for a directory that cannot be written, since its free space is of no use. */
  @Override
  public Space space() throws IOException {
    return watchdog.call(
        () -> {
          Space space = disk().space();
          if (!Files.isWritable(directory)) {
            throw new IOException(directory + " is read-only");
          }
          return space;
        });
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  /** See {@link DirectoryDisk#link}. */
  boolean link(Path file, String name) throws IOException {
    return watchdog.call(() -> real().link(file, name));
  }

  private Disk disk() throws IOException {
    return view.apply(real());
  }

  private DirectoryDisk real() throws IOException {
    DirectoryDisk disk = opened.get();
    if (disk == null) {
      disk = opener.call();
      opened.set(disk);
    }
    return disk;
  }
}
