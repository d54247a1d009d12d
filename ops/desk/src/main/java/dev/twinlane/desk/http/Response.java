package dev.twinlane.desk.http;

import dev.twinlane.server.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/**
 * An answer.
 *
 * @param length the body's bytes, or {@link #UNKNOWN} for one that is streamed
 * @param good false if the answer is bad news, for which a command exits with 1
 */
public record Response(int status, String contentType, long length, Body body, boolean good) {
  public static final String JSON = "application/json";
  public static final long UNKNOWN = -1;

  /** Writes the body. If it throws, the client sees the connection break. */
  public interface Body {
    void writeTo(OutputStream out) throws IOException;
  }

  /** The body of every answer but a 200. */
  public record Problem(String error) {}

  public static Response json(Object value) throws IOException {
    return of(JSON, Json.compact(value));
  }

  public static Response of(String contentType, byte[] bytes) {
    return new Response(200, contentType, bytes.length, out -> out.write(bytes), true);
  }

  public static Response stream(String contentType, Body body) {
    return new Response(200, contentType, UNKNOWN, body, true);
  }

  static Response problem(int status, String reason) throws IOException {
    Response plain = json(new Problem(reason));
    return new Response(status, JSON, plain.length, plain.body, false);
  }

  /** Returns the whole body. */
  public String text() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      body.writeTo(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toString(StandardCharsets.UTF_8);
  }
}
