package dev.twinlane.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.agrona.BufferUtil;

/**
 * One flat directory. Calls block, so they belong in a {@link Job} or an agent's constructor. A
 * create, rename or delete is durable only after {@link #sync}.
 */
public interface Disk {
  /** The alignment of positions, lengths and buffer addresses for {@link #openDirect}. */
  int BLOCK_BYTES = 4096;

  /** Returns the file names, sorted. */
  List<String> list() throws IOException;

  boolean exists(String name) throws IOException;

  /** Opens a file, creating it if need be. */
  DiskFile open(String name) throws IOException;

  /** Like {@link #open}, but past the page cache: all access is in aligned, whole blocks. */
  DiskFile openDirect(String name) throws IOException;

  /**
   * Returns a view that never creates what it opens, for files that another thread may move. A disk
   * on which no two jobs overlap can be its own.
   */
  default Disk readOnly() {
    return this;
  }

  /** Renames atomically, replacing any file named {@code to}. */
  void rename(String from, String to) throws IOException;

  /** Moves a synced file to {@code other}, where it is durable before it leaves this disk. */
  void moveTo(String name, Disk other) throws IOException;

  /** Deletes a file if it exists. */
  void delete(String name) throws IOException;

  /** Returns the wall-clock time of a file's last write. */
  long modifiedMs(String name) throws IOException;

  void sync() throws IOException;

  /** Measures the file system, which other directories may share. */
  Space space() throws IOException;

  /** Returns whether a call failed for lack of room, and not because the disk is faulty. */
  default boolean lackedRoom(IOException failure) throws IOException {
    // Java gives only the system's text, which may be in another language.
    String text = String.valueOf(failure.getMessage());
    return text.contains("No space left on device")
        || text.contains("Disk quota exceeded")
        || (!text.contains("Input/output error") && space().freeBytes() == 0);
  }

  /** The size of a file system, and how much of it this process could still fill. */
  record Space(long totalBytes, long freeBytes) {}

  /** Returns the failure by which every disk says that a file, or its directory, is not there. */
  static IOException missing(String name) {
    return new NoSuchFileException(name);
  }

  static boolean isMissing(IOException failure) {
    return failure instanceof NoSuchFileException;
  }

  /** Allocates a buffer fit for {@link #openDirect} files. */
  static ByteBuffer alignedBuffer(int bytes) {
    return BufferUtil.allocateDirectAligned(bytes, BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }
}
