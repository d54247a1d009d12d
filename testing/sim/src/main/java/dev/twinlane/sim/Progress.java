package dev.twinlane.sim;

import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.Emission;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.sim.check.JournalCheck;
import dev.twinlane.wire.Deployment;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Says what the cluster has still to do, judging by its statuses. Empty means nothing. */
final class Progress {
  private final Stage stage;

  Progress(Stage stage) {
    this.stage = stage;
  }

  /** Every strategy trades from home with a ready standby, and every member has recovered. */
  String trading() {
    for (String endpoint : stage.cluster.adminEndpoints()) {
      AdminMessage status = stage.operator.statuses().get(endpoint);
      if (stage.cluster.has(endpoint) && (status == null || !healthy(status))) {
        return endpoint + " is not healthy: " + status;
      }
    }
    return stage.plan.fix() == null ? "" : gateway();
  }

  /** Besides, the market has closed, every intent has its outcome, and all positions agree. */
  String settled() {
    ExchangeControl.Status exchange = stage.operator.exchangeStatus();
    if (exchange == null || !exchange.settled()) {
      return "the exchange has not settled: " + exchange;
    }
    return Stream.<Supplier<String>>of(
            this::trading,
            stage.checks.orders()::unfinished,
            stage.checks.replicas()::diverged,
            this::strays,
            this::journal,
            () -> exchange.restingOrders() == 0 ? "" : "P8: orders rest after the close",
            () -> inputs(exchange),
            () -> positions(exchange))
        .map(Supplier::get)
        .filter(problem -> !problem.isEmpty())
        .findFirst()
        .orElse("");
  }

  private boolean healthy(AdminMessage status) {
    if (status instanceof StatusMessage.LaneStatus lane) {
      int number = lane.member().lane();
      long deployed = stage.operator.deployedIn(number);
      return lane.strategies().size() == deployed
          && lane.member().waiting().isEmpty()
          && lane.strategies().stream()
              .allMatch(
                  s ->
                      s.movingTo() == 0
                          && (s.trading() || limitTooTight(s.emission()))
                          && s.standbyReady()
                          && s.emitter().equals(s.home().label()));
    } else if (status instanceof StatusMessage.WorkerStatus worker) {
      return worker.loading() == 0
          && worker.replicas().stream().allMatch(r -> r.problem().isEmpty());
    }
    return ((StatusMessage.WitnessStatus) status)
        .lanes().stream().allMatch(member -> member.waiting().isEmpty());
  }

  /** A plan may draw an age limit that its links cannot meet even when they are sound. */
  private boolean limitTooTight(Emission emission) {
    return emission.obstacle().contains("old, and expire")
        && emission.delayNs() < stage.plan.timeoutNs() / 2;
  }

  private String strays() {
    for (Map.Entry<String, AdminMessage> status : stage.operator.statuses().entrySet()) {
      int number = Names.workerOf(Names.nodeOf(status.getKey()));
      if (status.getValue() instanceof StatusMessage.WorkerStatus worker
          && worker.replicas().stream()
              .anyMatch(replica -> stage.checks.facts().host(replica.strategy()) != number)) {
        return status.getKey() + " keeps a replica of a strategy that has left";
      }
    }
    return "";
  }

  private String gateway() {
    Collection<GatewayControl.Status> members = stage.operator.survey().gateways().values();
    long serving =
        members.stream()
            .filter(member -> member.current() && member.member().waiting().isEmpty())
            .filter(member -> member.logins().stream().allMatch(Progress::isOpenOrSpare))
            .count();
    return serving == Site.values().length ? "" : "the gateway is not healthy: " + members;
  }

  private static boolean isOpenOrSpare(GatewayControl.LoginStatus login) {
    return login.forData() || login.stage() == GatewayControl.LoginStage.OPEN;
  }

  private String journal() {
    if (stage.plan.fix() != null) {
      return "";
    } else if (stage.checks.journalHasOneCopy()) {
      return "the exchange says that its journal has one copy";
    }
    FakeEndpoint<?> exchange = stage.cluster.endpoints(stage.world.node(Names.EXCHANGE)).get(0);
    return JournalCheck.hasTwoCopies(exchange) ? "" : "the journal's two copies differ";
  }

  private String inputs(ExchangeControl.Status exchange) {
    for (AdminMessage status : stage.operator.statuses().values()) {
      if (status instanceof StatusMessage.LaneStatus lane
          && (lane.nextFeedSequence() != exchange.nextFeedSequence()
              || lane.nextReportSequence() != exchange.nextReportSequence())) {
        return "a lane lacks input: " + lane + " against " + exchange;
      }
    }
    return "";
  }

  private String positions(ExchangeControl.Status exchange) {
    for (Deployment deployment : stage.plan.deployments()) {
      if (stage.checks.facts().epoch(deployment.strategy()) == 0
          && !stage.operator.hasDeployed(deployment.strategy())) {
        continue;
      }
      Map<Integer, Long> expected = new TreeMap<>();
      Arrays.stream(stage.checks.facts().changes().latest(deployment.strategy()).symbols())
          .forEach(symbol -> expected.put(symbol, 0L));
      exchange.positions().stream()
          .filter(position -> position.strategy() == deployment.strategy())
          .forEach(position -> expected.put(position.symbol(), position.quantity()));
      for (Site site : Site.values()) {
        int host = stage.checks.facts().host(deployment.strategy());
        String endpoint = Names.endpoint(Names.worker(site, host), deployment.lane());
        if (!(stage.operator.statuses().get(endpoint) instanceof StatusMessage.WorkerStatus worker)
            || worker.replicas().stream()
                .noneMatch(
                    replica ->
                        replica.strategy() == deployment.strategy()
                            && replica.outbox() == 0
                            && replica.positions().equals(expected))) {
          return "P8: "
              + endpoint
              + " lacks the positions "
              + expected
              + " of "
              + deployment.name();
        }
      }
    }
    return "";
  }
}
