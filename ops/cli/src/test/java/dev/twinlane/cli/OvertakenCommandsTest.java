package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.Users;
import dev.twinlane.admin.fleet.Fleet;
import dev.twinlane.admin.fleet.Plan;
import dev.twinlane.cli.fleet.SteerCommands;
import dev.twinlane.desk.Desk;
import dev.twinlane.desk.FleetRoutes;
import dev.twinlane.desk.HaltRoutes;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.http.Deadline;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import dev.twinlane.desk.http.Router;
import dev.twinlane.host.Console;
import dev.twinlane.io.Names;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Commands that another operator's overtakes, on real processes. */
@Timeout(300)
class OvertakenCommandsTest {
  private static final String NODE = "node --print-command";
  private static final Users.User ANN = Users.operator("ann");
  private static final PrintStream QUIET = new PrintStream(OutputStream.nullOutputStream());
  private static final String DEPLOY =
      "deploy --jar "
          + LocalCluster.JAR
          + " --class dev.twinlane.examples.MarketMaker --home north --symbols 0,1 --name ";

  @TempDir Path directory;
  private LocalCluster cluster;
  private Desk desk;
  private Router router;

  @Test
  void aCommandUndoesNothingThatItsOperatorHadNotSeen() throws Exception {
    try (LocalCluster started = new LocalCluster(directory);
        Console console = new Console(QUIET)) {
      cluster = started;
      cluster.startOnDemoMarket();
      cluster.run(DEPLOY + "a").succeeded();
      cluster.run(DEPLOY + "b --max-notional 500000").succeeded();
      try (Desk opened = new Desk(directory, Names.OPERATOR, console)) {
        desk = opened;
        router = desk.router();
        applyDoesOnlyWhatItsPlanShowed();
        resumeEndsNoLaterPauseRunawayOrFault();
        commandsThatADeskHoldsUndoNothingLater();
        aLateHaltYieldsOnlyToALaterLifting();
        liftingThatWaitsForAMajorityLeavesALaterHalt();
        haltsAreLiftedOneByOne();
      }
    }
  }

  private void applyDoesOnlyWhatItsPlanShowed() throws IOException {
    Fleet.Target fleet =
        read(
            router.answer(ANN, Route.GET, URI.create("/api/fleet"), new byte[0]),
            Fleet.Target.class);
    var apply =
        new FleetRoutes.Change(new Fleet.Target(fleet.strategies(), true), null, false, 0, 60);

    Plan plan = read(post("/api/uploads/plan?action=apply", apply), Plan.class);
    cluster.run("set b --max-notional 1000 --operator bob").succeeded();
    refused(post("/api/apply", apply.basedOn(plan)), "b was changed meanwhile by bob");

    plan = read(post("/api/uploads/plan?action=apply", apply), Plan.class);
    cluster.run(DEPLOY + "c --operator bob").succeeded();
    refused(post("/api/apply", apply.basedOn(plan)), "c was deployed meanwhile by bob");
    assertThat(cluster.run("show b c").succeeded())
        .contains("notional 1000,")
        .doesNotContain("retired");

    plan = read(post("/api/uploads/plan?action=apply", apply), Plan.class);
    assertThat(post("/api/apply", apply.basedOn(plan)).text())
        .contains("b is as listed", "c is retired");
  }

