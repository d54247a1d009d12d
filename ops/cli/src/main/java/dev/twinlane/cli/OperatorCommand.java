package dev.twinlane.cli;

import dev.twinlane.server.Health;
import dev.twinlane.server.Operator;
import dev.twinlane.server.Survey;
import dev.twinlane.server.placement.Layout;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;

/** A command to a running cluster. */
abstract class OperatorCommand extends ClusterCommand {
  private static final int MAX_TIMEOUT_SECONDS = 86_400;
  static final int SURVEY_SECONDS = 3;

  OperatorCommand(PrintStream out, int timeoutSeconds) {
    super(out, timeoutSeconds);
  }

  /** Does the command and returns its exit code. */
  abstract int run(Operator operator) throws IOException;

  @Override
  public final Integer call() throws IOException {
    Ranges.check("--timeout", timeoutSeconds, 1, MAX_TIMEOUT_SECONDS);
    try (Operator operator = new Operator(cluster.directory)) {
      return attempt(operator);
    }
  }

  int attempt(Operator operator) throws IOException {
    return run(operator);
  }

  /**
   * Returns the strategies of all lanes. A part of the list could mislead, so all must be known.
   */
  List<Health.StrategyHealth> strategies(Operator operator) throws IOException {
    Topology topology = operator.config().topology();
    Survey survey = survey(operator);
    survey.requireLeaders(topology.lanes());
    return Health.of(topology, survey).strategies();
  }

  Layout layout(Operator operator) throws IOException {
    return Layout.of(operator.config(), survey(operator));
  }

  Survey survey(Operator operator) {
    return operator.survey(Duration.ofSeconds(Math.min(timeoutSeconds, SURVEY_SECONDS)));
  }
}
