package dev.twinlane.lab.faults;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.evidence.Fault;
import dev.twinlane.io.Names;
import dev.twinlane.lab.rig.Directories;
import dev.twinlane.lab.rig.Machine;
import dev.twinlane.lab.rig.Rig;
import dev.twinlane.lab.scenario.Action;
import dev.twinlane.lab.scenario.PlannedFault;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.server.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** Plays a scenario's faults, each on a thread of its own so that none can make another late. */
public final class Injector implements AutoCloseable {
  /** Who hears of the faults. */
  public interface Listener {
    void say(String line);

    /** The lab itself failed to carry out a fault. */
    void fail(String reason);
  }

  private static final long STOP_TIMEOUT_S = 30;

  private final Scenario scenario;
  private final Rig rig;
  private final Timeline timeline;
  private final Listener listener;
  private final ActiveFaults active;
  private final OperatorActions operator;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicInteger playing = new AtomicInteger();
  private final Map<Object, Fault> happened = new ConcurrentHashMap<>();
  private final Map<String, Object> diskLocks = new ConcurrentHashMap<>();
  private final Sightings sightings = new Sightings();

  public Injector(
      Scenario scenario, Rig rig, Operator operator, Timeline timeline, Listener listener) {
    this.scenario = scenario;
    this.rig = rig;
    this.timeline = timeline;
    this.listener = listener;
    this.active = new ActiveFaults(rig);
    this.operator = new OperatorActions(operator, active::isDrained, listener::say);
  }

  public void start() {
    for (int i = 0; i < scenario.faults().size(); i++) {
      int number = i;
      PlannedFault fault = scenario.faults().get(i);
      if (fault.action() != Action.PAUSE_AT_SEND) {
        spawn(fault, playing, () -> play(fault, number));
      } else {
        workers(fault)
            .forEach(w -> spawn(fault, playing, () -> pauseAtSend(fault.aimedAt(w.name()), w)));
      }
    }
  }

  /** Hears which nodes have answered a look that is now in the evidence. */
  public void onLook(long askedNs, Set<String> answering) {
    if (!isDone()) {
      sightings.add(askedNs, answering);
    }
  }

  /** Returns whether every fault has begun, and has ended if it ever will. */
  public boolean isDone() {
    return playing.get() == 0;
  }

  /** Returns the faults so far, in order of time. */
  public List<Fault> happened() {
    return happened.values().stream().sorted(Comparator.comparingLong(Fault::startNs)).toList();
  }

