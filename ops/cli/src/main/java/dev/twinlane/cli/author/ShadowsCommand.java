package dev.twinlane.cli.author;

import dev.twinlane.cli.DeskCommand;
import dev.twinlane.desk.ShadowRoutes;
import dev.twinlane.desk.client.ApiClients;
import java.io.IOException;
import java.io.PrintStream;
import picocli.CommandLine.Command;

/** Lists the shadows that have reported to a desk. */
@Command(name = "shadows", description = "Lists the shadows, and how their orders compare.")
public final class ShadowsCommand extends DeskCommand {
  private static final int TIMEOUT_SECONDS = 10;

  public ShadowsCommand(PrintStream out) {
    super(out, TIMEOUT_SECONDS);
  }

  @Override
  protected int run(ApiClients api) throws IOException {
    return print(api.bestDesk().ask(target(ShadowRoutes.LIST), null, patience()));
  }
}
