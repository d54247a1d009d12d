package dev.twinlane.engine.sandbox;

import dev.twinlane.api.Strategy;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes strategies of one class. Once it has made the first, it holds only the classes that this
 * one reaches, and none of the other libraries that a jar may pack.
 */
public final class ReachedClasses implements Function<String, Strategy> {
  private final StrategyCode code = new StrategyCode(this::find);
  private final Map<String, byte[]> reached = new ConcurrentHashMap<>();
  private Map<String, byte[]> others;

  /** Throws {@link BadInputException} if the bytes are no jar. */
  public ReachedClasses(byte[] jar) {
    others = JarClasses.read(jar);
  }

  /** Always takes the same name. See {@link StrategyCode#create}. */
  @Override
  public Strategy apply(String className) {
    Strategy made = code.create(className);
    others = Map.of();
    return made;
  }

  private byte @Nullable [] find(String name) {
    return reached.computeIfAbsent(name, others::get);
  }
}