  private void resumeEndsNoLaterPauseRunawayOrFault() throws Exception {
    cluster.run("pause a").succeeded();
    List<Long> seen = LogSeen.now(desk.operator()).positions();
    cluster.run("pause a --operator bob").succeeded();
    refused(post("/api/resume", Map.of("strategy", "a", "seen", seen)), "changed meanwhile by bob");

    String brittle =
        """
        import dev.twinlane.api.*;
        public class Brittle implements Strategy {
          public void onOpen(Context context) { throw new IllegalStateException("opened"); }
        }
        """;
    String deploy =
        "deploy --home north --symbols 0 --class Brittle" + cluster.jar("d", "Brittle", brittle);
    cluster.run(deploy + " --name d").succeeded();
    cluster.run(deploy + " --name e").succeeded();
    cluster.run("pause d").succeeded();
    Map<String, Object> resumeD =
        Map.of(
            "strategy",
            "d",
            "seen",
            LogSeen.now(desk.operator()).positions(),
            "restraints",
            List.of("paused"));

    cluster.run("set b --max-notional 1 --runaway-denials 1").succeeded();
    cluster.run("open-market").succeeded();
    cluster.await("show b", "latched off");
    cluster.run("pause b").succeeded();
    seen = LogSeen.now(desk.operator()).positions();
    refused(
        post("/api/resume", Map.of("strategy", "b", "seen", seen, "restraints", List.of("paused"))),
        "latched off as a runaway meanwhile");
    refused(
        post("/api/resume", Map.of("strategy", "b", "seen", seen, "restraints", List.of())),
        "latched off as a runaway meanwhile");

    refused(
        post(
            "/api/resume",
            Map.of("strategy", "b", "seen", seen, "restraints", List.of("runaway", "a:runaway"))),
        "latched off as a runaway meanwhile");

    cluster.await("show d", "FAULTED");
    refused(post("/api/resume", resumeD), "d was faulted meanwhile");
    cluster.await("strategies d", "also faulted");
    assertThat(cluster.run("resume d").err()).doesNotContain("meanwhile");

    cluster.await("strategies e", "faulted");
    seen = LogSeen.now(desk.operator()).positions();
    refused(post("/api/resume", Map.of("strategy", "e", "seen", seen)), "e was faulted meanwhile");
    assertThat(cluster.run("resume e").err()).doesNotContain("meanwhile");
  }

  private void commandsThatADeskHoldsUndoNothingLater() throws IOException {
    cluster.run("halt a --reason early").succeeded();
    assertThat(held(new HaltCommands.Lift(QUIET), "a", "halt a --reason late").text())
        .contains("STILL HALTED, under another halt: a, by admin: late");
    cluster.run("lift a").succeeded();

    refused(held(new SteerCommands.Resume(QUIET), "a", "pause a"), "a was changed meanwhile");
    refused(
        held(new ExposureCommands.ReduceOnly(QUIET), "a --undo", "reduce-only a"),
        "reduce-only of a was begun meanwhile");
    cluster.run("reduce-only a --undo").succeeded();
    refused(
        held(
            new MaintenanceCommands.End(QUIET), "south.worker1", "maintenance begin south.worker1"),
        "was begun meanwhile");
    cluster.run("maintenance end south.worker1").succeeded();

    Response late = post("/api/close-market?startBy=" + Deadline.after(Duration.ZERO), Map.of());
    assertThat(late.text()).contains("not done, since it was held up");
    assertThat(late.status()).isEqualTo(503);
  }

  private void aLateHaltYieldsOnlyToALaterLifting() throws Exception {
    String late = "/api/halt?startBy=" + Deadline.after(Duration.ZERO);
    List<Long> seen = LogSeen.now(desk.operator()).positions();
    cluster.run("halt a").succeeded();
    cluster.run("lift a").succeeded();
    refused(post(late, Map.of("strategy", "a", "seen", seen)), "NOT HALTED");
    assertThat(cluster.run("show a").out()).doesNotContain("HALTED");

    // The others were never halted, so nothing says that this one is no longer wanted.
    assertThat(post(late, Map.of("strategy", "*", "seen", seen)).status()).isEqualTo(200);
    cluster.await("show a", "HALTED");
    cluster.run("lift --all").succeeded();

    // One that is in time binds, whatever its sender had seen.
    String prompt = "/api/halt?startBy=" + Deadline.after(Duration.ofMinutes(1));
    assertThat(post(prompt, Map.of("strategy", "a", "seen", seen)).status()).isEqualTo(200);
    cluster.await("show a", "HALTED");
    cluster.run("lift a").succeeded();
  }

