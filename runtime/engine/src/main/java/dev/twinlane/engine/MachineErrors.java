package dev.twinlane.engine;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells a machine's failures from a strategy's. A strategy's fault is replicated state, and so must
 * be the same at both sites. A lack of memory is not.
 */
public final class MachineErrors {
  /**
   * How the JVM words its own failures. Code can throw the same classes, or ask for an array that
   * no heap could hold. That happens at both sites and in every replay, so it must be the
   * strategy's fault.
   */
  private static final Pattern OF_THE_MACHINE =
      Pattern.compile(
          "Java heap space|GC overhead|Metaspace|Compressed class space|a fault occurred in"
              + "|unable to create native thread");

  private MachineErrors() {}

  /** Returns whether something that was thrown says nothing of the code that it passed through. */
  static boolean is(@Nullable Throwable thrown) {
    return thrown instanceof VirtualMachineError
        && thrown.getClass().getClassLoader() == null
        && OF_THE_MACHINE.matcher(String.valueOf(thrown.getMessage())).lookingAt();
  }

  /** Throws a machine's failure, as the {@link OutOfMemoryError} that callers retry after. */
  public static void rethrow(@Nullable Throwable thrown) {
    if (thrown != null && is(thrown)) {
      throw thrown instanceof OutOfMemoryError full
          ? full
          : new OutOfMemoryError(thrown.getMessage());
    }
  }
}
