package dev.twinlane.harness;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.sandbox.StrategyCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Loads a strategy from a test's class path as a worker would from its jar. */
final class ClassPath {
  private ClassPath() {}

  /** Returns a checked and metered instance, of a class of its own with new static fields. */
  static Strategy load(Class<? extends Strategy> type) {
    return new StrategyCode(name -> read(type.getClassLoader(), name)).admit(type.getName());
  }

  private static byte @Nullable [] read(ClassLoader loader, String name) {
    String file = name + ".class";
    if (name.matches("dev/twinlane/(api|engine)/.*")
        || ClassLoader.getPlatformClassLoader().getResource(file) != null) {
      return null;
    }
    try (InputStream in = loader.getResourceAsStream(file)) {
      return in == null ? null : in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
