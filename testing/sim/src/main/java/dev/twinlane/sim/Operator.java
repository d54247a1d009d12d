package dev.twinlane.sim;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.link.DataMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Deploys, gives commands and reads statuses, through the same messages as a real operator. */
final class Operator implements Agent {
  private static final long RETRY_NS = 20 * World.MILLISECOND_NS;

  final Handovers handovers = new Handovers();
  private final World world;

  /** Where each member is, by the name that it would have on its site's first log node. */
  private final Map<String, String> members = new HashMap<>();

  private final Environment environment;
  private final Map<String, AdminLine<AdminMessage>> statusLines = new LinkedHashMap<>();
  private final Map<String, AdminLine<AdminMessage>> commandLines = new LinkedHashMap<>();
  private final Map<String, AdminLine<DataMessage>> dataLines = new LinkedHashMap<>();
  private final Map<String, AdminMessage> statuses = new TreeMap<>();
  private final List<AdminLine<?>> lines = new ArrayList<>();
  private final VenueLine venue;

  /** The lane of each strategy that it has begun to deploy. */
  private final Map<Integer, Integer> deployments = new TreeMap<>();

  private int archivesLost;
  private boolean archiveSpoiled;
  private Runnable wake = () -> {};

  private Operator(World world, Environment environment, List<String> endpoints, VenueLine venue) {
    this.world = world;
    this.environment = environment;
    this.venue = venue;
    endpoints.stream()
        .filter(endpoint -> Names.isLogNode(Names.nodeOf(endpoint)))
        .forEach(
            endpoint ->
                members.put(
                    onFirstNode(Names.siteOf(endpoint).orElseThrow(), Names.laneOf(endpoint)),
                    endpoint));
    endpoints.forEach(endpoint -> statusLines.put(endpoint, line(endpoint)));
  }

  static Operator start(World world, List<String> endpoints) {
    return start(world, endpoints, ExchangeLine::new);
  }

  static Operator start(
      World world, List<String> endpoints, Function<Environment, VenueLine> venue) {
    FakeEndpoint<Operator> endpoint =
        world.start(Names.OPERATOR, env -> new Operator(world, env, endpoints, venue.apply(env)));
    endpoint.agent().wake = () -> endpoint.call(agent -> {});
    return endpoint.agent();
  }

  /** What an entry names that the cluster may not have yet. */
  record Files(List<byte[]> jars, List<byte[]> data) {
    static final Files NONE = new Files(List.of(), List.of());
  }

  /** Returns how many strategies it has begun to deploy in a lane. */
  long deployedIn(int lane) {
    return deployments.values().stream().filter(each -> each == lane).count();
  }

  boolean hasDeployed(int strategy) {
    return deployments.containsKey(strategy);
  }

  void onChangedLanes(int strategy, Deployment successor) {
    deployments.remove(strategy);
    deployments.put(successor.strategy(), successor.lane());
  }

  void deploy(Deployment deployment, byte[] jar, Runnable done) {
    deployments.put(deployment.strategy(), deployment.lane());
    submit(
        deployment.lane(), new Entry.Deploy(deployment), new Files(List.of(jar), List.of()), done);
  }

  /** Stores the files at both sites, then has the entry logged. */
  void submit(int lane, Entry entry, Files files, Runnable done) {
    int lostBefore = archivesLost;
    Consumer<String> answered =
        refusal -> {
          // A site may also be getting back a file that an earlier entry brought.
          boolean mayLack = archivesLost > (entry instanceof Entry.Deploy ? lostBefore : 0);
          if (refusal.contains("not uploaded") && (mayLack || archiveSpoiled)) {
            world.after(RETRY_NS, () -> submit(lane, entry, files, done));
          } else {
            expectNone(done).accept(refusal);
          }
        };
    store(lane, files, () -> request(Site.NORTH, lane, order(entry), answered));
  }

