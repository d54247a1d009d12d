package dev.twinlane.server;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * Loads and verifies classes before they are needed. A process may first lead a lane hours after
 * its start, and orders would wait while it read that code from its jars.
 */
final class ClassPreloader {
  private static final String SUFFIX = ".class";

  private ClassPreloader() {}

  /** Takes each class's package and those below it, on a thread of its own. */
  static void start(Class<?>... examples) {
    Thread thread = new Thread(() -> List.of(examples).forEach(ClassPreloader::load), "preload");
    thread.setDaemon(true);
    thread.start();
  }

  private static void load(Class<?> example) {
    try {
      namesBeside(example).forEach(name -> link(name, example.getClassLoader()));
    } catch (IOException | URISyntaxException unreadable) {
      // Each class is then loaded at its first use, which says what is wrong with the jar.
    }
  }

  /** It runs no initializer, so it cannot deadlock with another thread. */
  private static void link(String name, ClassLoader loader) {
    try {
      // To list its constructors, the JVM must link it.
      var unused = Class.forName(name, false, loader).getDeclaredConstructors();
    } catch (ClassNotFoundException | NoClassDefFoundError notForNodes) {
      // Only commands have the libraries for it, such as the one that issues certificates.
    }
  }

  private static List<String> namesBeside(Class<?> example) throws IOException, URISyntaxException {
    Path source = Path.of(example.getProtectionDomain().getCodeSource().getLocation().toURI());
    if (Files.isDirectory(source)) {
      return List.of();
    }
    String folder = example.getPackageName().replace('.', '/') + "/";
    try (JarFile jar = new JarFile(source.toFile())) {
      return jar.stream()
          .map(JarEntry::getName)
          .filter(name -> name.startsWith(folder) && name.endsWith(SUFFIX))
          .map(name -> name.substring(0, name.length() - SUFFIX.length()).replace('/', '.'))
          .toList();
    }
  }
}
