package dev.twinlane.desk;

import dev.twinlane.admin.client.PositionSurvey;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.admin.health.Health.StrategyHealth;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import dev.twinlane.desk.http.TextTable;
import dev.twinlane.desk.monitor.AlertBoard;
import dev.twinlane.desk.monitor.LatencySeries;
import dev.twinlane.desk.monitor.Metrics;
import dev.twinlane.desk.monitor.Monitor;
import dev.twinlane.desk.monitor.Timeline;
import dev.twinlane.desk.monitor.Trading;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Alerts, the timeline, latency and metrics. */
record MonitorRoutes(Desk desk) {

  private static final int MAX_EVENTS = 5000;
  private static final Duration PATIENCE = Duration.ofMillis(700);

  record Events(List<Timeline.Item> events) {}

  record Latency(List<LatencySeries.Point> points) {}

  List<Route> routes() {
    return List.of(
        Route.report("/api/alerts", this::alerts),
        Route.report("/api/events", this::events, "after", "limit", "strategy"),
        Route.get("/api/latency", this::latency, "seconds"),
        Route.get("/metrics", this::metrics));
  }

  private Reply alerts(Request request) {
    Monitor monitor = desk.monitor();
    desk.views().latest(); // old news would pass for "no alerts"
    Monitor.Alerts alerts = monitor.alerts();
    boolean calm =
        alerts.alerts().stream().allMatch(alert -> alert.severity() == AlertKind.Severity.INFO);
    return new Reply(alerts, () -> lines(alerts.alerts()), calm);
  }

  private static List<String> lines(List<AlertBoard.Raised> alerts) {
    List<String> lines = new ArrayList<>();
    for (AlertBoard.Raised alert : alerts) {
      String since = ", since " + TextTable.time(alert.sinceMs());
      lines.add(
          alert.name().label() + " (" + alert.severity().label() + ") " + alert.subject() + since);
      lines.add("  " + alert.text());
      lines.add("  " + alert.advice() + " See docs/" + alert.runbook());
    }
    return lines.isEmpty() ? List.of("No alerts.") : lines;
  }

  private Reply events(Request request) throws IOException {
    long after = request.number("after", 0, Long.MAX_VALUE, 0);
    int limit = (int) request.number("limit", 1, MAX_EVENTS, 200);
    String name = request.text("strategy");
    Timeline.Subject subject = null;
    if (!name.isEmpty()) {
      StrategyHealth one = desk.views().latest().strategy(name, desk.config().topology());
      subject = new Timeline.Subject(name, one.number(), one.lane(), one.worker());
    }
    List<Timeline.Item> events = desk.monitor().events(after, limit, subject);
    return new Reply(new Events(events), () -> table(events).lines(), true);
  }

  private static TextTable table(List<Timeline.Item> events) {
    TextTable table = new TextTable("time", "source", "kind", "what");
    events.forEach(
        one -> table.add(TextTable.time(one.timeMs()), one.source(), one.kind(), one.text()));
    return table;
  }

  private Response latency(Request request) throws IOException {
    int seconds = (int) request.number("seconds", 1, LatencySeries.KEPT, 300);
    return Response.json(new Latency(desk.monitor().latency(seconds)));
  }

  private Response metrics(Request request) throws IOException {
    Monitor monitor = desk.monitor();
    View view = desk.views().latest();
    Trading trading =
        new Trading(
            PositionSurvey.gather(desk.operator(), view.survey(), PATIENCE),
            new GroupRoutes(desk).uses(view.survey(), PATIENCE));
    return Response.of(
        Metrics.CONTENT_TYPE, Metrics.text(monitor, view.survey(), view.health(), trading));
  }
}
