package dev.twinlane.sim.check;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.Observer;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.sim.Cluster;
import dev.twinlane.sim.Events;
import dev.twinlane.sim.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;

/** Shows the world's events to the safety checks, and digests them to prove an exact replay. */
public final class Checks implements Observer {
  private static final String DISK_LOW = "its data disk has only";

  /** Events that show only in what a node tells the operator, by the words that it uses. */
  private static final Map<String, String> TALLIED =
      Map.ofEntries(
          Map.entry("the disk is current", "log restarted by its sync counter"),
          Map.entry("the disk is old", "log found its disk old"),
          Map.entry("from the other site's summary", "log restarted from a summary"),
          Map.entry("is a runaway", "runaway latched off"),
          Map.entry("denied so far", "denial reported"),
          Map.entry("repaired", "log repaired"),
          Map.entry("is chosen to lead", "tie-break"),
          Map.entry("handing over", "lane handed over"),
          Map.entry(DISK_LOW, "log's disk low"),
          Map.entry("waits for room", "log's write found no room"),
          Map.entry("at its quota", "witness at its quota"),
          Map.entry("replicas differed", "divergence detected"),
          Map.entry("is not used", "damaged snapshot passed over"),
          Map.entry("stopped echoing", "exchange stopped echoing"),
          Map.entry("which nothing kept needs", "jar or data set deleted"),
          Map.entry("its quotes are pulled", "late strategy's quotes pulled"),
          Map.entry("its ticks are rationed", "late strategy's ticks rationed"),
          Map.entry("reads the log apart", "replica fell behind alone"),
          Map.entry("shares the stream again", "replica caught up alone"));

  private final World world;
  private final Events events;
  private final Map<String, LogCheck> lanesByEndpoint = new HashMap<>();
  private final List<LogCheck> lanes = new ArrayList<>();

  /** For each restarted member, how many more frames pass before the moment of its probe. */
  private final Map<String, Integer> unprobed = new HashMap<>();

  private final LogFacts facts;
  private final OrderCheck orders;
  private final ReplicaCheck replicas;
  private final EmitterCheck emitters;
  private final FixCheck fix;
  private final CRC32C frames = new CRC32C();
  private Consumer<FakeNode> stopped = node -> {};
  private long digest;

  /** What the exchange has said in its present life, and what it had said when it last served. */
  private boolean saysOneCopy;

  private boolean servedWithOneCopy;

  public Checks(World world, Plan plan, Events events) {
    this.world = world;
    this.events = events;
    facts = new LogFacts(plan, events);
    orders = new OrderCheck(events, facts);
    replicas = new ReplicaCheck(world, events, orders, facts);
    emitters = new EmitterCheck(world, plan, events, facts, orders);
    fix = new FixCheck(world, plan.fix(), events, facts, orders);
    for (int lane = 0; lane < plan.topology().lanes(); lane++) {
      lanes.add(new LogCheck(lane, events, facts));
      for (Site site : Site.values()) {
        lanesByEndpoint.put(plan.topology().logNodes().endpoint(site, lane), lanes.get(lane));
      }
    }
  }

  public LogCheck lane(int lane) {
    return lanes.get(lane);
  }

  public LogFacts facts() {
    return facts;
  }

  public OrderCheck orders() {
    return orders;
  }

  public ReplicaCheck replicas() {
    return replicas;
  }

  public EmitterCheck emitters() {
    return emitters;
  }

  public FixCheck fix() {
    return fix;
  }

  /** Returns a digest of every frame sent and its time. */
  public long digest() {
    return digest;
  }

  /** Returns whether the exchange has last said that its archive lacks some of its journal. */
  public boolean journalHasOneCopy() {
    return saysOneCopy || servedWithOneCopy;
  }

  public void whenStopped(Consumer<FakeNode> action) {
    stopped = action;
  }

  @Override
  public void onSend(Route route, DirectBuffer buffer, int offset, int length) {
    digest = (digest * 31 + world.nowNs()) * 31 + length;
    fix.onSend(route, buffer, offset, length);
    emitters.onSend(route, buffer, offset, length);
    if (route.from().equals(Names.EXCHANGE)) {
      servedWithOneCopy = saysOneCopy;
    }
    if (length > Disk.BLOCK_BYTES && route.service().startsWith("snapshots")) {
      events.log(route.from(), "snapshot piece sent to the twin");
    }
  }

  @Override
  public void onReceive(Route route, DirectBuffer buffer, int offset, int length) {
    emitters.onReceive(route, buffer, offset, length);
    frames.update(buffer.byteArray(), offset, length);
    digest += frames.getValue();
    if (!unprobed.isEmpty() && isMember(route.from()) && isMember(route.to())) {
      // The first frames between a restarted member and the others are its probe and the answers.
      for (String end : List.of(route.from(), route.to())) {
        String node = Names.nodeOf(end);
        if (unprobed.containsKey(node) && unprobed.merge(node, -1, Integer::sum) == 0) {
          unprobed.remove(node);
          events.reach(Events.Moment.PROBE, route.from(), route.to());
        }
      }
    }
  }

  @Override
  public void onRound(FakeEndpoint<?> endpoint) {
    LogCheck lane = lanesByEndpoint.get(endpoint.name());
    if (lane != null) {
      lane.inspect(endpoint.name());
    }
  }

  @Override
  public void onSync(FakeNode node) {
    events.reach(Events.Moment.SYNC, node.name());
  }

  @Override
  public void onMessage(String endpoint, boolean alarm, String message) {
    events.trace(endpoint, alarm ? "ALARM:" : "note:", message);
    TALLIED.forEach((words, event) -> events.count(event, message.contains(words) ? 1 : 0));
    if (message.startsWith("malformed frame")) {
      throw Events.violation(endpoint, "got a", message);
    } else if (message.endsWith("is not its strategy's newest ID")) {
      throw Events.violation("P2: a repeat got past the epochs, and", endpoint, message);
    }
    saysOneCopy |= message.contains("the journal has one copy");
    saysOneCopy &= !message.contains("keeps up with the journal again");
    if (message.startsWith(DISK_LOW)) {
      emitters.onDiskLow(Names.nodeOf(endpoint));
    } else if (alarm && message.contains(ReplicaCheck.NO_MEMORY)) {
      // A planted lack of memory strikes only when a replica is next loaded.
      emitters.onShortage(Names.nodeOf(endpoint));
    }
    // A site that has won but committed nothing yet is where Raft's subtle cases begin.
    boolean won = message.contains(": leading term");
    events.reach(won ? Events.Moment.ELECTION : Events.Moment.NOTE, endpoint);
  }

  @Override
  public void onStop(FakeNode node) {
    node.failure().ifPresent(e -> onFailure(node.name(), e));
    if (Cluster.isLogMember(node.name())) {
      unprobed.put(node.name(), world.random().nextInt(1, 20));
    }
    if (node.name().equals(Names.EXCHANGE)) {
      servedWithOneCopy |= saysOneCopy;
      saysOneCopy = false;
    }
    emitters.onStop(node);
    fix.onStop(node.name());
    stopped.accept(node);
  }

  private void onFailure(String node, Exception failure) {
    if (Cluster.isLogMember(node) && failure.toString().contains("No space left")) {
      throw new AssertionError(node + " was stopped by a full disk", failure);
    }
    events.log(node, "stopped by its disk", failure);
  }

  private boolean isMember(String endpoint) {
    return endpoint.equals(Names.WITNESS) || lanesByEndpoint.containsKey(endpoint);
  }
}
