package dev.twinlane.admin.client;

import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.feed.FeedControl;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.host.Console;
import dev.twinlane.host.Identity;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminMessage.Answer;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.LaneChangeMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.server.AddressBook;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.Telemetry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client of a cluster's nodes. Safe for any thread. It throws {@link IOException} when
 * the cluster does not answer in time, and {@link BadInputException} when it refuses for good.
 */
public final class Operator implements AutoCloseable {
  /** How long one site may take over a command before the other is tried. */
  private static final Duration ATTEMPT = Duration.ofSeconds(2);

  /** Asks for a status that lists no strategy, and so never comes in parts. */
  static final AdminMessage LANE_ALONE = new StatusMessage.GetStatus(false, Integer.MAX_VALUE, 1);

  private static final long RETRY_NS = 50_000_000L;

  private final Path directory;
  private final String name;
  private final ClusterConfig first;
  private final Identity identity;

  private final Calls calls;
  private volatile @Nullable AddressBook book;

  /** Reads the cluster's files. Links open when first needed. */
  public Operator(Path clusterDirectory) {
    this(clusterDirectory, Names.OPERATOR);
  }

  /** Likewise, with the certificate of {@code name}: the operator's or a desk's. */
  public Operator(Path clusterDirectory, String name) {
    this.directory = clusterDirectory;
    this.name = name;
    first = ClusterFiles.read(clusterDirectory);
    identity = ClusterFiles.identity(clusterDirectory, first, name);
    calls = new Calls(this::config, name, identity);
  }

  /** Takes new workers, addresses and revocations from {@code cluster.json} from now on. */
  public void follow(Console console) {
    book = new AddressBook(directory, first, name, identity, console);
  }

  public ClusterConfig config() {
    AddressBook followed = book;
    return followed == null ? first : followed.config();
  }

  /** Asks all log nodes, workers and the witness at once for their status. */
  public Survey survey(Duration timeout) {
    return new Surveyor(this, false, timeout).next();
  }

  /** Surveys until every lane has a leader, as a cluster that is starting soon has. */
  public Survey surveyWhenLed(Duration timeout) throws IOException {
    long startNs = System.nanoTime();
    while (true) {
      Survey survey = survey(Collections.min(List.of(timeout, ATTEMPT)));
      try {
        survey.requireLeaders(config().topology().lanes());
        return survey;
      } catch (IOException leaderless) {
        if (System.nanoTime() - startNs >= timeout.toNanos()
            || Thread.currentThread().isInterrupted()) {
          throw leaderless;
        }
        LockSupport.parkNanos(RETRY_NS);
      }
    }
  }

  /** Like {@link #survey(Duration)}, with each replica's positions. */
  public Survey surveyWithPositions(Duration timeout) {
    return new Surveyor(this, true, timeout).next();
  }

  Calls.Call start(String endpoint, AdminMessage request, Duration timeout) {
    return calls.start(
        endpoint, AdminMessage.SERVICE, AdminMessage.CODEC.toBytes(request), timeout);
  }

  Calls.Call start(String endpoint, FeedControl request, Duration timeout) {
    return calls.start(endpoint, FeedControl.SERVICE, FeedControl.CODEC.toBytes(request), timeout);
  }

  Calls.Call start(String endpoint, GatewayControl request, Duration timeout) {
    return calls.start(
        endpoint, GatewayControl.SERVICE, GatewayControl.CODEC.toBytes(request), timeout);
  }

  /** Asks every endpoint at once, and returns the readings of those that answer. */
  public Map<String, Telemetry.Reading> readTelemetry(
      Function<String, Telemetry.Ask> asks, Duration timeout) {
    Map<String, Calls.Call> asked = new TreeMap<>();
    for (String endpoint : config().endpoints().keySet()) {
      byte[] request = Telemetry.CODEC.toBytes(asks.apply(endpoint));
      asked.put(endpoint, calls.start(endpoint, Telemetry.SERVICE, request, timeout));
    }
    Map<String, Telemetry.Reading> readings = new TreeMap<>();
    asked.forEach(
        (endpoint, call) -> {
          try {
            if (call.await(Telemetry.CODEC) instanceof Telemetry.Reading reading) {
              readings.put(endpoint, reading);
            }
          } catch (IOException silent) {
            // An endpoint that fails is left out. The status says why it does not answer.
          }
        });
    return readings;
  }

