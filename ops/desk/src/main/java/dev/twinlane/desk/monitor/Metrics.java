package dev.twinlane.desk.monitor;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.admin.health.Health;
import dev.twinlane.api.Prices;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.node.admin.StatusMessage.WorkerStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** What Prometheus scrapes. {@code docs/monitoring.md} lists it. */
public final class Metrics {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final double NS = 1e9;

  private final Exposition out = new Exposition();
  private final Survey survey;
  private final Health health;

  private Metrics(Survey survey, Health health) {
    this.survey = survey;
    this.health = health;
  }

  public static byte[] text(Monitor monitor, Survey survey, Health health, Trading trading)
      throws IOException {
    Metrics metrics = new Metrics(survey, health);
    metrics.addAlerts(monitor.alerts());
    metrics.addNodes(monitor);
    metrics.addMembers();
    metrics.addGateway();
    metrics.addWorkers(monitor.readings());
    metrics.addLanesAndStrategies();
    metrics.addTrading(trading);
    return metrics.out.text();
  }

  private void addTrading(Trading trading) {
    Map<Labels, Valuation> books = new HashMap<>();
    Map<Labels, Double> gauges = new HashMap<>();
    for (Health.StrategyHealth one : health.strategies()) {
      Valuation valuation = trading.valuations().get(one.number());
      if (valuation != null) {
        Labels labels = strategy(one.name());
        books.put(labels, valuation);
        valuation
            .gauges()
            .forEach(gauge -> gauges.put(labels.add("name", gauge.name()), gauge.value()));
      }
    }
    out.gauge(
        "strategy_pnl",
        "Its whole profit, before fees.",
        books,
        v -> (v.realizedPnl() + v.unrealizedPnl()) / Prices.UNIT);
    out.gauge(
        "strategy_day_pnl", "Its profit since the open.", books, v -> v.dayPnl() / Prices.UNIT);
    out.gauge(
        "strategy_gross_value",
        "What its long and short positions are worth together.",
        books,
        v -> (v.longValue() + v.shortValue()) / Prices.UNIT);
    out.gauge(
        "strategy_open_orders", "Its orders that have not ended.", books, Valuation::openOrders);
    out.counter(
        "strategy_signals_heard", "Signals that it has heard.", books, Valuation::signalsHeard);
    out.counter(
        "strategy_signals_missed",
        "Signals that it missed, as their publishers were told.",
        books,
        Valuation::signalsMissed);
    out.gauge("strategy_gauge", "A gauge that its code sets.", gauges, value -> value);

    var limits = by(trading.limits(), use -> Labels.of("group", use.group(), "limit", use.limit()));
    out.gauge("group_limit", "A limit over a group of strategies.", limits, Trading.LimitUse::max);
    out.gauge("group_limit_used", "How much of it is used.", limits, Trading.LimitUse::used);
  }

  private void addAlerts(Monitor.Alerts alerts) {
    out.gauge(
        "alert_start_time_seconds",
        "When a raised alert began.",
        by(
            alerts.alerts(),
            alert -> Labels.of("name", alert.name().label(), "subject", alert.subject())),
        alert -> alert.sinceMs() / 1e3);
    out.gauge(
        "ready",
        "Whether every strategy has a ready standby, and trades or waits for the open.",
        Map.of(Labels.EMPTY, health),
        all -> bit(all.ready()));
    out.gauge(
        "site_can_be_lost",
        "Whether trading would go on without the site.",
        by(List.of(Site.values()), site -> Labels.of("site", site.label())),
        site -> bit(canBeLost(site)));
    var witness = by(Stream.ofNullable(alerts.witness()).toList(), any -> Labels.EMPTY);
    out.gauge("witness_stored_bytes", "What the witness stores.", witness, w -> w.storedBytes());
    out.gauge("witness_quota_bytes", "The most that it may store.", witness, w -> w.quotaBytes());
    out.gauge(
        "witness_time_until_full_seconds",
        "Until the witness reaches its quota or fills its disk, at the pace of the last 10 s.",
        witness,
        w -> w.fullInSeconds() == null ? Double.POSITIVE_INFINITY : w.fullInSeconds());
  }

