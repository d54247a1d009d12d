package dev.twinlane.fakes;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Names;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Nodes, a network and time, on one thread. The same seed and script give the same run.
 *
 * <pre>{@code
 * World world = new World(7);
 * FakeEndpoint<Witness> witness = world.start("witness", env -> new Witness(env, config));
 * world.runUntil(() -> witness.agent().status().get(0).term() > 0, 5 * World.SECOND_NS);
 * world.node("witness").powerLoss();
 * world.node("witness").restart();
 * }</pre>
 *
 * <p>An exception from an agent or job stops its node. Unless an injected disk fault caused it, it
 * also ends the run with an {@link AssertionError}; see {@link #tolerateFailures}.
 */
public final class World {
  public static final long MICROSECOND_NS = 1_000L;
  public static final long MILLISECOND_NS = 1_000_000L;
  public static final long SECOND_NS = 1_000_000_000L;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, FakeNode> nodes = new LinkedHashMap<>();
  private final SplittableRandom random;
  private final FakeNetwork network;
  private final FakeDatagrams datagrams = new FakeDatagrams(this);
  private Observer observer = new Observer() {};
  private boolean tolerant;
  private long spentNs;
  private long nowNs;
  private long scheduled;

  public World(long seed) {
    random = new SplittableRandom(seed);
    network = new FakeNetwork(this);
  }

  /** Returns true time since the world began, which no agent sees. */
  public long nowNs() {
    return nowNs;
  }

  public RandomGenerator random() {
    return random;
  }

  public FakeDatagrams datagrams() {
    return datagrams;
  }

  public FakeNetwork network() {
    return network;
  }

  /** Returns a node, creating it if need be. */
  public FakeNode node(String name) {
    return nodes.computeIfAbsent(name, unused -> new FakeNode(this, name));
  }

  public List<FakeNode> nodes() {
    return List.copyOf(nodes.values());
  }

  /** Adds an endpoint to the node that it names. The factory runs now and at every restart. */
  public <A extends Agent> FakeEndpoint<A> start(String endpoint, FakeEndpoint.Factory<A> factory) {
    return node(Names.nodeOf(endpoint)).add(endpoint, factory);
  }

  public void observe(Observer observer) {
    this.observer = observer;
  }

  /** Lets the run go on when a node fails. Read the cause from {@link FakeNode#failure}. */
  public void tolerateFailures() {
    tolerant = true;
  }

  /** Runs an action between two steps, once the delay has passed. */
  public void after(long delayNs, Runnable action) {
    events.add(new Event(nowNs + Math.max(0, delayNs), scheduled++, action));
  }

  public void runFor(long durationNs) {
    tryRunUntil(() -> false, durationNs);
  }

  /** Runs until the condition holds, and throws {@link AssertionError} if the limit comes first. */
  public void runUntil(BooleanSupplier condition, long limitNs) {
    if (!tryRunUntil(condition, limitNs)) {
      throw new AssertionError("the condition still fails after " + limitNs / 1e9 + " s");
    }
  }

  /** Tests the condition after every step, and returns whether it came to hold within the limit. */
  public boolean tryRunUntil(BooleanSupplier condition, long limitNs) {
    long endNs = nowNs + limitNs;
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.atNs > endNs) {
        nowNs = endNs;
        return false;
      }
      events.remove();
      nowNs = next.atNs;
      next.action.run();
    }
    return true;
  }

  Observer observer() {
    return observer;
  }

  boolean tolerant() {
    return tolerant;
  }

  /** Returns between half of {@code typicalNs} and one and a half times it, and at least 1. */
  long vary(long typicalNs) {
    return 1 + typicalNs / 2 + random.nextLong(typicalNs + 1);
  }

  private record Event(long atNs, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return atNs != other.atNs ? Long.compare(atNs, other.atNs) : Long.compare(order, other.order);
    }
  }

  /** Returns what a wall clock shows that has never jumped. */
  public long trueTimeNs() {
    return FakeNode.EPOCH_MS * MILLISECOND_NS + nowNs();
  }

  /** Says that the code now running would take so long. A job on another thread then does. */
  public void spend(long durationNs) {
    spentNs += durationNs;
  }

  /** Returns all that has been spent. */
  long spentNs() {
    return spentNs;
  }
}
