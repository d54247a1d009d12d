package dev.twinlane.desk.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.desk.StatusRoutes;
import dev.twinlane.desk.http.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class FallbackClientTest {
  private static final String FULL =
      "not done, since it cannot be recorded: No space left on device";

  private final List<String> asked = new CopyOnWriteArrayList<>();

  @Test
  void anActionThatTheBestDeskCannotRecordGoesToTheOther() throws IOException {
    assertThat(pause(FULL, "").status()).isEqualTo(200);
    assertThat(asked).containsExactlyInAnyOrder("north", "south");
  }

  @Test
  void anActionThatMayHaveBeenDoneIsNotGivenAgain() {
    assertThatThrownBy(() -> pause("not confirmed", "")).hasMessage("not confirmed");
    assertThat(asked).hasSize(1);
  }

  @Test
  void anActionThatNoDeskCanRecordIsNotDone() {
    assertThatThrownBy(() -> pause(FULL, FULL)).hasMessage(FULL);
    assertThat(asked).containsExactlyInAnyOrder("north", "south");
  }

  /** The desk that is asked first fails in the first way, whichever that is. */
  private Response pause(String... failures) throws IOException {
    List<ApiClient> desks =
        List.of(new Way("north", List.of(failures)), new Way("south", List.of(failures)));
    try (ApiClients ways = new ApiClients(desks, Optional.empty(), 1)) {
      return ways.best().ask("/api/pause", Map.of(), Duration.ofSeconds(30));
    }
  }

  /** A desk that fails each action for a reason, or with none does it. */
  private final class Way implements ApiClient {
    private final String name;
    private final List<String> failures;

    Way(String name, List<String> failures) {
      this.name = name;
      this.failures = failures;
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public Response send(String target, byte[] body, Duration timeout) throws IOException {
      if (body == null) {
        return Response.json(new StatusRoutes.Reach(1, 0, false));
      }
      String failure = failures.get(asked.size());
      asked.add(name);
      if (failure.equals(FULL)) {
        return Response.notStarted(failure);
      }
      return failure.isEmpty() ? Response.json(Map.of()) : Response.problem(503, failure);
    }

    @Override
    public void close() {}
  }
}
