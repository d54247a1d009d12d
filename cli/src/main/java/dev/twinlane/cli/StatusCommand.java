package dev.twinlane.cli;

import dev.twinlane.server.Health;
import dev.twinlane.server.Operator;
import dev.twinlane.server.StatusText;
import java.io.IOException;
import java.io.PrintStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows a cluster's state. */
@Command(
    name = "status",
    description =
        "Shows a cluster's state. Exit 0 when every strategy is trading and has a ready standby.")
final class StatusCommand extends OperatorCommand {
  static final int TIMEOUT_SECONDS = 3;

  @Option(names = "--json", description = "Prints JSON.")
  boolean json;

  StatusCommand(PrintStream out) {
    super(out, TIMEOUT_SECONDS);
  }

  @Override
  int run(Operator operator) throws IOException {
    Health health = Health.of(operator.config().topology(), operator.survey(timeout()));
    if (json) {
      out.print(StatusText.json(health));
    } else {
      StatusText.lines(health).forEach(out::println);
    }
    return health.ready() ? 0 : 1;
  }
}
