package dev.twinlane.exchange.journal;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Environment;
import java.io.IOException;

/** The journal's two copies, which hold the same bytes. Every call blocks. */
record Mirror(DiskFile data, DiskFile archive) {
  static final String FILE = "exchange.journal";

  static Mirror open(Environment environment, int segmentEntries) throws IOException {
    Disk archive = environment.archive();
    DiskFile pieces =
        new Segments(environment.disk(), archive, (long) segmentEntries * Event.BYTES);
    Mirror mirror = new Mirror(pieces, archive.open(FILE));
    archive.sync();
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
