package dev.twinlane.cli;

import dev.twinlane.desk.ReleaseRoutes;
import dev.twinlane.desk.client.ApiClients;
import java.io.IOException;
import java.io.PrintStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands of an upgrade of the runtime. */
final class ReleaseCommands {
  private static final int TIMEOUT_SECONDS = 10;

  private ReleaseCommands() {}

  @Command(name = "releases", description = "Lists each node's release, and the cluster's version.")
  static final class Show extends DeskCommand {
    Show(PrintStream out) {
      super(out, 2 * TIMEOUT_SECONDS);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return show(api, "/api/releases");
    }
  }

  @Command(
      name = "finalize",
      description =
          "Ends an upgrade: raises the cluster's version, after which no node can go back.")
  static final class Finalize extends DeskAction {
    @Option(names = "--without-silent", description = "Goes ahead though some nodes do not answer.")
    boolean withoutSilent;

    Finalize(PrintStream out) {
      super(out, TIMEOUT_SECONDS);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(api, "/api/finalize", new ReleaseRoutes.Finalizing(withoutSilent, timeoutSeconds));
    }
  }
}
