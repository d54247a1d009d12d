package dev.twinlane.cli.fleet;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.placement.Layout;
import dev.twinlane.admin.placement.Planner;
import dev.twinlane.cli.OperatorCommand;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that show and change which workers host which strategies. */
public final class PlacementCommands {
  private static final String WORKER = "A worker's number, which names it at both sites.";

  private PlacementCommands() {}

  /** A move needs both new workers, but neither of the old ones. */
  private static void requireRunning(Layout layout, int worker) throws IOException {
    String silent = layout.pair(worker).silent();
    if (!silent.isEmpty()) {
      throw new IOException(
          silent
              + " does not answer; a strategy can move only to a worker that runs at both sites");
    }
  }

  @Command(name = "placement", description = "Shows each worker's strategies, memory and load.")
  public static final class Show extends OperatorCommand {
    public Show(PrintStream out) {
      super(out, SURVEY_SECONDS);
    }

    @Override
    protected int run(Operator operator) throws IOException {
      Layout layout = layout(operator);
      printWorker("worker", "strategies", "state", "room", "load of each lane", "");
      for (Layout.Pair pair : layout.pairs()) {
        List<Layout.Tenant> tenants = layout.on(pair.number());
        printWorker(
            pair.number(),
            tenants.size(),
            Planner.size(tenants.stream().mapToLong(Layout.Tenant::bytes).sum()),
            pair.roomBytes() == Long.MAX_VALUE ? "unknown" : Planner.size(pair.roomBytes()),
            IntStream.range(0, layout.lanes())
                .mapToObj(
                    lane ->
                        percent(
                            tenants.stream()
                                .filter(t -> t.lane() == lane)
                                .mapToDouble(Layout.Tenant::load)
                                .sum()))
                .collect(Collectors.joining(" ")),
            remark(pair));
      }
      out.println();
      printStrategy("strategy", "worker", "lane", "state", "load", "");
      for (Layout.Tenant t : layout.tenants()) {
        String remark = t.movingTo() != 0 ? "moving to " + t.movingTo() : t.slow() ? "slow" : "";
        printStrategy(
            t.name(), t.worker(), t.lane(), Planner.size(t.bytes()), percent(t.load()), remark);
      }
      return 0;
    }

    private static String remark(Layout.Pair pair) {
      if (pair.retired()) {
        return "retired";
      }
      return pair.silent().isEmpty() ? "" : pair.silent() + " does not answer";
    }

    private static String percent(double load) {
      return Math.round(1000 * load) / 10.0 + "%";
    }

    private void printWorker(Object... cells) {
      out.println("%-6s %10s %10s %10s  %-18s %s".formatted(cells).stripTrailing());
    }

    private void printStrategy(Object... cells) {
      out.println("%-24s %6s %4s %10s %7s  %s".formatted(cells).stripTrailing());
    }
  }

  @Command(
      name = "move",
      description = {
        "Moves a strategy to another worker while it trades, and waits until it is there.",
        "Naming its present worker calls off a move."
      })
  public static final class Move extends MovingCommand {
    @Parameters(index = "0", paramLabel = "STRATEGY", description = "The strategy's name.")
    String name = "";

    @Parameters(index = "1", paramLabel = "WORKER", description = WORKER)
    int worker;

    public Move(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(Operator operator) throws IOException {
      Layout layout = layout(operator);
      Layout.Tenant tenant = layout.tenant(name);
      if (worker != tenant.worker() && worker != tenant.destination()) {
        new Planner(layout).checkRoom(worker, name, tenant.bytes());

        requireRunning(layout, worker);
      }
      order(operator, List.of(new Planner.Move(tenant, worker)));
      await(
          operator,
          s -> s.number() == tenant.number() && (s.worker() != worker || s.movingTo() != 0));
      out.println(name + " is on worker " + worker + ".");
      return 0;
    }
  }

  @Command(
      name = "drain",
      description =
          "Retires a worker at both sites: moves its strategies away, and gives it no more.")
  public static final class Drain extends MovingCommand {
    @Parameters(paramLabel = "WORKER", description = WORKER)
    int worker;

    @Option(names = "--undo", description = "Opens the worker to strategies again.")
    boolean undo;

    public Drain(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(Operator operator) throws IOException {
      plan(layout(operator)); // a drain that cannot be done changes nothing
      operator.commandAllLanes(new Entry.DrainWorker(worker, !undo), timeout());
      if (undo) {
        out.println(
            "Worker " + worker + " may take strategies again; twinlane rebalance gives it some.");
        return 0;
      }
      // Only now is it certain that no other strategy comes.
      List<Planner.Move> moves = plan(layout(operator));
      print(moves);
      order(operator, moves);
      await(operator, s -> s.worker() == worker || s.movingTo() == worker);
      out.println("Worker " + worker + " is empty at both sites, and may be stopped.");
      return 0;
    }

    private List<Planner.Move> plan(Layout layout) {
      int number = layout.pair(worker).number();
      return undo ? List.of() : new Planner(layout).drain(number);
    }
  }

  @Command(
      name = "rebalance",
      description = "Moves strategies so that the workers' memory and measured load are even.")
  public static final class Rebalance extends MovingCommand {
    @Option(names = "--dry-run", description = "Shows the moves, and makes none.")
    boolean dryRun;

    public Rebalance(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(Operator operator) throws IOException {
      List<Planner.Move> moves = new Planner(layout(operator)).rebalance();
      print(moves);
      if (!dryRun) {
        order(operator, moves);
        await(operator, s -> s.movingTo() != 0);
      }
      out.println(
          moves.isEmpty()
              ? "No move would make the workers much more even."
              : (dryRun ? "Moves planned, and not made: " : "Moves made: ") + moves.size() + ".");
      return 0;
    }
  }
}
