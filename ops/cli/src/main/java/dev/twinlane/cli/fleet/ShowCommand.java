package dev.twinlane.cli.fleet;

import dev.twinlane.cli.DeskCommand;
import dev.twinlane.desk.client.ApiClients;
import java.io.IOException;
import java.io.PrintStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Shows one strategy. */
@Command(
    name = "show",
    description = "Shows a strategy's code, settings, last change, positions and profit.")
public final class ShowCommand extends DeskCommand {
  @Mixin Selection selection = new Selection();

  public ShowCommand(PrintStream out) {
    super(out, 30);
  }

  @Override
  protected int run(ApiClients desks) throws IOException {
    return show(desks, "/api/show", "strategy", selection.text());
  }
}
