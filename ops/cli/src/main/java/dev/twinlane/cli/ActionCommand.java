package dev.twinlane.cli;

import dev.twinlane.admin.client.Operator;
import java.io.IOException;
import java.io.PrintStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * A command that changes the cluster with the operator's key. It is recorded in the cluster's
 * directory.
 */
public abstract class ActionCommand extends OperatorCommand {
  public @Mixin Author author = new Author();

  @Spec @Nullable CommandSpec spec;

  public ActionCommand(PrintStream out, int timeoutSeconds) {
    super(out, timeoutSeconds);
  }

  @Override
  protected final int attempt(Operator operator) throws IOException {
    CommandSpec command = Objects.requireNonNull(spec);
    String action = command.qualifiedName().substring(command.root().name().length() + 1);
    String line = String.join(" ", command.root().commandLine().getParseResult().originalArgs());
    return author.record(cluster.directory, action, line, () -> run(operator));
  }
}
