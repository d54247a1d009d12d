package dev.twinlane.desk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Users;
import dev.twinlane.admin.setup.Setup;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No user ends a desk or keeps another out, under the memory that a desk really has. */
@Timeout(300)
class OverloadTest {
  private final HttpClient client =
      HttpClient.newBuilder()
          .proxy(HttpClient.Builder.NO_PROXY)
          .version(HttpClient.Version.HTTP_1_1)
          .build();
  private final List<Socket> sockets = new ArrayList<>();

  @TempDir Path root;
  private TestDesk desk;
  private Process process;
  private Credentials operator;
  private Credentials risk;
  private final Credentials publisher = Users.draw("pat");

  @BeforeEach
  void start() throws Exception {
    desk = new TestDesk(root, "127.0.0.1");
    operator = desk.add("ann", Users.Role.OPERATOR);
    risk = desk.add("rita", Users.Role.RISK);
    new Setup(desk.operatorDirectory)
        .writeUsers(Users.read(desk.directory).with(publisher, Users.Role.PUBLISHER, List.of("p")));
    process = desk.moveToProcess();
  }

  @AfterEach
  void theDeskStillTakesAHalt() throws Exception {
    try {
      assertThat(answers(1, operator, "halt", "{\"strategy\": \"*\"}"))
          .allMatch(text -> text.contains("no node answers"));
    } finally {
      CloseHelper.closeAll(sockets);
      process.destroyForcibly().waitFor();
      desk.close();
    }
  }

  @Test
  void batchesOfTinySignalsThatArriveTogetherAreRefused() throws Exception {
    String batch = "{\"strategy\":\"p\",\"signals\":[" + "{\"A\":1},".repeat(130_000) + "{}]}";

    assertThat(answers(30, publisher, "signal", batch)).allMatch(text -> text.contains("at most"));
  }

  @Test
  void theDensestBodiesThatAreAllowedTakeTurns() throws Exception {
    String batch = "{\"strategy\":\"q\",\"signals\":[" + "{\"A\":1},".repeat(65_000) + "{}]}";
    String fleet =
        "{\"dryRun\":true,\"target\":{\"strategies\":[" + "{},".repeat(1_000_000) + "{}]}}";

    assertThat(answers(60, publisher, "signal", batch))
        .allMatch(text -> text.contains("only to p"));
    assertThat(answers(8, risk, "apply-groups", fleet)).allMatch(text -> text.contains("error"));
    assertThat(answers(4, risk, "apply-groups", "\u0001".repeat(8_000_000)))
        .allMatch(text -> text.contains("bad JSON"));
  }

  @Test
  void aBrokersFileOfTheFullSizeIsReadOrRefused() throws Exception {
    String head = "symbol,quantity\nAAA,5\n";
    String distinct =
        IntStream.range(0, 1_500_000).mapToObj(i -> "S" + i + ",1\n").collect(Collectors.joining());

    assertThat(answers(1, risk, "uploads/reconcile", head + ",\n".repeat(8_300_000)))
        .allMatch(text -> text.contains("1 of 1 positions"));
    assertThat(answers(3, risk, "uploads/reconcile", head + distinct))
        .allMatch(text -> text.contains("far more than the books"));
  }

  @Test
  void aPublishersSlowPostsKeepNobodyElseOut() throws Exception {
    URI url = URI.create(desk.config().url());
    for (int i = 0; i < 64; i++) {
      sockets.add(new Socket(url.getHost(), url.getPort()));
    }
    write(
        "POST /api/signal HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\n"
            + "Transfer-Encoding: chunked\r\nAuthorization: "
            + publisher.header()
            + "\r\n\r\n");
    Thread.sleep(2000);

    for (String route : List.of("signal", "apply")) {
      var answer =
          post(operator, route, ("{\"nonsense\": 1}" + " ".repeat(200_000)).getBytes(UTF_8));
      while (!answer.isDone()) {
        write("1\r\n \r\n");
        Thread.sleep(200);
      }
      assertThat(answer.get().body()).contains("nonsense");
    }
    for (Socket slow : sockets) {
      assertThat(slow.getInputStream().available()).as("no slow post had to end first").isZero();
    }
  }

  private void write(String text) throws IOException {
    for (Socket socket : sockets) {
      socket.getOutputStream().write(text.getBytes(UTF_8));
    }
  }

  private List<String> answers(int copies, Credentials user, String route, String body)
      throws Exception {
    List<String> answers = new ArrayList<>();
    for (var answer :
        Collections.nCopies(copies, body.getBytes(UTF_8)).stream()
            .map(bytes -> post(user, route, bytes))
            .toList()) {
      answers.add(answer.get().body());
    }
    return answers;
  }

  private CompletableFuture<HttpResponse<String>> post(
      Credentials user, String route, byte[] body) {
    return client.sendAsync(
        HttpRequest.newBuilder(URI.create(desk.config().url() + "/api/" + route))
            .header("Authorization", user.header())
            .header(
                "Content-Type",
                route.startsWith("uploads") ? "application/octet-stream" : "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
