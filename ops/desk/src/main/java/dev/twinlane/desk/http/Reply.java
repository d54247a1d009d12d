package dev.twinlane.desk.http;

import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Json;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/**
 * An answer for programs and for people. The query's {@code format} chooses.
 *
 * @param good false if it is bad news, for which a command exits with 1
 */
public record Reply(Object value, Supplier<? extends Iterable<String>> lines, boolean good) {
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

  /** Answers in the format that the request asks for. */
  public Response to(Request request) throws IOException {
    return as(Format.of(request));
  }

  public Response as(Format format) throws IOException {
    return format == Format.TEXT
        ? Response.ofAnySize("text/plain; charset=utf-8", this::writeLines, good)
        : Response.ofAnySize(
            Response.JSON, out -> Json.write(value, format == Format.PRETTY, out), good);
  }

  private void writeLines(OutputStream out) throws IOException {
    Writer text = new BufferedWriter(new OutputStreamWriter(out, StandardCharsets.UTF_8));
    try {
      for (String line : lines.get()) {
        text.append(TextTable.printable(line)).append('\n');
      }
    } catch (UncheckedIOException e) {
      throw new IOException(Failures.reason(e), e);
    }
    text.flush();
  }
}
