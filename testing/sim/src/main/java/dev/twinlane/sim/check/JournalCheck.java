package dev.twinlane.sim.check;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/** Compares the two copies of the exchange's journal, whatever the exchange says of them. */
public final class JournalCheck {
  private static final String FIRST = "exchange.journal.";
  private static final String SECOND = "exchange.mirror.";

  private JournalCheck() {}

  /** Returns whether both copies have the same pieces, with the same bytes. */
  public static boolean hasTwoCopies(FakeEndpoint<?> exchange) {
    Map<String, ByteBuffer> first = pieces(exchange.archive(), FIRST);
    first.putAll(pieces(exchange.disk(), FIRST));
    return !first.isEmpty() && first.equals(pieces(exchange.archive(), SECOND));
  }

  private static Map<String, ByteBuffer> pieces(FakeDisk disk, String prefix) {
    Map<String, ByteBuffer> pieces = new TreeMap<>();
    disk.sizes()
        .forEach(
            (name, size) -> {
              if (name.startsWith(prefix) && size > 0) {
                pieces.put(name.substring(prefix.length()), read(disk, name, size));
              }
            });
    return pieces;
  }

  private static ByteBuffer read(FakeDisk disk, String name, int size) {
    ByteBuffer bytes = ByteBuffer.allocate(size);
    try (DiskFile file = disk.open(name)) {
      file.read(0, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.flip();
  }
}
