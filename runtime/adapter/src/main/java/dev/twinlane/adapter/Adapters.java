package dev.twinlane.adapter;

import java.io.File;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Finds adapters. */
public final class Adapters {
  /**
   * A native library loads into one class loader only, so a handler that starts anew must find the
   * same. A jar that has been replaced gets another.
   */
  private static final Map<Jar, ClassLoader> LOADERS = new ConcurrentHashMap<>();

  private record Jar(Path path, long bytes, long changedMs) {}

  private Adapters() {}

  /**
   * Returns the adapter of a name, from the class path or else from a jar, unless its path is
   * empty.
   *
   * @throws IllegalArgumentException if there is none, or it cannot be loaded
   */
  public static VenueAdapter find(String name, String jar) {
    return find(VenueAdapter.class, VenueAdapter::name, "dialect", name, jar);
  }

  /** Likewise for a kind of feed. */
  public static FeedAdapter findFeed(String name, String jar) {
    return find(FeedAdapter.class, FeedAdapter::name, "feed adapter", name, jar);
  }

  private static <T> T find(
      Class<T> type, Function<T, String> naming, String what, String name, String jar) {
    TreeMap<String, T> found = new TreeMap<>();
    try {
      ServiceLoader.load(type, loaderOf(what, jar))
          .forEach(adapter -> found.putIfAbsent(naming.apply(adapter), adapter));
    } catch (ServiceConfigurationError | LinkageError | MalformedURLException e) {
      throw new IllegalArgumentException("an adapter cannot be loaded: " + e.getMessage(), e);
    }
    T adapter = found.get(name);
    if (adapter == null) {
      throw new IllegalArgumentException(
          "no " + what + " is named " + name + "; there are " + String.join(", ", found.keySet()));
    }
    return adapter;
  }

  private static ClassLoader loaderOf(String what, String jar) throws MalformedURLException {
    ClassLoader own = Adapters.class.getClassLoader();
    if (jar.isEmpty()) {
      return own;
    } else if (!Files.isRegularFile(Path.of(jar))) {
      throw new IllegalArgumentException(
          "the " + what + "'s jar " + jar + " is no file on this host");
    }
    File file = new File(jar);
    URL[] urls = {file.toURI().toURL()};
    return LOADERS.computeIfAbsent(
        new Jar(file.toPath(), file.length(), file.lastModified()),
        any -> new URLClassLoader(urls, own));
  }
}
