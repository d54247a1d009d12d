package dev.twinlane.cli.fleet;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.placement.Layout;
import dev.twinlane.admin.placement.Planner;
import dev.twinlane.cli.ActionCommand;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A command that moves strategies between workers. */
abstract class MovingCommand extends ActionCommand {
  private static final int TIMEOUT_SECONDS = 600;
  private static final long CHECK_NS = 250_000_000L;

  MovingCommand(PrintStream out) {
    super(out, TIMEOUT_SECONDS);
  }

  void print(List<Planner.Move> moves) {
    for (Planner.Move move : moves) {
      Layout.Tenant tenant = move.tenant();
      out.println(
          move.to() == tenant.worker()
              ? tenant.name() + ": stays on worker " + move.to()
              : "%s: worker %d -> %d (%s, %d%% of a core)"
                  .formatted(
                      tenant.name(),
                      tenant.worker(),
                      move.to(),
                      Planner.size(tenant.bytes()),
                      Math.round(100 * tenant.load())));
    }
  }

  void order(Operator operator, List<Planner.Move> moves) throws IOException {
    Map<Integer, List<Entry>> byLane =
        moves.stream()
            .collect(
                Collectors.groupingBy(
                    move -> move.tenant().lane(),
                    TreeMap::new,
                    Collectors.mapping(
                        move -> new Entry.Move(move.tenant().number(), move.to()),
                        Collectors.<Entry>toList())));
    for (Map.Entry<Integer, List<Entry>> lane : byLane.entrySet()) {
      operator.command(lane.getKey(), lane.getValue(), timeout());
    }
  }

  /** Waits until no strategy is {@code unfinished}. A lane may change leaders meanwhile. */
  void await(Operator operator, Predicate<Health.StrategyHealth> unfinished) throws IOException {
    long startNs = System.nanoTime();
    while (true) {
      String obstacle;
      try {
        List<Health.StrategyHealth> left =
            strategies(operator).stream().filter(unfinished).toList();
        if (left.isEmpty()) {
          return;
        }
        obstacle =
            left.get(0).name()
                + (left.size() > 1 ? " and " + (left.size() - 1) + " more" : "")
                + " did not arrive in time; twinlane status says why";
      } catch (IOException noLeader) {
        obstacle = String.valueOf(noLeader.getMessage());
      }
      if (System.nanoTime() - startNs > timeout().toNanos()) {
        throw new IOException("the order stands, but " + obstacle);
      }
      LockSupport.parkNanos(CHECK_NS);
    }
  }
}
