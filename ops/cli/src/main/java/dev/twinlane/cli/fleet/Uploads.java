package dev.twinlane.cli.fleet;

import dev.twinlane.admin.client.DataFile;
import dev.twinlane.cli.Ranges;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/** The options of a command that may send files to the cluster. */
public final class Uploads {
  @Option(names = "--data", paramLabel = "NAME=FILE", description = "A data set to attach.")
  Map<String, Path> data = new TreeMap<>();

  @Option(
      names = "--one-site",
      description = "Goes ahead while a site is out of reach, with one copy of the files.")
  boolean oneSite;

  /** Reads each data set once, for its hash. */
  Map<String, DataFile> dataFiles() {
    Map<String, DataFile> files = new TreeMap<>();
    data.forEach((name, path) -> files.put(name, DataFile.of(path)));
    return files;
  }

  public static byte[] readJar(Path jarFile) {
    try {
      Ranges.check(jarFile + ": its size", Files.size(jarFile), 1, AdminMessage.MAX_JAR_BYTES);
      return Files.readAllBytes(jarFile);
    } catch (IOException e) {
      throw new BadInputException("--jar: " + Failures.reason(e));
    }
  }
}
