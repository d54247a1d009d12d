package dev.twinlane.engine.sandbox;

import dev.twinlane.io.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Reads the class files out of a jar. */
final class JarClasses {
  static final int MAX_BYTES = 64 << 20;

  private static final String SUFFIX = ".class";

  private JarClasses() {}

  /** Returns each class's bytes by its internal name. */
  static Map<String, byte[]> read(byte[] jar) {
    Map<String, byte[]> classes = new TreeMap<>();
    int room = MAX_BYTES;
    try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(jar))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        String name = entry.getName();
        if (name.endsWith(SUFFIX) && !name.startsWith("META-INF/")) {
          byte[] bytes = zip.readNBytes(room + 1);
          room -= bytes.length;
          if (room < 0) {
            throw new BadInputException("the jar's classes pass " + (MAX_BYTES >> 20) + " MiB");
          }
          classes.put(name.substring(0, name.length() - SUFFIX.length()), bytes);
        }
      }
    } catch (IOException | IllegalArgumentException e) {
      throw new BadInputException("the jar is damaged: " + e.getMessage());
    }
    if (classes.isEmpty()) {
      throw new BadInputException("the file is not a jar, or holds no classes");
    }
    return classes;
  }
}
