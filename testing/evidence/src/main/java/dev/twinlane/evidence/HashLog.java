package dev.twinlane.evidence;

import dev.twinlane.engine.Replica;
import dev.twinlane.io.Site;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Collects one worker process's hashes for {@code hashes.csv}. Each process writes a file of its
 * own, on a thread of its own, so neither a kill nor a slow disk harms the others or the replicas.
 */
public final class HashLog implements Closeable {
  private static final int QUEUE_ROWS = 1 << 16;
  private static final int ROW_BYTES = 20;
  private static final long WRITE_EVERY_MS = 20;
  private static final String SUFFIX = ".hashes1";

  /** One replica's hash at one position. */
  record Row(int strategy, long position, long hash) {}

  private final BlockingQueue<Row> queue = new ArrayBlockingQueue<>(QUEUE_ROWS);
  private final OutputStream file;
  private final Thread writer = new Thread(this::writeUntilClosed, "hash-log");
  private volatile boolean closed;

  private HashLog(Path directory, Site site) throws IOException {
    Files.createDirectories(directory);
    String prefix = site.label() + "-" + System.currentTimeMillis() + "-";
    file = Files.newOutputStream(Files.createTempFile(directory, prefix, SUFFIX));
    writer.setDaemon(true);
  }

  /** Starts a new file in {@code directory}, which all workers share and no fault touches. */
  public static HashLog open(Path directory, Site site) throws IOException {
    HashLog log = new HashLog(directory, site);
    log.writer.start();
    return log;
  }

  /** Notes a replica's hash. Any thread may call it; it waits only if the queue is full. */
  public void record(Replica replica) {
    add(new Row(replica.strategy(), replica.position(), replica.hash()));
  }

  void add(Row row) {
    try {
      boolean queued = false;
      while (!queued && !closed) {
        queued = queue.offer(row, WRITE_EVERY_MS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    closed = true;
    try {
      writer.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeUntilClosed() {
    try (OutputStream out = file) {
      for (boolean last = false; !last; ) {
        Thread.sleep(WRITE_EVERY_MS);
        last = closed;
        List<Row> rows = new ArrayList<>();
        queue.drainTo(rows);
        ByteBuffer bytes = ByteBuffer.allocate(rows.size() * ROW_BYTES);
        rows.forEach(row -> bytes.putInt(row.strategy).putLong(row.position).putLong(row.hash));
        out.write(bytes.array());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      closed = true;
    }
  }

  /** Reads all that one site's workers wrote, but for a row that a kill cut short. */
  static void read(Path directory, Site site, Consumer<Row> consumer) throws IOException {
    if (!Files.isDirectory(directory)) {
      return;
    }
    List<Path> files = new ArrayList<>();
    try (var found = Files.newDirectoryStream(directory, site.label() + "-*" + SUFFIX)) {
      found.forEach(files::add);
    }
    Collections.sort(files);
    for (Path path : files) {
      try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
        for (long rows = Files.size(path) / ROW_BYTES; rows > 0; rows--) {
          consumer.accept(new Row(in.readInt(), in.readLong(), in.readLong()));
        }
      }
    }
  }
}
