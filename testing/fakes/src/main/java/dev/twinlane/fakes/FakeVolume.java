package dev.twinlane.fakes;

import dev.twinlane.io.Disk;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A storage device with flat directories. It also works alone, outside any {@link World}. */
public final class FakeVolume {
  /** The size that a volume reports while it has no capacity set. */
  private static final long USUAL_BYTES = 1L << 40;

  private final Map<String, FakeDisk> directories = new TreeMap<>();
  private final RandomGenerator random;
  private final Host host;
  private boolean failingSyncs;
  private boolean failingReads;
  private boolean readOnly;
  private long capacityBytes = Long.MAX_VALUE;
  private long foreignBytes;
  private boolean copyOnWrite;

  public FakeVolume(long seed) {
    this(new SplittableRandom(seed), new Host() {});
  }

  FakeVolume(RandomGenerator random, Host host) {
    this.random = random;
    this.host = host;
  }

  /** Returns whether a failed sync of this volume, or its being full, lies behind an exception. */
  public boolean caused(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(cause -> cause instanceof Fault fault && equals(fault.volume()));
  }

  /** Returns a directory, creating it if need be. */
  public FakeDisk directory(String name) {
    return directories.computeIfAbsent(name, unused -> new FakeDisk(this));
  }

  public long usedBytes() {
    return directories.values().stream().mapToLong(FakeDisk::usedBytes).sum();
  }

  /** Keeps a random part of the unsynced sectors and directory changes, and drops the rest. */
  public void losePower() {
    directories.values().forEach(FakeDisk::losePower);
  }

  /** Deletes every file. */
  public void wipe() {
    restore(new FakeVolume(0));
  }

  /** Returns a backup of the files as they read now. */
  public FakeVolume copy() {
    FakeVolume copy = new FakeVolume(random.nextLong());
    copy.restore(this);
    return copy;
  }

  /** Durably replaces all files with those of a backup. */
  public void restore(FakeVolume backup) {
    backup.directories.keySet().forEach(this::directory);
    directories.forEach((name, directory) -> directory.restore(backup.directory(name)));
  }

  /** While set, a sync throws, and loses a random part of what it was to save. */
  public void failSyncs(boolean fail) {
    failingSyncs = fail;
  }

  /** While set, every read of a file throws, as on a server that has lost its storage. */
  public void failReads(boolean fail) {
    failingReads = fail;
  }

  /** While set, no file can be made, changed, renamed or deleted. */
  public void setReadOnly(boolean on) {
    readOnly = on;
  }

  /** Makes writes throw where they would take the volume past this size. */
  public void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  /** While set, a write over old data needs room too. */
  public void setCopyOnWrite(boolean on) {
    copyOnWrite = on;
  }

  /** Lets another program's files take this much of the capacity. */
  public void setForeignBytes(long bytes) {
    foreignBytes = bytes;
  }

  RandomGenerator random() {
    return random;
  }

  Host host() {
    return host;
  }

  public Disk.Space space() {
    long totalBytes = capacityBytes == Long.MAX_VALUE ? USUAL_BYTES : capacityBytes;
    return new Disk.Space(totalBytes, Math.max(0, totalBytes - usedBytes() - foreignBytes));
  }

  void beforeRead() throws IOException {
    if (failingReads) {
      throw new Fault("Stale file handle");
    }
  }

  void beforeWrite() throws IOException {
    if (readOnly) {
      throw new Fault("Read-only file system");
    }
  }

  void reserve(long bytes) throws IOException {
    beforeWrite();
    long needed = copyOnWrite ? Math.max(bytes, Disk.BLOCK_BYTES) : bytes;
    if (needed > 0 && capacityBytes != Long.MAX_VALUE && needed > space().freeBytes()) {
      throw new Fault("No space left on device");
    }
  }

  /** Runs one of the two, and throws if it was {@code lose}. */
  void sync(Runnable save, Runnable lose) throws IOException {
    host.beforeCall();
    if (failingSyncs) {
      lose.run();
      throw new Fault("Input/output error");
    }
    save.run();
    host.afterSync();
  }

  /** The machine that the volume is in. */
  interface Host {
    default void beforeCall() {}

    default void afterSync() {}

    default long nowMs() {
      return 0;
    }
  }

  private final class Fault extends IOException {
    private static final long serialVersionUID = 1L;

    Fault(String message) {
      super(message);
    }

    FakeVolume volume() {
      return FakeVolume.this;
    }
  }
}
