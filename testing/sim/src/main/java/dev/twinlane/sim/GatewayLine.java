package dev.twinlane.sim;

import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.sim.check.LogFacts;
import dev.twinlane.wire.StreamMessage;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's way to both members of the gateway. It also does an operator's daily work at a FIX
 * venue: it turns the plan's days, settles what the venue says that it refused, and restarts a
 * login whose numbers the venue has found again.
 */
final class GatewayLine implements VenueLine {

  private final ExchangeConfig days;
  private final List<FixVenueNode> venues;
  private final Events events;
  private final LogFacts facts;
  private final long stepNs;
  private final List<Member> members;
  private final Set<String> vouchesDue = new HashSet<>();
  private final Map<String, GatewayControl.Status> statuses = new TreeMap<>();
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private GatewayControl.@Nullable Status latest;
  private long nextStepNs;
  private long seenOpenNs;

  private record Request(GatewayControl message, Consumer<GatewayControl.Status> done) {}

  private record Member(
      String endpoint, AdminLine<GatewayControl> looks, AdminLine<GatewayControl> commands) {}

  GatewayLine(
      Environment environment,
      Plan plan,
      List<FixVenueNode> venues,
      Events events,
      LogFacts facts) {
    this.facts = facts;
    this.venues = venues;
    this.events = events;
    days = plan.exchange();
    stepNs = plan.timeoutNs() / 2;
    members =
        Stream.of(Site.values())
            .map(plan.topology()::gatewayEndpoint)
            .map(name -> new Member(name, line(environment, name), line(environment, name)))
            .toList();
  }

  @Override
  public void ask(ExchangeControl request, Consumer<ExchangeControl.Status> done) {
    GatewayControl message =
        request instanceof ExchangeControl.Open open
            ? new GatewayControl.Open(open.day())
            : request instanceof ExchangeControl.Close close
                ? new GatewayControl.Close(close.day())
                : new GatewayControl.GetStatus();
    requests.add(new Request(message, status -> done.accept(translate(status))));
  }

  @Override
  public void raiseVersion(int version, Runnable done) {
    requests.add(new Request(new GatewayControl.Finalize(version), status -> done.run()));
  }

  @Override
  public void vouch(String endpoint) {
    vouchesDue.add(endpoint);
  }

  @Override
  public void refresh() {
    for (Member member : members) {
      if (member.looks.idle() && vouchesDue.remove(member.endpoint)) {
        member.looks.ask(new GatewayControl.Vouch(false), answer -> {});
      } else if (member.looks.idle()) {
        member.looks.ask(
            new GatewayControl.GetStatus(),
            answer -> onStatus(member, (GatewayControl.Status) answer));
      }
    }
  }

  @Override
  public void forgetGateways() {
    statuses.clear();
    members.stream().map(Member::looks).filter(line -> !line.idle()).forEach(AdminLine::hangUp);
  }

  @Override
  public ExchangeControl.@Nullable Status status() {
    return latest == null ? null : translate(latest);
  }

  @Override
  public Map<String, GatewayControl.Status> gateways() {
    return statuses;
  }

  @Override
  public void onStopped(String node) {
    for (Member member : members) {
      if (Names.nodeOf(member.endpoint).equals(node)) {
        statuses.remove(member.endpoint);
        vouchesDue.remove(member.endpoint);
        member.looks.hangUp();
        member.commands.hangUp();
      }
    }
  }

  @Override
  public long poll(long nowNs) {
    if (nowNs >= nextStepNs) {
      nextStepNs = nowNs + stepNs;
      refresh();
      if (requests.isEmpty() && latest != null) {
        turnDay(latest);
        settle(latest);
        latest.logins().forEach(this::restartIfStopped);
      }
      if (!requests.isEmpty()) {
        members.forEach(member -> offer(member, requests.element()));
      }
    }
    long deadlineNs = nextStepNs;
    for (Member member : members) {
      deadlineNs =
          Math.min(deadlineNs, Math.min(member.looks.poll(nowNs), member.commands.poll(nowNs)));
    }
    return deadlineNs;
  }