  /** Returns when this client's certificate or the authority's runs out. */
  public long certificateEndMs() {
    return identity.endMs();
  }

  /** Sends one request to any service, the exchange's control included, and returns its answer. */
  public <T> T ask(String endpoint, String service, Codec<T> codec, T request, Duration timeout)
      throws IOException {
    try {
      return calls.start(endpoint, service, codec.toBytes(request), timeout).await(codec);
    } catch (IOException e) {
      throw new IOException(endpoint + ": " + e.getMessage(), e);
    }
  }

  /** Returns the hash by which a {@link Deployment} names a jar. */
  public static String jarHash(byte[] jar) {
    return StrategyCode.hash(jar);
  }

  /** Stores a jar at both sites, then logs the deployments, which all name it. */
  public void deploy(byte[] jar, List<Deployment> deployments, Duration timeout)
      throws IOException {
    if (jar.length > AdminMessage.MAX_JAR_BYTES) {
      throw new BadInputException(
          "a jar may have at most " + AdminMessage.MAX_JAR_BYTES + " bytes");
    }
    Map<Integer, List<Entry>> byLane = new TreeMap<>();
    for (Deployment deployment : deployments) {
      byLane
          .computeIfAbsent(deployment.lane(), lane -> new ArrayList<>())
          .add(new Entry.Deploy(deployment));
    }
    for (int lane : byLane.keySet()) {
      for (String endpoint : logEndpoints(lane)) {
        insist(List.of(endpoint), new DeployMessage.PutJar(jar), timeout, timeout);
      }
    }
    for (Map.Entry<Integer, List<Entry>> lane : byLane.entrySet()) {
      command(lane.getKey(), lane.getValue(), timeout);
    }
  }

  /**
   * Has a lane's leader commit entries, trying both sites until the timeout. A command that ends a
   * restraint must name its {@link LogSeen} instead.
   */
  public void command(int lane, List<Entry> entries, Duration timeout) throws IOException {
    new Commander(this, timeout).log(lane, entries);
  }

  /** Commits entries in some lanes, unless they would undo something that was not seen. */
  public void command(Map<Integer, List<Entry>> byLane, LogSeen seen, Duration timeout)
      throws IOException {
    new Commander(this, timeout).log(byLane, seen);
  }

  /** Reserves names and numbers. Returns each name's claim, which may be another operator's. */
  public List<Entry.Claim> claim(List<Entry.Claim> wishes, Duration timeout) throws IOException {
    for (int lane : wishes.stream().map(Entry.Claim::lane).distinct().toList()) {
      new LaneOpening(this, lane, timeout).run();
    }
    command(Entry.Claim.LANE, List.copyOf(wishes), timeout);
    List<Entry.Claim> claims = claims(wishes.stream().map(Entry.Claim::name).toList(), timeout);
    List<Entry> copies =
        claims.stream().filter(Entry.Claim::supersedes).<Entry>map(c -> c).toList();
    for (int lane = Entry.Claim.LANE + 1; lane < config().topology().lanes(); lane++) {
      command(lane, copies, timeout);
    }
    return claims;
  }

  /** Returns the claims that there are on some names. */
  public List<Entry.Claim> claims(List<String> names, Duration timeout) throws IOException {
    List<String> leader = List.of(provenLeader(Entry.Claim.LANE, timeout));
    return insist(
            leader,
            new DeployMessage.GetClaims(names),
            DeployMessage.Claims.class,
            ATTEMPT,
            timeout)
        .claims();
  }

