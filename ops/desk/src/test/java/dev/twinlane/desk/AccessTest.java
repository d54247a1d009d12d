package dev.twinlane.desk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Users;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.http.ActionLog;
import dev.twinlane.desk.http.Headers;
import dev.twinlane.desk.http.Route;
import dev.twinlane.host.Certificates;
import dev.twinlane.host.WebTls;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.io.PrintStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class AccessTest {
  private static final String HANDOVER = "{\"target\": \"north\", \"timeoutSeconds\": 1}";

  private final HttpClient client =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

  @TempDir Path root;
  private TestDesk desk;
  private Credentials ann;
  private Credentials vic;

  @BeforeEach
  void start() throws IOException {
    desk = new TestDesk(root, "127.0.0.1");
    ann = desk.add("ann", Users.Role.OPERATOR);
    vic = desk.add("vic", Users.Role.VIEWER);
  }

  @AfterEach
  void stop() {
    desk.close();
  }

  @Test
  void noRouteAnswersWithoutTheCredentialsOfAPresentUser() throws Exception {
    Credentials gone = desk.add("gone", Users.Role.OPERATOR);
    assertThat(send(gone, "GET", "/api/me", "").body()).contains("\"user\":\"gone\"");
    Users.read(desk.directory).without("gone").write(desk.directory);
    List<Credentials> wrong =
        Arrays.asList(null, gone, new Credentials("ann", ""), new Credentials("ann", vic.secret()));

    assertThat(desk.routes())
        .map(Route::path)
        .contains("/", "/web/{file}", "/api/status", "/api/halt");
    assertThat(send(null, "GET", Route.HEALTH, "").body()).contains("no leader in reach");
    for (Route route :
        desk.routes().stream().filter(one -> !one.path().equals("/healthz")).toList()) {
      for (Credentials credentials : wrong) {
        HttpResponse<String> answer = send(credentials, route.method(), path(route), "{}");

        assertThat(answer.statusCode()).as("%s as %s", route.path(), credentials).isEqualTo(401);
        assertThat(answer.body())
            .isEqualTo("{\"error\":\"the name or secret is wrong or missing\"}");
      }
    }
    assertThat(send(null, "GET", "/nothing", "").statusCode()).isEqualTo(401);
    assertThat(actions()).isEmpty();
  }

  @Test
  void aConnectionServesOnAfterARefusalThatCameBeforeTheBody() throws Exception {
    URI url = URI.create(desk.config().url());
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      Scanner answers = new Scanner(socket.getInputStream(), StandardCharsets.UTF_8);
      for (int i = 0; i < 20; i++) {
        String head = "POST /api/halt HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n";
        socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
        assertThat(answers.findWithinHorizon("wrong or missing", 0)).isNotNull();
        socket.getOutputStream().write("{}".getBytes(StandardCharsets.UTF_8));
      }
    }
  }

  @Test
  void anActionThatARoleForbidsIsRecordedOnceForItsRepeats() throws Exception {
    for (int i = 0; i < 3; i++) {
      assertThat(send(vic, "POST", "/api/halt", "{}").statusCode()).isEqualTo(403);
    }

    assertThat(awaitActions())
        .map(one -> one.user() + " " + one.action() + " " + one.outcome())
        .containsExactly("vic halt refused");
  }

  private List<ActionLog.Action> awaitActions() throws Exception {
    for (int looks = 0; actions().isEmpty() && looks < 1000; looks++) {
      Thread.sleep(30);
    }
    return actions();
  }

  @Test
  void aViewerMayReadEveryRouteAndTakeNoAction() throws Exception {
    // These come first: after the long wait below, a connection may be closing as it is used again.
    for (Route route : desk.routes()) {
      if (!route.method().equals(Route.GET)) {
        assertThat(send(ann, "GET", path(route), "").statusCode()).isEqualTo(405);
      }
    }
    // All are asked at once, since some wait long for the cluster that is not there.
    Map<Route, Future<HttpResponse<String>>> answers = new LinkedHashMap<>();
    for (Route route : desk.routes()) {
      HttpRequest request = request(vic, route.method(), path(route), "{}").build();
      answers.put(route, client.sendAsync(request, HttpResponse.BodyHandlers.ofString()));
    }
    for (Route route : answers.keySet()) {
      int status = answers.get(route).get().statusCode();

      if (route.method().equals(Route.GET)) {
        assertThat(status).as(route.path()).isNotIn(401, 403, 500);
      } else {
        assertThat(status).as(route.path()).isEqualTo(403);
      }
    }
    assertThat(awaitActions()).map(ActionLog.Action::outcome).containsOnly("refused");
  }

  @Test
  void anotherSitesPageCannotActInAnOperatorsName() throws Exception {
    HttpRequest.Builder form =
        request(ann, "POST", "/api/handover", HANDOVER).setHeader("Content-Type", "text/plain");
    HttpRequest.Builder script =
        request(ann, "POST", "/api/handover", HANDOVER)
            .header("Origin", "https://elsewhere.example");

    assertThat(send(form).statusCode()).isEqualTo(415);
    assertThat(send(script).statusCode()).isEqualTo(403);
    assertThat(send(ann, "OPTIONS", "/api/handover", "").headers().map())
        .doesNotContainKey("access-control-allow-origin");
    assertThat(actions()).isEmpty();
    assertThat(send(script.setHeader("Origin", desk.config().url())).statusCode()).isEqualTo(503);
  }

  @Test
  void aWrongRequestIsRefusedWithItsCause() throws Exception {
    assertRefused(
        "/api/handover", "{\"target\": \"east\"}", 400, "'east' is neither a site nor a worker");
    assertRefused(
        "/api/handover", "{\"target\": \"north\", \"unod\": true}", 400, "unknown key unod");
    assertRefused("/api/handover", "{\"target\": \"north\", \"undo\": \"no\"}", 400, "undo");
    assertRefused(
        "/api/handover", "{\"target\": \"north\", \"timeoutSeconds\": -1}", 400, "from 1 to 86400");
    assertRefused("/api/handover?format=xml", HANDOVER, 400, "json, pretty or text");
    assertRefused("/api/halt", "{}", 400, "a name, or * for all");
    assertRefused("/api/halt", "{\"strategy\": null}", 400, "strategy");
    assertRefused("/api/halt", "", 400, "bad JSON");
    assertRefused("/api/halt", " ".repeat(Route.MAX_JSON_BYTES + 1), 413, "at most 65536 bytes");
    assertRefused("/api/stop", "{}", 404, "nothing at /api/stop");
    assertThat(send(vic, "GET", "/api/status?frsh=true", "").body()).contains("unknown key frsh");
    assertThat(send(vic, "GET", "/api/actions?limit=0", "").body()).contains("from 1 to 10000");
    assertThat(send(request(ann, "GET", "/api/me", "").header(Headers.CLUSTER, "-1")).statusCode())
        .isEqualTo(421);
    assertThat(actions()).map(ActionLog.Action::outcome).containsOnly("refused");
  }

  @Test
  void aHaltIsTakenThoughItsReasonIsInLatin1() throws Exception {
    String body = "{\"strategy\": \"*\", \"reason\": \"B\u00f6rse\"}";
    HttpRequest.Builder halt =
        request(ann, "POST", "/api/halt", "")
            .POST(HttpRequest.BodyPublishers.ofString(body, StandardCharsets.ISO_8859_1));

    assertThat(send(halt).body()).contains("no node answers");
  }

  /** The cluster is not there, so a request that the desk takes ends in a 503. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lift | {"strategy": "*"} | 400 | seen is missing
          resume | {"strategy": "a"} | 400 | seen is missing
          upgrade | {"edit": {"strategy": "a", "className": "B"}} | 400 | seen is missing
          rollback | {"edit": {"strategy": "a"}} | 400 | seen is missing
          set | {"edit": {"strategy": "a", "unset": ["size"]}} | 400 | seen is missing
          subscribe | {"edit": {"strategy": "a"}} | 400 | seen is missing
          attach | {"edit": {"strategy": "a"}} | 400 | seen is missing
          set-positions | {"edit": {"strategy": "a", "positions": []}} | 400 | seen is missing
          apply | {"target": {"strategies": []}} | 400 | seen is missing
          reduce-only | {"strategy": "*", "on": false} | 400 | seen is missing
          handover | {"target": "north", "undo": true} | 400 | seen is missing
          drain | {"worker": 1, "undo": true} | 400 | seen is missing
          maintenance/end | {"node": "witness"} | 400 | seen is missing
          lift | {"strategy": "*", "halts": null} | 400 | halts is null
          lift | {"strategy": "*", "seen": null} | 400 | seen is null
          lift | {"strategy": "*", "seen": []} | 400 | seen is empty
          lift?startBy= | {"strategy": "*"} | 400 | as /api/now gave it
          lift?startBy=null | {"strategy": "*"} | 400 | as /api/now gave it
          resume | {"strategy": "a", "restraints": null} | 400 | restraints is null
          reduce-only | {"strategy": "*", "on": null} | 400 | on is null
          reduce-only | {"strategy": "*"} | 400 | the key on is missing
          acknowledge | {"strategy": "*", "seen": null} | 400 | seen is null
          handover | {"target": "north", "undo": null} | 400 | undo is null
          rebalance | {"dryRun": null} | 400 | dryRun is null
          set | {"edit": {"strategy": "a", "limits": null}} | 400 | limits is null
          apply | {"target": {"strategies": null, "prune": true}} | 400 | strategies is null
          apply | {"target": {"strategies": [{"dropped": null}]}} | 400 | dropped is null
          set | {"dryRun": true, "target": null, "edit": {"strategy": "a", "positions": null}} | 503 | lane
          halt?startBy= | {"strategy": "*", "reason": null, "cancelOrders": null} | 503 | north.log
          pause | {"strategy": "a", "seen": [], "cancelOrders": null} | 503 | lane
          reduce-only | {"strategy": "*", "on": true, "seen": null} | 503 | not confirmed
          """)
  void aBlankValueUndoesNoRestraintAndHoldsNoneUp(
      String action, String body, int status, String cause) throws Exception {
    assertRefused("/api/" + action, "{\"timeoutSeconds\": 1, " + body.substring(1), status, cause);
  }

  @Test
  void theStatusSaysHowOldItIs() throws Exception {
    assertThat(send(vic, "GET", "/api/status", "").body())
        .startsWith("{\"ready\":false")
        .containsPattern("\"ageMs\":\\d+");
    assertThat(send(vic, "GET", "/api/status?format=text", "").body())
        .containsPattern("Seen \\d+ ms ago from north.desk");
  }

  @Test
  void anActionIsRecordedWithItsUserAndOutcome() throws Exception {
    assertRefused("/api/handover", HANDOVER, 503, "not confirmed");

    assertThat(actions())
        .singleElement()
        .extracting("user", "desk", "action", "request", "outcome")
        .containsExactly("ann", TestDesk.NAME, "handover", HANDOVER, "failed");
  }

  @Test
  void aHaltGoesToWorkersThatWereAddedAfterTheDeskStarted() throws Exception {
    desk.addWorkers();
    while (!send(vic, "GET", "/api/status?fresh=true", "").body().contains("south.worker2/0")) {
      Thread.sleep(100);
    }

    assertRefused("/api/halt", "{\"strategy\": \"*\"}", 503, "south.worker2");
  }

  @Test
  void silentAndDepartedClientsKeepNobodyFromTheHalt() throws Exception {
    URI url = URI.create(desk.config().url());
    String read =
        "GET /api/status?fresh=true HTTP/1.1\r\nHost: x\r\nAuthorization: "
            + vic.header()
            + "\r\n\r\n";
    List<Socket> silent = new ArrayList<>();
    try {
      for (int i = 0; i < 1200; i++) {
        silent.add(new Socket(url.getHost(), url.getPort()));
      }
      for (int i = 0; i < 800; i++) {
        try (Socket departing = new Socket(url.getHost(), url.getPort())) {
          departing.setSoLinger(true, 0);
          departing.getOutputStream().write(read.getBytes(StandardCharsets.UTF_8));
        }
      }

      assertRefused("/api/halt", "{\"strategy\": \"*\"}", 503, "no node answers");
      assertThat(send(vic, "GET", "/metrics", "").statusCode()).isEqualTo(200);
      assertThat(silent.get(0).getInputStream().read()).as("the oldest was closed").isEqualTo(-1);
    } finally {
      CloseHelper.closeAll(silent);
    }
  }

  @Test
  void aSessionOutlastsARestartAndEndsAtASignOutOrARevocation() throws Exception {
    String first = signIn(ann);
    String second = signIn(ann);
    desk.restart();
    assertThat(withCookie(first, "GET", "/api/me").body()).contains("\"user\":\"ann\"");
    assertThat(withCookie(first, "POST", "/api/sign-in").statusCode()).isEqualTo(401);

    assertThat(withCookie(first, "POST", "/api/sign-out").statusCode()).isEqualTo(200);
    assertThat(withCookie(first, "GET", "/api/me").statusCode()).isEqualTo(401);
    assertThat(withCookie(second, "GET", "/api/me").statusCode()).isEqualTo(200);

    Users.read(desk.directory)
        .without("ann")
        .with(Users.draw("ann"), Users.Role.OPERATOR)
        .write(desk.directory);
    assertThat(withCookie(second, "GET", "/api/me").statusCode()).isEqualTo(401);
  }

  private String signIn(Credentials user) throws Exception {
    String cookie =
        send(user, "POST", "/api/sign-in", "{}").headers().firstValue("Set-Cookie").orElseThrow();
    assertThat(cookie).contains("HttpOnly").doesNotContain(user.secret());
    return cookie.substring(0, cookie.indexOf(';'));
  }

  private HttpResponse<String> withCookie(String cookie, String method, String path)
      throws Exception {
    return send(request(null, method, path, "").header("Cookie", cookie));
  }

  @Test
  void aDamagedListOfUsersAdmitsNobody() throws Exception {
    Files.writeString(desk.directory.resolve(Users.FILE), "{\"users\": [");

    assertThat(send(ann, "GET", "/api/me", "").statusCode()).isEqualTo(503);
  }

  @Test
  void secretsAreKeptOnlyAsHashes() {
    assertThat(desk.directory.resolve(Users.FILE))
        .content()
        .contains("ann")
        .doesNotContain(ann.secret());
    assertThat(desk.directory.resolve(Credentials.FILE)).doesNotExist();
  }

  @Test
  void aDeskAtAnyOtherAddressSpeaksOnlyTls(@TempDir Path other) throws Exception {
    try (TestDesk secure = new TestDesk(other, "localhost")) {
      Credentials user = secure.add("una", Users.Role.VIEWER);
      Files.delete(secure.operatorDirectory.resolve("certificates/operator.key"));
      URI plain = URI.create(secure.config().url().replace("https:", "http:") + "/api/me");

      try (ApiClients api =
          new ApiClients(
              secure.operatorDirectory,
              user,
              new PrintStream(secure.output, true, StandardCharsets.UTF_8))) {
        assertThat(api.best().ask("/api/me", null, Duration.ofSeconds(30)).text())
            .contains("\"user\":\"una\"", "https://localhost:");
      }
      assertThatThrownBy(() -> send(HttpRequest.newBuilder(plain))).isInstanceOf(IOException.class);
    }
  }

  @Test
  void aFirmsOwnCertificateThatEndsSoonRaisesAnAlert(@TempDir Path other) throws Exception {
    try (TestDesk secure = new TestDesk(other, "localhost")) {
      Credentials user = secure.add("una", Users.Role.VIEWER);
      Files.delete(secure.operatorDirectory.resolve("certificates/operator.key"));
      Path firm = Files.createDirectory(other.resolve("firm"));
      Path own = secure.directory.resolve("certificates");
      Certificates.generate(firm, 1, List.of(), Instant.now().minus(Duration.ofDays(3648)))
          .issue(WebTls.OWN, List.of("localhost"), own, own);
      Files.copy(
          own.resolve("https.crt"), secure.operatorDirectory.resolve("certificates/https.crt"));
      secure.restart();

      try (ApiClients api =
          new ApiClients(
              secure.operatorDirectory,
              user,
              new PrintStream(secure.output, true, StandardCharsets.UTF_8))) {
        String metrics = api.best().ask("/metrics", null, Duration.ofSeconds(30)).text();
        Matcher end =
            Pattern.compile("certificate_end_time_seconds\\{node=\"north.desk\"} (\\S+)")
                .matcher(metrics);
        assertThat(end.find()).isTrue();
        assertThat(Instant.ofEpochSecond((long) Double.parseDouble(end.group(1))))
            .isBefore(Instant.now().plus(Duration.ofDays(3)));
        assertThat(api.best().ask("/api/alerts", null, Duration.ofSeconds(30)).text())
            .contains("CertificateExpiring");
      }
    }
  }

  @Test
  void aDeskWithARevokedCertificateIsSentNothing(@TempDir Path other) throws Exception {
    try (TestDesk secure = new TestDesk(other, "localhost")) {
      Credentials user = secure.add("una", Users.Role.VIEWER);
      secure.renewWhileServing();
      Files.delete(secure.operatorDirectory.resolve("certificates/operator.key"));

      try (ApiClients api =
          new ApiClients(
              secure.operatorDirectory,
              user,
              new PrintStream(secure.output, true, StandardCharsets.UTF_8))) {
        assertThatThrownBy(() -> api.best().ask("/api/me", null, Duration.ofSeconds(30)))
            .hasMessageContaining("revoked");
        secure.restart();
        assertThat(api.best().ask("/api/me", null, Duration.ofSeconds(30)).text()).contains("una");
      }
    }
  }

  @Test
  void aListingOfActionsHoldsOnlyTheStartOfALargeRequest() throws Exception {
    send(ann, "POST", "/api/apply", "{\"no\": 1}" + " ".repeat(450_000));
    assertThat(actions().get(0).request()).startsWith("{\"no\": 1}").hasSizeLessThan(1100);
    assertThat(Files.size(desk.config().data().resolve(ActionLog.FILE))).isGreaterThan(450_000);
  }

  private void assertRefused(String path, String body, int status, String cause) throws Exception {
    HttpResponse<String> answer = send(ann, "POST", path, body);
    assertThat(answer.body()).contains(cause);
    assertThat(answer.statusCode()).isEqualTo(status);
  }

  private List<ActionLog.Action> actions() throws Exception {
    byte[] json = send(vic, "GET", "/api/actions", "").body().getBytes(StandardCharsets.UTF_8);
    return Json.parse(json, AccessRoutes.Actions.class).actions();
  }

  private static String path(Route route) {
    return route.path().replaceAll("\\{\\w+}", "index.html");
  }

  private HttpRequest.Builder request(Credentials user, String method, String path, String body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(desk.config().url() + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Content-Type", "application/json");
    return user == null ? request : request.header("Authorization", user.header());
  }

  private HttpResponse<String> send(Credentials user, String method, String path, String body)
      throws Exception {
    return send(request(user, method, path, body));
  }

  private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
