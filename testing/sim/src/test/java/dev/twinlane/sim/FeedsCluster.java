package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.Gateway;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.gateway.LoginSettings;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.gateway.session.FixDataHandler;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.LaneHooks;
import dev.twinlane.node.Nodes;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.lane.feed.RecentFeed;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.SymbolRanges;
import dev.twinlane.wire.Topology;
import dev.twinlane.wire.VenueSymbols;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Two lanes at two FIX venues, whose ticks come from named feeds. Each feed has a strategy of its
 * own, and one more strategy follows them all.
 */
final class FeedsCluster {
  /** A node that no story stops or cuts off. */
  static final String SOURCES = "sources";

  /** Each handler takes as much memory as a real one, so these clusters run one at a time. */
  static final String HEAP = "the heap of feed handlers";

  private static final int LANES = 2;
  private static final int VENUES = 2;
  private static final int SYMBOLS_A_VENUE = 6;

  /** Starts a feed's source, and makes its handlers. */
  interface Kind {
    default NamedFeed.Kind kind() {
      return NamedFeed.Kind.ITCH;
    }

    void startSource(World world, TrueFeed feed, int number);

    Agent handler(Environment environment, FeedsCluster cluster, Site site, int number);
  }

  static final Kind ITCH =
      new Kind() {
        @Override
        public void startSource(World world, TrueFeed feed, int number) {
          world.start(Names.endpoint(SOURCES, number), env -> new ItchPublisher(env, feed, number));
        }

        @Override
        public Agent handler(Environment env, FeedsCluster cluster, Site site, int number) {
          TrueFeed feed = cluster.feeds.get(number - 1);
          return Nodes.feedHandler(
              env,
              cluster.topologyAt(site),
              site,
              cluster.numberAt(site, number),
              ItchPublisher.settings(feed, number),
              Passwords.NONE);
        }
      };

  final World world;
  final Topology topology;
  final List<FixSettings> venues;
  final List<TrueFeed> feeds = new ArrayList<>();

  final List<FakeEndpoint<Gateway>> gateways = new ArrayList<>();

  /** By feed, and then by site. */
  final List<FakeEndpoint<Agent>> handlers = new ArrayList<>();

  /** By strategy, its two replicas. */
  private final Map<String, List<FeedListener>> replicas = new TreeMap<>();

  private final Map<String, RecentFeed> recent = new HashMap<>();
  private final List<FakeEndpoint<AdminLine<GatewayControl>>> controls = new ArrayList<>();
  private @Nullable Operator operator;
  private int day;

  /** The sites whose nodes start with the feeds in the opposite order. */
  final Set<Site> reversed = EnumSet.noneOf(Site.class);

  FeedsCluster(long seed, int logNodes, List<Kind> kinds) {
    this(seed, logNodes, kinds, Topology::logNodeFor);
  }

  /** The feeds take the venues' symbols in turns, so each has some of both. */
  FeedsCluster(
      long seed,
      int logNodes,
      List<Kind> kinds,
      BiFunction<Topology, Integer, Integer> logNodeOfFeed) {
    world = new World(seed);
    Setting setting = Setting.northTrades(1);
    setting.timeoutMs = 40;
    setting.witnessQuotaBytes = 64 << 20;
    Settings settings = setting.plan().topology().settings();
    Topology shape =
        new Topology(7, 1, Topology.crossedLanes(LANES), settings, logNodes).withGateway();
    boolean fixData = kinds.get(0).kind() == NamedFeed.Kind.FIX;
    venues =
        IntStream.range(0, VENUES)
            .mapToObj(number -> startVenue(number, fixData && number == 0))
            .toList();
    List<NamedFeed> named = new ArrayList<>(FixDataHandler.feedsOf(shape, venues));
    if (fixData) {
      feeds.add(new TrueFeed("feed1", seed, IntStream.range(0, SYMBOLS_A_VENUE).toArray()));
    }
    int sharing = kinds.size() - named.size();
    for (int first = named.size() * SYMBOLS_A_VENUE; named.size() < kinds.size(); first++) {
      int number = named.size() + 1;
      int[] symbols =
          IntStream.iterate(first, i -> i < VENUES * SYMBOLS_A_VENUE, i -> i + sharing)
              .map(i -> VenueSymbols.first(i / SYMBOLS_A_VENUE) + i % SYMBOLS_A_VENUE)
              .toArray();
      feeds.add(new TrueFeed("feed" + number, seed + number, symbols));
      named.add(
          new NamedFeed(
              "feed" + number,
              kinds.get(number - 1).kind(),
              logNodeOfFeed.apply(shape, number),
              SymbolRanges.of(IntStream.of(symbols))));
    }
    topology = shape.withFeeds(named);
    feeds.forEach(feed -> feed.busy = false);
    world.start(Names.WITNESS, env -> Nodes.witness(env, topology));
    for (Site site : Site.values()) {
      startSite(site);
    }
    for (int i = 0; i < kinds.size(); i++) {
      startFeed(kinds.get(i), feeds.get(i), i + 1);
    }
    for (String north : logNodes(Site.NORTH)) {
      logNodes(Site.SOUTH)
          .forEach(
              south -> world.network().delay(north, south, MILLISECOND_NS, MILLISECOND_NS / 4));
    }
    deploy();
  }

