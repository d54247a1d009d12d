package dev.twinlane.desk.http;

import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * An answer for programs and for people. The query's {@code format} chooses.
 *
 * @param good false if it is bad news, for which a command exits with 1
 */
public record Reply(Object value, Supplier<List<String>> lines, boolean good) {
  static final String FORMAT = "format";

  /** JSON on one line, JSON that is indented, or lines of text. */
  public enum Format {
    JSON,
    PRETTY,
    TEXT;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    static Format of(Request request) {
      String label = request.values().getOrDefault(FORMAT, JSON.label());
      return Arrays.stream(values())
          .filter(format -> format.label().equals(label))
          .findFirst()
          .orElseThrow(() -> new BadInputException("format must be json, pretty or text"));
    }
  }

  /** What an action says when it has nothing more to say. */
  public record Message(String message) {}

  public static Reply message(String text) {
    return new Reply(new Message(text), () -> List.of(text), true);
  }

  public Response as(Format format) throws IOException {
    byte[] bytes =
        switch (format) {
          case JSON -> Json.compact(value);
          case PRETTY -> Json.write(value).getBytes(StandardCharsets.UTF_8);
          case TEXT ->
              lines.get().stream()
                  .map(line -> TextTable.printable(line) + "\n")
                  .collect(Collectors.joining())
                  .getBytes(StandardCharsets.UTF_8);
        };
    String type = format == Format.TEXT ? "text/plain; charset=utf-8" : Response.JSON;
    return Response.of(200, type, bytes, good);
  }
}
