package dev.twinlane.gateway.warmup;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayClock;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.gateway.log.GatewayLog;
import dev.twinlane.gateway.log.PaperLog;
import dev.twinlane.gateway.serve.ReportServer;
import dev.twinlane.gateway.serve.WorkerLinks;
import dev.twinlane.gateway.session.DataLine;
import dev.twinlane.gateway.session.LoginHolder;
import dev.twinlane.gateway.session.Schedule;
import dev.twinlane.gateway.session.SiteContext;
import dev.twinlane.gateway.session.Switchboard;
import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Topology;
import dev.twinlane.wire.VenueMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A throwaway trading day of two members, in which South takes all of North's logins. Its time
 * moves only as it is played, so a pause of the process changes nothing in it.
 */
final class PaperDay implements Effects {
  private static final int STRATEGIES = 8;

  /** How many orders each strategy places, replaces and cancels in one rush. */
  private static final int RUSHING_ORDERS = 6;

  private static final Topology TOPOLOGY =
      new Topology(0, 1, List.of(Site.NORTH), Settings.DEFAULTS).withGateway();
  private static final long STEP_NS = 10_000;
  private static final long WAIT_NS = 20_000_000;
  private static final long PULSE_GAP_NS = 1_000_000;
  private static final FixSettings VENUE =
      new FixSettings(
          "warm-up",
          "nowhere.invalid",
          1,
          false,
          PaperVenue.COMP_ID,
          List.of("WARM-UP-1", "WARM-UP-2"),
          List.of("WARM-UP-3"),
          FixSettings.MAX_HEARTBEAT_SECONDS,
          IntStream.range(0, STRATEGIES).mapToObj(i -> Instrument.named("S" + i)).toList());

  final GatewayState state = new GatewayState(new byte[0], this);
  final PaperWorld world = new PaperWorld();
  private final PaperLog log = new PaperLog(state);
  private final List<Member> members = new ArrayList<>();
  private final Member north;
  private final Member south;
  private List<Site> inMaintenance = List.of();
  private long position;

  /** A site's member, with the link of one worker and of one lane. */
  private final class Member {
    final GatewayLog atSite;
    final Switchboard switchboard = new Switchboard();
    final LoginHolder holder;
    final WorkerLinks workers;
    final ReportServer reports;
    final PaperLink worker;
    final PaperLink lane;

    Member(Site site) {
      atSite = log.join(site, Input.Join.of(0, 0, List.of(VENUE)));
      GatewayClock clock = new GatewayClock(world);
      clock.onReading(world.wallClockNs(), 0, true);
      Schedule schedule = Schedule.of(List.of(VENUE), clock, atSite.proposer()).get(0);
      SiteContext context =
          SiteContext.of(
              world,
              VENUE,
              List.of(VENUE),
              Passwords.NONE,
              atSite::state,
              clock,
              schedule,
              atSite.proposer(),
              switchboard);
      holder = new LoginHolder(context, site, Site.NORTH, new DataLine(atSite::state));
      workers = new WorkerLinks(atSite, clock, List.of(VENUE));
      reports = new ReportServer(atSite, TOPOLOGY);
      worker = new PaperLink(workers);
      worker.tell(VenueMessage.CODEC, new VenueMessage.Login(0, 0));
      lane = new PaperLink(reports);
      int[] own = IntStream.range(0, STRATEGIES).filter(i -> i % 2 == site.ordinal()).toArray();
      lane.tell(StreamMessage.CODEC, new StreamMessage.Select(Symbols.of(own).toBytes()));
      lane.tell(
          StreamMessage.CODEC, new StreamMessage.Subscribe(Sequences.first(1), Long.MAX_VALUE));
    }

    void submit(long epoch, Order intent) {
      worker.submit(epoch, intent);
    }

    void poll() {
      switchboard.poll(world.nowNs());
      holder.poll(state, inMaintenance, world.nowNs());
      workers.poll(world.nowNs());
      reports.poll(world.nowNs());
    }
  }

  PaperDay() {
    north = new Member(Site.NORTH);
    south = new Member(Site.SOUTH);
    members.addAll(List.of(north, south));
  }

  /** Returns how many frames South has sent to its worker and to its lane. */
  List<Long> framesFromSouth() {
    return List.of(south.worker.frames, south.lane.frames);
  }

