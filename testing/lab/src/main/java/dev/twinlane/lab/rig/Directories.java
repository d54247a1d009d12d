package dev.twinlane.lab.rig;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Works on directory trees that a running node may be changing. Links are never followed. */
public final class Directories {
  private Directories() {}

  /** Returns everything from {@code root} down, each directory before its content. */
  public static NavigableMap<Path, BasicFileAttributes> list(Path root) throws IOException {
    TreeMap<Path, BasicFileAttributes> found = new TreeMap<>();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
            return visitFile(path, attributes);
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
            found.put(path, attributes);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException e) throws IOException {
            if (e instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw e;
          }
        });
    return found;
  }

  public static long bytes(Path root) throws IOException {
    return list(root).values().stream()
        .filter(BasicFileAttributes::isRegularFile)
        .mapToLong(BasicFileAttributes::size)
        .sum();
  }

  /** Deletes a tree or a file, if there is one. */
  public static void delete(Path root) throws IOException {
    for (Path path : list(root).descendingKeySet()) {
      Files.deleteIfExists(path);
    }
  }
}
