package dev.twinlane.admin.backup;

import dev.twinlane.admin.audit.LogDirectories;
import dev.twinlane.admin.client.DataFile;
import dev.twinlane.engine.artifact.ArtifactFinder;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.host.ReadOnlyDisk;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The directories at or below some roots, and the jars and data sets in them. */
public final class CopiedFiles {
  private static final Pattern JAR_OR_DATA_SET =
      Pattern.compile(
          "(" + ArtifactFinder.JAR_PREFIX + "|" + ArtifactFinder.DATA_PREFIX + ")\\p{XDigit}+");

  final List<Path> directories;

  /** Every jar and data set, of which several may be copies of one. */
  final List<Path> files = new ArrayList<>();

  private final Map<Path, Boolean> sound = new HashMap<>();

  public CopiedFiles(List<Path> roots) throws IOException {
    directories = LogDirectories.below(roots);
    for (Path directory : directories) {
      try (Stream<Path> listed = Files.list(directory).sorted()) {
        listed
            .filter(
                path ->
                    JAR_OR_DATA_SET.matcher(path.getFileName().toString()).matches()
                        && !Files.isDirectory(path))
            .forEach(files::add);
      }
    }
  }

  /** Returns a deployment's jar, or throws {@link BadInputException} if no copy is sound. */
  public byte[] jar(Deployment deployment) throws IOException {
    return readJar(find(deployment, ArtifactFinder.JAR_PREFIX + deployment.jarHash()))
        .orElseThrow();
  }

  /** Likewise for one of its data sets. */
  public Path dataSet(Deployment deployment, String hash) throws IOException {
    return find(deployment, ArtifactFinder.DATA_PREFIX + hash);
  }

  /**
   * Throws {@link BadInputException} unless every file that a deployment names has a sound copy.
   */
  public void require(Deployment deployment) throws IOException {
    find(deployment, ArtifactFinder.JAR_PREFIX + deployment.jarHash());
    for (String hash : deployment.data().values()) {
      dataSet(deployment, hash);
    }
  }

  private Path find(Deployment deployment, String name) throws IOException {
    List<Path> copies = files.stream().filter(file -> file.endsWith(name)).toList();
    for (Path copy : copies) {
      if (isSound(copy)) {
        return copy;
      }
    }
    throw new BadInputException(
        copies.isEmpty()
            ? "%s needs %s; add a log node's archive directory to the copy"
                .formatted(deployment.name(), name)
            : "%s is damaged, and %s needs it; add another copy"
                .formatted(copies.get(0), deployment.name()));
  }

  /** Returns whether one of {@link #files} has the hash that its name gives. */
  synchronized boolean isSound(Path file) throws IOException {
    if (!sound.containsKey(file)) {
      sound.put(file, nameByContent(file).filter(file::endsWith).isPresent());
    }
    return sound.get(file);
  }

  private static Optional<String> nameByContent(Path file) throws IOException {
    if (file.getFileName().toString().startsWith(ArtifactFinder.JAR_PREFIX)) {
      return readJar(file).map(jar -> ArtifactFinder.JAR_PREFIX + StrategyCode.hash(jar));
    }
    try {
      return Optional.of(ArtifactFinder.DATA_PREFIX + DataFile.of(file).hash());
    } catch (BadInputException emptyOrUnreadable) {
      return Optional.empty();
    }
  }

  private static Optional<byte[]> readJar(Path file) throws IOException {
    return SmallFiles.read(
        new ReadOnlyDisk(file.resolveSibling(".")), file.getFileName().toString());
  }
}
