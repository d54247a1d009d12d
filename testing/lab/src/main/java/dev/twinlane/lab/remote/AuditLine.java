package dev.twinlane.lab.remote;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.lab.child.AuditMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;

/** The audit's line to one endpoint of a node on another machine. */
public record AuditLine(Operator operator, String endpoint, Duration patience) {
  <T extends AuditMessage> T ask(AuditMessage request, Class<T> expected) throws IOException {
    AuditMessage answer =
        operator.ask(endpoint, AuditMessage.SERVICE, AuditMessage.CODEC, request, patience);
    if (!expected.isInstance(answer)) {
      throw new IOException(endpoint + " answered " + answer);
    }
    return expected.cast(answer);
  }

  /** Brings the copies of a directory's files up to date, as far as they only grow. */
  public void mirror(AuditMessage.Shelf shelf, Path into) throws IOException {
    Map<String, Long> listed =
        ask(new AuditMessage.ListFiles(shelf), AuditMessage.Listing.class).bytesByName();
    for (Map.Entry<String, Long> file : listed.entrySet()) {
      // A lane's prepared segments are up to 2 GB of zeros.
      if (!file.getKey().contains(".spare")) {
        copy(shelf, file.getKey(), file.getValue(), into);
      }
    }
  }

  /** Appends to a file's copy what it lacks of the first {@code bytes}. */
  public void copy(AuditMessage.Shelf shelf, String name, long bytes, Path into)
      throws IOException {
    if (!name.matches("\\w[\\w.-]*")) {
      throw new IOException(endpoint + " lists a file with the odd name " + name);
    }
    Path copy = Files.createDirectories(into).resolve(name);
    for (long at = Files.exists(copy) ? Files.size(copy) : 0; at < bytes; ) {
      byte[] piece =
          ask(new AuditMessage.Read(shelf, name, at), AuditMessage.Content.class).bytes();
      if (piece.length == 0) {
        return;
      }
      Files.write(copy, piece, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      at += piece.length;
    }
  }
}
