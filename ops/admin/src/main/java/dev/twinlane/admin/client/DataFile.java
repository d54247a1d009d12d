package dev.twinlane.admin.client;

import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.link.DataMessage;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** A file to attach as a data set. */
public record DataFile(Path path, long bytes, String hash) {
  private static final long PAUSE_NS = 20_000_000L;

  /** Reads the file through once. Throws {@link BadInputException} if it cannot serve. */
  public static DataFile of(Path path) {
    MessageDigest digest = StrategyCode.digest();
    try (InputStream in = new DigestInputStream(Files.newInputStream(path), digest)) {
      long bytes = Files.size(path);
      if (!Files.isRegularFile(path) || bytes == 0 || bytes > DataMessage.MAX_BYTES) {
        throw new BadInputException(
            path + ": a data set is a file of 1 byte to " + (DataMessage.MAX_BYTES >> 30) + " GiB");
      }
      in.transferTo(OutputStream.nullOutputStream());
      return new DataFile(path, bytes, StrategyCode.hash(digest));
    } catch (IOException e) {
      throw new BadInputException(Failures.reason(e));
    }
  }

  /** Sends what a log node lacks of it, at that node's pace, until it is durable there. */
  void upload(Operator operator, String endpoint, Duration patience) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      long offset = 0;
      long furthest = 0;
      long progressNs = System.nanoTime();
      while (offset < bytes) {
        String obstacle = endpoint + " is taking in another data set";
        byte[] content = new byte[(int) Math.min(DataMessage.PIECE_BYTES, bytes - offset)];
        file.seek(offset);
        file.readFully(content);
        try {
          offset =
              send(
                  operator,
                  endpoint,
                  new DataMessage.Piece(hash, bytes, offset, content),
                  patience);
        } catch (IOException e) {
          obstacle = String.valueOf(e.getMessage());
        }
        if (offset != furthest) {
          furthest = offset;
          progressNs = System.nanoTime();
        } else if (System.nanoTime() - progressNs > patience.toNanos()) {
          throw new IOException(path + " is not stored, and it is safe to try again: " + obstacle);
        } else {
          LockSupport.parkNanos(PAUSE_NS);
        }
      }
    }
  }

  private long send(Operator operator, String endpoint, DataMessage piece, Duration patience)
      throws IOException {
    if (!(operator.ask(endpoint, DataMessage.SERVICE, DataMessage.CODEC, piece, patience)
        instanceof DataMessage.Progress progress)) {
      throw new IOException(endpoint + ": its answer does not fit the request");
    }
    if (!progress.refusal().isEmpty()) {
      throw new BadInputException(endpoint + " refused " + path + ": " + progress.refusal());
    }
    return progress.bytes();
  }
}
