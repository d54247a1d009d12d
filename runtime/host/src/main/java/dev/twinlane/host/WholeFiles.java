package dev.twinlane.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Text files that people can read, such as settings and certificates. */
public final class WholeFiles {
  private WholeFiles() {}

  /**
   * Replaces a file durably, making its directory if need be. A crash leaves the old text or the
   * new.
   *
   * @param permissions such as {@code rw-------}, which the file has from its first moment
   */
  public static void replace(Path file, String text, String permissions) throws IOException {
    Path draft = file.toAbsolutePath().resolveSibling(file.getFileName() + ".draft");
    Path directory = draft.resolveSibling("");
    DirectoryDisk.create(directory);
    Files.deleteIfExists(draft);
    Files.createFile(
        draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    Files.writeString(draft, text, StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    DirectoryDisk.sync(directory);
  }
}
