package dev.twinlane.cli;

import dev.twinlane.desk.http.ActionLog;
import dev.twinlane.io.Names;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Who gives a command, for the log. */
public final class Author {
  @Option(
      names = "--operator",
      paramLabel = "NAME",
      description = "Your name, for the log (default: the user's).")
  public String name = System.getProperty("user.name");

  /** Runs a command that goes straight to the nodes, and records it in the cluster's directory. */
  int record(Path directory, String action, String request, ActionLog.Deed<Integer> command)
      throws IOException {
    return new ActionLog(directory, Names.OPERATOR, System.err::println)
        .record(
            new ActionLog.Wish(name, action, request, false), command, code -> "exit code " + code);
  }
}
