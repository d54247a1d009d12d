package dev.twinlane.cli.fleet;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.cli.ActionCommand;
import java.io.IOException;
import java.io.PrintStream;
import picocli.CommandLine.Parameters;

/** A command about one deployed strategy. */
public abstract class NamedStrategyCommand extends ActionCommand {
  @Parameters(index = "0", paramLabel = "STRATEGY", description = "The strategy's name.")
  public String name = "";

  public NamedStrategyCommand(PrintStream out) {
    super(out, 30);
  }

  protected abstract int run(Operator operator, StrategyClient client) throws IOException;

  @Override
  protected final int run(Operator operator) throws IOException {
    return run(operator, StrategyClient.named(operator, survey(operator), name, timeout()));
  }
}
