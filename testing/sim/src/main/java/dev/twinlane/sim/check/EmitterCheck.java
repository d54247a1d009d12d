package dev.twinlane.sim.check;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.sim.Events.violation;

import dev.twinlane.fakes.FakeNetwork;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.Observer;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.store.DiskReserve;
import dev.twinlane.node.link.Confirmation;
import dev.twinlane.node.link.Control;
import dev.twinlane.node.link.Renewal;
import dev.twinlane.sim.Events;
import dev.twinlane.sim.Plan;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Submission;
import dev.twinlane.wire.VenueMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;

/**
 * At the instant of each send: the order is fresh, its grant stands, and its side is not cut off.
 */
public final class EmitterCheck {
  /** How far two drifting clocks can part during the longest pause. */
  private static final long DRIFT_SLACK_NS = 5 * MILLISECOND_NS;

  private static final long PROMISED_NS = 3 * World.SECOND_NS;

  private final World world;
  private final Plan plan;
  private final Events events;
  private final LogFacts facts;
  private final OrderCheck orders;
  private final Submission submission = new Submission();
  private final Map<String, Long> cutOffSinceNs = new HashMap<>();
  private final int echoTag = VenueMessage.CODEC.tagOf(VenueMessage.Echo.class);
  private final int fenceTag = VenueMessage.CODEC.tagOf(VenueMessage.Fence.class);

  /** The clock of the exchange's life that each emitter is connected to. A restart may jump. */
  private final Map<String, ExchangeClock> clocks = new HashMap<>();

  /** By node, the clock of the present life of the exchange or of a member of the gateway. */
  private final Map<String, ExchangeClock> presentClocks = new HashMap<>();

  /** By a worker's endpoint, the holder as which it last asked the other site for a lease. */
  private final Map<String, Long> guests = new HashMap<>();

  /** By a worker's endpoint, when it last received a lease from there. */
  private final Map<String, Long> leasedThereNs = new HashMap<>();

  private final Renewal renewal = new Renewal();
  private final Confirmation confirmation = new Confirmation();

  private final SplitCheck split;

  EmitterCheck(World world, Plan plan, Events events, LogFacts facts, OrderCheck orders) {
    this.world = world;
    this.plan = plan;
    this.events = events;
    this.facts = facts;
    this.orders = orders;
    split = new SplitCheck(plan, events);
  }

  void onSend(Observer.Route route, DirectBuffer buffer, int offset, int length) {
    int tag = Codec.tag(buffer, offset);
    if (!route.service().equals(VenueMessage.SERVICE)) {
      if (tag == Renewal.TAG && isGuestsLink(route)) {
        renewal.read(buffer, offset, length);
        guests.put(route.from(), renewal.holder);
      }
      if (tag == Report.TAG
          && length >= Report.BYTES
          && Names.workerOf(Names.nodeOf(route.from())) > 0) {
        events.reach(Events.Moment.CANCELLATION, route.from(), route.to());
      }
      return;
    }
    if (tag == echoTag) {
      var echo = (VenueMessage.Echo) VenueMessage.CODEC.decode(buffer, offset, length);
      String sender = Names.nodeOf(route.from());
      // A node that is paused within a round ends that round with the time after its pause.
      boolean ahead = world.node(sender).paused() && presentClocks.containsKey(sender);
      ExchangeClock clock = presentClocks.computeIfAbsent(sender, any -> new ExchangeClock());
      // A stray timestamp can pull a gateway's clock ahead, which makes no order older.
      long timeNs = facts.hasGateway ? Math.min(echo.timeNs(), world.trueTimeNs()) : echo.timeNs();
      clock.offsetNs = ahead ? clock.offsetNs : timeNs - world.nowNs();
      clocks.put(route.to(), clock);
    } else if (tag == fenceTag) {
      var fence = (VenueMessage.Fence) VenueMessage.CODEC.decode(buffer, offset, length);
      if (fence.series() != plan.deployments().get(fence.strategy()).series()) {
        throw violation(route.from(), "names another series than its deployment's in", fence);
      }
      events.reach(Events.Moment.FENCE, route.from(), route.to());
    } else if (tag == Submission.TAG) {
      submission.read(buffer, offset, length);
      check(route.from(), submission.order);
      events.reach(Events.Moment.ORDER, route.from(), route.to());
    }
  }

