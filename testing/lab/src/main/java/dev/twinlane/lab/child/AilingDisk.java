package dev.twinlane.lab.child;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** A disk that can be slow, stall, be full or break its word. */
record AilingDisk(Disk real, DiskHabits habits) implements Disk {
  @Override
  public Disk readOnly() {
    return real.readOnly();
  }

  @Override
  public List<String> list() throws IOException {
    return real.list();
  }

  @Override
  public boolean exists(String name) throws IOException {
    return real.exists(name);
  }

  @Override
  public DiskFile open(String name) throws IOException {
    return new AilingFile(real.open(name), habits);
  }

  @Override
  public DiskFile openDirect(String name) throws IOException {
    return habits.cachesAll() ? open(name) : new AilingFile(real.openDirect(name), habits);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    real.rename(from, to);
  }

  @Override
  public void moveTo(String name, Disk other) throws IOException {
    real.moveTo(name, other);
  }

  @Override
  public void delete(String name) throws IOException {
    real.delete(name);
  }

  @Override
  public long modifiedMs(String name) throws IOException {
    return real.modifiedMs(name);
  }

  @Override
  public void sync() throws IOException {
    if (habits.admitsSync()) {
      real.sync();
    }
  }

  @Override
  public Space space() throws IOException {
    return real.space();
  }

  @Override
  public String toString() {
    return real.toString();
  }

  private static final class AilingFile implements DiskFile {
    private final DiskFile real;
    private final DiskHabits habits;
    private long lastWriteNs;

    AilingFile(DiskFile real, DiskHabits habits) {
      this.real = real;
      this.habits = habits;
    }

    @Override
    public int read(long position, ByteBuffer into) throws IOException {
      return real.read(position, into);
    }

    @Override
    public boolean metUnreadableBlock() {
      return real.metUnreadableBlock();
    }

    @Override
    public void write(long position, ByteBuffer from) throws IOException {
      long startNs = System.nanoTime();
      habits.beforeWrite();
      real.write(position, from);
      lastWriteNs = System.nanoTime() - startNs;
    }

    @Override
    public long size() throws IOException {
      return real.size();
    }

    @Override
    public void truncate(long size) throws IOException {
      real.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      long startNs = System.nanoTime();
      if (habits.admitsSync()) {
        real.sync();
      }
      habits.afterSync(lastWriteNs + System.nanoTime() - startNs);
    }

    @Override
    public void close() throws IOException {
      real.close();
    }
  }
}