  /** Commits an entry in every lane. */
  public void commandAllLanes(Entry entry, Duration timeout) throws IOException {
    new Commander(this, timeout).log(inEveryLane(entry));
    requireNoFurtherLanes();
  }

  /** Likewise, unless it would undo something that was not seen. */
  public void commandAllLanes(Entry entry, LogSeen seen, Duration timeout) throws IOException {
    command(inEveryLane(entry), seen, timeout);
    requireNoFurtherLanes();
  }

  /**
   * Commits a handover in every lane. If some lane refuses, it is taken back for all but the {@code
   * earlier} workers, which were handed over before.
   */
  public void handOver(Entry.Handover order, LogSeen seen, Set<Integer> earlier, Duration timeout)
      throws IOException {
    List<Entry> undo = Commander.undoing(order, config().topology().workersPerSite(), earlier);
    new Commander(this, timeout).logInTurn(inEveryLane(order), seen, undo);
    requireNoFurtherLanes();
  }

  /** Throws if an order that was just logged has missed lanes which this configuration lacks. */
  private void requireNoFurtherLanes() throws IOException {
    var ask = new LaneChangeMessage.GetStandingOrders();
    int lanes;
    try {
      lanes = askBoth(0, ask, LaneChangeMessage.StandingOrders.class, ATTEMPT).lanes();
    } catch (IOException silent) {
      return;
    }
    if (lanes > config().topology().lanes()) {
      throw new IOException(
          "the order has not reached the newest lanes, since " + Survey.LACKS_LANES);
    }
  }

  private Map<Integer, List<Entry>> inEveryLane(Entry entry) {
    return IntStream.range(0, config().topology().lanes())
        .boxed()
        .collect(Collectors.toMap(lane -> lane, lane -> List.of(entry)));
  }

  /**
   * Stops the orders of a strategy, or of {@link Entry.Halt#ALL}, at every node in reach. It needs
   * no majority. It returns once all have answered and the log holds the halt, or else after the
   * timeout.
   */
  public HaltOutcome halt(
      String strategy, boolean cancelOrders, String who, String why, Duration timeout)
      throws IOException {
    long id = UUID.randomUUID().getLeastSignificantBits();
    Entry.Halt order = new Entry.Halt(id, strategy, cancelOrders, who, why);
    return halt(order, true, timeout);
  }

  /**
   * Likewise. Copies of one order that take several ways count as one halt.
   *
   * @param newId whether its ID was drawn for these copies, and so names no earlier halt
   */
  public HaltOutcome halt(Entry.Halt order, boolean newId, Duration timeout) throws IOException {
    return new Halting(calls, config(), order, newId).run(node -> true, timeout);
  }

  /** Likewise, as if only some nodes were in reach. */
  public HaltOutcome haltAt(Predicate<String> nodes, Entry.Halt order, Duration timeout)
      throws IOException {
    return new Halting(calls, config(), order, true).run(nodes, timeout);
  }

  /**
   * Tells a recovering log node or the witness that its disk is current. Returns false, and tells
   * it nothing, if it serves in every lane.
   */
  public boolean vouch(String node, boolean moved, Duration timeout) throws IOException {
    config().node(node);
    if (node.equals(Names.EXCHANGE) || Names.workerOf(node) > 0) {
      throw new BadInputException("only a log node or the witness can be vouched for, not " + node);
    }
    List<String> endpoints =
        ClusterConfig.endpointsOf(config().topology(), node).stream()
            .filter(endpoint -> !ClusterConfig.isFeedHandler(config().topology(), endpoint))
            .toList();
    if (endpoints.stream().allMatch(this::serves)) {
      return false;
    }
    List<String> refusals = new ArrayList<>();
    for (String endpoint : endpoints) {
      try {
        if (!ClusterConfig.isGateway(config().topology(), endpoint)) {
          insist(List.of(endpoint), new AdminMessage.Vouch(moved), timeout, timeout);
        } else if (start(endpoint, new GatewayControl.Vouch(moved), timeout)
                .await(GatewayControl.CODEC)
            instanceof GatewayControl.Refused refused) {
          refusals.add(refused.reason());
        }
      } catch (BadInputException refused) {
        refusals.add(refused.getMessage()); // the other lanes may still need it
      }
    }
    if (refusals.size() == endpoints.size()) {
      throw new BadInputException(String.join("; ", refusals));
    } else if (!refusals.isEmpty()) {
      throw new IOException("its other lanes took your word, but " + String.join("; ", refusals));
    }
    return true;
  }

