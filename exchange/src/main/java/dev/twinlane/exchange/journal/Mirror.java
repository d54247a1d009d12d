package dev.twinlane.exchange.journal;

import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Environment;
import java.io.IOException;

/** The journal's two files, which hold the same bytes. Every call blocks. */
record Mirror(DiskFile data, DiskFile archive) {
  static final String FILE = "exchange.journal";

  static Mirror open(Environment environment) throws IOException {
    Mirror mirror = new Mirror(environment.disk().open(FILE), environment.archive().open(FILE));
    environment.disk().sync();
    environment.archive().sync();
    return mirror;
  }

  void write(Chunk chunk) throws IOException {
    chunk.writeTo(data);
    chunk.writeTo(archive);
  }

  void sync() throws IOException {
    data.sync();
    archive.sync();
  }

  long entriesInLonger() throws IOException {
    return Math.max(data.size(), archive.size()) / Event.BYTES;
  }

  void truncate(long entries) throws IOException {
    data.truncate(entries * Event.BYTES);
    archive.truncate(entries * Event.BYTES);
  }
}
