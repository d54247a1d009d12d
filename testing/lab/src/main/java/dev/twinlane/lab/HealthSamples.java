package dev.twinlane.lab;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.Health;
import dev.twinlane.evidence.HealthLog;
import dev.twinlane.evidence.HealthLog.Finding;
import dev.twinlane.evidence.Table;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.TableWriter;
import dev.twinlane.wire.Topology;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes {@code health.csv}: what {@code twinlane status} would have said at each look. */
final class HealthSamples implements Closeable {
  private static final long BEHIND_NS = 250_000_000;

  private final Topology topology;
  private final Supplier<Map<String, Long>> starved;
  private final TableWriter table;

  HealthSamples(Path directory, Topology topology, Supplier<Map<String, Long>> starved)
      throws IOException {
    this.starved = starved;
    this.topology = topology;
    table = Table.HEALTH.writerIn(directory);
  }

  void add(Monitor.Look look) {
    long timeNs = look.askedNs();
    Survey survey = look.survey();
    Health health = Health.of(topology, survey);
    boolean trading =
        survey.isLed(topology.lanes())
            && health.strategies().stream().allMatch(Health.StrategyHealth::trading);
    Finding state =
        health.ready() ? Finding.READY : trading ? Finding.TRADING : Finding.NOT_TRADING;
    add(timeNs, state, Stream.of(""));
    add(timeNs, Finding.ALERT, health.alerts().stream().map(alert -> alert.name().label()));
    add(timeNs, Finding.UNTOLD, untold(health));
    add(timeNs, Finding.BEHIND, behind(survey).map(Names::nodeOf));
    add(
        timeNs,
        Finding.BEHIND,
        Stream.of(Names.EXCHANGE).filter(name -> look.exchange().isEmpty()));
    starved
        .get()
        .forEach(
            (name, waitedNs) -> table.row(timeNs, Spelling.of(Finding.STARVED), name, waitedNs));
    add(timeNs, Finding.SLOW_CODE, slowCode(survey, health.strategies()));
  }

  @Override
  public void close() throws IOException {
    table.close();
  }

  private void add(long timeNs, Finding finding, Stream<String> subjects) {
    subjects.distinct().forEach(subject -> table.row(timeNs, Spelling.of(finding), subject, ""));
  }

  /** One strategy's alert must not pass for another's. */
  private static Stream<String> untold(Health health) {
    Set<String> named =
        health.alerts().stream()
            .filter(alert -> HealthLog.STOP_ALERTS.contains(alert.name().label()))
            .flatMap(
                alert -> Stream.concat(Stream.of(alert.subject()), alert.strategies().stream()))
            .collect(Collectors.toSet());
    return health.strategies().stream()
        .filter(strategy -> !named.isEmpty())
        .filter(
            strategy ->
                strategy.trading()
                    || Stream.of(strategy.name(), "lane " + strategy.lane(), "gateway", Alert.MANY)
                        .noneMatch(named::contains))
        .map(Health.StrategyHealth::name);
  }

  private static Stream<String> behind(Survey survey) {
    return Stream.of(
            survey.unreachable().keySet().stream(),
            survey.lanes().entrySet().stream()
                .filter(lane -> !lane.getValue().hasInputs())
                .map(Map.Entry::getKey),
            Readiness.members(survey).entrySet().stream()
                .filter(member -> member.getValue().role().equals("recovering"))
                .map(Map.Entry::getKey),
            survey.workers().entrySet().stream()
                .filter(w -> w.getValue().loading() > 0 || w.getValue().lagNs() > BEHIND_NS)
                .map(Map.Entry::getKey))
        .flatMap(endpoints -> endpoints);
  }

  private static Stream<String> slowCode(Survey survey, List<Health.StrategyHealth> strategies) {
    Map<Integer, Boolean> overloadedEverywhere =
        survey.workers().values().stream()
            .flatMap(worker -> worker.replicas().stream())
            .collect(
                Collectors.toMap(
                    StatusMessage.ReplicaStatus::strategy,
                    StatusMessage.ReplicaStatus::overloaded,
                    Boolean::logicalAnd));
    return strategies.stream()
        .filter(strategy -> overloadedEverywhere.getOrDefault(strategy.number(), false))
        .map(Health.StrategyHealth::name);
  }
}