  private boolean canBeLost(Site site) {
    return health.alerts().stream()
        .noneMatch(
            alert ->
                alert.name() == AlertKind.SITE_CANNOT_BE_LOST
                    && alert.subject().equals(site.label()));
  }

  private void addNodes(Monitor monitor) {
    Map<Labels, Boolean> up = new HashMap<>();
    health.members().keySet().forEach(node -> up.put(node(node), true));
    survey.workers().keySet().forEach(endpoint -> up.put(node(endpoint), true));
    survey.unreachable().keySet().forEach(endpoint -> up.put(node(endpoint), false));
    out.gauge("node_up", "Whether all of a node's lanes answer this desk.", up, Metrics::bit);
    var readings = relabel(monitor.readings(), Metrics::node);
    out.gauge(
        "disk_free_bytes",
        "Free where a node keeps its data.",
        readings,
        r -> r.reading().diskFreeBytes());
    out.gauge(
        "disk_size_bytes", "The size of that file system.", readings, r -> r.reading().diskBytes());
    out.gauge(
        "certificate_end_time_seconds",
        "When a node's certificate, the authority's or a desk's https.crt runs out.",
        relabel(monitor.certificateEndsMs(), Metrics::node),
        endMs -> endMs / 1e3);
    out.gauge(
        "node_release",
        "1, for the release that a node runs.",
        by(
            List.copyOf(monitor.releases().entrySet()),
            node -> Labels.of("node", node.getKey(), "release", node.getValue())),
        node -> 1);
  }

  private void addGateway() {
    var logins =
        by(
            health.logins(),
            login -> Labels.of("login", login.name(), "use", login.use(), "venue", login.venue()));
    out.gauge("login_open", "Whether a login is open.", logins, l -> bit(l.stage().equals("open")));
    out.gauge("login_unanswered", "Its requests that have no answer.", logins, l -> l.unanswered());
    out.gauge("login_next_outgoing", "Our next sequence number.", logins, l -> l.nextOutgoing());
    out.gauge("login_next_incoming", "The venue's next number.", logins, l -> l.nextIncoming());
    var gateway = by(survey.gateway().stream().toList(), any -> Labels.EMPTY);
    out.gauge(
        "gateway_resting_orders", "What rests at the venue.", gateway, g -> g.restingOrders());
    out.gauge(
        "gateway_kept_reports",
        "The reports that a lane has yet to log.",
        gateway,
        g -> g.keptReports());
  }

  private void addMembers() {
    Map<Labels, MemberStatus> members = new HashMap<>();
    health
        .members()
        .forEach(
            (node, lanes) ->
                lanes.forEach(one -> members.put(endpoint(Names.endpoint(node, one.lane())), one)));
    out.gauge(
        "log_leader",
        "Whether a member leads its lane.",
        members,
        m -> bit(m.role().equals("leader")));
    out.gauge("log_term", "The term that it is in.", members, MemberStatus::term);
    out.gauge(
        "log_commit_position",
        "The last position that it knows to be committed.",
        members,
        MemberStatus::commitPosition);
    out.gauge("log_stored_bytes", "The size of its log.", members, MemberStatus::storedBytes);
    out.gauge(
        "log_sync_p99_seconds",
        "The 99th percentile of its syncs since it started.",
        members,
        m -> m.syncP99Ns() / NS);
  }

  private void addWorkers(Map<String, Readings.Latest> readings) {
    Map<Labels, WorkerStatus> workers = relabel(survey.workers(), Metrics::endpoint);
    out.gauge(
        "worker_lag_seconds",
        "How far a worker is behind the exchange's clock.",
        workers,
        w -> w.lagNs() / NS);
    out.gauge(
        "worker_longest_step_seconds",
        "The longest replay of one record in the last second or two.",
        workers,
        w -> w.longestStepNs() / NS);
    out.counter(
        "worker_deliveries", "Ticks handed to strategies.", workers, WorkerStatus::deliveries);
    readings.keySet().removeIf(endpoint -> Names.workerOf(Names.nodeOf(endpoint)) == 0);
    out.histogram(
        "tick_to_order_seconds",
        "From a tick to its order's arrival at the exchange, as the emitter reckons it.",
        relabel(readings, Metrics::endpoint),
        Readings.Latest::tickToOrderUs);
  }

