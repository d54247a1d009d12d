package dev.twinlane.cli;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.placement.Layout;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;

/** A command to a running cluster. */
public abstract class OperatorCommand extends ClusterCommand {
  private static final int MAX_TIMEOUT_SECONDS = 86_400;
  public static final int SURVEY_SECONDS = 3;

  public OperatorCommand(PrintStream out, int timeoutSeconds) {
    super(out, timeoutSeconds);
  }

  /** Does the command and returns its exit code. */
  protected abstract int run(Operator operator) throws IOException;

  @Override
  public final Integer call() throws IOException {
    Ranges.check("--timeout", timeoutSeconds, 1, MAX_TIMEOUT_SECONDS);
    try (Operator operator = new Operator(cluster.directory)) {
      return attempt(operator);
    }
  }

  protected int attempt(Operator operator) throws IOException {
    return run(operator);
  }

  /**
   * Returns the strategies of all lanes. A part of the list could mislead, so all must be known.
   */
  protected List<Health.StrategyHealth> strategies(Operator operator) throws IOException {
    return Health.of(operator.config().topology(), operator.surveyWhenLed(timeout())).strategies();
  }

  protected Layout layout(Operator operator) throws IOException {
    return Layout.of(operator.config(), operator.surveyWhenLed(timeout()));
  }

  protected Survey survey(Operator operator) {
    return operator.survey(Duration.ofSeconds(Math.min(timeoutSeconds, SURVEY_SECONDS)));
  }
}
