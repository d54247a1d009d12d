package dev.twinlane.desk.http;

import dev.twinlane.server.Json;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One thing that the API offers. A GET is for every user and changes nothing. A POST is an action:
 * it is for operators, and is recorded.
 *
 * <p>Handlers run on many threads at once and may block. They throw {@link BadInputException} for a
 * wrong request, a {@link Refusal} for another status, and {@link IOException} when the cluster
 * does not answer.
 *
 * @param path such as {@code /api/orders/{id}}
 * @param keys the query keys that it takes; any other is refused
 * @param maxBodyBytes the most that a request may bring
 */
public record Route(
    String method, String path, List<String> keys, Kind kind, int maxBodyBytes, Handler handler) {
  public static final String GET = "GET";
  public static final String POST = "POST";
  public static final String UPLOADS = "/api/uploads/";

  /** The one action of a publisher. */
  public static final String SIGNAL = "/api/signal";

  /** The one route that needs no credentials. */
  public static final String HEALTH = "/healthz";

  public static final String BYTES = "application/octet-stream";
  public static final int MAX_JSON_BYTES = 64 << 10;

  /** The query key by which a user says for whom they act. */
  public static final String OPERATOR = "operator";

  /** The query key that says where a stream starts, unless a Last-Event-ID does. */
  public static final String AFTER = "after";

  private static final List<String> ACTION_KEYS = List.of(Reply.FORMAT, OPERATOR, Deadline.KEY);

  /** How the desk treats a request. Each kind has a {@link Budget}. */
  public enum Kind {
    READ,
    /** A read that may take hours. */
    EXPORT,
    /** A read that never ends. */
    STREAM,
    ACTION,
    /**
     * An action that never waits for another, and is done even if it cannot be recorded first. Its
     * handler decides what a missed {@link Deadline} means.
     */
    URGENT,
    /** It brings bytes that change nothing until an action names them, and is not recorded. */
    UPLOAD,
    /** It is too frequent to record, and the log names its user. */
    SIGNAL
  }

  /** Answers a request. */
  public interface Handler {
    Response handle(Request request) throws IOException;
  }

  /** Answers a request in any format. */
  public interface Reporter {
    Reply report(Request request) throws IOException;
  }

  /** Does what {@code user} asks. */
  public interface Action<T> {
    Reply run(T body, String user) throws IOException;
  }

  public static Route get(String path, Handler handler, String... keys) {
    return new Route(GET, path, List.of(keys), Kind.READ, MAX_JSON_BYTES, handler);
  }

  /** Makes a read that people can have as text. */
  public static Route report(String path, Reporter reporter, String... keys) {
    List<String> all = Stream.concat(Stream.of(keys), Stream.of(Reply.FORMAT)).toList();
    return new Route(
        GET, path, all, Kind.READ, MAX_JSON_BYTES, request -> reporter.report(request).to(request));
  }

  /** Makes an action whose body is a record. A key that is left out is empty, 0 or false. */
  public static <T> Route action(String path, Class<T> body, Action<T> action) {
    return restraining(path, body, given -> false, action);
  }

  /**
   * Likewise, but a request that {@code onlyRestrains} is not refused for its {@link BlankKeys}.
   */
  public static <T> Route restraining(
      String path, Class<T> body, Predicate<T> onlyRestrains, Action<T> action) {
    return new Route(
        POST,
        path,
        ACTION_KEYS,
        Kind.ACTION,
        MAX_JSON_BYTES,
        request -> {
          T given = Json.parse(request.body(), body);
          if (!onlyRestrains.test(given)) {
            BlankKeys.refuse(request.body());
            Optional.ofNullable(request.values().get(Deadline.KEY))
                .ifPresent(Deadline::requireForm);
          }
          return action.run(given, request.author()).to(request);
        });
  }

  /** Makes an {@link Kind#URGENT} action, which is not refused for its {@link BlankKeys}. */
  public static Route urgent(String path, Reporter action) {
    return new Route(
        POST,
        path,
        ACTION_KEYS,
        Kind.URGENT,
        MAX_JSON_BYTES,
        request -> action.report(request).to(request));
  }

  /** Makes a route under {@link #UPLOADS}, for operators, whose body is raw bytes. */
  public static Route upload(String name, int maxBytes, Handler handler, String... keys) {
    return new Route(POST, UPLOADS + name, List.of(keys), Kind.UPLOAD, maxBytes, handler);
  }

  public static Route signal(int maxBytes, Handler action) {
    return new Route(POST, SIGNAL, List.of(Reply.FORMAT), Kind.SIGNAL, maxBytes, action);
  }

  public Route asExport() {
    return new Route(method, path, keys, Kind.EXPORT, maxBodyBytes, handler);
  }

  public Route asStream() {
    return new Route(method, path, keys, Kind.STREAM, maxBodyBytes, handler);
  }

  public Route withBodyOfUpTo(int bytes) {
    return new Route(method, path, keys, kind, bytes, handler);
  }

  /**
   * Returns whether its body is JSON that must find room before it is parsed. A halt needs none.
   */
  boolean isWeighed() {
    return kind == Kind.ACTION || kind == Kind.SIGNAL || path.equals(UPLOADS + "plan");
  }

  /** Returns the values of the path's {@code {names}}, if {@code given} is this route's. */
  Optional<Map<String, String>> match(String given) {
    String[] own = path.split("/", -1);
    String[] parts = given.split("/", -1);
    Map<String, String> values = new HashMap<>();
    boolean fits = own.length == parts.length;
    for (int i = 0; fits && i < own.length; i++) {
      if (own[i].startsWith("{") && !parts[i].isEmpty()) {
        values.put(own[i].substring(1, own[i].length() - 1), parts[i]);
      } else {
        fits = own[i].equals(parts[i]);
      }
    }
    return fits ? Optional.of(values) : Optional.empty();
  }
}