  private FixSettings startVenue(int number, boolean hasData) {
    var place = new LoginSettings.Place(Names.endpoint(SOURCES, 1), FixDataVendor.PORT);
    var way = new LoginSettings.AtSite(List.of(place), List.of());
    String host = "venue" + number;
    world.start(host, FakeFixVenue::new);
    List<Instrument> symbols =
        IntStream.range(0, SYMBOLS_A_VENUE)
            .mapToObj(
                i -> Instrument.numbered(i).called(TrueFeed.ticker(VenueSymbols.first(number) + i)))
            .toList();
    return new FixSettings(
            host,
            host,
            FakeFixVenue.PORT,
            false,
            FakeFixVenue.COMP_ID,
            List.of("A" + number),
            hasData ? List.of("DATA") : List.of(),
            1,
            symbols)
        .numbered(number)
        .with(
            hasData
                ? List.of(new LoginSettings("DATA", "", "", List.of(), way, way))
                : List.<LoginSettings>of());
  }

  private void startSite(Site site) {
    for (int number = 0; number < LANES; number++) {
      int lane = number;
      String node = topology.logNodes().name(site, lane);
      world.start(
          topology.logNodes().endpoint(site, lane),
          env ->
              Nodes.logLane(env, topologyAt(site), site, lane, recent(node), new LaneHooks() {}));
      world.start(
          Names.endpoint(Names.worker(site, 1), lane),
          env -> Nodes.workerLane(env, topology, new WorkerLaneId(site, 1, lane), new Hooks()));
    }
    for (String node : Nodes.tapsRunApart(topology) ? logNodes(site) : List.<String>of()) {
      world.start(Names.endpoint(node, 9), env -> Nodes.feedTap(env, topology, site, recent(node)));
    }
    String gateway = topology.gatewayEndpoint(site);
    gateways.add(
        world.start(
            gateway, env -> (Gateway) Nodes.gateway(env, topology, site, venues, Passwords.NONE)));
    controls.add(
        world.start(
            Names.endpoint(Names.OPERATOR, 1 + site.ordinal()),
            env -> new AdminLine<>(env, gateway, GatewayControl.SERVICE, GatewayControl.CODEC)));
  }

  /** It dies with its process. */
  private RecentFeed recent(String node) {
    recent.remove(node + " " + (world.node(node).lives() - 1));
    return recent.computeIfAbsent(
        node + " " + world.node(node).lives(), any -> new RecentFeed(topology.settings()));
  }

  private void startFeed(Kind kind, TrueFeed feed, int number) {
    kind.startSource(world, feed, number);
    for (Site site : Site.values()) {
      handlers.add(
          world.start(
              topology.feedEndpoint(site, number),
              env -> kind.handler(env, this, site, numberAt(site, number))));
    }
  }

  Topology topologyAt(Site site) {
    return topology.withFeeds(
        topology.handledFeeds().mapToObj(feed -> topology.feed(numberAt(site, feed))).toList());
  }

  /** Converts between a feed's number here and in a site's settings. */
  int numberAt(Site site, int number) {
    return reversed.contains(site) ? feeds.size() + 1 - number : number;
  }

