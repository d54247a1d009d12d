package dev.twinlane.fakes;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.UnreadableBlocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;

/** An open file, which stays usable after a rename or delete. */
final class FakeFile implements DiskFile {
  private final FakeVolume volume;
  private final Inode inode;
  private final boolean direct;
  private final UnreadableBlocks unreadable = new UnreadableBlocks(this, this::readOrFail);
  private boolean closed;

  FakeFile(FakeVolume volume, Inode inode, boolean direct) {
    this.volume = volume;
    this.inode = inode;
    this.direct = direct;
  }

  @Override
  public int read(long position, ByteBuffer into) throws IOException {
    enter(position, into);
    volume.beforeRead();
    return unreadable.read(position, into);
  }

  @Override
  public boolean metUnreadableBlock() {
    return unreadable.met();
  }

  private int readOrFail(long position, ByteBuffer into) throws IOException {
    return position >= inode.size() ? 0 : inode.read((int) position, into);
  }

  @Override
  public void write(long position, ByteBuffer from) throws IOException {
    enter(position, from);
    volume.reserve(position + from.remaining() - inode.size());
    inode.write(Math.toIntExact(position), from, volume.host().nowMs());
  }

  @Override
  public long size() throws IOException {
    enter();
    return inode.size();
  }

  @Override
  public void truncate(long size) throws IOException {
    enter();
    volume.beforeWrite();
    if (size < inode.size()) {
      inode.shrink((int) size);
    }
  }

  @Override
  public void sync() throws IOException {
    requireOpen();
    volume.sync(inode::sync, () -> inode.tear(volume.random()));
  }

  @Override
  public void close() {
    closed = true;
  }

  private void enter(long position, ByteBuffer buffer) throws IOException {
    enter();
    if (direct
        && (position % Disk.BLOCK_BYTES != 0
            || buffer.remaining() % Disk.BLOCK_BYTES != 0
            || !buffer.isDirect()
            || buffer.alignmentOffset(buffer.position(), Disk.BLOCK_BYTES) != 0)) {
      throw new IOException("unaligned direct access at " + position + " with " + buffer);
    }
  }

  private void enter() throws IOException {
    volume.host().beforeCall();
    requireOpen();
  }

  private void requireOpen() throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
  }
}