  /** Stops playing, and leaves in force what is in force. */
  @Override
  public void close() {
    threads.shutdownNow();
    try {
      threads.awaitTermination(STOP_TIMEOUT_S, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void play(PlannedFault fault, int number) throws IOException, InterruptedException {
    Path copies = rig.space().copies().resolve(Integer.toString(number));
    if (fault.action() == Action.ROLLBACK) {
      timeline.sleepUntil(fault.amountNs());
      copyDisks(fault, copies);
    }
    timeline.sleepUntil(fault.atNs());
    if (fault.looks() > 0) {
      loseLastOrders(fault);
    }
    boolean kills = fault.effect().kills();
    if (kills) {
      hit(fault).forEach(Machine::measure);
    }
    active.add(fault);
    Fault begun = begin(fault);
    if (kills) {
      rig.withDesks().stream()
          .filter(m -> fault.effect().hits(m.name()))
          .forEach(Machine::awaitGone);
    }
    RandomGenerator random = new SplittableRandom(scenario.seed() + 31L * number);
    for (Machine machine : kills ? hit(fault) : List.<Machine>of()) {
      harmDisk(fault, machine.name(), copies, random);
    }
    command(fault, true);
    if (fault.action() == Action.STUTTER) {
      AtomicInteger running = fault.isUndone() ? playing : new AtomicInteger();
      spawn(fault, running, () -> stutter(fault, begun.startNs(), random));
    }
    if (fault.isUndone()) {
      end(fault, begun);
      active.remove(fault);
      command(fault, false);
    }
  }

  /** Waits until the target has been seen to send orders that never arrive, or until the close. */
  private void loseLastOrders(PlannedFault fault) throws InterruptedException {
    for (Machine worker : workers(fault)) {
      worker.loseOrders(scenario.durationNs() - timeline.nowNs());
    }
    List<String> nodes = hit(fault).stream().map(Machine::name).toList();
    sightings.await(fault.looks(), nodes, timeline.nowNs(), scenario.durationNs());
  }

  private void stutter(PlannedFault fault, long startNs, RandomGenerator random)
      throws InterruptedException {
    long endNs = fault.isUndone() ? startNs + fault.forNs() : Fault.NEVER;
    PlannedFault pause = fault.as(Action.PAUSE);
    while (timeline.nowNs() < endNs) {
      active.add(pause);
      timeline.sleepUntil(Math.min(endNs, timeline.nowNs() + fault.amountNs()));
      active.remove(pause);
      long runsNs = (long) ((fault.everyNs() - fault.amountNs()) * random.nextDouble(0.5, 1.5));
      timeline.sleepUntil(Math.min(endNs, timeline.nowNs() + runsNs));
    }
  }

  private void pauseAtSend(PlannedFault fault, Machine worker) throws InterruptedException {
    timeline.sleepUntil(fault.atNs());
    active.add(fault);
    if (!worker.awaitHeldAtSend(scenario.durationNs() - timeline.nowNs())) {
      listener.say(worker.name() + " sent no order before the close, so it was not paused");
      active.remove(fault);
      return;
    }
    PlannedFault pause = fault.as(Action.PAUSE);
    active.add(pause);
    Fault begun = begin(fault);
    if (fault.isUndone()) {
      end(fault, begun);
      active.remove(fault, pause);
    }
  }

  /** Records a fault once it is in force. */
  private Fault begin(PlannedFault fault) {
    Fault begun = fault.during(timeline.nowNs(), Fault.NEVER);
    happened.put(begun, begun);
    listener.say(Narration.begun(fault));
    return begun;
  }

  /** Waits for a fault's end and records it, while it is still in force. */
  private void end(PlannedFault fault, Fault begun) throws InterruptedException {
    timeline.sleepUntil(begun.startNs() + fault.forNs());
    happened.put(begun, fault.during(begun.startNs(), timeline.nowNs()));
    listener.say(Narration.undone(fault));
  }

  /** A command that finds no majority must hold up neither its fault's end nor the run's. */
  private void command(PlannedFault fault, boolean begins) {
    spawn(fault, new AtomicInteger(), () -> operator.carryOut(fault, begins));
  }

  /** Copies while the nodes run, then freezes them just long enough to copy what has changed. */
  private void copyDisks(PlannedFault fault, Path copies) throws IOException, InterruptedException {
    FileTime started = DiskHarm.now();
    mirror(fault, copies, FileTime.fromMillis(0));
    PlannedFault pause = fault.as(Action.PAUSE);
    active.add(pause);
    mirror(fault, copies, started);
    active.remove(pause);
  }

  private void mirror(PlannedFault fault, Path copies, FileTime since) throws IOException {
    for (Machine machine : hit(fault)) {
      String node = machine.name();
      synchronized (diskLock(node)) {
        DiskHarm.mirror(rig.config().node(node).data(), copies.resolve(node), since);
      }
    }
  }

  private void harmDisk(PlannedFault fault, String name, Path copies, RandomGenerator random)
      throws IOException {
    ClusterConfig.Node node = rig.directoriesOf(name);
    synchronized (diskLock(name)) {
      switch (fault.action()) {
        case REBOOT -> Directories.delete(node.scratch());
        case WIPE -> Directories.delete(node.data());
        case ROLLBACK -> {
          Directories.delete(node.data());
          Files.move(Files.createDirectories(copies.resolve(name)), node.data());
        }
        case CORRUPT -> {
          int flips = 0;
          for (String endpoint : ClusterConfig.endpointsOf(rig.config().topology(), name)) {
            flips += DiskHarm.corrupt(rig.config().dataDirectory(endpoint), random);
          }
          listener.say(flips + " bits flipped on " + name);
        }
        default -> {}
      }
    }
  }

  private Object diskLock(String node) {
    return diskLocks.computeIfAbsent(node, key -> new Object());
  }

  private List<Machine> hit(PlannedFault fault) {
    return rig.machines().stream().filter(machine -> fault.effect().hits(machine.name())).toList();
  }

  private List<Machine> workers(PlannedFault fault) {
    return hit(fault).stream().filter(machine -> Names.workerOf(machine.name()) > 0).toList();
  }

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private void spawn(PlannedFault fault, AtomicInteger running, Step step) {
    running.incrementAndGet();
    threads.execute(
        () -> {
          try {
            step.run();
          } catch (IOException | InterruptedException | RuntimeException e) {
            if (!threads.isShutdown()) {
              listener.fail(
                  "the lab could not " + fault.action().label() + " " + fault.target() + ": " + e);
            }
          } finally {
            running.decrementAndGet();
          }
        });
  }
}
