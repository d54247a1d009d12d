package dev.twinlane.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.http.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CertifyCommandTest {
  private static final String NO_REPLICA = "it has no replica at hand";

  /** Its workers have no replica until the third question. */
  private static final class EarlyDesk implements ApiClient {
    private int asked;

    @Override
    public String name() {
      return "north.desk";
    }

    @Override
    public Response send(String target, byte @Nullable [] body, Duration timeout)
        throws IOException {
      return ++asked < 3 ? Response.problem(503, NO_REPLICA) : Response.json(Map.of("position", 7));
    }

    @Override
    public void close() {}
  }

  @Test
  void waitsForAReplicaThatWasJustDeployed() throws IOException {
    assertThat(read(Duration.ofMinutes(1)).path("position").asInt()).isEqualTo(7);
  }

  @Test
  void givesTheCauseOnceTheTimeIsUp() {
    assertThatIOException().isThrownBy(() -> read(Duration.ZERO)).withMessage(NO_REPLICA);
  }

  private static JsonNode read(Duration timeout) throws IOException {
    return CertifyCommand.read(new EarlyDesk(), "/api/gauges", Duration.ofSeconds(1), timeout);
  }
}
