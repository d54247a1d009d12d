package dev.twinlane.sim;

import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Deploys, gives commands and reads statuses, through the same messages as a real operator. */
final class Operator implements Agent {
  private static final long RETRY_NS = 20 * World.MILLISECOND_NS;

  private final World world;
  private final Environment environment;
  private final Map<String, AdminLine<AdminMessage>> statusLines = new LinkedHashMap<>();
  private final Map<String, AdminLine<AdminMessage>> commandLines = new LinkedHashMap<>();
  private final Map<String, AdminMessage> statuses = new TreeMap<>();
  private final List<AdminLine<?>> lines = new ArrayList<>();
  private final AdminLine<ExchangeControl> exchange;
  private Runnable wake = () -> {};
  private ExchangeControl.@Nullable Status exchangeStatus;

  private Operator(World world, Environment environment, List<String> endpoints) {
    this.world = world;
    this.environment = environment;
    exchange =
        new AdminLine<>(
            environment, Names.EXCHANGE, ExchangeControl.SERVICE, ExchangeControl.CODEC);
    lines.add(exchange);
    endpoints.forEach(endpoint -> statusLines.put(endpoint, line(endpoint)));
  }

  static Operator start(World world, List<String> endpoints) {
    FakeEndpoint<Operator> endpoint =
        world.start(Names.OPERATOR, environment -> new Operator(world, environment, endpoints));
    endpoint.agent().wake = () -> endpoint.call(agent -> {});
    return endpoint.agent();
  }

  /** Stores the jar at both sites, then deploys. */
  void deploy(Deployment deployment, byte[] jar, Runnable done) {
    int lane = deployment.lane();
    AdminMessage put = new AdminMessage.PutJar(jar);
    Runnable deploy = () -> command(lane, new Entry.Deploy(deployment), done);
    request(Site.NORTH, lane, put, () -> request(Site.SOUTH, lane, put, deploy));
  }

  void command(int lane, Entry entry, Runnable done) {
    request(Site.NORTH, lane, new AdminMessage.Command(List.of(Entry.CODEC.toBytes(entry))), done);
  }

  void openMarket() {
    exchange.ask(new ExchangeControl.Open(), status -> {});
    wake.run();
  }

  /** Asks every endpoint that has answered the last such request for its status. */
  void refresh() {
    statusLines.forEach(
        (endpoint, line) -> {
          if (line.idle()) {
            line.ask(new AdminMessage.GetStatus(), status -> statuses.put(endpoint, status));
          }
        });
    if (exchange.idle()) {
      exchange.ask(
          new ExchangeControl.GetStatus(true),
          status -> exchangeStatus = (ExchangeControl.Status) status);
    }
    wake.run();
  }

  /** Returns each endpoint's last status, if it gave one in its present life. */
  Map<String, AdminMessage> statuses() {
    return statuses;
  }

  ExchangeControl.@Nullable Status exchangeStatus() {
    return exchangeStatus;
  }

  void forget(FakeNode stopped) {
    for (Map<String, AdminLine<AdminMessage>> group : List.of(statusLines, commandLines)) {
      group.forEach(
          (endpoint, line) -> {
            if (Names.nodeOf(endpoint).equals(stopped.name())) {
              statuses.remove(endpoint);
              line.hangUp();
            }
          });
    }
    if (stopped.name().equals(Names.EXCHANGE)) {
      exchangeStatus = null;
      exchange.hangUp();
    }
    wake.run();
  }

  @Override
  public long poll(long nowNs) {
    long deadlineNs = Long.MAX_VALUE;
    for (int i = 0; i < lines.size(); i++) {
      deadlineNs = Math.min(deadlineNs, lines.get(i).poll(nowNs));
    }
    return deadlineNs;
  }

  /** A command goes to whichever site leads, and anything else to the site named. */
  private void request(Site site, int lane, AdminMessage message, Runnable done) {
    boolean anySite = message instanceof AdminMessage.Command;
    boolean asleep = !world.node(Names.logNode(site)).up();
    Runnable again =
        () ->
            world.after(
                RETRY_NS, () -> request(anySite ? site.other() : site, lane, message, done));
    if (asleep) {
      again.run();
      return;
    }
    commandLines
        .computeIfAbsent(Names.endpoint(Names.logNode(site), lane), this::line)
        .ask(
            message,
            reply -> {
              AdminMessage.Answer answer = (AdminMessage.Answer) reply;
              if (answer.refusal().isEmpty() || answer.refusal().contains("is not gone")) {
                done.run();
              } else if (answer.retry()) {
                again.run();
              } else {
                throw Events.violation("a sound request was refused:", answer.refusal());
              }
            });
    wake.run();
  }

  private AdminLine<AdminMessage> line(String endpoint) {
    AdminLine<AdminMessage> line =
        new AdminLine<>(environment, endpoint, AdminMessage.SERVICE, AdminMessage.CODEC);
    lines.add(line);
    return line;
  }
}
