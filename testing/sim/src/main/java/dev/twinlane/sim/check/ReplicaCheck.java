package dev.twinlane.sim.check;

import static dev.twinlane.sim.Events.violation;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.sim.Events;
import dev.twinlane.sim.Juggler;
import dev.twinlane.sim.Strategies;
import dev.twinlane.state.Lines;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.collections.Hashing;

/**
 * Replicas agree at every checkpoint. It can plant a write in one replica's last word, which no
 * strategy uses: the word then marks every copy of the spoiled state, snapshots included.
 */
public final class ReplicaCheck {
  static final String NO_MEMORY = "the machine has no memory left";

  /** A greater change of a count is that to another replica, or damage. */
  private static final long MOST_RELEASED = 100;

  private static final long[] ENTRY_NS = {100, 100, 2_000, 20_000, 60_000};

  private final World world;
  private final Events events;
  private final OrderCheck orders;
  private final LogFacts facts;
  private final DamageCheck damages = new DamageCheck();
  private final Map<List<Long>, Long> hashes = new HashMap<>();
  private final Map<List<Object>, Long> furthest = new HashMap<>();

  /** By replica, the marks that were planted in it. Its own disk may bring any of them back. */
  private final Set<List<Object>> marks = new HashSet<>();

  private final Map<Copy, Seen> lastSeen = new HashMap<>();

  /** By strategy and mark, the checkpoint by which a change had dropped the marked word. */
  private final Map<List<Long>, Long> healedAt = new HashMap<>();

  private final Set<Copy> spoiled = new LinkedHashSet<>();
  private final Map<Integer, Long> contradictedAt = new HashMap<>();
  private final List<Plant> plants = new ArrayList<>();
  private final Map<List<Object>, Long> slowings = new HashMap<>();

  private final Map<Site, Boolean> starved = new HashMap<>();

  private final Map<Copy, Replica> running = new HashMap<>();

  /** The workers' lanes in which the next callback finds the heap full. */
  private final Set<String> heapsToFill = new HashSet<>();

  private long upgradeNs;

  ReplicaCheck(World world, Events events, OrderCheck orders, LogFacts facts) {
    this.world = world;
    this.facts = facts;
    facts.whenMoved(this::onMoved);
    this.events = events;
    this.orders = orders;
  }

  /** Spoils a replica at its next checkpoint; {@code cured} runs once it is right again. */
  public void plant(String endpoint, int strategy, Runnable cured) {
    plants.add(new Plant(endpoint, strategy, false, cured));
  }

  /** Likewise for a juggler, and in a way that changes its orders and that no checksum sees. */
  public void mislead(String endpoint, int strategy, Runnable cured) {
    Plant plant = new Plant(endpoint, strategy, true, cured);
    // An earlier change could drop the marked word and keep the harm.
    plant.earliest = facts.position(Names.laneOf(endpoint));
    plants.add(plant);
  }

  /** Returns the last checkpoint at which a sound replica was contradicted by a report, or 0. */
  public long contradictedAt(int strategy) {
    return contradictedAt.getOrDefault(strategy, 0L);
  }

  /** Makes each of a replica's entries take so long. Zero restores its speed. */
  public void slow(Site site, int strategy, long entryNs) {
    slowings.compute(List.of(site, strategy), (key, former) -> entryNs == 0 ? null : entryNs);
  }

  /** Makes each juggler's {@code onUpgrade} take so long. */
  public void slowUpgrades(long durationNs) {
    upgradeNs = durationNs;
  }

  /** Has a site's workers lack the memory to load or change a replica, or have it again. */
  public void starve(Site site, boolean starving) {
    starved.put(site, starving);
  }

  /** Has the heap run out in a worker's lane, when a juggler has next decided on an order. */
  public boolean fillHeap(String endpoint) {
    return heapsToFill.add(endpoint);
  }

  /**
   * Damages words that a replica uses, behind its back: its books, its outbox and its strategy's
   * state. Returns false if it is not running.
   */
  public boolean damage(String endpoint, int strategy, RandomGenerator random) {
    Replica replica = running(endpoint, strategy).orElse(null);
    if (replica == null || replica.isFilling()) {
      return false;
    }
    Lines lines;
    try {
      lines = replica.memory().retain();
    } catch (IllegalStateException freed) {
      return false;
    }
    int oneIn = 1 << random.nextInt(8);
    for (long at = 0; at < replica.bytes(); at += Long.BYTES) {
      if (lines.get(at) != 0 && random.nextInt(oneIn) == 0) {
        long bits = random.nextBoolean() ? 3L << random.nextInt(Long.SIZE) : random.nextLong();
        lines.put(at, lines.get(at) ^ bits);
      }
    }
    lines.release();
    damages.planted(new Copy(endpoint, strategy), replica.memory());
    return true;
  }

