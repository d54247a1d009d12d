package dev.twinlane.fixvenue;

import dev.twinlane.server.Json;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What has happened, each entry behind its length. An entry is flushed before its reply is sent, so
 * the record outlives a kill of the process. It is never synced, so it does not outlive a loss of
 * power.
 */
final class VenueJournal implements Closeable {
  static final String FILE = "journal.bin";

  /** Release 0.5.0 and those before it wrote lines of JSON. */
  private static final String FORMER_FILE = "journal.jsonl";

  private final Path path;
  private final AppendedFile file;
  private long entries;

  /** Shows {@code earlier} all that earlier lives wrote, each entry with its offset. */
  VenueJournal(Path directory, ObjLongConsumer<VenueEvent> earlier) throws IOException {
    path = Files.createDirectories(directory).resolve(FILE);
    file = new AppendedFile(path);
    convert(directory.resolve(FORMER_FILE));
    try (Reader reader = reader()) {
      long offset = 0;
      for (VenueEvent event; (event = reader.next()) != null; offset = reader.offset) {
        entries = event.number();
        earlier.accept(event, offset);
      }
      file.truncate(offset);
    }
  }

  long nextNumber() {
    return entries + 1;
  }

  /** Returns the entry's offset. */
  long append(VenueEvent event) {
    long offset = file.length();
    ByteBuffer room = file.room(Integer.BYTES + EventBytes.mostBytes(event));
    int start = room.position();
    EventBytes.write(event, room.putInt(0));
    room.putInt(start, room.position() - start - Integer.BYTES);
    entries = event.number();
    return offset;
  }

  void flush() {
    file.flush();
  }

  VenueEvent read(long offset) {
    return EventBytes.read(
        file.read(offset + Integer.BYTES, file.read(offset, Integer.BYTES).getInt()));
  }

  /** Reads all that has been flushed so far. Any thread may, while another appends. */
  Reader reader() throws IOException {
    return new Reader(path, file.writtenBytes());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void convert(Path former) throws IOException {
    if (Files.exists(former)) {
      file.truncate(0);
      String text = new String(Files.readAllBytes(former), StandardCharsets.UTF_8);
      text.substring(0, text.lastIndexOf('\n') + 1)
          .lines()
          .forEach(
              line -> append(Json.parse(line.getBytes(StandardCharsets.UTF_8), VenueEvent.class)));
      file.flush();
      Files.delete(former);
    }
  }

  /** Goes through the entries, and stops at one that a kill has torn. */
  static final class Reader implements Closeable {
    private final DataInputStream in;
    private final long end;
    private long offset;

    private Reader(Path path, long end) throws IOException {
      in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path), 1 << 18));
      this.end = end;
    }

    @Nullable VenueEvent next() throws IOException {
      int length = end - offset < Integer.BYTES ? 0 : in.readInt();
      if (length <= 0 || length > end - offset - Integer.BYTES) {
        return null;
      }
      byte[] entry = new byte[length];
      in.readFully(entry);
      offset += Integer.BYTES + length;
      return EventBytes.read(ByteBuffer.wrap(entry));
    }

    @Override
    public void close() throws IOException {
      in.close();
    }
  }
}
