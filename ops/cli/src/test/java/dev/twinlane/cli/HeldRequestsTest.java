package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Users;
import dev.twinlane.desk.Desk;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Route;
import dev.twinlane.host.Address;
import dev.twinlane.host.Console;
import dev.twinlane.io.Names;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A program lifts a halt without saying what it has seen, and a later halt overtakes it. */
@Timeout(300)
class HeldRequestsTest {
  private static final String DESK = "north.desk";
  private static final String LIFT = "{\"strategy\": \"*\"}";

  @TempDir Path directory;
  private LocalCluster cluster;
  private Desk own;

  @BeforeEach
  void haltARunningCluster() throws Exception {
    cluster = new LocalCluster(directory);
    cluster.startOnDemoMarket();
    cluster
        .run(
            "deploy --jar "
                + LocalCluster.JAR
                + " --class dev.twinlane.examples.MarketMaker --home north --symbols 0 --name a")
        .succeeded();
    cluster.await("halt --all --reason early", "The log holds");
    cluster.start("node --print-command", DESK);
    cluster.await("actions", "halt");
    own = new Desk(directory, Names.OPERATOR, new Console(System.err));
    own.operator().surveyWhenLed(Duration.ofMinutes(1));
  }

  @AfterEach
  void stop() {
    CloseHelper.closeAll(own, own == null ? null : own.console(), cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 2500})
  void oneThatAPausedDeskHeldLeavesTheLaterHalt(int pauseMs) throws Exception {
    cluster.signal(DESK, "STOP");
    try (Socket held = connect()) {
      sendLift(held);
      haltLate();
      Thread.sleep(pauseMs);
      cluster.signal(DESK, "CONT");
      assertThat(answer(held)).contains("STILL HALTED", "late");
    }
    assertThat(cluster.run("show a").out()).contains("late");

    while (cluster.run("show a").out().contains("HALTED")) {
      try (Socket fresh = connect()) {
        sendLift(fresh);
        assertThat(answer(fresh)).startsWith("HTTP/1.1 200");
      }
    }
  }

  @Test
  void aCommandThatAPausedDeskHeldHasNotSeenTheLaterHalt() throws Exception {
    cluster.signal(DESK, "STOP");
    Matcher seen;
    try (Socket held = connect()) {
      send(held, "GET /api/now?seen=true", "");
      haltLate();
      Thread.sleep(3000); // the length of the pause
      cluster.signal(DESK, "CONT");
      seen = Pattern.compile("\"seen\" ?: ?\\[[^]]*]").matcher(answer(held));
    }
    assertThat(seen.find()).isTrue();
    try (Socket next = connect()) {
      send(next, "POST /api/lift", "{\"strategy\": \"*\", " + seen.group() + "}");
      assertThat(answer(next)).contains("STILL HALTED", "late");
    }
  }

  @Test
  void oneThatWaitsForItsRecordLeavesTheLaterHalt() throws Exception {
    Route lift =
        own.router().routes().stream()
            .filter(route -> route.path().equals("/api/lift"))
            .findAny()
            .orElseThrow();
    Request arrived =
        new Request(
            Users.operator("ann"),
            Map.of(),
            LIFT.getBytes(StandardCharsets.UTF_8),
            own.sightAt(System.nanoTime()));
    arrived.sight().basis(List.of()); // waits for the log's answer

    haltLate();

    assertThat(lift.handler().handle(arrived).text()).contains("STILL HALTED", "late");
  }

  @Test
  @ExpectedToFail("NK10: a desk cannot tell a request that a link held from a fresh one")
  void oneThatALinkHeldLeavesTheLaterHalt() throws Exception {
    try (Socket held = connect()) {
      cluster.await("halt --all --reason late", "The log holds");
      Thread.sleep(2500); // the link's delay
      sendLift(held);
      assertThat(answer(held)).contains("STILL HALTED");
    }
  }

  /** It goes by no desk process, so it does not wait for the one that is paused. */
  private void haltLate() throws IOException {
    assertThat(own.operator().halt("*", false, "bob", "late", Duration.ofMinutes(1)).logged())
        .isTrue();
  }

  private Socket connect() throws IOException {
    Address desk = ClusterFiles.read(directory).desk(DESK).listen();
    return new Socket(desk.host(), desk.port());
  }

  private void sendLift(Socket socket) throws IOException {
    send(socket, "POST /api/lift", LIFT);
  }

  private void send(Socket socket, String target, String body) throws IOException {
    String request =
        String.join(
            "\r\n",
            target + " HTTP/1.1",
            "Host: desk",
            "Connection: close",
            "Authorization: " + Credentials.read(directory.resolve(Credentials.FILE)).header(),
            "Content-Type: application/json",
            "Content-Length: " + body.length(),
            "",
            body);
    socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
  }

  private static String answer(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
