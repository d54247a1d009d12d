package dev.twinlane.host;

import dev.twinlane.io.DiskFile;
import dev.twinlane.io.UnreadableBlocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** An open file whose failures name it: the JDK reports a full disk without any path. */
final class ChannelFile implements DiskFile {
  private final Path path;
  private final FileChannel channel;
  private final UnreadableBlocks unreadable = new UnreadableBlocks(this, this::readOrFail);

  ChannelFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  @Override
  public int read(long position, ByteBuffer into) throws IOException {
    try {
      return unreadable.read(position, into);
    } catch (IOException e) {
      throw failure("read", path, e);
    }
  }

  @Override
  public boolean metUnreadableBlock() {
    return unreadable.met();
  }

  private int readOrFail(long position, ByteBuffer into) throws IOException {
    int total = 0;
    // The size is checked after a short read, as a direct file refuses an unaligned second one.
    while (into.hasRemaining() && (total == 0 || position + total < channel.size())) {
      int count = channel.read(into, position + total);
      if (count < 0) {
        break;
      }
      total += count;
    }
    return total;
  }

  @Override
  public void write(long position, ByteBuffer from) throws IOException {
    try {
      long at = position;
      while (from.hasRemaining()) {
        at += channel.write(from, at);
      }
    } catch (IOException e) {
      throw failure("write", path, e);
    }
  }

  @Override
  public long size() throws IOException {
    return channel.size();
  }

  @Override
  public void truncate(long size) throws IOException {
    try {
      channel.truncate(size);
    } catch (IOException e) {
      throw failure("truncate", path, e);
    }
  }

  @Override
  public void sync() throws IOException {
    try {
      channel.force(false);
    } catch (IOException e) {
      throw failure("sync", path, e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  static IOException failure(String verb, Path path, IOException cause) {
    return new IOException("cannot " + verb + " " + path + ": " + Failures.reason(cause), cause);
  }
}
