package dev.twinlane.sim;

import static dev.twinlane.sim.Events.violation;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.Replica;
import dev.twinlane.io.Names;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Replicas agree at every checkpoint. It can plant a write in one replica's last word, which no
 * strategy uses: the word then marks every copy of the spoiled state, snapshots included.
 */
final class ReplicaCheck {
  private final Events events;
  private final OrderCheck orders;
  private final Map<List<Long>, Long> hashes = new HashMap<>();
  private final Map<List<Object>, Long> furthest = new HashMap<>();
  private final Map<Integer, Long> newest = new HashMap<>();
  private final List<Plant> plants = new ArrayList<>();

  ReplicaCheck(Events events, OrderCheck orders) {
    this.events = events;
    this.orders = orders;
  }

  /** Spoils a replica at its next live checkpoint; {@code cured} runs once it is right again. */
  void plant(String endpoint, int strategy, Runnable cured) {
    plants.add(new Plant(endpoint, strategy, cured));
  }

  boolean spoils(String node) {
    return plants.stream().anyMatch(plant -> Names.nodeOf(plant.endpoint).equals(node));
  }

  /** Returns a replica that is still spoiled, or empty. */
  String diverged() {
    return plants.isEmpty() ? "" : "P4: " + plants.get(0).endpoint + " was never rebuilt";
  }

  WorkerHooks hooks(String endpoint) {
    return new WorkerHooks() {
      @Override
      public Function<String, Strategy> load(byte[] jar) {
        return Strategies::create;
      }

      @Override
      public void onCheckpoint(Replica replica) {
        compare(endpoint, replica);
      }

      @Override
      public void onIntent(Replica replica, Order order) {
        orders.saved(endpoint, order);
      }

      @Override
      public void onOutcome(Replica replica, Order order, Report.Type outcome) {
        orders.concluded(endpoint, order, outcome);
      }
    };
  }

  private void compare(String endpoint, Replica replica) {
    long position = replica.position();
    int strategy = replica.strategy();
    String problem = replica.contradiction() + replica.fault();
    if (!problem.isEmpty()) {
      throw violation(endpoint, "strategy", strategy, "gave up:", problem);
    }
    Plant plant =
        plants.stream()
            .filter(p -> p.endpoint.equals(endpoint) && p.strategy == strategy)
            .findAny()
            .orElse(null);
    Memory memory = replica.memory();
    long lastWord = memory.bytes() - Long.BYTES;
    List<Object> who = List.of(endpoint, strategy);
    boolean isNew = position > furthest.getOrDefault(who, 0L);
    furthest.merge(who, position, Math::max);
    boolean isLive = position == newest.merge(strategy, position, Math::max);
    if (plant != null && plant.position == 0 && isNew && isLive) {
      plant.position = position;
      memory.putLong(lastWord, position);
      events.log(endpoint, "replica spoiled", "strategy", strategy, "at", position);
    }
    if (memory.getLong(lastWord) != 0) {
      if (plant == null) {
        throw violation("P4:", endpoint, "has taken up spoiled state of strategy", strategy);
      }
      return;
    }
    Long other = hashes.putIfAbsent(List.of((long) strategy, position), replica.hash());
    if (other != null && other != replica.hash()) {
      throw violation("P4:", endpoint, "has another hash for strategy", strategy, "at", position);
    }
    events.count("hashes compared", other == null ? 0 : 1);
    if (plant != null && plant.position != 0 && isNew) {
      events.log(endpoint, "spoiled replica cured", "strategy", strategy, "at", position);
      plants.remove(plant);
      plant.cured.run();
    }
  }

  private static final class Plant {
    final String endpoint;
    final int strategy;
    final Runnable cured;
    long position;

    Plant(String endpoint, int strategy, Runnable cured) {
      this.endpoint = endpoint;
      this.strategy = strategy;
      this.cured = cured;
    }
  }
}