  List<String> logNodes(Site site) {
    return IntStream.rangeClosed(1, topology.logNodesPerSite())
        .mapToObj(number -> Names.logNode(site, number))
        .toList();
  }

  private void deploy() {
    List<String> members =
        Stream.of(Site.values())
            .flatMap(
                site ->
                    IntStream.range(0, LANES)
                        .mapToObj(lane -> topology.logNodes().endpoint(site, lane)))
            .toList();
    operator = Operator.start(world, members);
    Deployment model = Setting.northTrades(1).plan().deployments().get(0);
    List<String> deployed = new ArrayList<>();
    for (int number = 0; number <= feeds.size(); number++) {
      String name = number == 0 ? "all" : feeds.get(number - 1).name;
      Deployment one =
          new Deployment(
              number,
              name,
              number % LANES,
              Site.values()[number % 2],
              1,
              model.jarHash(),
              name,
              Map.of(),
              FeedListener.symbolsOf(followedBy(name)),
              model.stateBytes(),
              model.limits());
      operator.deploy(one, Strategies.jar(), () -> deployed.add(name));
    }
    world.runUntil(() -> deployed.size() == feeds.size() + 1, 20 * SECOND_NS);
    runMs(300);
  }

  private List<TrueFeed> followedBy(String strategy) {
    return feeds.stream()
        .filter(feed -> strategy.equals("all") || feed.name.equals(strategy))
        .toList();
  }

  void runMs(long ms) {
    world.runFor(ms * MILLISECOND_NS);
  }

  void open() {
    command(new GatewayControl.Open(++day));
    feeds.forEach(feed -> feed.busy = true);
  }

  void close() {
    command(new GatewayControl.Close(day));
  }

  private void command(GatewayControl request) {
    List<GatewayControl> answers = new ArrayList<>();
    for (int i = 0; answers.stream().noneMatch(GatewayControl.Status.class::isInstance); i++) {
      assertThat(i).as("tries of " + request).isLessThan(200);
      controls.get(i % 2).call(line -> line.ask(request, answers::add));
      world.tryRunUntil(() -> !answers.isEmpty(), 100 * MILLISECOND_NS);
      if (answers.removeIf(answer -> !(answer instanceof GatewayControl.Status))) {
        // A member that is out of touch refuses at once.
        runMs(100);
      }
    }
  }

  List<StatusMessage.LaneStatus> statuses() {
    Objects.requireNonNull(operator).refresh();
    runMs(50);
    return operator.statuses().values().stream().map(StatusMessage.LaneStatus.class::cast).toList();
  }

  /** Returns, by strategy, the feeds that a log node's status says it lacks. */
  Map<String, List<String>> lostFeeds() {
    Map<String, List<String>> lost = new TreeMap<>();
    for (StatusMessage.LaneStatus lane : statuses()) {
      lane.strategies().stream()
          .filter(one -> one.emission().feedSilent())
          .forEach(one -> lost.put(one.name(), one.emission().lostFeeds()));
    }
    return lost;
  }

  /** Returns a replica of the strategy that follows one feed. */
  FeedListener of(TrueFeed feed) {
    return Objects.requireNonNull(replicas.get(feed.name)).get(0);
  }

  FeedListener ofAll() {
    return Objects.requireNonNull(replicas.get("all")).get(0);
  }

  /** Lets the sources fall quiet, and expects each feed's strategy to show its last quotes. */
  void settleAndJudge() {
    feeds.forEach(feed -> feed.busy = false);
    runMs(500);
    judge();
    for (TrueFeed feed : feeds) {
      assertThat(of(feed).unknownQuotes())
          .as("quotes that are not known of " + feed.name)
          .isEmpty();
    }
  }

  void judge() {
    replicas.forEach(
        (name, both) -> {
          assertThat(both).as("replicas of " + name).hasSize(2);
          both.forEach(one -> assertThat(one.flaws).as("what " + name + " has heard").isEmpty());
        });
  }

  private final class Hooks implements WorkerHooks {
    @Override
    public void warm(Deployment deployment, Artifacts artifacts) {}

    @Override
    public Function<String, Strategy> load(byte[] jar) {
      return name -> {
        FeedListener replica = new FeedListener(followedBy(name));
        replicas.computeIfAbsent(name, any -> new ArrayList<>()).add(replica);
        return replica;
      };
    }
  }
}