  /** North either dies with orders under way, or enters maintenance. */
  void play(boolean northDies) {
    south.atSite.proposer().propose(new Input.OpenDay(1));
    settle();
    long epoch = ++position;
    fenceAll(north, epoch);
    trade(north, epoch);

    List<Order> outbox = placeAll(north, epoch, true);
    if (northDies) {
      log.commit(world.wallClockNs());
      north.holder.poll(state, inMaintenance, world.nowNs());
      log.lose(Site.NORTH);
      world.venue.lose();
      members.remove(north);
      south.atSite.proposer().propose(new Input.Evict(state.tenure(Site.NORTH).generation()));
    } else {
      inMaintenance = List.of(Site.NORTH);
      for (long endNs = world.nowNs() + 4 * LoginHolder.MOVE_GAP_NS; world.nowNs() < endNs; ) {
        settle();
        world.pass(WAIT_NS);
      }
    }
    epoch = ++position;
    for (Order intent : outbox) {
      south.worker.tell(VenueMessage.CODEC, new VenueMessage.Declare(epoch, OrderBytes.of(intent)));
    }
    fenceAll(south, epoch);
    trade(south, epoch);

    haltAShelvedBook(epoch);
    placeAll(south, epoch, false);
    south.atSite.proposer().propose(new Input.CloseDay(1, false));
    settle();
    GatewayState.check(state.summary().get());
  }

  /** A real gateway keeps most resting orders as records, and a halt must not be its first. */
  private void haltAShelvedBook(long epoch) {
    for (int i = 0; i < RUSHING_ORDERS / 4; i++) {
      placeAll(south, epoch, false);
    }
    settle();
    state.saveOrders(Integer.MAX_VALUE, true);
    for (int strategy = 0; strategy < STRATEGIES; strategy++) {
      south.worker.tell(
          VenueMessage.CODEC, new VenueMessage.CancelAll(strategy, CancelScope.ALL, 0));
    }
    settle();
  }

  private void fenceAll(Member emitter, long epoch) {
    for (int strategy = 0; strategy < STRATEGIES; strategy++) {
      emitter.worker.tell(VenueMessage.CODEC, new VenueMessage.Fence(strategy, epoch, 0, "paper"));
    }
    emitter.worker.tell(VenueMessage.CODEC, new VenueMessage.Ping(world.nowNs()));
    settle();
  }

  private void trade(Member emitter, long epoch) {
    List<Order> resting = placeAll(emitter, epoch, false);
    settle();
    for (Order order : resting) {
      emitter.submit(epoch, intent(order.strategy, Order.Kind.REPLACE, order.id));
      emitter.submit(epoch, intent(order.strategy, Order.Kind.CANCEL, order.id));
      VENUE.symbols().forEach(symbol -> world.venue.quote(symbol.name(), position));
      settle();
    }
    placeAll(emitter, epoch, true);
    settle();
    rush(emitter, epoch);
  }

  /** Only code that has run some thousand times is compiled for speed. */
  private void rush(Member emitter, long epoch) {
    List<Order> resting = new ArrayList<>();
    for (int i = 0; i < RUSHING_ORDERS; i++) {
      resting.addAll(placeAll(emitter, epoch, false));
    }
    settle();
    for (Order.Kind change : List.of(Order.Kind.REPLACE, Order.Kind.CANCEL)) {
      resting.forEach(order -> emitter.submit(epoch, intent(order.strategy, change, order.id)));
      settle();
    }
  }

  private List<Order> placeAll(Member emitter, long epoch, boolean immediate) {
    List<Order> orders = new ArrayList<>();
    for (int strategy = 0; strategy < STRATEGIES; strategy++) {
      Order order = intent(strategy, Order.Kind.NEW, 0);
      order.rootId = order.id;
      order.immediate = immediate;
      emitter.submit(epoch, order);
      orders.add(order);
    }
    return orders;
  }

  private Order intent(int strategy, Order.Kind kind, long rootId) {
    Order order = new Order();
    order.strategy = strategy;
    order.symbol = strategy;
    order.id = OrderIds.of(++position, 0);
    order.rootId = rootId;
    order.kind = kind;
    order.quantity = 100;
    order.price = 102_500;
    order.causeTimeNs = world.wallClockNs();
    order.maxAgeNs = Order.NEVER_EXPIRES;
    return order;
  }

  /** Has each member pulse, and goes on until nothing is under way. */
  private void settle() {
    for (Member member : members) {
      member
          .atSite
          .proposer()
          .propose(new Input.Pulse(state.reports().next(), world.wallClockNs() + PULSE_GAP_NS));
    }
    for (int quietSteps = 0; quietSteps < 2; ) {
      world.pass(STEP_NS);
      boolean committed = log.commit(world.wallClockNs());
      members.forEach(Member::poll);
      quietSteps = world.venue.deliver() || committed ? 0 : quietSteps + 1;
    }
  }

  @Override
  public void onNumbered(long connection, Outgoing message) {
    members.forEach(member -> member.switchboard.onNumbered(connection, message));
  }

  @Override
  public void onAnswer(VenueMessage.Answer answer) {
    members.forEach(member -> member.workers.onAnswer(answer));
  }

  @Override
  public void onTicks(byte[] run) {}

  @Override
  public void onNote(String text) {}

  @Override
  public void onAlarm(String text) {
    world.alarm(text);
  }
}
