package dev.twinlane.node.worker;

import dev.twinlane.api.Context;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.api.Ticket;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.Observer;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.io.Network;
import dev.twinlane.io.Site;
import dev.twinlane.node.Nodes;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.link.Confirmation;
import dev.twinlane.node.link.Control;
import dev.twinlane.node.link.JarClient;
import dev.twinlane.node.link.Renewal;
import dev.twinlane.node.link.Streaming;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Submission;
import dev.twinlane.wire.Topology;
import dev.twinlane.wire.VenueMessage;
import dev.twinlane.wire.VenueSymbols;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A real worker, between a log node and an exchange that do only what a test tells them to. */
final class WorkerRig {
  static final String WORKER = "north.worker1";

  /** A tick at this price makes two linked orders, and any other tick one order. */
  static final long PAIR_PRICE = 2;

  /** The same, with the later leg at a second venue. */
  static final long FAR_PAIR_PRICE = 77;

  static final int FAR_SYMBOL = VenueSymbols.first(1);
  static final Topology TOPOLOGY = new Topology(1, 1, List.of(Site.SOUTH), Settings.DEFAULTS);

  private static final byte[] JAR = {1};

  final World world = new World(1);
  final ScriptedLog log = new ScriptedLog();

  /** The orders that reached the exchange, by ID. */
  final List<Long> sent = new ArrayList<>();

  /** Their quantities. */
  final List<Long> sentQuantities = new ArrayList<>();

  /** The fences that reached the exchange, by epoch. */
  final List<Long> fences = new ArrayList<>();

  /** The cancellations that the worker proposed, by ID. */
  final List<Long> cancelled = new ArrayList<>();

  /** The reason that each of those gave. */
  final List<Report.Unsent> cancelledFor = new ArrayList<>();

  /** The linked intents that those cancellations carried. */
  final List<Long> cancelledLegs = new ArrayList<>();

  /** The changes of positions that the worker proposed. */
  final List<AuditEntry.Rebooked> rebooked = new ArrayList<>();

  /** The outcomes that its replica read. */
  final List<Report.Type> outcomes = new ArrayList<>();

  /** The replica that last saved an intent. */
  Replica replica;

  /** Runs whenever a replica is made. */
  Runnable onDeclare = () -> {};

  /** The quantity of each order, which is asked for whenever the strategy's code runs. */
  LongSupplier quantity = () -> 1;

  /** How long so many entries are said to have taken. */
  IntToLongFunction replayNs = entries -> 0;

  /** The position of the last order to rebuild, or 0. */
  long rebuild;

  /** How full the worker finds its heap. */
  int heapPercent;

  boolean renewing = true;
  boolean echoing = true;
  Control.Role role = Control.Role.HOST;

  /** The position that standings speak of, if not the log's last. */
  long standingAt;

  long exchangeAheadNs;
  long dayEndedNs;

  private final Deployment deployment;
  private final long deployedAt;
  private final Map<Long, Order> intents = new HashMap<>();
  private final FakeEndpoint<Agent> logNode = world.start("north.log/0", this::logNode);
  private final Map<Link, Integer> subscriptions = new LinkedHashMap<>();
  private final FakeEndpoint<Agent> worker;
  private final FakeEndpoint<Agent> exchange;
  private long agreed;
  private long agreedHash;
  private Link orderLink;
  private Link control;
  private int askers;
  private long applicant;
  private long holder;
  private long epoch;

  WorkerRig() {
    this(TOPOLOGY, Deployment.Limits.DEFAULTS);
  }

  WorkerRig(Topology topology, Deployment.Limits limits) {
    deployment = deployment(limits);
    deployedAt = log.add(new Entry.Deploy(deployment));
    WorkerLaneId self = new WorkerLaneId(Site.NORTH, 1, 0);
    exchange = world.start(topology.venueEndpoint(Site.NORTH), this::exchange);
    worker = world.start(WORKER + "/0", env -> Nodes.workerLane(env, topology, self, new Hooks()));
    log.add(new Entry.Session(0, 0, true));
    runMs(1_000);
  }

  private static Deployment deployment(Deployment.Limits limits) {
    return new Deployment(
        0,
        "s",
        0,
        Site.NORTH,
        1,
        StrategyCode.hash(JAR),
        "",
        Map.of(),
        new int[] {0, FAR_SYMBOL},
        0,
        limits);
  }

  /** Grants the right to the worker as it last renewed, and returns the epoch. */
  long grant() {
    holder = applicant;
    epoch = log.add(new Entry.Grant(0, Site.NORTH, holder));
    publish();
    return epoch;
  }

