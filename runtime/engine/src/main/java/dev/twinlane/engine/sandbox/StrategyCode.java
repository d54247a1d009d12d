package dev.twinlane.engine.sandbox;

import dev.twinlane.api.DataSet;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.MachineErrors;
import dev.twinlane.engine.Trials;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Deployment;
import java.lang.reflect.InvocationTargetException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.ClassNode;

/**
 * Loads strategies from a jar's bytes, with only the API and the JDK visible to them. It refuses
 * code that is not deterministic, and gives the rest step and depth budgets.
 */
public final class StrategyCode {
  private static final int PROBLEMS_SHOWN = 5;

  private final Function<String, byte @Nullable []> classes;

  private final Map<String, Loaded> loaded = new ConcurrentHashMap<>();

  /**
   * @param shared whether strategies share the class, so that it is compiled once. They do unless
   *     one could change what a static field holds
   */
  private record Loaded(Program program, Class<? extends Strategy> type, boolean shared) {}

  /** Throws {@link BadInputException} if the bytes are no jar. Safe for any thread. */
  public StrategyCode(byte[] jar) {
    this(JarClasses.read(jar)::get);
  }

  /** {@code classes} gives a class file by its internal name, or null if the jar would lack it. */
  public StrategyCode(Function<String, byte @Nullable []> classes) {
    this.classes = classes;
  }

  /** Throws {@link BadInputException}, naming the cause, if the class is no usable strategy. */
  public Strategy create(String className) {
    return make(className, false);
  }

  /** Like {@link #create}, for code that is in no log yet, and so must pass today's whole check. */
  public Strategy admit(String className) {
    Strategy strategy = make(className, true);
    checkAdmissible(strategy);
    return strategy;
  }

  /** Throws {@link BadInputException} if a strategy from a jar fails today's whole check. */
  public static void checkAdmissible(Strategy strategy) {
    if (strategy.getClass().getClassLoader() instanceof JarLoader jar) {
      refuse(strategy.getClass().getName(), jar.program.objections());
    }
  }

  /** Returns whether a strategy's class was loaded for that one strategy. */
  public static boolean hasClassOfItsOwn(Strategy strategy) {
    return strategy.getClass().getClassLoader() instanceof JarLoader jar && jar.forOneStrategy;
  }

  private Strategy make(String className, boolean countsWork) {
    Meter.current().reset(Meter.EVENT_STEPS, countsWork);
    try {
      Loaded first = loaded.computeIfAbsent(className, this::load);
      Class<? extends Strategy> type = first.type;
      if (!first.shared) {
        Meter.current().reset(Meter.EVENT_STEPS, countsWork);
        type = initialize(className, new JarLoader(first.program, true));
      }
      return type.getConstructor().newInstance();
    } catch (InvocationTargetException | ExceptionInInitializerError e) {
      MachineErrors.rethrow(e.getCause());
      throw unusable(className, "making one threw " + e.getCause());
    } catch (ReflectiveOperationException e) {
      throw unusable(
          className, "it must be a public class with a public constructor that takes nothing");
    } catch (BadInputException e) {
      throw e;
    } catch (RuntimeException | Error e) {
      MachineErrors.rethrow(e);
      // A damaged class can fail in many ways, and a static initializer's Error is not wrapped.
      throw unusable(className, e.toString());
    }
  }

  /**
   * Starts a replica on trial, and throws {@link BadInputException} if it would fault at once or
   * has no use for a parameter.
   */
  public void checkStarts(Deployment deployment, Map<String, DataSet> data) {
    Trials.checkStarts(deployment, admit(deployment.className()), data);
  }

  /** Checks a strategy that has no data sets. */
  public void checkStarts(Deployment deployment) {
    checkStarts(deployment, Map.of());
  }

  /** Returns the SHA-256 of a jar, in hex. */
  public static String hash(byte[] jar) {
    MessageDigest digest = digest();
    digest.update(jar);
    return hash(digest);
  }

  /** Ends a {@link #digest}, and returns the hash in hex. */
  public static String hash(MessageDigest digest) {
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Starts to hash a jar or a data set. */
  public static MessageDigest digest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  private Loaded load(String className) {
    Program program = new Program(classes, className.replace('.', '/'));
    if (program.classes().isEmpty()) {
      String hint = className.contains(".") ? "" : "; give its full name, with the package";
      throw unusable(className, "the jar has no such class" + hint);
    }
    JarLoader loader = new JarLoader(program, false);
    Class<?> type = find(className, false, loader);
    if (!Strategy.class.isAssignableFrom(type)) {
      throw unusable(className, "it does not implement " + Strategy.class.getName());
    }
    refuse(className, DeterminismCheck.problems(program, false));
    return new Loaded(program, initialize(className, loader), !SharedStatics.mayChange(program));
  }

  private static void refuse(String className, List<String> problems) {
    if (!problems.isEmpty()) {
      int shown = Math.min(problems.size(), PROBLEMS_SHOWN);
      String more = shown < problems.size() ? " | and " + (problems.size() - shown) + " more" : "";
      throw unusable(className, String.join(" | ", problems.subList(0, shown)) + more);
    }
  }

  /** Left until first use, an initializer's steps would count in different events at each site. */
  private static Class<? extends Strategy> initialize(String className, JarLoader loader) {
    for (ClassNode reached : loader.program.classes()) {
      find(reached.name.replace('/', '.'), true, loader);
    }
    return find(className, true, loader).asSubclass(Strategy.class);
  }

  private static Class<?> find(String className, boolean initialize, JarLoader loader) {
    try {
      return Class.forName(className, initialize, loader);
    } catch (ClassNotFoundException e) {
      throw unusable(className, "the jar has no such class");
    }
  }

  private static BadInputException unusable(String className, String cause) {
    return new BadInputException(className + ": " + cause.lines().findFirst().orElse(""));
  }
}