  /** Returns the replica that was last at a checkpoint there. It may have been freed since. */
  public Optional<Replica> running(String endpoint, int strategy) {
    return Optional.ofNullable(running.get(new Copy(endpoint, strategy)));
  }

  /** Returns a replica that is still spoiled, or empty. */
  public String diverged() {
    return Stream.concat(
            plants.stream().map(plant -> plant.endpoint),
            spoiled.stream().filter(this::hosted).map(Copy::toString))
        .map(replica -> "P4: " + replica + " was never rebuilt")
        .findFirst()
        .orElse("");
  }

  public WorkerHooks hooks(String endpoint) {
    Site site = Names.siteOf(endpoint).orElseThrow();
    return new WorkerHooks() {
      private final Map<Integer, Long> spared = new HashMap<>();

      /** A tick that is held back costs nothing until it is delivered. */
      private long costlyEntries(Replica replica, int entries) {
        long now = replica.ration().heldTicks() - replica.ration().releasedTicks();
        long before = Objects.requireNonNullElse(spared.put(replica.strategy(), now), now);
        return Math.max(0, entries - Math.max(now - before, -MOST_RELEASED));
      }

      @Override
      public void warm(Deployment deployment, Artifacts artifacts) {}

      @Override
      public Function<String, Strategy> load(byte[] jar) {
        return className -> {
          if (starved.getOrDefault(site, false)) {
            events.count("no memory for a replica", 1);
            throw new OutOfMemoryError(NO_MEMORY);
          }
          return withHeap(Strategies.create(className), endpoint);
        };
      }

      @Override
      public void requireHeapBelow(int percent, boolean retried) {}

      @Override
      public long cpuNs() {
        return 0;
      }

      @Override
      public long replayNs(Replica replica, int entries, long measuredNs) {
        damages.look(endpoint, replica);
        // Costs differ by replica and drift, so that turns are batched, cut and handed over.
        long mix =
            Hashing.hash(replica.position() >> 10) + 7L * replica.strategy() + site.ordinal();
        long usualNs = ENTRY_NS[Math.floorMod(mix, ENTRY_NS.length)];
        long tookNs =
            costlyEntries(replica, entries)
                * slowings.getOrDefault(List.of(site, replica.strategy()), usualNs);
        world.spend(tookNs);
        return tookNs;
      }

      @Override
      public void onCheckpoint(Replica replica) {
        compare(endpoint, replica);
      }

      @Override
      public void onIntent(Replica replica, Order order) {
        if (damages.look(endpoint, replica)) {
          return; // Should this intent leave all the same, the check of what is sent finds it.
        } else if (strays(replica, order)) {
          orders.strayed(order);
          return;
        }
        orders.saved(endpoint, order);
        facts.limits().saved(order, replica.timeNs());
        facts.changes().saved(endpoint, order);
        facts.reductions.saved(endpoint, order);
      }

      @Override
      public void onOutcome(Replica replica, Order order, Report.Type outcome) {
        if (!damages.look(endpoint, replica) && !strays(replica, order)) {
          orders.concluded(endpoint, order, outcome);
        }
      }
    };
  }

  private Strategy withHeap(Strategy code, String endpoint) {
    return code instanceof Juggler juggler
        ? juggler
            .afterEachSignal(facts.signals()::onHeard)
            .inEachUpgrade(
                () -> {
                  events.count("slow upgrade", Long.signum(upgradeNs));
                  world.spend(upgradeNs);
                })
            .afterEachOrder(
                () -> {
                  if (heapsToFill.remove(endpoint)) {
                    events.count("heap ran out in a callback");
                    damages.heapRanOut(endpoint);
                    throw new OutOfMemoryError("Java heap space");
                  }
                })
        : code;
  }

  /** Returns whether an intent is one of those that a misled replica made after the write. */
  private boolean strays(Replica replica, Order order) {
    return orders.followsMisleading(order) && replica.memory().getLong(lastWord(replica)) != 0;
  }

  public void compareHash(String endpoint, int strategy, long position, long hash) {
    Long other = hashes.putIfAbsent(List.of((long) strategy, position), hash);
    if (other != null && other != hash) {
      throw violation("P4:", endpoint, "has another hash for strategy", strategy, "at", position);
    }
    events.count("hashes compared", other == null ? 0 : 1);
  }

