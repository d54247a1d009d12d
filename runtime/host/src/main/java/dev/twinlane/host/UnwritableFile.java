package dev.twinlane.host;

import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A file that could be opened only for reading. Each write fails for that reason. */
record UnwritableFile(DiskFile file, IOException refusal) implements DiskFile {
  @Override
  public int read(long position, ByteBuffer into) throws IOException {
    return file.read(position, into);
  }

  @Override
  public boolean metUnreadableBlock() {
    return file.metUnreadableBlock();
  }

  @Override
  public void write(long position, ByteBuffer from) throws IOException {
    throw new IOException(refusal.getMessage(), refusal);
  }

  @Override
  public long size() throws IOException {
    return file.size();
  }

  @Override
  public void truncate(long size) throws IOException {
    throw new IOException(refusal.getMessage(), refusal);
  }

  @Override
  public void sync() throws IOException {
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