  private boolean serves(String endpoint) {
    try {
      if (ClusterConfig.isGateway(config().topology(), endpoint)) {
        return start(endpoint, new GatewayControl.GetStatus(), ATTEMPT).await(GatewayControl.CODEC)
                instanceof GatewayControl.Status gateway
            && !gateway.member().role().equals("recovering");
      }
      AdminMessage status = start(endpoint, LANE_ALONE, ATTEMPT).await(AdminMessage.CODEC);
      List<MemberStatus> lanes =
          status instanceof StatusMessage.LaneStatus lane
              ? List.of(lane.member())
              : status instanceof StatusMessage.WitnessStatus witness ? witness.lanes() : List.of();
      return !lanes.isEmpty() && lanes.stream().noneMatch(one -> one.role().equals("recovering"));
    } catch (IOException silent) {
      return false;
    }
  }

  @Override
  public void close() {
    CloseHelper.closeAll(calls, book);
  }

  /** Returns a lane's two log nodes, the likelier leader first. */
  List<String> logEndpoints(int lane) {
    if (lane < 0 || lane >= config().topology().lanes()) {
      throw new BadInputException("there is no lane " + lane);
    }
    Site leader = config().topology().preferredLeaders().get(lane);
    return Stream.of(leader, leader.other())
        .map(site -> config().topology().logNodes().endpoint(site, lane))
        .toList();
  }

  /** Returns a lane's leader, once it has shown by a commit that no other has succeeded it. */
  public String provenLeader(int lane, Duration timeout) throws IOException {
    AdminMessage nothing = new AdminMessage.Command(List.of());
    return askLeader(lane, nothing, timeout);
  }

  /** Asks a log node that has all that its lane had committed before. */
  public <T extends AdminMessage> T askProvenLeader(
      int lane, AdminMessage request, Class<T> answer, Duration timeout) throws IOException {
    return insist(List.of(provenLeader(lane, timeout)), request, answer, timeout, timeout);
  }

  /** Asks the endpoints in turn until one has done it. Every request is safe to repeat. */
  void insist(List<String> endpoints, AdminMessage request, Duration attempt, Duration timeout)
      throws IOException {
    insist(endpoints, request, Answer.class, attempt, timeout);
  }

  /** Likewise, and returns the first reply of the type expected. */
  <T extends AdminMessage> T insist(
      List<String> endpoints,
      AdminMessage request,
      Class<T> expected,
      Duration attempt,
      Duration timeout)
      throws IOException {
    return repeated(request, expected, attempt).inTurn(endpoints, timeout).getValue();
  }

  <T extends AdminMessage> RepeatedCall<T> repeated(
      AdminMessage request, Class<T> expected, Duration attempt) {
    return new RepeatedCall<>(calls, request, expected, attempt);
  }

  /** Returns the first answer of either of a lane's log nodes. */
  <T extends AdminMessage> T askBoth(
      int lane, AdminMessage question, Class<T> expected, Duration timeout) throws IOException {
    return new RepeatedCall<>(calls, question, expected, timeout)
        .atOnce(logEndpoints(lane), timeout)
        .getValue();
  }

  /** Only the leader acts, so both sites are asked at once. Returns the one that did. */
  String askLeader(int lane, AdminMessage command, Duration timeout) throws IOException {
    return new RepeatedCall<>(calls, command, Answer.class, ATTEMPT)
        .atOnce(logEndpoints(lane), timeout)
        .getKey();
  }
}