  void onReceive(Observer.Route route, DirectBuffer buffer, int offset, int length) {
    if (isGuestsLink(route)
        && Codec.tag(buffer, offset) == Confirmation.TAG
        && guests.containsKey(route.to())) {
      confirmation.read(buffer, offset, length);
      if (guests.get(route.to()) == confirmation.holder) {
        leasedThereNs.put(route.to(), world.nowNs());
      }
    }
  }

  private static boolean isGuestsLink(Observer.Route route) {
    return route.service().equals(Control.SERVICE)
        && !Names.siteOf(route.from()).equals(Names.siteOf(route.to()));
  }

  void onStop(FakeNode node) {
    presentClocks.remove(node.name());
    review();
  }

  /** Notes who is cut off. To be called whenever a fault starts or ends. */
  public void review() {
    for (Site site : Site.values()) {
      String log = Names.logNode(site);
      boolean hasMajority = joined(log, Names.WITNESS) || joined(log, Names.logNode(site.other()));
      mark(log, hasMajority);
      for (int i = 1; i <= plan.topology().workersPerSite(); i++) {
        for (Site at : Site.values()) {
          mark(Names.worker(at, i) + " " + log, joined(Names.worker(at, i), log));
        }
      }
    }
    String north = Names.logNode(Site.NORTH);
    String south = Names.logNode(Site.SOUTH);
    FakeNetwork network = world.network();
    boolean cut = network.isCut(north, south) || network.isCut(south, north);
    split.review(cut || !joined(north, south), world.nowNs());
  }

  /** A member says that its data disk is low, which counts only if the disk bears it out. */
  void onDiskLow(String node) {
    Disk.Space space = world.node(node).data().space();
    // The member also counts what it has still to write.
    if (space.freeBytes() <= 2 * DiskReserve.bytesOf(space.totalBytes())) {
      onShortage(node);
    }
  }

  void onShortage(String node) {
    Names.siteOf(node).ifPresent(site -> split.onShortage(site, world.nowNs()));
  }

  /** A renewal can cross one gap and then the other, so each is timed by itself. */
  private void mark(String node, boolean joined) {
    if (joined) {
      cutOffSinceNs.remove(node);
    } else {
      cutOffSinceNs.putIfAbsent(node, world.nowNs());
    }
  }

  private void check(String endpoint, Order order) {
    long nowNs = world.nowNs();
    String what = OrderCheck.describe(order);
    events.trace(endpoint, "sends", what, "epoch", submission.epoch);
    long maxAgeNs = orders.sending(endpoint, submission.epoch, order);
    long ageNs = nowNs + Objects.requireNonNull(clocks.get(endpoint)).offsetNs - order.causeTimeNs;
    if (ageNs - DRIFT_SLACK_NS > maxAgeNs) {
      throw violation("P7:", endpoint, "sends", what, "at the age of", ageNs, "ns");
    }
    if (submission.epoch != facts.epoch(order.strategy)) {
      throw violation(
          "P5:", endpoint, "sends", what, "after the grant at", facts.epoch(order.strategy));
    }
    // A lease should do better than the promise. The worker's own margin must cover any drift.
    long leaseNs = facts.leaseNs(plan.deployments().get(order.strategy).lane());
    long allowedNs = Math.min(PROMISED_NS, leaseNs * 102 / 100);
    Site site = Names.siteOf(endpoint).orElseThrow();
    long cutOffNs = cutOffNs(endpoint, site);
    Long leasedNs = leasedThereNs.get(endpoint);
    if (leasedNs != null && nowNs - leasedNs <= allowedNs) {
      events.count("order sent by a guest of the other site's log node");
      cutOffNs = Math.min(cutOffNs, cutOffNs(endpoint, site.other()));
    }
    if (cutOffNs > allowedNs) {
      throw violation("P5:", endpoint, "sends", what, "though cut off for", cutOffNs, "ns");
    }
    split.onOrder(site, leaseNs, nowNs);
  }

  /** Returns for how long a worker has had no way to a majority through a site's log node. */
  private long cutOffNs(String endpoint, Site through) {
    long nowNs = world.nowNs();
    String log = Names.logNode(through);
    long workerSinceNs = cutOffSinceNs.getOrDefault(Names.nodeOf(endpoint) + " " + log, nowNs);
    return nowNs - Math.min(workerSinceNs, cutOffSinceNs.getOrDefault(log, nowNs));
  }

  private boolean joined(String a, String b) {
    FakeNetwork network = world.network();
    return world.node(a).up()
        && world.node(b).up()
        && !(network.isCut(a, b) && network.isCut(b, a));
  }

  private static final class ExchangeClock {
    long offsetNs;
  }
}
