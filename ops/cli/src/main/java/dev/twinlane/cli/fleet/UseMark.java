package dev.twinlane.cli.fleet;

import dev.twinlane.host.WholeFiles;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file in the cluster's directory which says that the cluster has had strategies. An order ID is
 * made of the cluster's ID and a log position, so a log that starts again would repeat the IDs.
 * With all disks empty no node can know that, and only the directory that kept the ID can.
 */
final class UseMark {
  private final Path file;

  UseMark(Path directory) {
    file = directory.resolve("used-" + ClusterFiles.read(directory).topology().clusterId());
  }

  boolean exists() {
    return Files.exists(file);
  }

  void leave() {
    try {
      if (!exists()) {
        WholeFiles.replace(file, "This cluster has had strategies.\n", "rw-r--r--");
      }
    } catch (IOException readOnlyCopy) {
      // Commands may be given from one. The next from a directory that can be written leaves it.
    }
  }

  BadInputException refusal() {
    return new BadInputException(
        "this cluster has had strategies, as "
            + file
            + " records, but its log is empty, so its order IDs would be used twice; move its"
            + " directory away, and let twinlane cluster configure make a new one");
  }
}