  void store(int lane, Files files, Runnable done) {
    Runnable next = done;
    for (Site site : List.of(Site.SOUTH, Site.NORTH)) {
      for (byte[] jar : files.jars) {
        Runnable then = next;
        next = () -> request(site, lane, new DeployMessage.PutJar(jar), expectNone(then));
      }
      for (byte[] data : files.data) {
        Runnable then = next;
        next = () -> push(member(site, lane), data, 0, then);
      }
    }
    next.run();
  }

  private void push(String endpoint, byte[] data, int offset, Runnable done) {
    byte[] content =
        Arrays.copyOfRange(data, offset, Math.min(data.length, offset + DataMessage.PIECE_BYTES));
    dataLines
        .computeIfAbsent(endpoint, unused -> line(endpoint, DataMessage.SERVICE, DataMessage.CODEC))
        .ask(
            new DataMessage.Piece(StrategyCode.hash(data), data.length, offset, content),
            reply -> {
              int stored = (int) ((DataMessage.Progress) reply).bytes();
              if (stored == data.length) {
                done.run();
              } else {
                world.after(
                    stored > offset ? 0 : RETRY_NS, () -> push(endpoint, data, stored, done));
              }
            });
    wake.run();
  }

  /**
   * Only this and {@link #onArchiveSpoiled} excuse a site for lacking a jar that it acknowledged.
   */
  void onArchiveLost() {
    archivesLost++;
  }

  /** An archive's files may fail to be read at any later time. */
  void onArchiveSpoiled() {
    archiveSpoiled = true;
  }

  /** A site may be back, and leading, by the time that it is declared gone. It then refuses. */
  void command(int lane, Entry entry, Runnable done) {
    int undoneBefore = handovers.undone();
    Consumer<String> answered =
        refusal -> {
          boolean excused =
              entry instanceof Entry.Handover order
                  ? refusal.contains("have nowhere to go") && handovers.crosses(order, undoneBefore)
                  : refusal.contains("is not gone");
          expectNone(done).accept(excused ? "" : refusal);
        };
    request(Site.NORTH, lane, order(entry), answered);
  }

  /**
   * Gives a command that is no longer valid once it is logged, and so needs an ID to be repeated.
   */
  void commandOnce(int lane, Entry entry, long id, Runnable done) {
    attempt(lane, entry, id, expectNone(done));
  }

  /** Likewise, and tells of its refusal, which is empty if there was none. */
  void attempt(int lane, Entry entry, long id, Consumer<String> answered) {
    var command = new AdminMessage.Command(List.of(Entry.CODEC.toBytes(entry)), id, 0, false);
    request(Site.NORTH, lane, command, answered);
  }

  private static AdminMessage order(Entry entry) {
    return new AdminMessage.Command(List.of(Entry.CODEC.toBytes(entry)));
  }

  private static Consumer<String> expectNone(Runnable done) {
    return refusal -> {
      if (!refusal.isEmpty()) {
        throw Events.violation("a sound request was refused:", refusal);
      }
      done.run();
    };
  }

  /** Asks one endpoint, until it answers. */
  void ask(String endpoint, AdminMessage request, Consumer<AdminMessage> answered) {
    commandLines.computeIfAbsent(endpoint, this::line).ask(request, answered);
    wake.run();
  }

  /** Like {@link #ask}, but does not queue behind a command that cannot be committed. */
  void askApart(String endpoint, AdminMessage request, Consumer<AdminMessage> answered) {
    AdminLine<AdminMessage> line = line(endpoint);
    line.ask(
        request,
        answer -> {
          world.after(
              0,
              () -> {
                line.hangUp();
                lines.remove(line);
              });
          answered.accept(answer);
        });
    wake.run();
  }

  void openMarket() {
    askExchange(new ExchangeControl.Open(), status -> {});
  }

  /** Has the exchange do something, and tells of its answer. */
  void askExchange(ExchangeControl request, Consumer<ExchangeControl.Status> done) {
    venue.ask(request, done);
    wake.run();
  }

  void vouchForGateway(String endpoint) {
    venue.vouch(endpoint);
    wake.run();
  }

  void raiseGatewayVersion(int version, Runnable done) {
    venue.raiseVersion(version, done);
  }

