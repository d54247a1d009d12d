package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.GatewayControl.LoginStatus;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.login.Spread;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.wire.Topology;
import dev.twinlane.wire.VenueSymbols;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a {@link Survey} says of the gateway. A cluster that has none has nothing amiss there. */
public final class GatewayHealth {
  private static final int CALENDAR_WARNING_DAYS = 14;
  private static final String LEADERLESS = "the gateway has no leader";

  /**
   * One login at a venue.
   *
   * @param use "orders", "data" or "copies"
   * @param stage "idle", "connecting", "open", "silent" or "stopped"
   * @param holder the site that has its socket, or empty
   * @param problem why it is not open, or empty
   */
  public record Login(
      String venue,
      String name,
      String use,
      String stage,
      String holder,
      String problem,
      long nextOutgoing,
      long nextIncoming,
      int unanswered,
      boolean hasOrders) {}

  private final boolean exists;
  private final List<GatewayControl.Status> members;
  private final GatewayControl.@Nullable Status status;

  GatewayHealth(Topology topology, Survey survey) {
    exists = topology.hasGateway();
    members = List.copyOf(survey.gateways().values());
    status = survey.gateway().orElse(null);
  }

  List<Login> logins() {
    return statuses().stream()
        .map(
            login ->
                new Login(
                    venues().get(login.venue()),
                    login.name(),
                    login.forData() ? "data" : login.forCopies() ? "copies" : "orders",
                    login.stage().name().toLowerCase(Locale.ROOT),
                    login.holder(),
                    login.stage() == LoginStage.OPEN ? "" : login.problem(),
                    login.nextOutgoing(),
                    login.nextIncoming(),
                    login.unanswered(),
                    login.hasOrders()))
        .toList();
  }

  /** Says by venue what a site that falls silent would cost there. */
  Map<String, String> siteLoss() {
    Map<String, String> costs = new LinkedHashMap<>();
    List<GatewayControl.Cover> covers = status == null ? List.of() : status.covers();
    for (int venue = 0; venue < covers.size(); venue++) {
      int number = venue;
      long copyingSites =
          statuses().stream()
              .filter(
                  login ->
                      login.venue() == number
                          && login.forCopies()
                          && login.stage() == LoginStage.OPEN)
              .map(LoginStatus::holder)
              .distinct()
              .count();
      costs.put(
          venues().get(venue),
          cost(covers.get(venue), loginsAt(venue, false).count() > 1, copyingSites > 1));
    }
    return costs;
  }

  private static String cost(GatewayControl.Cover cover, boolean hasSpare, boolean copied) {
    if (cover.evicts()) {
      return "the other site takes its logins over after one failure timeout";
    }
    String held =
        "the venue keeps its login for about %d s. Meanwhile "
            .formatted(3 * cover.heartbeatSeconds());
    String fills = copied ? "fills come by drop copy" : "fills there go unseen";
    return !hasSpare
        ? held + "nothing trades or can be cancelled, and " + fills
        : held
            + "a strategy with a request in doubt there waits, "
            + fills
            + ", and orders there "
            + (cover.crossCancel() ? "are cancelled through another login" : "cannot be cancelled");
  }

  /** One site holds more than its share of a venue's order logins. */
  private record Imbalance(String venue, String text, boolean endsByItself) {}

  /** Names the logins that are about to change sites. Any that has orders may stay all day. */
  List<String> handovers() {
    return imbalances().stream().filter(Imbalance::endsByItself).map(Imbalance::text).toList();
  }

  List<Alert> imbalanceAlerts() {
    return imbalances().stream()
        .filter(one -> !one.endsByItself)
        .map(one -> Alert.of(AlertKind.LOGINS_AT_ONE_SITE, one.venue, one.text))
        .toList();
  }

  private List<Imbalance> imbalances() {
    List<Imbalance> found = new ArrayList<>();
    for (int venue = 0;
        status != null && status.version() >= 5 && venue < venues().size();
        venue++) {
      List<LoginStatus> wanted = loginsAt(venue, false).filter(GatewayHealth::isWanted).toList();
      for (Site site : Site.values()) {
        List<LoginStatus> held =
            wanted.stream().filter(one -> one.holder().equals(site.label())).toList();
        boolean anyEmpty = !held.stream().allMatch(LoginStatus::hasOrders);
        if (held.size() > Spread.shareOf(wanted.size())) {
          String text =
              "%s%s holds %d of the %d logins for orders, and gives one to %s once %s"
                  .formatted(
                      at(venue),
                      site.label(),
                      held.size(),
                      wanted.size(),
                      site.other().label(),
                      anyEmpty ? "that site can take it" : "its orders have ended");
          found.add(new Imbalance(venues().get(venue), text, anyEmpty));
        }
      }
    }
    return found;
  }

  /** Returns what in the gateway keeps a strategy from trading, or nothing. */
  String obstacle(StrategyStatus strategy) {
    if (status == null) {
      return exists ? LEADERLESS : "";
    }
    List<String> obstacles = obstacles(strategy, status).toList();
    if (!obstacles.isEmpty() && !obstacles.contains("")) {
      return obstacles.get(0);
    }
    return status.keptReports() >= GatewayControl.MOST_KEPT_REPORTS
        ? "the gateway waits for a lane to log its reports"
        : "";
  }

  /** Returns what a strategy waits for in the gateway while its orders may pass, or nothing. */
  String delay(StrategyStatus strategy) {
    if (status == null) {
      return "";
    }
    return obstacles(strategy, status)
        .filter(words -> !words.isEmpty())
        .findFirst()
        .orElse(unanswered(strategy.strategy(), status, login -> true).orElse(""));
  }

