package dev.twinlane.desk.http;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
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

  /**
   * The body of every answer but a 200. A route may add keys.
   *
   * @param notStarted whether the desk failed before it began an action, which another may do
   * @param keySpent whether no try with the request's key has done anything, or ever will
   */
  @JsonIgnoreProperties(ignoreUnknown = true)
  public record Problem(
      String error,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean notStarted,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keySpent) {
    public Problem(String error) {
      this(error, false, false);
    }
  }

  public static Response json(Object value) throws IOException {
    return ofAnySize(JSON, out -> Json.write(value, false, out), true);
  }

  /** Keeps a small body in memory. A larger one is written again, straight to its reader. */
  public static Response ofAnySize(String contentType, Body body, boolean good) throws IOException {
    Start start = new Start();
    try {
      body.writeTo(start);
    } catch (IOException e) {
      if (!start.overflowed) {
        throw e;
      }
      return new Response(200, contentType, UNKNOWN, body, good, List.of(), "");
    }
    return of(200, contentType, start.bytes.toByteArray(), good);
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

  public static Response notStarted(String reason) throws IOException {
    return of(503, JSON, Json.compact(new Problem(reason, true, false)), false);
  }

  static Response keySpent(String reason) throws IOException {
    return of(400, JSON, Json.compact(new Problem(reason, false, true)), false);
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

  /** Takes the start of a body, and breaks off a large one. */
  private static final class Start extends OutputStream {
    private static final int MOST_BYTES = 256 << 10;

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private boolean overflowed;

    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] more, int offset, int length) throws IOException {
      overflowed |= bytes.size() + length > MOST_BYTES;
      if (overflowed) {
        throw new IOException("the body is too large to keep");
      }
      bytes.write(more, offset, length);
    }
  }
}
