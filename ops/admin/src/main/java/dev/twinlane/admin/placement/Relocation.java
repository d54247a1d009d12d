package dev.twinlane.admin.placement;

import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.Parallel;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.client.Turn;
import dev.twinlane.admin.health.Alert;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Moves strategies between workers, and waits until they have arrived. It is safe to repeat. */
public record Relocation(Operator operator, Supplier<Survey> surveys, Duration timeout) {
  private static final long CHECK_NS = 250_000_000L;

  public Layout layout() throws IOException {
    return Layout.of(operator.config(), surveys.get());
  }

  /** Naming the strategy's present worker calls off a move. */
  public void move(String name, int worker, LogSeen seen) throws IOException {
    Layout.Tenant tenant = layout().tenant(name);
    List<Planner.Move> move = List.of(new Planner.Move(tenant, worker));
    if (worker == tenant.worker() || worker == tenant.destination()) {
      order(move, seen);
    } else {
      inTurn(
          () -> {
            Layout layout = layout();
            new Planner(layout).checkRoom(worker, name, layout.tenant(name).bytes());
            requireRunning(layout, worker);
            checkHeaps(move);
            order(move, seen);
            return move;
          });
    }
    await(t -> t.number() == tenant.number() && (t.worker() != worker || t.movingTo() != 0));
  }

  /** Closes a worker to further strategies, and moves its own away. */
  public List<Planner.Move> drain(int worker) throws IOException {
    List<Planner.Move> moves = inTurn(() -> orderDrain(worker));
    await(t -> t.worker() == worker || t.movingTo() == worker);
    return moves;
  }

  private List<Planner.Move> orderDrain(int worker) throws IOException {
    checkHeaps(planDrain(worker)); // a drain that cannot be done changes nothing
    operator.commandAllLanes(new Entry.DrainWorker(worker, true), timeout);
    // Only now is it certain that no other strategy comes.
    LogSeen seen = LogSeen.now(operator);
    List<Planner.Move> moves = planDrain(worker);
    try {
      order(moves, seen);
    } catch (BadInputException refused) {
      throw new IOException(
          "worker " + worker + " is closed, but " + refused.getMessage(), refused);
    }
    return moves;
  }

  public void undoDrain(int worker, LogSeen seen) throws IOException {
    operator.commandAllLanes(
        new Entry.DrainWorker(layout().pair(worker).number(), false), seen, timeout);
  }

  public List<Planner.Move> rebalance(boolean dryRun, LogSeen seen) throws IOException {
    if (dryRun) {
      return planRebalance();
    }
    List<Planner.Move> moves =
        inTurn(
            () -> {
              List<Planner.Move> planned = planRebalance();
              order(planned, seen);
              return planned;
            });
    await(t -> t.movingTo() != 0);
    return moves;
  }

  private interface Ordering {
    List<Planner.Move> order() throws IOException;
  }

  /** No other command takes the room that it finds, until its moves are logged. */
  private List<Planner.Move> inTurn(Ordering ordering) throws IOException {
    Turn turn = Turn.take(operator, timeout);
    try (turn) {
      return ordering.order();
    }
  }

  private List<Planner.Move> planRebalance() throws IOException {
    List<Planner.Move> moves = new Planner(layout()).rebalance();
    checkHeaps(moves);
    return moves;
  }

  private List<Planner.Move> planDrain(int worker) throws IOException {
    Layout layout = layout();
    return new Planner(layout).drain(layout.pair(worker).number());
  }

  /** The planner counts state, and not what strategies hold in their fields. */
  private void checkHeaps(List<Planner.Move> moves) throws IOException {
    Survey survey = surveys.get();
    for (List<Planner.Move> arriving :
        moves.stream().collect(Collectors.groupingBy(Planner.Move::to)).values()) {
      List<Long> weights =
          Parallel.map(
              arriving,
              move ->
                  client(survey, move.tenant(), move.tenant().worker())
                      .heaps()
                      .weigh(move.tenant().number()));
      client(survey, arriving.get(0).tenant(), arriving.get(0).to())
          .heaps()
          .requireRoom(
              weights.stream().mapToLong(Long::longValue).sum(),
              Alert.some(arriving.stream().map(move -> move.tenant().name()).toList(), ", "));
    }
  }

  private StrategyClient client(Survey survey, Layout.Tenant tenant, int worker) {
    return new StrategyClient(operator, survey, tenant.number(), tenant.lane(), worker, timeout);
  }

  /** A move needs both new workers, but neither of the old ones. */
  private static void requireRunning(Layout layout, int worker) throws IOException {
    String silent = layout.pair(worker).silent();
    if (!silent.isEmpty()) {
      throw new IOException(
          silent
              + " does not answer; a strategy can move only to a worker that runs at both sites");
    }
  }

  private void order(List<Planner.Move> moves, LogSeen seen) throws IOException {
    Map<Integer, List<Entry>> byLane = new TreeMap<>();
    for (Planner.Move move : moves) {
      byLane
          .computeIfAbsent(move.tenant().lane(), lane -> new ArrayList<>())
          .add(new Entry.Move(move.tenant().number(), move.to()));
    }
    operator.command(byLane, seen, timeout);
  }

  /** Waits until no strategy is {@code unfinished}. A lane may change leaders meanwhile. */
  private void await(Predicate<Layout.Tenant> unfinished) throws IOException {
    long startNs = System.nanoTime();
    while (true) {
      String obstacle;
      try {
        List<String> left =
            layout().tenants().stream().filter(unfinished).map(Layout.Tenant::name).toList();
        if (left.isEmpty()) {
          return;
        }
        obstacle = Alert.some(left, ", ") + " did not arrive in time; twinlane status says why";
      } catch (IOException noLeader) {
        obstacle = String.valueOf(noLeader.getMessage());
      }
      if (System.nanoTime() - startNs > timeout.toNanos()
          || Thread.currentThread().isInterrupted()) {
        throw new IOException("the order stands, but " + obstacle);
      }
      LockSupport.parkNanos(CHECK_NS);
    }
  }
}
