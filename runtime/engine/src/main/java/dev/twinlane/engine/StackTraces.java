package dev.twinlane.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes what a strategy threw, for a person. None of the strategy's code runs meanwhile. */
final class StackTraces {
  private static final int MOST_FRAMES = 24;
  private static final int MOST_CAUSES = 4;
  private static final int MOST_MESSAGE_CHARS = 500;

  /** A trace shows no frame of a copy of the loop, and goes on with its reader. */
  private static final Set<String> CALLERS =
      Set.of(Runner.class.getName(), TickLoop.class.getName(), BacklogReader.class.getName());

  private StackTraces() {}

  /** Gives the frames down to the runtime's call, and likewise for each cause. */
  static String of(Throwable bug) {
    List<String> lines = new ArrayList<>();
    Throwable next = bug;
    for (int depth = 0; next != null && depth < MOST_CAUSES; depth++) {
      String message = inherits(next, "getMessage") ? next.getMessage() : null;
      lines.add((depth == 0 ? "" : "caused by ") + next.getClass().getName() + suffix(message));
      if (inherits(next, "getStackTrace")) {
        Arrays.stream(next.getStackTrace())
            .takeWhile(frame -> !CALLERS.contains(frame.getClassName()))
            .limit(MOST_FRAMES)
            .forEach(frame -> lines.add("  at " + frame));
      }
      next = inherits(next, "getCause") ? next.getCause() : null;
    }
    return lines.stream()
        .map(line -> line.replaceAll("\\p{Cntrl}", " "))
        .collect(Collectors.joining("\n"));
  }

  private static String suffix(@Nullable String message) {
    return message == null
        ? ""
        : ": " + message.substring(0, Math.min(message.length(), MOST_MESSAGE_CHARS));
  }

  /** An override could write the strategy's state, at one replica only. */
  private static boolean inherits(Throwable bug, String method) {
    try {
      return bug.getClass().getMethod(method).getDeclaringClass().getModule().isNamed();
    } catch (NoSuchMethodException | LinkageError unreadable) {
      return false;
    }
  }
}
