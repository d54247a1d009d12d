package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.AgedAnswer;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.PositionSurvey;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.engine.orders.Inventory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real processes: workers fall silent after the survey by which the books are gathered. */
@Timeout(400)
class SilentWorkerTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final String CODE =
      """
      import dev.twinlane.api.*;
      public class Idle implements Strategy {
        public void declare(Setup setup) {}
        public void onTick(Context context, Tick tick) { context.buy(0, 1, tick.price()); }
      }
      """;

  @TempDir Path directory;

  @Test
  void theTwinIsAskedAndAWaitCountsTowardsTheOthersAge() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      Path market = directory.resolve("late-reports.toml");
      Files.writeString(
          market,
          Files.readString(Path.of(Outcome.ROOT + "/scenarios/demo.toml"))
              .replace("[exchange]", "[exchange]\nreport_delay = \"25s\""));
      String toml = LocalCluster.toml(directory) + "market = '" + market + "'";
      cluster.configure(toml.replace("workers = [", "workers = [\"127.0.0.1\", ")).succeeded();
      cluster.startAll("node --print-command");
      cluster.awaitStatus("no strategy is deployed");
      String deploy =
          "deploy --class Idle --home north --symbols 0" + cluster.jar("idle", "Idle", CODE);
      cluster.run(deploy + " --name one --worker 1").succeeded();
      cluster.run(deploy + " --name two --worker 2").succeeded();
      cluster.awaitStatus("2 with a ready standby");
      try (Operator operator = new Operator(directory)) {
        Survey survey = operator.survey(PATIENCE);

        for (String worker : List.of("south.worker1", "north.worker1")) {
          cluster.signal(worker, "STOP");
          assertThat(books(operator, survey))
              .extracting(one -> one.value().name())
              .containsExactlyInAnyOrder("one", "two");
          cluster.signal(worker, "CONT");
        }

        cluster.signal("south.worker1", "STOP");
        cluster.signal("north.worker1", "STOP");
        assertThat(books(operator, survey))
            .singleElement()
            .matches(two -> two.isOld(operator.config().topology().settings()));
      } finally {
        cluster.signal("south.worker1", "CONT");
        cluster.signal("north.worker1", "CONT");
      }
      lateReportsCountThoughNoLogNodeCanTell(cluster);
    }
  }

  /** The desk's answer counts the exchange's delay of reports, also once the log is gone. */
  private static void lateReportsCountThoughNoLogNodeCanTell(LocalCluster cluster)
      throws Exception {
    cluster.awaitStatus("2 with a ready standby");
    cluster.run("open-market").succeeded();
    cluster.await("positions --json", "is up to date");
    Thread.sleep(1000);
    double before = statedAgeSeconds(cluster);
    cluster.powerOff("north.log");
    cluster.powerOff("south.log");

    cluster.await("positions --json", "last view");
    assertThat(before).isGreaterThan(2);
    assertThat(statedAgeSeconds(cluster)).isGreaterThanOrEqualTo(before);
  }

  private static double statedAgeSeconds(LocalCluster cluster) {
    Outcome listing = cluster.run("positions --json");
    Matcher age = Pattern.compile("([0-9.]+) s old").matcher(listing.out());
    assertThat(age.find()).as("%s", listing).isTrue();
    return Double.parseDouble(age.group(1));
  }

  private static Collection<AgedAnswer<Inventory>> books(Operator operator, Survey survey) {
    return PositionSurvey.inventories(operator, survey, PATIENCE, (one, worker) -> one.value())
        .values();
  }
}
