package dev.twinlane.engine;

import dev.twinlane.api.Strategy;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Defines a jar's classes. Beside them it shows only the JDK, the API and the {@link Meter}. */
final class JarLoader extends ClassLoader {
  private static final String API = Strategy.class.getPackageName() + ".";

  private final Function<String, byte @Nullable []> classes;

  /** Takes a source of bytecode by internal name. */
  JarLoader(Function<String, byte @Nullable []> classes) {
    super("strategy", ClassLoader.getPlatformClassLoader());
    this.classes = classes;
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (name.startsWith(API) || name.equals(Meter.class.getName())) {
      return Meter.class.getClassLoader().loadClass(name);
    }
    byte[] bytes = classes.apply(name.replace('.', '/'));
    if (bytes == null) {
      throw new ClassNotFoundException(name);
    }
    return defineClass(name, bytes, 0, bytes.length);
  }
}