  /**
   * A log node that is catching up would make counters fall, so only a lane with a leader counts.
   */
  private void addLanesAndStrategies() {
    List<LaneStatus> led =
        survey.lanes().values().stream()
            .map(view -> view.member().lane())
            .distinct()
            .filter(survey::hasLeader)
            .flatMap(lane -> survey.lane(lane).stream())
            .toList();
    var lanes = by(led, view -> Labels.of("lane", String.valueOf(view.member().lane())));
    out.counter("lane_ticks", "Ticks logged.", lanes, LaneStatus::ticks);
    out.counter("lane_logged_bytes", "Bytes logged.", lanes, LaneStatus::bytes);
    var logged =
        by(
            led.stream().flatMap(view -> view.strategies().stream()).toList(),
            one -> strategy(one.name()));
    out.counter(
        "strategy_cancelled_unsent",
        "Intents that were cancelled unsent.",
        logged,
        StrategyStatus::cancelledUnsent);
    out.counter("strategy_fills", "Its fills.", logged, StrategyStatus::fills);
    out.counter(
        "strategy_hash_mismatches",
        "Rebuilds because its replicas differed.",
        logged,
        s -> s.mishaps().mismatches());
    out.gauge(
        "strategy_state_copied",
        "Whether its replicas descend from state that no twin has checked.",
        logged,
        s -> bit(s.mishaps().loneStateCopied()));
    var strategies = by(health.strategies(), one -> strategy(one.name()));
    out.gauge(
        "strategy_trading", "Whether its state is trading.", strategies, s -> bit(s.trading()));
    out.gauge(
        "strategy_state",
        "Is 1, with the strategy's state as a label.",
        by(health.strategies(), one -> strategy(one.name()).add("state", one.state().label())),
        any -> 1);
    out.gauge(
        "strategy_at_home",
        "Whether its home site holds the right to emit.",
        strategies,
        s -> bit(s.emitter().equals(s.home())));
    out.gauge(
        "strategy_standby_lag_seconds",
        "How far its standby is behind. Absent if it has none.",
        strategies,
        s -> s.standbyLagNs() < 0 ? Double.NaN : s.standbyLagNs() / NS);
    // With no replica in reach the count reads 0, which would look like a restart of the counter.
    strategies.values().removeIf(s -> !s.canSend() && !s.standbyReady());
    out.counter(
        "strategy_denials",
        "Requests that its limits denied.",
        strategies,
        s -> s.risk().denials());
    out.counter(
        "strategy_skipped_ticks",
        "Ticks that it missed because it was late.",
        strategies,
        s -> s.ration().skipped());
    out.gauge(
        "strategy_tick_ration",
        "The most ticks a second that it gets, or 0 if it gets all.",
        strategies,
        s -> s.ration().ticksPerSecond());
  }

  private static Labels node(String endpoint) {
    return Labels.of("node", Names.nodeOf(endpoint));
  }

  private static Labels endpoint(String endpoint) {
    return node(endpoint).add("lane", String.valueOf(Names.laneOf(endpoint)));
  }

  private static Labels strategy(String name) {
    return Labels.of("strategy", name);
  }

  private static <T> Map<Labels, T> by(Collection<T> rows, Function<T, Labels> labels) {
    Map<Labels, T> map = new HashMap<>();
    rows.forEach(row -> map.put(labels.apply(row), row));
    return map;
  }

  private static <T> Map<Labels, T> relabel(Map<String, T> rows, Function<String, Labels> labels) {
    Map<Labels, T> map = new HashMap<>();
    rows.forEach((key, row) -> map.put(labels.apply(key), row));
    return map;
  }

  private static double bit(boolean value) {
    return value ? 1 : 0;
  }
}
