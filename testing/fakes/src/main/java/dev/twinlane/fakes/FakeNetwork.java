package dev.twinlane.fakes;

import dev.twinlane.io.Link;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The paths between nodes. Every name that its methods take is a node's. */
public final class FakeNetwork {
  private static final long SYN_RETRY_NS = 40 * World.MILLISECOND_NS;

  private final World world;
  private final Map<String, FakeEndpoint<?>> endpoints = new LinkedHashMap<>();
  private final Map<List<String>, Path> paths = new LinkedHashMap<>();
  private int socketBytes = 256 << 10;

  FakeNetwork(World world) {
    this.world = world;
  }

  /** Holds all traffic between two nodes, silently, until healed. */
  public void cut(String a, String b) {
    cutOneWay(a, b);
    cutOneWay(b, a);
  }

  public void cutOneWay(String from, String to) {
    path(from, to).cut = true;
    review();
  }

  /** Cuts a node off from every other that exists. */
  public void isolate(String node) {
    world.nodes().stream().filter(n -> !n.name().equals(node)).forEach(n -> cut(node, n.name()));
  }

  public void heal(String a, String b) {
    healOneWay(a, b);
    healOneWay(b, a);
  }

  public void healOneWay(String from, String to) {
    path(from, to).cut = false;
    review();
  }

  public void healAll() {
    paths.values().forEach(path -> path.cut = false);
    review();
  }

  public boolean isCut(String from, String to) {
    return path(from, to).cut;
  }

  /** Sets the time that a frame takes each way, and its random extra. Both start at 50 us. */
  public void delay(String a, String b, long oneWayNs, long jitterNs) {
    for (Path path : List.of(path(a, b), path(b, a))) {
      path.delayNs = oneWayNs;
      path.jitterNs = jitterNs;
    }
  }

  /** Makes one direction slower than its {@link #delay} by so much. Zero restores it. */
  public void slowOneWay(String from, String to, long extraNs) {
    path(from, to).extraNs = extraNs;
  }

  /** Holds what is sent in one direction for a time, as TCP does after a lost packet. */
  public void hiccup(String from, String to, long durationNs) {
    Path path = path(from, to);
    path.heldUntilNs = Math.max(path.heldUntilNs, world.nowNs() + durationNs);
  }

  /** Holds what one service's present links bring to a node, while its other links go on. */
  public void stall(String node, String service, long durationNs) {
    forEachLink(
        link -> {
          if (link.life().node().name().equals(node) && link.route().service().equals(service)) {
            link.stall(durationNs);
          }
        });
  }

  /** Limits the rate each way, shared by all links between two nodes. Zero means no limit. */
  public void throttle(String a, String b, long bytesPerSecond) {
    path(a, b).bytesPerSecond = bytesPerSecond;
    path(b, a).bytesPerSecond = bytesPerSecond;
  }

  /** Lets a throttled way save up its rate for so long, and spend that at once. It starts full. */
  public void allowBursts(String from, String to, long savedNs) {
    path(from, to).savedNs = savedNs;
    path(from, to).freeAtNs = world.nowNs() - savedNs;
  }

  /** Breaks the links between two nodes. Each end gets some of what was under way, then onClose. */
  public void reset(String a, String b) {
    forEachLink(
        link -> {
          if (link.life().node().name().equals(a) && link.peer().equals(b)) {
            link.reset();
          }
        });
  }

  /** Sets how much a link may have under way before the rest counts as its backlog. */
  public void setSocketBytes(int bytes) {
    socketBytes = bytes;
  }

  int socketBytes() {
    return socketBytes;
  }

  void register(FakeEndpoint<?> endpoint) {
    if (endpoints.put(endpoint.name(), endpoint) != null) {
      throw new IllegalArgumentException("two endpoints are named " + endpoint.name());
    }
  }

  Path path(String from, String to) {
    return paths.computeIfAbsent(List.of(from, to), unused -> new Path());
  }

  /** Tells every link that a path or a peer may have changed. */
  void review() {
    forEachLink(FakeLink::review);
  }

  /** A machine that is back answers the links of its earlier lives with a reset, in time. */
  void resetOrphans(FakeNode node) {
    forEachLink(
        link -> {
          if (link.peer().equals(node.name()) && link.orphaned()) {
            link.hangUp(world.random().nextLong(World.SECOND_NS));
          }
        });
  }

  void dial(FakeLink caller) {
    long giveUpNs = world.nowNs() + Link.SILENCE_LIMIT_NS;
    world.after(caller.roundTripNs(), () -> handshake(caller, giveUpNs));
  }

  private void handshake(FakeLink caller, long giveUpNs) {
    if (caller.closed() || !caller.life().alive()) {
      return;
    }
    Observer.Route route = caller.route();
    FakeEndpoint<?> target = endpoints.get(route.to());
    boolean unanswered =
        caller.cutEitherWay()
            || !caller.life().running()
            || (target != null && target.node().unresponsive());
    if (unanswered && world.nowNs() < giveUpNs) {
      world.after(world.vary(SYN_RETRY_NS), () -> handshake(caller, giveUpNs));
      return;
    }
    Life life = unanswered || target == null ? null : target.life();
    FakeLink accepted = life == null ? null : life.accept(route.from(), route.service());
    if (accepted == null) {
      caller.refuse();
    } else {
      accepted.join(caller);
      caller.join(accepted);
    }
  }

  private void forEachLink(Consumer<FakeLink> action) {
    for (FakeEndpoint<?> endpoint : endpoints.values()) {
      Life life = endpoint.life();
      if (life != null) {
        life.links().forEach(action);
      }
    }
  }

  /** The conditions from one node to another. */
  final class Path {
    private boolean cut;
    private long delayNs = 50 * World.MICROSECOND_NS;
    private long jitterNs = 50 * World.MICROSECOND_NS;
    private long bytesPerSecond;
    private long savedNs;
    private long freeAtNs;
    private long extraNs;
    private long heldUntilNs;

    boolean cut() {
      return cut;
    }

    long delayNs() {
      return delayNs + extraNs;
    }

    /** Sends so many bytes now, and returns when they arrive. */
    long transmit(int bytes) {
      long sentNs = Math.max(world.nowNs(), heldUntilNs);
      if (bytesPerSecond > 0) {
        freeAtNs = Math.max(freeAtNs, sentNs - savedNs) + bytes * World.SECOND_NS / bytesPerSecond;
        sentNs = Math.max(sentNs, freeAtNs);
      }
      return sentNs + delayNs() + world.random().nextLong(jitterNs + 1);
    }
  }
}