  /**
   * Grants the right to the worker, and waits. The stream brings the grant only with its next
   * record.
   */
  long grantAheadOfTheStream(long lagMs) {
    holder = applicant;
    epoch = log.add(new Entry.Grant(0, Site.NORTH, holder));
    logNode.call(agent -> sendStanding());
    runMs(lagMs);
    return epoch;
  }

  /** Grants the right to the twin. The news reaches the worker ahead of the records before it. */
  void grantToTwinAheadOfTheStream() {
    holder = -2;
    epoch = log.add(new Entry.Grant(0, Site.SOUTH, holder));
    logNode.call(agent -> sendStanding());
    runMs(5);
    publish();
  }

  /** Logs a tick of that age, and returns the ID of the first intent that it causes. */
  long tick(long price, long ageMs) {
    long timeNs = world.nowNs() + exchangeAheadNs - ageMs * World.MILLISECOND_NS;
    long position = log.addTick(timeNs, price);
    publish();
    return log.firstIdAt(position);
  }

  /** Has the exchange answer a fence directly. */
  void lastTaken(long ofEpoch, long id) {
    answer(new VenueMessage.LastTaken(0, ofEpoch, id));
  }

  void answer(VenueMessage message) {
    exchange.call(agent -> VenueMessage.CODEC.send(orderLink, message));
    runMs(5);
  }

  void fenced(long ofEpoch) {
    log.addReport(Report.Type.FENCED, ofEpoch, new Order());
    publish();
  }

  /** Logs an intent's outcome, which the worker gets with whatever is published next. */
  void outcome(Report.Type type, long ofEpoch, long id) {
    log.addReport(type, ofEpoch, intents.get(id));
  }

  /** Tells the worker, ahead of the stream, that a cancellation is committed. */
  void confirmCancellation(long ofEpoch, long id) {
    logNode.call(agent -> Control.CODEC.send(control, new Control.Cancelled(0, ofEpoch, id)));
    runMs(5);
  }

  /** Streams the log, and lets no time pass. */
  void sendLog() {
    logNode.call(agent -> subscriptions.forEach(log::send));
  }

  void publish() {
    logNode.call(
        agent -> {
          sendStanding();
          subscriptions.forEach(log::send);
        });
    runMs(5);
  }

  /** Freezes the worker in the act of sending its next order. */
  void pauseAtNextOrderMs(long durationMs) {
    world.observe(
        new Observer() {
          private boolean struck;

          @Override
          public void onSend(Route route, DirectBuffer buffer, int offset, int length) {
            if (!struck
                && route.to().equals(Names.EXCHANGE)
                && Codec.tag(buffer, offset) == Submission.TAG) {
              struck = true;
              world.node(WORKER).pauseFor(durationMs * World.MILLISECOND_NS);
            }
          }
        });
  }

  /** Logs a checkpoint, at which the twin has the replica's hash. */
  void agree() {
    long checkpoint = log.add(new Entry.Checkpoint());
    publish();
    agreed = checkpoint;
    agreedHash = replica.hash();
    publish();
  }

