package dev.twinlane.desk.client;

import dev.twinlane.desk.http.BlankKeys;
import dev.twinlane.desk.http.Response;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Json;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One way to the routes. */
public interface ApiClient extends Closeable {
  /** The request is in the log, and was not carried out. A repeat would end alike. */
  final class InVain extends IOException {
    private static final long serialVersionUID = 1;

    InVain(String reason) {
      super(reason);
    }
  }

  /** The request never left this process. */
  final class NotSent extends IOException {
    private static final long serialVersionUID = 1;

    NotSent(String reason, @Nullable Throwable cause) {
      super(reason, cause);
    }
  }

  String name();

  /**
   * Sends a request, which is an action if it has a body, and returns any answer.
   *
   * @param target a path and its query
   */
  Response send(String target, byte @Nullable [] body, Duration timeout) throws IOException;

  /**
   * Likewise, but throws unless the answer is a 200: {@link BadInputException} for a refusal. The
   * body is a record, or the bytes of an upload.
   */
  default Response ask(String target, @Nullable Object body, Duration timeout) throws IOException {
    byte[] bytes =
        body == null
            ? null
            : body instanceof byte[] raw ? raw : Json.compact(BlankKeys.leaveOut(body));
    Response response = send(target, bytes, timeout);
    if (response.status() == 200) {
      return response;
    }
    String reason = read(response, Response.Problem.class).error();
    if (response.status() == 401) {
      throw new BadInputException(name() + " refused the credentials: " + reason);
    } else if (response.status() == 409 || response.status() == 410) {
      throw new InVain(reason);
    } else if (response.status() < 500 && response.status() != 421) {
      throw new BadInputException(reason);
    }
    throw new IOException(reason);
  }

  default <T> T read(Response response, Class<T> type) throws IOException {
    try {
      return Json.parse(response.text().getBytes(StandardCharsets.UTF_8), type);
    } catch (BadInputException e) {
      throw new IOException("what answers for " + name() + " is no desk: " + e.getMessage(), e);
    }
  }
}
