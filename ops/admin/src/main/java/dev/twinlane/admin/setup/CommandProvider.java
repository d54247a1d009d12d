package dev.twinlane.admin.setup;

import java.io.PrintStream;
import java.util.List;

/**
 * Adds subcommands to {@code twinlane} from the class path, so that the command does not depend on
 * the test rigs.
 */
public interface CommandProvider {
  /** Returns picocli commands that print to {@code out}. */
  List<Object> commands(PrintStream out);
}