  private static long lastWord(Replica replica) {
    return Ledger.tailOffset(replica.deployment()) - Long.BYTES;
  }

  private void compare(String endpoint, Replica replica) {
    running.put(new Copy(endpoint, replica.strategy()), replica);
    long position = replica.position();
    int strategy = replica.strategy();
    boolean planted = replica.fault().endsWith(Juggler.BUG_MESSAGE);
    events.count("checkpoint of a faulted replica", planted ? 1 : 0);
    facts.changes().reached(endpoint, replica);
    String problem =
        (orders.isMisled(strategy) ? "" : replica.contradiction())
            + (planted ? "" : replica.fault());
    if (!problem.isEmpty()) {
      throw violation(endpoint, "strategy", strategy, "gave up:", problem);
    }
    Plant plant =
        plants.stream()
            .filter(p -> p.endpoint.equals(endpoint) && p.strategy == strategy)
            .filter(p -> p.position != 0 || position >= p.earliest)
            .findAny()
            .orElse(null);
    Memory memory = replica.memory();
    long lastWord = lastWord(replica);
    boolean hasSpareWord = !replica.deployment().retired();
    List<Object> who = List.of(endpoint, strategy);
    boolean isNew = position > furthest.getOrDefault(who, 0L);
    furthest.merge(who, position, Math::max);
    if (plant != null && plant.position == 0) {
      marks.add(List.of(who, position));
      plant.position = position;
      if (hasSpareWord) {
        memory.putLong(lastWord, position);
      }
      if (plant.misleads) {
        orders.mislead(strategy, position);
        facts.manual().excuse(strategy);
        long dice = lastWord + Long.BYTES - (replica.deployment().stateBytes() & -Long.BYTES);
        memory.putLong(dice, ~memory.getLong(dice));
      }
      events.log(endpoint, "replica spoiled", "strategy", strategy, "at", position);
    }
    long mark = hasSpareWord ? memory.getLong(lastWord) : 0;
    if (damages.look(endpoint, replica)) {
      return;
    }
    Copy name = new Copy(endpoint, strategy);
    damages.sound(name, memory);
    noteHealing(name, new Seen(position, replica.deployment(), mark));
    if (mark != 0) {
      spoiled.add(name);
      events.count("spoiled snapshot came back", plant == null ? 1 : 0);
      boolean heals = position < healedAt.getOrDefault(List.of((long) strategy, mark), 0L);
      if (!marks.contains(List.of(who, mark)) && !heals) {
        throw violation("P4:", endpoint, "has taken up spoiled state of strategy", strategy);
      }
      return;
    }
    spoiled.remove(name);
    if (!replica.contradiction().isEmpty()) {
      contradictedAt.merge(strategy, position, Math::max);
    }
    compareHash(endpoint, strategy, position, replica.hash());
    if (plant != null && plant.position != 0 && isNew) {
      events.log(endpoint, "spoiled replica cured", "strategy", strategy, "at", position);
      plants.remove(plant);
      plant.cured.run();
    }
  }

  /**
   * State that went on to heal by itself is trusted, since whoever replays from it heals at the
   * same place. From there on the mark is a breach again.
   */
  private void noteHealing(Copy copy, Seen now) {
    Seen last = lastSeen.put(copy, now);
    if (last != null
        && last.mark != 0
        && now.mark == 0
        && now.position > last.position
        && !now.deployment.isSameAs(last.deployment)) {
      healedAt.merge(List.of((long) copy.strategy(), last.mark), now.position, Math::min);
    }
  }

  private boolean hosted(Copy copy) {
    return facts.host(copy.strategy()) == Names.workerOf(Names.nodeOf(copy.endpoint()));
  }

  /** A spoiled replica that the strategy leaves behind needs no cure. */
  private void onMoved(int strategy) {
    List<Plant> left = plants.stream().filter(plant -> plant.strategy == strategy).toList();
    plants.removeAll(left);
    left.forEach(plant -> plant.cured.run());
  }

  private record Seen(long position, Deployment deployment, long mark) {}

  private static final class Plant {
    final String endpoint;
    final int strategy;
    final boolean misleads;
    final Runnable cured;
    long earliest;
    long position;

    Plant(String endpoint, int strategy, boolean misleads, Runnable cured) {
      this.misleads = misleads;
      this.endpoint = endpoint;
      this.strategy = strategy;
      this.cured = cured;
    }
  }
}
