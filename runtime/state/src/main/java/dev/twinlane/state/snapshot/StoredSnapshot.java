package dev.twinlane.state.snapshot;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.MalformedException;
import dev.twinlane.state.FrozenView;
import dev.twinlane.state.Memory;
import dev.twinlane.state.WordHash;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.agrona.DirectBuffer;

/**
 * A snapshot file as a tool reads it. Its worker may be running, and may overwrite it meanwhile.
 */
public final class StoredSnapshot {
  private final Disk disk;
  private final String name;
  private final Header header;

  private StoredSnapshot(Disk disk, String name, Header header) {
    this.disk = disk;
    this.name = name;
    this.header = header;
  }

  /** Lists the finished snapshots in a worker's directory for one lane. */
  public static List<StoredSnapshot> list(Disk disk) throws IOException {
    return list(disk, (file, strategy) -> {});
  }

  /** Likewise. {@code damaged} hears of each file whose header is neither sound nor blank. */
  public static List<StoredSnapshot> list(Disk disk, ObjIntConsumer<String> damaged)
      throws IOException {
    List<StoredSnapshot> found = new ArrayList<>();
    Chunk chunk = new Chunk();
    for (String name : disk.list()) {
      if (name.endsWith(SnapshotSlot.SUFFIX)) {
        try (DiskFile file = disk.openDirect(name)) {
          chunk.read(file, 0, Header.BYTES);
        }
        Header header = Header.decode(chunk.slice(0, Header.BYTES));
        if (header != null && header.fits(0, Long.MAX_VALUE)) {
          found.add(new StoredSnapshot(disk, name, header));
        } else if (!Header.isBlank(chunk.slice(0, Header.BYTES))
            && SnapshotSlot.strategyOf(name) >= 0) {
          damaged.accept(name + " in " + disk, SnapshotSlot.strategyOf(name));
        }
      }
    }
    return found;
  }

  public int strategy() {
    return header.strategy();
  }

  public int clusterId() {
    return header.clusterId();
  }

  public long position() {
    return header.position();
  }

  /** Returns whether this very state led to a hash that the replicas agreed on. */
  public boolean trusted() {
    return header.proof() == Proof.TWINS;
  }

  /** Returns a memory with the state's first bytes, unchecked, for the caller to free. */
  public Memory readStart(long mostBytes) throws IOException {
    long bytes = Math.min(mostBytes, header.bytes());
    Memory memory = Memory.toLoad(bytes);
    Chunk chunk = new Chunk();
    try (DiskFile file = disk.openDirect(name)) {
      for (long offset = 0; offset < bytes; offset += FrozenView.CHUNK_BYTES) {
        int length = Chunk.lengthAt(offset, bytes, FrozenView.CHUNK_BYTES);
        DirectBuffer content = chunk.read(file, Header.BYTES + offset, length);
        memory.load(offset, content, length, WordHash.of(offset, content, 0, length));
      }
    }
    return memory;
  }

  /** Returns the whole state, or throws {@link MalformedException} if it is damaged. */
  public Memory read() throws IOException {
    Memory memory = readStart(header.bytes());
    if (memory.hash() != header.hash()) {
      memory.free();
      throw new MalformedException(this + " does not match its hash");
    }
    return memory;
  }

  @Override
  public String toString() {
    return name + " in " + disk;
  }
}
