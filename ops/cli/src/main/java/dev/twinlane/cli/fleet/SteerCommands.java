package dev.twinlane.cli.fleet;

import dev.twinlane.cli.DeskAction;
import dev.twinlane.desk.FleetRoutes;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.client.ApiClients;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that stop a strategy and start it again. */
public final class SteerCommands {
  private SteerCommands() {}

  @Command(
      name = "pause",
      sortOptions = false,
      description =
          "Denies a strategy's new orders and replaces. It still gets events, and can cancel.")
  public static final class Pause extends DeskAction {
    @Mixin Selection selection = new Selection();

    @Option(
        names = "--cancel-orders",
        description = "Cancels its open orders too, even if it is faulted, and waits for that.")
    boolean cancelOrders;

    public Pause(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients desks) throws IOException {
      return act(
          desks,
          "/api/pause",
          new FleetRoutes.Steer(selection.text(), cancelOrders, false, timeoutSeconds));
    }
  }

  @Command(
      name = "resume",
      sortOptions = false,
      description =
          "Lets a paused, runaway or faulted strategy trade again, with the code that it has.")
  public static final class Resume extends DeskAction {
    /** An answer that takes longer may tell of what came after the command. */
    private static final Duration LOOK = Duration.ofSeconds(5);

    @Mixin Selection selection = new Selection();

    public Resume(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients desks) throws IOException {
      ApiClient desk = desks.best();
      String question = extend("/api/restraints?", "strategy", selection.text());
      List<String> shown =
          desk.read(desk.ask(question, null, LOOK), FleetRoutes.Restraints.class).restraints();
      return act(
          desk,
          "/api/resume",
          new FleetRoutes.Steer(selection.text(), false, false, timeoutSeconds, List.of(), shown),
          patience().plusSeconds(timeoutSeconds));
    }
  }

  @Command(
      name = "retire",
      sortOptions = false,
      description =
          "Ends a strategy for good: cancels its orders and frees its state. It must hold no position.")
  public static final class Retire extends DeskAction {
    @Mixin Selection selection = new Selection();

    @Option(
        names = "--keep-positions",
        description = "Retires it even if it holds shares, which no strategy can close afterwards.")
    boolean keepPositions;

    public Retire(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients desks) throws IOException {
      return act(
          desks,
          "/api/retire",
          new FleetRoutes.Steer(selection.text(), false, keepPositions, timeoutSeconds));
    }
  }
}