  /** Gives a command to a desk that gets to its action only after another has been confirmed. */
  private Response held(DeskAction command, String arguments, String meanwhile) throws IOException {
    List<Response> answers = new ArrayList<>();
    ApiClient slow =
        new ApiClient() {
          @Override
          public String name() {
            return "a slow desk";
          }

          @Override
          public Response send(String target, byte[] body, Duration timeout) throws IOException {
            if (body == null) {
              return router.answer(ANN, Route.GET, URI.create(target), new byte[0]);
            }
            assertThat(target).contains(Deadline.KEY);
            cluster.run(meanwhile).succeeded();
            answers.add(router.answer(ANN, Route.POST, URI.create(target), body));
            return Response.json(Map.of());
          }

          @Override
          public void close() {}
        };
    new CommandLine(command).parseArgs((arguments + " --cluster " + directory).split(" "));
    command.run(new ApiClients(List.of(slow), Optional.empty(), 2));
    return answers.get(0);
  }

  private void liftingThatWaitsForAMajorityLeavesALaterHalt() throws Exception {
    cluster.run("halt a --reason first").succeeded();
    cluster.stop("witness");
    cluster.stop("south.log");
    cluster.awaitStatus("lane 0: no leader");
    cluster.awaitStatus("lane 1: no leader");

    // This desk looks at the cluster only for a request, and a lifting does so when it waits.
    CountDownLatch waiting = new CountDownLatch(1);
    desk.views().onView(view -> waiting.countDown());
    Map<String, Object> wish =
        Map.of(
            "strategy",
            "a",
            "seen",
            LogSeen.now(desk.operator()).positions(),
            "timeoutSeconds",
            120);
    var lifting = new FutureTask<>(() -> post("/api/lift", wish));
    new Thread(lifting).start();
    waiting.await();
    cluster.await("halt --all --reason second --timeout 1", "Halted at north.log");
    cluster.start(NODE, "witness");
    cluster.start(NODE, "south.log");

    assertThat(lifting.get().text())
        .contains("Lifted the halt of a, by admin: first")
        .doesNotContain("Lifted the halt of a, by admin: second");
    cluster.await("show a", "second (halt of all");
    assertThat(cluster.run("show a").out()).doesNotContain("first");
  }

  private void haltsAreLiftedOneByOne() throws Exception {
    cluster.await("halt b --reason own --operator dee", "The log holds");
    Matcher id = Pattern.compile("halt of all, ID (\\w+)").matcher(cluster.run("status").out());
    assertThat(id.find()).isTrue();
    refused(
        post("/api/lift", Map.of("strategy", "*", "seen", List.of(Long.MAX_VALUE, Long.MAX_VALUE))),
        "which its log has not reached");
    cluster.run("lift --all --halt nonsense").refused("is not a halt's ID");
    refused(post("/api/lift", Map.of("strategy", "*", "halts", List.of())), "names no halt");
    refused(
        post(
            "/api/lift",
            new HaltRoutes.Lift("*", LogSeen.now(desk.operator()).positions(), null, 0)),
        "halts is null");
    cluster.run("lift --all --halt=").refused("halt");
    cluster.run("lift --all --halt 1").refused("no such halt stands");
    assertThat(cluster.run("lift --all --halt " + id.group(1)).succeeded())
        .contains("by admin: second", "STILL HALTED, under another halt: b, by dee via admin: own");
    assertThat(cluster.run("show a").out()).doesNotContain("HALTED");
    assertThat(cluster.run("show b").out()).contains("halted, paused, runaway");
  }

  private Response post(String target, Object body) throws IOException {
    return router.answer(ANN, Route.POST, URI.create(target), Json.compact(body));
  }

  private static <T> T read(Response response, Class<T> type) {
    return Json.parse(response.text().getBytes(StandardCharsets.UTF_8), type);
  }

  private static void refused(Response response, String cause) {
    assertThat(response.text()).contains(cause);
    assertThat(response.status()).isEqualTo(400);
  }
}
