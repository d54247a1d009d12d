package dev.twinlane.lab.shaper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Records what nodes write to a FIX venue, before any fault or a busy venue can delay it.
 *
 * <p>Each read is one line: the earliest and the latest {@link System#nanoTime} at which it can
 * have been written, the node, its port, and the bytes.
 */
final class Tap implements Closeable {
  /** One connection's part in the record. */
  record Line(Tap tap, String node, int port) {
    void record(ByteBuffer bytes, long drainedAtNs) {
      String times = drainedAtNs + " " + System.nanoTime();
      tap.append(times + " " + node + " " + port + " " + ISO_8859_1.decode(bytes));
    }
  }

  /** Unbuffered, since the lab ends the shaper with a kill. */
  private final OutputStream file;

  Tap(Path path) throws IOException {
    file = Files.newOutputStream(path);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private synchronized void append(String line) {
    try {
      file.write((line.replace('\n', ' ') + "\n").getBytes(ISO_8859_1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
