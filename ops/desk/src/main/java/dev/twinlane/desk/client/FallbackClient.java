package dev.twinlane.desk.client;

import dev.twinlane.desk.http.Response;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The chosen way to the routes, and the others for an action that it does not even start. */
record FallbackClient(ApiClients ways, ApiClient chosen) implements ApiClient {
  @Override
  public String name() {
    return chosen.name();
  }

  @Override
  public Response send(String target, byte @Nullable [] body, Duration timeout) throws IOException {
    Response response = chosen.send(target, body, timeout);
    if (body == null || response.status() != 503) {
      return response;
    }
    Response.Problem problem = read(response, Response.Problem.class);
    String reason = problem.error();
    Optional<ApiClients> others = ways.without(chosen);
    if (!problem.notStarted() || others.isEmpty()) {
      return Response.problem(response.status(), reason);
    }
    ApiClient next;
    try {
      next = others.get().best();
    } catch (IOException | BadInputException noWay) {
      return Response.problem(response.status(), reason + "; and " + Failures.reason(noWay));
    }
    return next.send(target, body, timeout);
  }

  /** The ways are closed by whoever made them. */
  @Override
  public void close() {}
}