  /** Asks every endpoint that has answered the last such request for its status. */
  void refresh() {
    statusLines.forEach(
        (endpoint, line) -> {
          if (line.idle()) {
            line.ask(new StatusMessage.GetStatus(true), status -> statuses.put(endpoint, status));
          }
        });
    venue.refresh();
    wake.run();
  }

  /** Forgets every status and every request under way, and asks all endpoints anew. */
  void refreshAll() {
    statusLines.values().stream().filter(line -> !line.idle()).forEach(AdminLine::hangUp);
    statuses.clear();
    venue.forgetGateways();
    refresh();
  }

  /** Returns each endpoint's last status, if it gave one in its present life. */
  Map<String, AdminMessage> statuses() {
    return statuses;
  }

  /** Returns the last statuses as an operator's command would have gathered them. */
  Survey survey() {
    Map<String, StatusMessage.LaneStatus> lanes = new TreeMap<>();
    Map<String, StatusMessage.WorkerStatus> workers = new TreeMap<>();
    Map<String, String> unreachable = new TreeMap<>();
    for (String endpoint : statusLines.keySet()) {
      AdminMessage status = statuses.get(endpoint);
      if (status instanceof StatusMessage.LaneStatus lane) {
        lanes.put(endpoint, lane);
      } else if (status instanceof StatusMessage.WorkerStatus worker) {
        workers.put(endpoint, worker);
      } else if (status == null) {
        unreachable.put(endpoint, "it does not answer");
      }
    }
    return new Survey(
        lanes,
        workers,
        (StatusMessage.WitnessStatus) statuses.get(Names.WITNESS),
        unreachable,
        new TreeMap<>(venue.gateways()),
        Map.of());
  }

  ExchangeControl.@Nullable Status exchangeStatus() {
    return venue.status();
  }

  void forget(FakeNode stopped) {
    for (Map<String, ? extends AdminLine<?>> group :
        List.of(statusLines, commandLines, dataLines)) {
      group.forEach(
          (endpoint, line) -> {
            if (Names.nodeOf(endpoint).equals(stopped.name())) {
              statuses.remove(endpoint);
              line.hangUp();
            }
          });
    }
    venue.onStopped(stopped.name());
    wake.run();
  }

  @Override
  public long poll(long nowNs) {
    long deadlineNs = venue.poll(nowNs);
    for (int i = 0; i < lines.size(); i++) {
      deadlineNs = Math.min(deadlineNs, lines.get(i).poll(nowNs));
    }
    return deadlineNs;
  }

  private String member(Site site, int lane) {
    return members.getOrDefault(onFirstNode(site, lane), onFirstNode(site, lane));
  }

  private static String onFirstNode(Site site, int lane) {
    return Names.endpoint(Names.logNode(site), lane);
  }

  /** A command goes to whichever site leads, and anything else to the site named. */
  private void request(Site site, int lane, AdminMessage message, Consumer<String> done) {
    boolean anySite = message instanceof AdminMessage.Command;
    boolean asleep = !world.node(Names.nodeOf(member(site, lane))).up();
    Runnable again =
        () ->
            world.after(
                RETRY_NS, () -> request(anySite ? site.other() : site, lane, message, done));
    if (asleep) {
      again.run();
      return;
    }
    commandLines
        .computeIfAbsent(member(site, lane), this::line)
        .ask(
            message,
            reply -> {
              AdminMessage.Answer answer = (AdminMessage.Answer) reply;
              // A log node knows of a worker that has joined only once it has seen its lease.
              if (answer.retry()
                  || answer.refusal().startsWith("there is no worker")
                  || answer.refusal().contains("cannot be stored")) {
                again.run();
              } else {
                done.accept(answer.refusal());
              }
            });
    wake.run();
  }

  private AdminLine<AdminMessage> line(String endpoint) {
    return line(endpoint, AdminMessage.SERVICE, AdminMessage.CODEC);
  }

  private <M> AdminLine<M> line(String endpoint, String service, Codec<M> codec) {
    AdminLine<M> line = new AdminLine<>(environment, endpoint, service, codec);
    lines.add(line);
    return line;
  }
}
