package dev.twinlane.desk.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.twinlane.desk.StatusRoutes;
import dev.twinlane.desk.http.Deadline;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.time.Duration;

/**
 * An action that is tied to the moment at which it was given. A link, a queue or a paused desk can
 * hold it for any time, and it must then undo nothing that came later.
 *
 * @param target a path and its query
 */
public record PinnedAction(String target, JsonNode body) {
  /** An answer that takes longer tells of some later moment. */
  private static final Duration AT_ONCE = Duration.ofMillis(2500);

  /** Fills in the body's {@code seen} if that is empty, and gives it {@code time} to start. */
  public static PinnedAction of(ApiClient desk, String target, Object action, Duration time)
      throws IOException {
    JsonNode body = Json.tree(action);
    JsonNode seen = body.path("seen");
    boolean blind = seen.isArray() && seen.isEmpty();
    String question = "/api/now?seconds=" + time.toSeconds() + "&seen=" + blind;
    StatusRoutes.Now now =
        desk.read(desk.ask(question, null, blind ? AT_ONCE : time), StatusRoutes.Now.class);
    if (blind) {
      now.seen().forEach(((ArrayNode) seen)::add);
    }
    return new PinnedAction(target + "&" + Deadline.KEY + "=" + now.startBy(), body);
  }
}