  /** Returns for each of a strategy's venues why it can send nothing there, or nothing. */
  private Stream<String> obstacles(StrategyStatus strategy, GatewayControl.Status known) {
    return IntStream.range(0, known.venues().size())
        .filter(venue -> VenueSymbols.isAmong(venue, strategy.emission().venues()))
        .mapToObj(venue -> obstacleAt(venue, strategy.strategy(), known));
  }

  private String obstacleAt(int venue, int strategy, GatewayControl.Status known) {
    if (lacks(venue, false)) {
      return at(venue) + "no login for orders is open";
    } else if (known.open() && lacks(venue, true)) {
      return at(venue) + "no login for market data is open";
    } else if (!known.held().contains(new GatewayState.Held(strategy, venue))) {
      return "";
    }
    Predicate<String> here =
        name -> loginsAt(venue, false).anyMatch(one -> one.name().equals(name));
    return at(venue)
        + unanswered(strategy, known, here).orElse("it waits for an answer of the venue");
  }

  private static Optional<String> unanswered(
      int strategy, GatewayControl.Status known, Predicate<String> login) {
    return known.overdue().stream()
        .filter(request -> request.strategy() == strategy && login.test(request.login()))
        .map(request -> "the venue has not answered " + request.clientOrderId())
        .findFirst();
  }

  /** Begins a remark with its venue, if there are several. */
  private String at(int venue) {
    return venues().size() > 1 ? "at " + venues().get(venue) + ", " : "";
  }

  List<Alert> alerts(List<Health.StrategyHealth> strategies) {
    if (status == null) {
      String text = "two of its three members must serve, and no order can leave until they do";
      return exists ? List.of(Alert.of(AlertKind.LANE_WITHOUT_LEADER, "gateway", text)) : List.of();
    }
    List<Alert> alerts = new ArrayList<>();
    for (LoginStatus login : status.logins()) {
      // One login for data is enough, and none is needed while the market is closed.
      boolean needed =
          isWanted(login) || (login.forData() && status.open() && lacks(login.venue(), true));
      if (login.stage() == LoginStage.STOPPED) {
        alerts.add(
            Alert.of(AlertKind.LOGIN_STOPPED, login.name(), at(login.venue()) + login.problem()));
      } else if (needed && login.stage() != LoginStage.OPEN) {
        String why = login.problem().isEmpty() ? "" : ": " + login.problem();
        alerts.add(
            Alert.of(
                AlertKind.LOGIN_DOWN,
                login.name(),
                at(login.venue())
                    + (login.stage() == LoginStage.SILENT
                        ? "it is of no use"
                        : "it is not logged on")
                    + why));
      }
    }
    if (status.keptReports() >= GatewayControl.MOST_KEPT_REPORTS / 2) {
      String text =
          "a lane has yet to log %d reports, and new orders stop at %d"
              .formatted(status.keptReports(), GatewayControl.MOST_KEPT_REPORTS);
      alerts.add(Alert.of(AlertKind.REPORTS_UNLOGGED, "gateway", text));
    }
    alerts.addAll(copyAlerts());
    long daysLeft = TimeUnit.NANOSECONDS.toDays(status.calendarEndsNs() - status.timeNs());
    if (status.calendarEndsNs() > 0 && daysLeft < CALENDAR_WARNING_DAYS) {
      String text =
          "the calendar lists %d more days, and the market stays closed after them"
              .formatted(Math.max(0, daysLeft));
      alerts.add(Alert.of(AlertKind.CALENDAR_ENDING, "gateway", text));
    }
    for (GatewayControl.Overdue request : status.overdue()) {
      String strategy =
          strategies.stream()
              .filter(one -> one.number() == request.strategy())
              .map(Health.StrategyHealth::name)
              .findAny()
              .orElse("strategy " + request.strategy());
      String place =
          status.logins().stream()
              .filter(login -> login.name().equals(request.login()))
              .map(login -> at(login.venue()))
              .findAny()
              .orElse("");
      String text = place + "it was sent on " + request.login() + " for " + strategy;
      alerts.add(Alert.of(AlertKind.ORDER_UNANSWERED, request.clientOrderId(), text));
    }
    status
        .uncancelled()
        .forEach(
            one ->
                alerts.add(
                    Alert.of(AlertKind.ORDERS_NOT_CANCELLED, one.strategy(), one.describe())));
    return alerts;
  }

  /** Each member knows only of the drop copies that it holds. */
  private Collection<Alert> copyAlerts() {
    Map<String, Alert> byVenue = new LinkedHashMap<>();
    for (GatewayControl.Status member : members) {
      for (int venue = 0; venue < member.covers().size(); venue++) {
        String name = member.venues().get(venue);
        String text = member.covers().get(venue).difference();
        if (!text.isEmpty()) {
          byVenue.put(name, Alert.of(AlertKind.DROP_COPY_DIFFERS, name, text));
        }
      }
    }
    return byVenue.values();
  }

  /** A login for data is wanted only in turns. */
  private static boolean isWanted(LoginStatus login) {
    return !login.forData() && login.stage() != LoginStage.IDLE;
  }

  /** Returns whether a venue should have such a login open, and has none. */
  private boolean lacks(int venue, boolean forData) {
    return loginsAt(venue, forData).anyMatch(login -> login.stage() != LoginStage.IDLE)
        && loginsAt(venue, forData).noneMatch(login -> login.stage() == LoginStage.OPEN);
  }

  private Stream<LoginStatus> loginsAt(int venue, boolean forData) {
    return statuses().stream()
        .filter(login -> login.venue() == venue && (forData ? login.forData() : login.forOrders()));
  }

  private List<String> venues() {
    return status == null ? List.of() : status.venues();
  }

  private List<LoginStatus> statuses() {
    return status == null ? List.of() : status.logins();
  }
}
