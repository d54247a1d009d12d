package dev.twinlane.cli;

import dev.twinlane.desk.RepairRoutes;
import dev.twinlane.desk.client.ApiClients;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The two commands around a planned stop. */
@Command(
    name = "maintenance",
    description = "Lets one node be restarted or replaced with no order cancelled.")
final class MaintenanceCommands {
  private static final String NODE = "A log node, a worker or the witness.";

  private MaintenanceCommands() {}

  static CommandLine create(PrintStream out) {
    return new CommandLine(new MaintenanceCommands())
        .addSubcommand(new Begin(out))
        .addSubcommand(new End(out));
  }

  @Command(
      name = "begin",
      description = {
        "Moves a node's emitters and lanes to the other site, and waits until it is safe to stop.",
        "It moves nothing, and exits with 1, if the cluster could not do without the node now."
      })
  private static final class Begin extends DeskAction {
    @Parameters(paramLabel = "NODE", description = NODE)
    String node = "";

    Begin(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(api, "/api/maintenance/begin", new RepairRoutes.OfNode(node, timeoutSeconds));
    }
  }

  @Command(
      name = "end",
      description = "Gives a node its work back, and waits until the next one could be stopped.")
  static final class End extends DeskAction {
    @Parameters(paramLabel = "NODE", description = NODE)
    String node = "";

    End(PrintStream out) {
      super(out, 600);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(
          api, "/api/maintenance/end", new RepairRoutes.End(node, List.of(), timeoutSeconds));
    }
  }
}
