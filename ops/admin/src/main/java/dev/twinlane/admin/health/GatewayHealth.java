package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.GatewayControl.LoginStatus;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a {@link Survey} says of the gateway. A cluster that has none has nothing amiss there. */
public final class GatewayHealth {
  private static final int CALENDAR_WARNING_DAYS = 14;
  private static final String LEADERLESS = "the gateway has no leader";

  /**
   * One login at the venue.
   *
   * @param use "orders" or "data"
   * @param stage "idle", "connecting", "open", "silent" or "stopped"
   * @param holder the site that has its socket, or empty
   * @param problem why it is not open, or empty
   */
  public record Login(
      String name,
      String use,
      String stage,
      String holder,
      String problem,
      long nextOutgoing,
      long nextIncoming,
      int unanswered) {}

  private final boolean exists;
  private final GatewayControl.@Nullable Status status;

  GatewayHealth(Topology topology, Survey survey) {
    exists = topology.hasGateway();
    status = survey.gateway().orElse(null);
  }

  List<Login> logins() {
    return statuses().stream()
        .map(
            login ->
                new Login(
                    login.name(),
                    login.forData() ? "data" : "orders",
                    login.stage().name().toLowerCase(Locale.ROOT),
                    login.holder(),
                    login.stage() == LoginStage.OPEN ? "" : login.problem(),
                    login.nextOutgoing(),
                    login.nextIncoming(),
                    login.unanswered()))
        .toList();
  }

  /** Returns what in the gateway keeps a strategy from trading, or nothing. */
  String obstacle(int strategy) {
    if (status == null) {
      return exists ? LEADERLESS : "";
    } else if (!anyOpen(false)
        && status.logins().stream().anyMatch(GatewayHealth::isWantedForOrders)) {
      return "no login for orders is open";
    } else if (status.open() && lacksData()) {
      return "no login for market data is open";
    }
    if (status.keptReports() >= GatewayControl.MOST_KEPT_REPORTS) {
      return "the gateway waits for a lane to log its reports";
    }
    if (status.held().stream().noneMatch(held -> held.strategy() == strategy)) {
      return "";
    }
    return delay(strategy).isEmpty() ? "it waits for an answer of the venue" : delay(strategy);
  }

  /** Returns what a strategy waits for in the gateway while its orders may pass, or nothing. */
  String delay(int strategy) {
    return Stream.ofNullable(status)
        .flatMap(known -> known.overdue().stream())
        .filter(request -> request.strategy() == strategy)
        .map(request -> "the venue has not answered " + request.clientOrderId())
        .findFirst()
        .orElse("");
  }

  List<Alert> alerts(List<Health.StrategyHealth> strategies) {
    if (status == null) {
      String text = "two of its three members must serve, and no order can leave until they do";
      return exists ? List.of(Alert.of(AlertKind.LANE_WITHOUT_LEADER, "gateway", text)) : List.of();
    }
    List<Alert> alerts = new ArrayList<>();
    for (LoginStatus login : status.logins()) {
      // One login for data is enough, and none is needed while the market is closed.
      boolean needed = isWantedForOrders(login) || (status.open() && lacksData());
      if (login.stage() == LoginStage.STOPPED) {
        alerts.add(Alert.of(AlertKind.LOGIN_STOPPED, login.name(), login.problem()));
      } else if (needed && login.stage() != LoginStage.OPEN) {
        String why = login.problem().isEmpty() ? "" : ": " + login.problem();
        alerts.add(
            Alert.of(
                AlertKind.LOGIN_DOWN,
                login.name(),
                (login.stage() == LoginStage.SILENT ? "it is of no use" : "it is not logged on")
                    + why));
      }
    }
    if (status.keptReports() >= GatewayControl.MOST_KEPT_REPORTS / 2) {
      String text =
          "a lane has yet to log %d reports, and new orders stop at %d"
              .formatted(status.keptReports(), GatewayControl.MOST_KEPT_REPORTS);
      alerts.add(Alert.of(AlertKind.REPORTS_UNLOGGED, "gateway", text));
    }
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
      String text = "it was sent on " + request.login() + " for " + strategy;
      alerts.add(Alert.of(AlertKind.ORDER_UNANSWERED, request.clientOrderId(), text));
    }
    return alerts;
  }

  private static boolean isWantedForOrders(LoginStatus login) {
    return !login.forData() && login.stage() != LoginStage.IDLE;
  }

  private boolean lacksData() {
    return statuses().stream().anyMatch(LoginStatus::forData) && !anyOpen(true);
  }

  private boolean anyOpen(boolean forData) {
    return statuses().stream()
        .anyMatch(login -> login.forData() == forData && login.stage() == LoginStage.OPEN);
  }

  private List<LoginStatus> statuses() {
    return status == null ? List.of() : status.logins();
  }
}
