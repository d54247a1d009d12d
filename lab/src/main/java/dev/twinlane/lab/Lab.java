package dev.twinlane.lab;

import java.io.PrintStream;
import java.nio.file.Path;

/**
 * Runs clusters of real processes on this machine. Each method returns the exit code, 0 if every
 * promise held and 1 if not, and throws {@link BadInputException} before it starts anything.
 */
public final class Lab {
  private Lab() {}

  /** Runs a scenario and writes its evidence to {@code out}; {@code keep} spares the bulk data. */
  public static int run(Path scenario, Path out, boolean keep, PrintStream console) {
    throw new UnsupportedOperationException();
  }

  /** Starts a scenario's cluster and leaves it trading until this process is told to stop. */
  public static int up(Path scenario, Path out, PrintStream console) {
    throw new UnsupportedOperationException();
  }

  /** Runs the built-in demonstration in a temporary directory. */
  public static int demo(PrintStream console) {
    throw new UnsupportedOperationException();
  }
}
