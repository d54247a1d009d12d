package dev.twinlane.admin.client;

import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.link.DataMessage;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;

/** A file to attach as a data set. */
public record DataFile(Path path, long bytes, String hash) {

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
}