  /** Returns the worker's answer to an operator. */
  AdminMessage ask(AdminMessage question) {
    List<AdminMessage> answers = new ArrayList<>();
    LinkHandler asker =
        new LinkHandler() {
          @Override
          public void onOpen(Link link) {
            AdminMessage.CODEC.send(link, question);
          }

          @Override
          public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
            answers.add(AdminMessage.CODEC.decode(buffer, offset, length));
          }
        };
    world.start(
        Names.endpoint(Names.OPERATOR, askers++),
        env -> new Dialer(env, WORKER + "/0", AdminMessage.SERVICE, asker));
    world.runUntil(() -> !answers.isEmpty(), World.SECOND_NS);
    return answers.get(0);
  }

  Order intent(long id) {
    return intents.get(id);
  }

  void takeSnapshot() {
    logNode.call(
        agent -> Control.CODEC.send(control, new Control.SnapshotsDue(log.lastPosition())));
    runMs(500);
  }

  Set<String> files() {
    return worker.disk().sizes().keySet();
  }

  void runMs(long durationMs) {
    world.runFor(durationMs * World.MILLISECOND_NS);
  }

  private void sendStanding() {
    var held = new Entry.SnapshotsHeld(Site.NORTH, 1, 0, 0, 0, 0);
    Control.CODEC.send(
        control,
        new Control.Standing(
            0,
            standingAt == 0 ? log.lastPosition() : standingAt,
            epoch,
            holder,
            false,
            false,
            rebuild,
            agreed,
            agreedHash,
            new Control.Comparison(Optional.empty(), false, false, false),
            held,
            false,
            1,
            1,
            1,
            0,
            new Control.Part(role, 1, 0, false, false, false, 0),
            0,
            0,
            false));
  }

  private Agent logNode(Environment environment) {
    Network network = environment.network();
    network.listen(Control.SERVICE, WORKER::equals, new Proposals());
    network.listen(
        JarClient.SERVICE,
        WORKER::equals,
        (link, buffer, offset, length) -> JarClient.CODEC.send(link, new JarClient.Jar(JAR)));
    network.listen(
        Streaming.SERVICE,
        WORKER::equals,
        (link, buffer, offset, length) -> {
          if (Streaming.CODEC.decode(buffer, offset, length) instanceof Streaming.Subscribe wish) {
            subscriptions.put(link, wish.number());
            log.send(link, wish.number());
          }
        });
    return nowNs -> Long.MAX_VALUE;
  }

  private Agent exchange(Environment environment) {
    Submission submission = new Submission();
    LinkHandler orders =
        (link, buffer, offset, length) -> {
          orderLink = link;
          if (Codec.tag(buffer, offset) == Submission.TAG) {
            submission.read(buffer, offset, length);
            sent.add(submission.order.id);
            sentQuantities.add(submission.order.quantity);
            return;
          }
          VenueMessage message = VenueMessage.CODEC.decode(buffer, offset, length);
          if (message instanceof VenueMessage.Fence fence) {
            fences.add(fence.epoch());
          } else if (message instanceof VenueMessage.Ping ping && echoing) {
            VenueMessage.CODEC.send(
                link,
                new VenueMessage.Echo(ping.sentNs(), world.nowNs() + exchangeAheadNs, dayEndedNs));
          }
        };
    environment.network().listen(VenueMessage.SERVICE, WORKER::equals, orders);
    return nowNs -> Long.MAX_VALUE;
  }

  private final class Proposals implements LinkHandler {
    @Override
    public void onOpen(Link link) {
      control = link;
      Control.CODEC.send(link, new Control.Assigned(deployment, deployedAt));
      sendStanding();
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
      if (Codec.tag(buffer, offset) == Report.TAG) {
        Report report = new Report();
        report.read(buffer, offset, length);
        cancelled.add(report.order.id);
        cancelledFor.add(report.unsent());
        for (int leg = 0; leg < report.legs(length); leg++) {
          report.order.read(buffer, offset + Report.legAt(leg));
          cancelledLegs.add(report.order.id);
        }
      } else if (Codec.tag(buffer, offset) == Entry.CODEC.tagOf(AuditEntry.Rebooked.class)) {
        rebooked.add((AuditEntry.Rebooked) Entry.CODEC.decode(buffer, offset, length));
      } else if (Codec.tag(buffer, offset) == Renewal.TAG && renewing) {
        Renewal renewal = new Renewal();
        renewal.read(buffer, offset, length);
        applicant = renewal.holder;
        UnsafeBuffer frame = new UnsafeBuffer(new byte[Confirmation.BYTES]);
        LeaseTest.confirmation(renewal.holder, renewal.askedNs).write(frame);
        link.send(frame, 0, Confirmation.BYTES);
      }
    }
  }

  private final class Hooks implements WorkerHooks {
    @Override
    public void warm(Deployment deployment, Artifacts materials) {}

    @Override
    public long replayNs(Replica replica, int entries, long measuredNs) {
      return measuredNs + replayNs.applyAsLong(entries);
    }

    @Override
    public void requireHeapBelow(int percent, boolean retried) {
      if (heapPercent > percent) {
        throw new OutOfMemoryError("the heap is full");
      }
    }

    @Override
    public Function<String, Strategy> load(byte[] jar) {
      return className -> new Buyer();
    }

    @Override
    public void onIntent(Replica replica, Order order) {
      WorkerRig.this.replica = replica;
      intents.computeIfAbsent(order.id, id -> new Order()).copyFrom(order);
    }

    @Override
    public void onOutcome(Replica replica, Order order, Report.Type outcome) {
      outcomes.add(outcome);
    }
  }

  private final class Buyer implements Strategy {
    @Override
    public void declare(Setup setup) {
      onDeclare.run();
    }

    @Override
    public void onTick(Context context, Tick tick) {
      if (tick.symbol() != 0) {
        return;
      }
      Ticket ticket = context.order(Side.BUY, 0, quantity.getAsLong(), tick.price());
      context.log("ordered");
      boolean far = tick.price() == FAR_PAIR_PRICE;
      boolean pair = far || tick.price() == PAIR_PRICE;
      (pair ? ticket.linkedWith(Side.SELL, far ? 1 : 0, 1, 3) : ticket).send();
    }
  }
}
