package dev.twinlane.cli.fleet;

import dev.twinlane.cli.DeskAction;
import dev.twinlane.cli.DeskCommand;
import dev.twinlane.desk.PlacementRoutes;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that show and change which workers host which strategies. */
public final class PlacementCommands {
  private static final String WORKER = "A worker's number, which names it at both sites.";

  private PlacementCommands() {}

  @Command(name = "placement", description = "Shows each worker's strategies, memory and load.")
  public static final class Show extends DeskCommand {
    public Show(PrintStream out) {
      super(out, 3);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return show(api, "/api/placement");
    }
  }

  @Command(
      name = "move",
      description = {
        "Moves a strategy to another worker while it trades, and waits until it is there.",
        "With --lane, moves it to another lane while the market is closed.",
        "Naming its present worker or lane calls off a move."
      })
  public static final class Move extends DeskAction {
    @Parameters(index = "0", paramLabel = "STRATEGY", description = "The strategy's name.")
    String name = "";

    @Parameters(index = "1", arity = "0..1", paramLabel = "WORKER", description = WORKER)
    @Nullable Integer worker;

    @Option(names = "--lane", paramLabel = "LANE", description = "A lane, in place of a worker.")
    @Nullable Integer lane;

    public Move(PrintStream out) {
      super(out, PlacementRoutes.TIMEOUT_SECONDS);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      if (lane != null && worker == null) {
        return act(
            api, "/api/change-lane", new PlacementRoutes.ChangeLane(name, lane, timeoutSeconds));
      } else if (lane != null || worker == null) {
        throw new BadInputException("give either a WORKER or --lane");
      }
      return act(
          api, "/api/move", new PlacementRoutes.Move(name, worker, List.of(), timeoutSeconds));
    }
  }

  @Command(
      name = "drain",
      description = "Moves all strategies off a worker, at both sites, and gives it no more.")
  public static final class Drain extends DeskAction {
    @Parameters(paramLabel = "WORKER", description = WORKER)
    int worker;

    @Option(names = "--undo", description = "Opens the worker to strategies again.")
    boolean undo;

    public Drain(PrintStream out) {
      super(out, PlacementRoutes.TIMEOUT_SECONDS);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(
          api, "/api/drain", new PlacementRoutes.Drain(worker, undo, List.of(), timeoutSeconds));
    }
  }

  @Command(
      name = "rebalance",
      description = "Moves strategies so that the workers' memory and measured load are even.")
  public static final class Rebalance extends DeskAction {
    @Option(names = "--dry-run", description = "Shows the moves, and makes none.")
    boolean dryRun;

    public Rebalance(PrintStream out) {
      super(out, PlacementRoutes.TIMEOUT_SECONDS);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(
          api, "/api/rebalance", new PlacementRoutes.Rebalance(dryRun, List.of(), timeoutSeconds));
    }
  }
}
