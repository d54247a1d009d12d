package dev.twinlane.fakes;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A directory of a {@link FakeVolume}. */
public final class FakeDisk implements Disk {
  private final FakeVolume volume;
  private final Map<String, Inode> files = new TreeMap<>();
  private final Map<String, Inode> durable = new TreeMap<>();
  private final List<Change> unsynced = new ArrayList<>();

  private final Map<String, Long> damages = new TreeMap<>();
  private long restores;

  FakeDisk(FakeVolume volume) {
    this.volume = volume;
  }

  /** Returns each file's size, by sorted name. It does not count as a disk call. */
  public Map<String, Integer> sizes() {
    Map<String, Integer> sizes = new TreeMap<>();
    files.forEach((name, inode) -> sizes.put(name, inode.size()));
    return sizes;
  }

  /** Returns how often a file was damaged, wiped or replaced behind its owner's back. */
  public long harms(String name) {
    return restores + damages.getOrDefault(name, 0L);
  }

  /** Deletes the files whose names start so, behind their owner's back. */
  public void deleteAll(String prefix) {
    for (String name : List.copyOf(files.keySet())) {
      if (name.startsWith(prefix)) {
        apply(new Change(name, null));
      }
    }
  }

  /** Damages a file behind its owner's back. */
  public void flipBit(String name, int position, int bit) {
    damages.merge(name, 1L, Long::sum);
    Objects.requireNonNull(files.get(name), name).flipBit(position, bit);
  }

  /** Makes reads fail in the block that holds a position, until all of it is written anew. */
  public void makeUnreadable(String name, int position) {
    damages.merge(name, 1L, Long::sum);
    Objects.requireNonNull(files.get(name), name).makeUnreadable(position);
  }

  @Override
  public List<String> list() {
    volume.host().beforeCall();
    return List.copyOf(files.keySet());
  }

  @Override
  public boolean exists(String name) {
    volume.host().beforeCall();
    return files.containsKey(name);
  }

  @Override
  public DiskFile open(String name) throws IOException {
    return open(name, false);
  }

  @Override
  public DiskFile openDirect(String name) throws IOException {
    return open(name, true);
  }

  private DiskFile open(String name, boolean direct) throws IOException {
    if (name.isEmpty() || name.contains("/")) {
      throw new IllegalArgumentException("'" + name + "' is not a name in a flat directory");
    }
    if (!exists(name)) {
      change(name, new Inode(volume.host().nowMs()));
    }
    return new FakeFile(volume, Objects.requireNonNull(files.get(name)), direct);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    change(to, find(from));
  }

  @Override
  public void moveTo(String name, Disk other) throws IOException {
    Inode inode = find(name);
    FakeDisk target = (FakeDisk) other;
    target.volume.reserve(inode.size());
    target.change(name, inode.copy());
    target.sync();
    delete(name);
  }

  @Override
  public void delete(String name) throws IOException {
    if (exists(name)) {
      change(name, null);
    }
  }

  @Override
  public long modifiedMs(String name) throws IOException {
    return find(name).modifiedMs();
  }

  @Override
  public void sync() throws IOException {
    volume.sync(
        () -> {
          unsynced.forEach(change -> change.applyTo(durable));
          unsynced.clear();
        },
        () -> {});
  }

  @Override
  public Space space() {
    volume.host().beforeCall();
    return volume.space();
  }

  long usedBytes() {
    return files.values().stream().mapToLong(Inode::size).sum();
  }

  void losePower() {
    for (Change change : unsynced) {
      if (volume.random().nextBoolean()) {
        change.applyTo(durable);
      }
    }
    unsynced.clear();
    files.clear();
    files.putAll(durable);
    files.values().forEach(inode -> inode.tear(volume.random()));
  }

  void restore(FakeDisk backup) {
    restores++;
    unsynced.clear();
    durable.clear();
    backup.files.forEach((name, inode) -> durable.put(name, inode.copy()));
    files.clear();
    files.putAll(durable);
  }

  private Inode find(String name) throws IOException {
    volume.host().beforeCall();
    Inode inode = files.get(name);
    if (inode == null) {
      throw new NoSuchFileException(name);
    }
    return inode;
  }

  private void change(String name, @Nullable Inode inode) throws IOException {
    volume.beforeWrite();
    apply(new Change(name, inode));
  }

  private void apply(Change change) {
    change.applyTo(files);
    unsynced.add(change);
  }

  /** Gives a file this name and no other, or removes the name. */
  private record Change(String name, @Nullable Inode inode) {
    void applyTo(Map<String, Inode> directory) {
      if (inode == null) {
        directory.remove(name);
      } else {
        directory.values().remove(inode);
        directory.put(name, inode);
      }
    }
  }
}
