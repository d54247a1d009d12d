package dev.twinlane.desk.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Basis;
import dev.twinlane.admin.client.Users;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RouterTest {
  record Body(String name) {}

  @TempDir Path directory;

  /** The record's sync can be slow, and a halt that is logged meanwhile has not been seen. */
  @Test
  void anActionsSightIsTakenBeforeItIsRecorded() throws IOException {
    List<Boolean> wasRecorded = new ArrayList<>();
    Route lift =
        Route.based(
            "/api/lift",
            Body.class,
            (body, user, sight) -> Reply.message("seen " + sight.basis(List.of())));
    Router router =
        new Router(
            List.of(lift),
            new ActionLog(directory, "north.desk", alarm -> {}),
            readNs -> {
              wasRecorded.add(directory.resolve(ActionLog.FILE).toFile().length() > 0);
              return Basis::new;
            },
            bug -> {});

    byte[] body = "{}".getBytes(StandardCharsets.UTF_8);
    Response answer =
        router.answer(Users.operator("ann"), Route.POST, URI.create("/api/lift"), body);

    assertThat(answer.text()).contains("seen");
    assertThat(Files.readString(directory.resolve(ActionLog.FILE))).contains("lift");
    assertThat(wasRecorded).containsExactly(false);
  }
}