  /** A request goes to both members, since it may be repeated. */
  private void offer(Member member, Request request) {
    if (request.message instanceof GatewayControl.Open open) {
      facts.days.onAskedToOpen(open.day());
    } else if (request.message instanceof GatewayControl.Close close) {
      facts.days.onAskedToClose(close.day());
    }
    if (member.commands.idle()) {
      member.commands.ask(
          request.message,
          answer -> {
            if (answer instanceof GatewayControl.Status status && status.current()) {
              onStatus(member, status);
              finish(request);
            } else if (answer instanceof GatewayControl.Refused refused && !refused.mayRetry()) {
              events.trace(Names.OPERATOR, request.message, "is refused:", refused.reason());
              finish(request);
            }
          });
    }
  }

  private void finish(Request request) {
    if (latest != null && requests.remove(request)) {
      request.done.accept(latest);
    }
  }

  private void onStatus(Member member, GatewayControl.Status status) {
    statuses.put(member.endpoint, status);
    facts.days.onStatus(status.day(), status.open(), status.openTimeNs());
    venues.forEach(venue -> venue.compare(status));
    facts.stuckCancels.check(
        status.nextReportSequence(),
        status.uncancelled(),
        venues.stream()
            .flatMap(FixVenueNode::comparedOrders)
            .filter(order -> !order.reopened) // The gateway may not have heard of that yet.
            .map(order -> order.first.get(11)));
    if (status.current() && (latest == null || status.timeNs() >= latest.timeNs())) {
      if (latest != null && status.day() > latest.day()) {
        venues.forEach(one -> one.venue.market.beginDay());
      }
      latest = status;
      seenOpenNs = status.open() ? status.timeNs() : seenOpenNs;
    }
  }

  private void turnDay(GatewayControl.Status status) {
    if (status.open() && status.timeNs() - status.openTimeNs() >= days.durationNs()) {
      requests.add(new Request(new GatewayControl.Close(status.day()), answer -> {}));
    } else if (!status.open()
        && isBeforeLastDay(status)
        && status.timeNs() - seenOpenNs >= days.nightNs()) {
      requests.add(new Request(new GatewayControl.Open(status.day() + 1), answer -> {}));
    }
  }

  private boolean isBeforeLastDay(GatewayControl.Status status) {
    return status.day() > 0 && status.day() < days.days();
  }

  /** A Reject may be lost with its connection. */
  private void settle(GatewayControl.Status status) {
    for (GatewayControl.Overdue overdue : status.overdue()) {
      String id = overdue.clientOrderId();
      if (venues.stream().anyMatch(one -> one.venue.market.sessionRejected.contains(id))) {
        events.log(Names.OPERATOR, "order settled by hand", id);
        requests.add(new Request(new GatewayControl.Settle(id, false), answer -> {}));
      }
    }
  }

  private void restartIfStopped(GatewayControl.LoginStatus login) {
    if (login.stage() == GatewayControl.LoginStage.STOPPED) {
      FixVenueNode venue = venues.get(login.venue());
      if (!venue.findNumbers(venue.settings.plain(login.name()))) {
        throw Events.violation("P8: a login has stopped at a sound venue:", login);
      }
      events.log(Names.OPERATOR, "login restarted by hand", login.name());
      requests.add(new Request(new GatewayControl.Restart(login.name(), 0, 0), answer -> {}));
    }
  }

  private ExchangeControl.Status translate(GatewayControl.Status status) {
    boolean closed = status.day() > 0 && !status.open();
    boolean settled = closed && status.settled() && !isBeforeLastDay(status);
    return new ExchangeControl.Status(
        new StreamMessage.Source(0),
        status.timeNs(),
        status.openTimeNs(),
        closed,
        settled,
        status.ticks(),
        status.nextFeedSequence(),
        status.nextReportSequence(),
        venues.stream().mapToInt(one -> one.venue.market.restingOrders()).sum(),
        settled ? venues.stream().flatMap(one -> one.positions().stream()).toList() : List.of());
  }

  private static AdminLine<GatewayControl> line(Environment environment, String endpoint) {
    return new AdminLine<>(environment, endpoint, GatewayControl.SERVICE, GatewayControl.CODEC);
  }
}
