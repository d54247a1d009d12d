package dev.twinlane.adapter;

import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.TreeMap;

/** Finds adapters. */
public final class Adapters {
  private Adapters() {}

  /**
   * Returns the adapter of a name, from the class path or else from a jar, unless its path is
   * empty.
   *
   * @throws IllegalArgumentException if there is none, or it cannot be loaded
   */
  public static VenueAdapter find(String name, String jar) {
    TreeMap<String, VenueAdapter> found = new TreeMap<>();
    try {
      ServiceLoader.load(VenueAdapter.class, loaderOf(jar))
          .forEach(adapter -> found.putIfAbsent(adapter.name(), adapter));
    } catch (ServiceConfigurationError | LinkageError | MalformedURLException e) {
      throw new IllegalArgumentException("an adapter cannot be loaded: " + e.getMessage(), e);
    }
    VenueAdapter adapter = found.get(name);
    if (adapter == null) {
      throw new IllegalArgumentException(
          "no dialect is named " + name + "; there are " + String.join(", ", found.keySet()));
    }
    return adapter;
  }

  private static ClassLoader loaderOf(String jar) throws MalformedURLException {
    ClassLoader own = Adapters.class.getClassLoader();
    if (jar.isEmpty()) {
      return own;
    } else if (!Files.isRegularFile(Path.of(jar))) {
      throw new IllegalArgumentException("the dialect's jar " + jar + " is no file on this host");
    }
    return new URLClassLoader(new URL[] {Path.of(jar).toUri().toURL()}, own);
  }
}
