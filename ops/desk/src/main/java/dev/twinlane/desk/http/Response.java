package dev.twinlane.desk.http;

import dev.twinlane.server.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * An answer.
 *
 * @param length the body's bytes, or {@link #UNKNOWN} for one that is streamed
 * @param good false if the answer is bad news, for which a command exits with 1
 * @param gaps what may be missing from a body that has no place to say so
 * @param until the time before which an export is whole, or empty
 */
public record Response(
    int status,
    String contentType,
    long length,
    Body body,
    boolean good,
    List<String> gaps,
    String until) {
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
    return of(200, contentType, bytes, true);
  }

  public static Response of(int status, String contentType, byte[] bytes, boolean good) {
    return new Response(
        status, contentType, bytes.length, out -> out.write(bytes), good, List.of(), "");
  }

  public static Response problem(int status, String reason) throws IOException {
    return of(status, JSON, Json.compact(new Problem(reason)), false);
  }

  /** Returns the whole body. */
  public String text() {
    return new String(bytes(), StandardCharsets.UTF_8);
  }

  byte[] bytes() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      body.writeTo(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
