package dev.twinlane.fakes;

import dev.twinlane.io.About;
import dev.twinlane.io.Background;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import dev.twinlane.io.JobPool;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.io.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One endpoint from a start of its process to the next stop: its environment and event loop. */
final class Life implements Environment, Network {
  private static final long MAX_SPIN_STEP_NS = 200 * World.MICROSECOND_NS;

  private final World world;
  private final FakeEndpoint<?> endpoint;
  private final FakeNode node;
  private final RandomGenerator random;
  private final Map<String, Listener> listeners = new HashMap<>();
  private final List<FakeLink> links = new ArrayList<>();
  private final List<FakeBackground> backgrounds = new ArrayList<>();
  private final ArrayDeque<Job> finished = new ArrayDeque<>();
  private final ArrayDeque<Runnable> arrivals = new ArrayDeque<>();
  private final Runnable wakeUp = this::wakeUp;
  private final FakeNode.Code round = this::round;
  private @Nullable FakeJobPool pool;
  private boolean alive = true;
  private boolean poked;
  private long deadlineNs = Long.MAX_VALUE;
  private long wakeAtNs = Long.MAX_VALUE;
  private long busyUntilNs;
  private long spinStepNs;

  Life(World world, FakeEndpoint<?> endpoint) {
    this.world = world;
    this.endpoint = endpoint;
    node = endpoint.node();
    random = new SplittableRandom(world.random().nextLong());
  }

  @Override
  public long nowNs() {
    return node.clock().nowNs();
  }

  @Override
  public long wallClockNs() {
    return node.wallClockMs() * World.MILLISECOND_NS + world.nowNs() % World.MILLISECOND_NS;
  }

  @Override
  public ByteStream openStream(ByteStream.Target target, ByteStream.Handler handler) {
    return FakeStreams.open(this, target, handler);
  }

  @Override
  public Datagrams openDatagrams(
      Datagrams.Place at, String networkInterface, Datagrams.Handler handler) {
    return world.datagrams().open(this, at, handler);
  }

  @Override
  public Network network() {
    return this;
  }

  @Override
  public Disk disk() {
    return endpoint.disk();
  }

  @Override
  public Disk archive() {
    return endpoint.archive();
  }

  @Override
  public Disk scratch() {
    return endpoint.scratch();
  }

  @Override
  public String machine() {
    return node.machine();
  }

  @Override
  public Background background(String name) {
    return start(new FakeBackground(world, this, true));
  }

  @Override
  public Background computingBackground(String name) {
    return start(new FakeBackground(world, this, false));
  }

  private Background start(FakeBackground background) {
    backgrounds.add(background);
    return background;
  }

  @Override
  public Runnable waker() {
    return this::poke;
  }

  @Override
  public JobPool jobPool() {
    if (pool == null) {
      pool = new FakeJobPool(world, this);
    }
    return pool;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void note(String message) {
    if (alive) {
      node.tell(name(), false, message);
    }
  }

  @Override
  public void alarm(About about, String message) {
    if (alive) {
      node.tell(name(), true, message);
    }
  }

  @Override
  public void listen(String service, Predicate<String> allowed, LinkHandler handler) {
    if (listeners.put(service, new Listener(allowed, handler)) != null) {
      throw new IllegalStateException(name() + " already listens for " + service);
    }
  }

  @Override
  public Link connect(String target, String service, LinkHandler handler) {
    FakeLink link = attach(target, service, handler);
    world.network().dial(link);
    return link;
  }

  /** Returns the accepting end of a new link, or null if the caller is not admitted. */
  @Nullable FakeLink accept(String from, String service) {
    Listener listener = listeners.get(service);
    return listener != null && listener.allowed.test(Names.nodeOf(from))
        ? attach(from, service, listener.handler)
        : null;
  }

  String name() {
    return endpoint.name();
  }

  FakeNode node() {
    return node;
  }

  List<FakeLink> links() {
    return links;
  }

  boolean alive() {
    return alive;
  }

  boolean running() {
    return alive && !node.paused();
  }

  /** Hands a datagram to the agent in its next round. */
  void deliver(Runnable arrival) {
    arrivals.add(arrival);
    poke();
  }

  void finish(Job job) {
    finished.add(job);
    poke();
  }

  /** Has the agent polled soon. */
  void poke() {
    poked = true;
    wakeAt(world.nowNs());
  }

  /** Looks for events at the given true time. The agent is polled only if it has cause. */
  void wakeAt(long trueNs) {
    long atNs = Math.max(trueNs, Math.max(busyUntilNs, world.nowNs()));
    if (atNs < wakeAtNs) {
      wakeAtNs = atNs;
      world.after(atNs - world.nowNs(), wakeUp);
    }
  }

  void resume() {
    flush();
    wakeAt(world.nowNs());
    backgrounds.forEach(FakeBackground::advance);
    if (pool != null) {
      pool.recruit(JobPool.Priority.HIGH);
    }
  }

  void end(boolean silently) {
    alive = false;
    links.forEach(link -> link.die(silently));
  }

  private FakeLink attach(String other, String service, LinkHandler handler) {
    FakeLink link = new FakeLink(world, this, new Observer.Route(name(), other, service), handler);
    links.add(link);
    return link;
  }

  private void wakeUp() {
    if (world.nowNs() == wakeAtNs) {
      if (running()) {
        node.execute(round);
      }
      wakeAtNs = Long.MAX_VALUE;
      if (running()) {
        wakeAt(nextEventNs());
      }
    }
  }

  private long nextEventNs() {
    long nextNs = Long.MAX_VALUE;
    if (poked) {
      nextNs = world.nowNs();
    } else if (deadlineNs != Long.MAX_VALUE) {
      nextNs = node.clock().trueTimeOf(deadlineNs);
    }
    for (int i = links.size() - 1; i >= 0; i--) {
      if (links.get(i).closed()) {
        links.remove(i);
      } else {
        nextNs = Math.min(nextNs, links.get(i).nextEventNs());
      }
    }
    return nextNs;
  }

  private void round() {
    boolean due = poked || nowNs() >= deadlineNs;
    poked = false;
    int count = links.size();
    int first = count == 0 ? 0 : world.random().nextInt(count);
    for (int i = 0; i < count; i++) {
      due |= links.get((first + i) % count).deliver();
    }
    while (running() && !arrivals.isEmpty()) {
      arrivals.remove().run();
    }
    while (running() && !finished.isEmpty()) {
      finished.remove().done();
    }
    if (!running()) {
      poked = true;
    } else if (due) {
      poll();
    }
  }

  private void poll() {
    long nowNs = nowNs();
    deadlineNs = endpoint.agent().poll(nowNs);
    // An agent that keeps asking for more takes longer steps, so that waiting on it is cheap.
    spinStepNs = deadlineNs > nowNs ? 0 : Math.min(MAX_SPIN_STEP_NS, spinStepNs + 500);
    busyUntilNs = world.nowNs() + World.MICROSECOND_NS + spinStepNs + endpoint.roundGapNs();
    if (alive) {
      world.observer().onRound(endpoint);
    }
    flush();
  }

  private void flush() {
    for (int i = 0; i < links.size(); i++) {
      links.get(i).flush();
    }
  }

  private record Listener(Predicate<String> allowed, LinkHandler handler) {}
}
