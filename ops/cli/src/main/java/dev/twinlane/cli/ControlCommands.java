package dev.twinlane.cli;

import dev.twinlane.desk.ControlRoutes;
import dev.twinlane.desk.RepairRoutes;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.io.Site;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The operator's commands that take one request each. */
final class ControlCommands {
  private static final int TIMEOUT_SECONDS = 10;

  private ControlCommands() {}

  @Command(
      name = "rebuild",
      description = "Suspends a strategy until both replicas are rebuilt from the log and agree.")
  static final class Rebuild extends DeskAction {
    @Parameters(paramLabel = "STRATEGY", description = "The strategy's name.")
    String name = "";

    Rebuild(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(api, "/api/rebuild", new RepairRoutes.Rebuild(name, timeoutSeconds));
    }
  }

  @Command(
      name = "adopt",
      description =
          "Halts a strategy whose replicas keep differing, and has both go on from one site's state.")
  static final class Adopt extends DeskAction {
    @Parameters(index = "0", paramLabel = "STRATEGY", description = "The strategy's name.")
    String name = "";

    @Parameters(
        index = "1",
        paramLabel = "SITE",
        description = "Whose replica to keep: north or south.")
    Site site = Site.NORTH;

    Adopt(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(api, "/api/adopt", new RepairRoutes.Adopt(name, site.label(), timeoutSeconds));
    }
  }

  @Command(
      name = "vouch",
      description = {
        "Tells a recovering log node or the witness that its disk is current.",
        "Vouching for a restored or replaced disk can lose saved intents."
      })
  static final class Vouch extends DeskAction {
    @Parameters(paramLabel = "NODE", description = "north.log, south.log or witness.")
    String node = "";

    @Option(
        names = "--moved",
        description =
            "The disk has moved to another machine, and the old one is emptied, rebooted or gone for good.")
    boolean moved;

    Vouch(PrintStream out) {
      super(out, TIMEOUT_SECONDS);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(api, "/api/vouch", new RepairRoutes.Vouch(node, moved, timeoutSeconds));
    }
  }

  @Command(
      name = "site-gone",
      description = "Declares a site gone, so that no log is kept for it until it returns.")
  static final class SiteGone extends DeskAction {
    @Parameters(paramLabel = "SITE", description = "north or south.")
    Site site = Site.NORTH;

    SiteGone(PrintStream out) {
      super(out, TIMEOUT_SECONDS);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(
          api,
          "/api/site-gone",
          new ControlRoutes.SiteGone(site.label(), List.of(), timeoutSeconds));
    }
  }
}
