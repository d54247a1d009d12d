package dev.twinlane.cli;

import dev.twinlane.server.Operator;
import dev.twinlane.server.StrategyClient;
import java.io.IOException;
import java.io.PrintStream;
import picocli.CommandLine.Parameters;

/** A command about one deployed strategy. */
abstract class NamedStrategyCommand extends ActionCommand {
  @Parameters(index = "0", paramLabel = "STRATEGY", description = "The strategy's name.")
  String name = "";

  NamedStrategyCommand(PrintStream out) {
    super(out, 30);
  }

  abstract int run(Operator operator, StrategyClient client) throws IOException;

  @Override
  final int run(Operator operator) throws IOException {
    return run(operator, StrategyClient.named(operator, survey(operator), name, timeout()));
  }
}
