package dev.twinlane.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.fakes.fix.FakeFixMarket;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.LogNodes;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.LogConfig;
import dev.twinlane.log.Witness;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/**
 * Both members of a gateway, the witness and a fake venue, with stand-ins for a lane and its
 * workers.
 */
final class Rig {
  static final long MS = World.MILLISECOND_NS;
  static final long SECOND = World.SECOND_NS;
  static final String VENUE = "venue";
  static final String PASSWORD = "hunter2";
  static final String SPARE_PASSWORD = "swordfish";
  static final Topology TOPOLOGY =
      new Topology(7, 1, List.of(Site.SOUTH), Settings.DEFAULTS).withGateway();

  final World world;
  final FakeEndpoint<FakeFixVenue> venue;
  final List<FakeEndpoint<FakeFixVenue>> others;
  final FakeLane lane = new FakeLane();
  final Map<Site, FakeEndpoint<Gateway>> gateways = new EnumMap<>(Site.class);
  final Map<Site, FakeEndpoint<FakeWorker>> workers = new EnumMap<>(Site.class);
  private final FakeEndpoint<Caller> operator;
  private List<FixSettings> venues;

  private record Caller(Environment environment) implements Agent {
    @Override
    public long poll(long nowNs) {
      return Long.MAX_VALUE;
    }
  }

  Rig(long seed, String... logins) {
    this(seed, OrderSettings.STANDARD, SessionRules.NONE, logins);
  }

  Rig(long seed, OrderSettings orders, SessionRules rules, String... logins) {
    this(seed, orders, rules, List.of(), logins);
  }

  Rig(
      long seed,
      OrderSettings orders,
      SessionRules rules,
      List<FixSettings> more,
      String... logins) {
    world = new World(seed);
    // Small segments make the log trim, so that a site which returns needs a summary.
    LogConfig config =
        new LogConfig(
            7,
            List.of(Site.SOUTH, Site.NORTH),
            new LogNodes(1, 1),
            40 * MS,
            32 << 10,
            64 << 10,
            64 << 20,
            0,
            1 << 20,
            List.of(Topology.GATEWAY_LOG));
    FixSettings settings =
        new FixSettings(
                "broker",
                VENUE,
                FakeFixVenue.PORT,
                false,
                FakeFixVenue.COMP_ID,
                List.of(logins),
                List.of("DATA1", "DATA2"),
                rules.failover().seeksHeartbeat() ? 30 : 1,
                List.of(Instrument.named("AAA"), Instrument.named("BBB")))
            .with(orders);
    venue = world.start(VENUE, FakeFixVenue::new);
    venue.agent().evicts = rules.failover().evicts();
    venue.agent().market.crossCancel = rules.failover().crossCancel();
    rules
        .failover()
        .dropCopyLogins()
        .forEach(login -> market().dropCopy.logins.add(session(login)));
    others = more.stream().map(one -> world.start(one.host(), FakeFixVenue::new)).toList();
    venues = Stream.concat(Stream.of(settings.with(rules)), more.stream()).toList();
    world.start(Names.WITNESS, env -> new Witness(env, config));
    for (Site site : Site.values()) {
      Passwords passwords = login -> Optional.of(login.equals("DATA2") ? SPARE_PASSWORD : PASSWORD);
      gateways.put(
          site,
          world.start(
              TOPOLOGY.gatewayEndpoint(site),
              env -> new Gateway(env, TOPOLOGY, config, site, venues, passwords)));
      world.start(
          TOPOLOGY.logNodes().endpoint(site, 0), env -> new FakeLogLane(env, config, site, lane));
      workers.put(site, world.start(Names.worker(site, 1), env -> new FakeWorker(env, site, lane)));
    }
    operator = world.start(Names.OPERATOR, Caller::new);
  }

  /**
   * Returns a rig whose market is open, and whose strategy 0 trades from South at a silent venue.
   */
  static Rig scripted(String... logins) {
    return scripted(OrderSettings.STANDARD, logins);
  }

  static Rig scripted(OrderSettings orders, String... logins) {
    return scripted(new Rig(1, orders, SessionRules.NONE, logins));
  }

  static Rig scripted(SessionRules rules, String... logins) {
    return scripted(new Rig(1, OrderSettings.STANDARD, rules, logins));
  }

  static Rig scripted(Rig rig) {
    rig.market().answering = false;
    rig.market().quoteRatio = 0;
    rig.awaitLogins();
    rig.command(new GatewayControl.Open(1));
    rig.grant(0, Site.SOUTH);
    rig.await(() -> rig.lane.strategy(0).isFenced());
    return rig;
  }

