package dev.twinlane.engine;

import dev.twinlane.api.Strategy;
import dev.twinlane.io.BadInputException;
import java.lang.reflect.InvocationTargetException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Loads strategies from a jar's bytes, with only the API and the JDK visible to them. */
public final class StrategyCode {
  private final JarLoader loader;

  /** Throws {@link BadInputException} if the bytes are no jar. Safe for any thread. */
  public StrategyCode(byte[] jar) {
    loader = new JarLoader(JarClasses.read(jar)::get);
  }

  /** Throws {@link BadInputException}, naming the cause, if the class is no usable strategy. */
  public Strategy create(String className) {
    try {
      Class<?> type = Class.forName(className, false, loader);
      if (!Strategy.class.isAssignableFrom(type)) {
        throw unusable(className, "it does not implement " + Strategy.class.getName());
      }
      return type.asSubclass(Strategy.class).getConstructor().newInstance();
    } catch (ClassNotFoundException e) {
      throw unusable(className, "the jar has no such class");
    } catch (InvocationTargetException | ExceptionInInitializerError e) {
      throw unusable(className, "making one threw " + e.getCause());
    } catch (ReflectiveOperationException e) {
      throw unusable(
          className, "it must be a public class with a public constructor that takes nothing");
    } catch (LinkageError e) {
      throw unusable(className, e.toString());
    }
  }

  /** Returns the SHA-256 of a jar, in hex. */
  public static String hash(byte[] jar) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(jar));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  private static BadInputException unusable(String className, String cause) {
    return new BadInputException(className + ": " + cause.lines().findFirst().orElse(""));
  }
}
