package dev.twinlane.fixvenue;

import dev.twinlane.server.Json;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * What has happened, as lines of JSON. A line is written before its reply is sent, so the record
 * outlives a kill of the process. It is never synced, so it does not outlive a loss of power.
 */
final class VenueJournal implements Closeable {
  private static final String FILE = "journal.jsonl";

  private final Path path;
  private final RandomAccessFile file;
  private volatile long lines;

  /** Shows {@code earlier} all that earlier lives wrote. */
  VenueJournal(Path directory, Consumer<VenueEvent> earlier) throws IOException {
    path = Files.createDirectories(directory).resolve(FILE);
    file = new RandomAccessFile(path.toFile(), "rw");
    dropTornLine();
    scan(
        Long.MAX_VALUE,
        event -> {
          lines = event.number();
          earlier.accept(event);
        });
  }

  long nextNumber() {
    return lines + 1;
  }

  void append(VenueEvent event) {
    try {
      byte[] json = Json.compact(event);
      byte[] line = Arrays.copyOf(json, json.length + 1);
      line[json.length] = '\n';
      file.write(line);
      lines = event.number();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads all that has happened so far. Any thread may, while another appends. */
  void scan(Consumer<VenueEvent> reader) throws IOException {
    scan(lines, reader);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void scan(long most, Consumer<VenueEvent> reader) throws IOException {
    try (BufferedReader text = Files.newBufferedReader(path)) {
      String line = text.readLine();
      for (long read = 0; read < most && line != null; read++, line = text.readLine()) {
        reader.accept(Json.parse(line.getBytes(StandardCharsets.UTF_8), VenueEvent.class));
      }
    }
  }

  private void dropTornLine() throws IOException {
    long end = file.length();
    for (; end > 0; end--) {
      file.seek(end - 1);
      if (file.read() == '\n') {
        break;
      }
    }
    file.setLength(end);
    file.seek(end);
  }
}