  static SessionRules rules(
      FixVersion version, long logonGapNs, boolean forgetsSessionMessages, String pricesFrom) {
    return new SessionRules(
        0,
        List.of(),
        List.of(),
        TradingCalendar.NONE,
        false,
        false,
        version,
        logonGapNs,
        forgetsSessionMessages,
        pricesFrom,
        Failover.NONE);
  }

  static SessionRules speaking(FixVersion version) {
    return rules(version, 0, false, "");
  }

  static OrderSettings withProfiles(OrderSettings.Profile... profiles) {
    return new OrderSettings(
        OrderSettings.STANDARD.dialect(), "", Map.of(), List.of(profiles), 0, List.of(), List.of());
  }

  FakeFixMarket market() {
    return venue.agent().market;
  }

  FakeFixSession session(String login) {
    return venue.agent().session(login);
  }

  /** Has the venue send a message. */
  void send(String login, String type, String body) {
    venue.call(agent -> agent.session(login).send(type, body));
    world.runFor(20 * MS);
  }

  /** Restarts one site with other settings. */
  void restart(Site site, OrderSettings orders) {
    restart(site, one -> one.with(orders));
  }

  void restart(Site site, UnaryOperator<FixSettings> change) {
    venues = venues.stream().map(change).toList();
    node(site).crash();
    node(site).restart();
    world.runFor(2 * SECOND);
  }

  FakeNode node(Site site) {
    return world.node(Names.logNode(site));
  }

  FakeWorker worker(Site site) {
    return Objects.requireNonNull(workers.get(site)).agent();
  }

  long timeNs() {
    return operator.agent().environment.wallClockNs();
  }

  GatewayControl.Status status(Site site) {
    return Objects.requireNonNull(gateways.get(site)).agent().status();
  }

  GatewayControl.LoginStatus login(String name) {
    return status(Site.NORTH).logins().stream()
        .filter(one -> one.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  void await(BooleanSupplier condition) {
    for (long endNs = world.nowNs() + 20 * SECOND;
        !condition.getAsBoolean();
        world.runFor(2 * MS)) {
      assertThat(world.nowNs()).as(() -> "still " + status(Site.NORTH)).isLessThan(endNs);
    }
  }

  void awaitLogins() {
    await(() -> Stream.of(Site.values()).map(this::status).allMatch(Rig::allOpen));
  }

  private static boolean allOpen(GatewayControl.Status status) {
    return status.current()
        && status.logins().stream()
            .allMatch(one -> one.forData() || one.stage() == GatewayControl.LoginStage.OPEN);
  }

  void grant(int strategy, Site site) {
    await(() -> worker(site).connected());
    worker(site).take(lane.grant(strategy));
  }

  /** Saves an intent of strategy 0 that never expires, and returns its ID once the venue has it. */
  String place(Order.Kind kind, String rootId, long quantity) {
    String id = save(kind, rootId, quantity);
    await(() -> market().consumed.stream().anyMatch(message -> message.get(11).equals(id)));
    return id;
  }

  String save(Order.Kind kind, String rootId, long quantity) {
    long root = kind == Order.Kind.NEW ? 0 : OrderIds.parse(rootId).id();
    return FakeLane.text(lane.save(0, kind, root, quantity, timeNs(), Order.NEVER_EXPIRES));
  }

  /** Returns the ID of an order of 100 that the venue has accepted on the login A. */
  String resting() {
    String id = place(Order.Kind.NEW, "", 100);
    send("A", "8", "11=" + id + "|37=V1|150=0|14=0|151=100|");
    return id;
  }

  GatewayControl command(GatewayControl request) {
    return command(Site.NORTH, request);
  }

  GatewayControl command(Site site, GatewayControl request) {
    List<GatewayControl> answers = new ArrayList<>();
    LinkHandler handler =
        new LinkHandler() {
          @Override
          public void onOpen(Link link) {
            GatewayControl.CODEC.send(link, request);
          }

          @Override
          public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
            answers.add(GatewayControl.CODEC.decode(buffer, offset, length));
            link.close();
          }
        };
    operator.call(
        caller ->
            caller
                .environment
                .network()
                .connect(TOPOLOGY.gatewayEndpoint(site), GatewayControl.SERVICE, handler));
    await(() -> !answers.isEmpty());
    return answers.get(0);
  }
}
