package dev.twinlane.desk.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Users;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class ParsingPropertiesTest {
  record Body(String name, boolean undo, int seconds) {}

  @Provide
  Arbitrary<String> bodies() {
    return Arbitraries.of(
            "{",
            "}",
            "[",
            ",",
            "\"name\":",
            "\"undo\":",
            "\"seconds\":",
            "\"x\"",
            "true",
            "null",
            "7",
            "1e99",
            "99999999999",
            "\\",
            "é")
        .list()
        .ofMaxSize(6)
        .map(parts -> "{" + String.join("", parts) + "}");
  }

  @Property(seed = "1", tries = 3000)
  void aBodyIsReadWholeOrRefusedInOneLine(@ForAll("bodies") String text) {
    try {
      assertThat(Json.parse(text.getBytes(StandardCharsets.UTF_8), Body.class).name()).isNotNull();
    } catch (BadInputException refused) {
      assertThat(refused.getMessage()).hasLineCount(1);
    }
  }

  @Property(seed = "2")
  void anyTextInAQueryReachesItsRouteUnchanged(@ForAll byte[] bytes) throws IOException {
    String text = new String(bytes, StandardCharsets.UTF_8);
    Route echo =
        Route.get(
            "/echo",
            request ->
                Response.of("text/plain", request.text("q").getBytes(StandardCharsets.UTF_8)),
            "q");
    Router router =
        new Router(List.of(echo), new ActionLog(Path.of("unused"), "", alarm -> {}), bug -> {});

    URI target = URI.create("/echo?q=" + URLEncoder.encode(text, StandardCharsets.UTF_8));

    assertThat(router.answer(Users.operator("ann"), Route.GET, target, new byte[0]).text())
        .isEqualTo(text);
  }

  @Property(seed = "3")
  void noHeaderButTheRightOneAdmitsAUser(@ForAll String header) {
    Credentials ann = Users.draw("ann");
    Users users = new Users(List.of()).with(ann, Users.Role.VIEWER);

    assertThat(Credentials.ofHeader("Basic " + header).flatMap(users::authenticate)).isEmpty();
    assertThat(Credentials.ofHeader(ann.header()).flatMap(users::authenticate)).isPresent();
  }

  @Property(seed = "4")
  void textInATableNeverStartsALineOrSteersATerminal(@ForAll String name) throws IOException {
    TextTable table = new TextTable("name", "shares");
    table.add("\033[2J\n" + name, 7);

    String text = new Reply("", table::lines, true).as(Reply.Format.TEXT).text();

    assertThat(text).hasLineCount(2).doesNotContain("\033").endsWith("7\n");
  }
}
