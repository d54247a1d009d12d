package dev.twinlane.cli;

import dev.twinlane.desk.ControlRoutes;
import dev.twinlane.desk.client.ApiClients;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The actions on a site's workers, or on one. */
final class EmitterCommands {
  private static final String TARGET = "A site (north, south) or one worker (north.worker1).";

  private EmitterCommands() {}

  @Command(
      name = "handover",
      description = "Moves all emitters off a site or worker, and waits until they have moved.")
  static final class Handover extends DeskAction {
    @Parameters(paramLabel = "TARGET", description = TARGET)
    String target = "";

    @Option(names = "--undo", description = "Lets the emitters move home again.")
    boolean undo;

    Handover(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(
          api,
          "/api/handover",
          new ControlRoutes.Handover(target, undo, List.of(), timeoutSeconds));
    }
  }

  @Command(
      name = "snapshot",
      description = "Has every strategy on a site or worker start a snapshot.")
  static final class Snapshot extends DeskAction {
    @Parameters(paramLabel = "TARGET", description = TARGET)
    String target = "";

    Snapshot(PrintStream out) {
      super(out, 10);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(api, "/api/snapshot", new ControlRoutes.Snapshot(target, timeoutSeconds));
    }
  }
}
