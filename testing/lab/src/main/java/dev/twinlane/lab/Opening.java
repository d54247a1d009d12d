package dev.twinlane.lab;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.fleet.GroupStanding;
import dev.twinlane.io.Site;
import dev.twinlane.lab.feed.MoldFeed;
import dev.twinlane.lab.scenario.Workload;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RiskGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Takes a started cluster to where its market can open. Throws {@link IOException} if it can't. */
record Opening(Workload workload, Operator operator, Console console) {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long HOMECOMING_NS = 15 * SECOND_NS;
  private static final Duration START_PATIENCE = Duration.ofSeconds(90);
  private static final long SLOWEST_FILL_BYTES_PER_SECOND = 25 << 20;
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  void awaitNodes() throws IOException, InterruptedException {
    await(START_PATIENCE, readiness()::notServing);
  }

  /** Deploys the strategies, and waits until each trades with a ready standby. */
  void deploy() throws IOException, InterruptedException {
    Readiness readiness = readiness();
    console.print("Deploying " + workload.deployments().size() + " strategies to both sites.");
    for (Map.Entry<String, byte[]> jar : workload.jars().entrySet()) {
      List<Deployment> users =
          workload.deployments().stream().filter(d -> d.jarHash().equals(jar.getKey())).toList();
      operator.deploy(jar.getValue(), users, START_PATIENCE);
    }
    long stateBytes = workload.deployments().stream().mapToLong(Deployment::stateBytes).sum();
    Duration patience = START_PATIENCE.plusSeconds(2 * stateBytes / SLOWEST_FILL_BYTES_PER_SECOND);
    Function<Survey, String> notReady =
        survey -> {
          readiness.brokenStrategy(survey).ifPresent(console::fail);
          return readiness.missing(survey);
        };
    await(patience, notReady);
    limitGroups();
    // Some links make home a bad place to trade from, so the wait for it is not insisted on.
    long giveUpNs = System.nanoTime() + HOMECOMING_NS;
    await(
        patience,
        survey ->
            readiness.isAtHome(survey) || System.nanoTime() > giveUpNs
                ? notReady.apply(survey)
                : "lanes and emitters are moving home");
    console.print("Every strategy is ready at both sites. The market opens.");
  }

  /** Sends a feed's resting orders, and waits until every handler has them. */
  void fillBooks(MoldFeed feed) throws IOException, InterruptedException {
    long next = feed.fillBooks();
    await(
        START_PATIENCE,
        survey ->
            survey.feeds().values().stream()
                        .filter(handler -> handler.nextMessage() >= next)
                        .count()
                    < Site.values().length
                ? "a feed handler lacks some of the resting orders"
                : "");
  }

  private void limitGroups() throws IOException, InterruptedException {
    List<RiskGroup> groups = workload.scenario().groups();
    if (groups.isEmpty()) {
      return;
    }
    operator.command(
        LimitEntry.Policy.LANE, List.of(new LimitEntry.Policy(1, groups, "lab")), START_PATIENCE);
    await(
        START_PATIENCE,
        survey -> {
          try {
            return GroupStanding.read(operator, survey, PATIENCE)
                .anyObstacle()
                .map(what -> "a group's limit waits for " + what)
                .orElse("");
          } catch (IOException silent) {
            return String.valueOf(silent.getMessage());
          }
        });
  }

  private Readiness readiness() {
    return new Readiness(workload, operator.config().topology());
  }

  private void await(Duration patience, Function<Survey, String> missing)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    long tellAtNs = startNs + 10 * SECOND_NS;
    while (true) {
      long askedNs = System.nanoTime();
      String reason = missing.apply(operator.survey(PATIENCE));
      if (!console.failure().isEmpty()) {
        throw new IOException(console.failure());
      } else if (reason.isEmpty()) {
        return;
      } else if (System.nanoTime() - startNs > patience.toNanos()) {
        throw new IOException("not ready after " + patience.toSeconds() + " s: " + reason);
      } else if (System.nanoTime() > tellAtNs) {
        tellAtNs += 10 * SECOND_NS;
        console.print("Still waiting: " + reason);
      }
      // A survey of thousands of strategies takes time from the nodes that it waits for.
      long tookNs = Math.min(System.nanoTime() - askedNs, SECOND_NS / 2);
      TimeUnit.NANOSECONDS.sleep(Math.max(SECOND_NS / 5, 3 * tookNs));
    }
  }
}
