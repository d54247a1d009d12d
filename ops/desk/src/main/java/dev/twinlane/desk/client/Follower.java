package dev.twinlane.desk.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.twinlane.admin.audit.Cursor;
import dev.twinlane.admin.audit.Filter;
import dev.twinlane.admin.audit.Table;
import dev.twinlane.desk.StreamRoutes;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.output.CsvWriter;
import dev.twinlane.server.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the stream into CSV, and resumes it at whichever desk is best whenever it breaks. */
public final class Follower {
  /** A desk says twice a second that it is alive. */
  private static final Duration SILENCE = Duration.ofSeconds(3);

  private static final long RETRY_NS = 200_000_000;

  private final JsonFactory json = new JsonFactory();
  private final Map<String, Integer> columns = new HashMap<>();
  private final Table table;
  private final CsvWriter csv;
  private final Consumer<String> notes;
  private String cursor;
  private String trouble = "";

  /** {@code after} is empty for the start. {@code notes} hears why the stream broke. */
  public Follower(Table table, String after, OutputStream out, Consumer<String> notes) {
    this.table = table;
    this.notes = notes;
    cursor = after;
    csv = new CsvWriter(out);
    table.columns().forEach(column -> columns.put(column, columns.size()));
  }

  /** Goes on until it is interrupted, the output fails, or the request is refused for good. */
  public void follow(ApiClients ways, String target, String givenSince) throws IOException {
    csv.write(Stream.concat(table.columns().stream(), Stream.of("cursor")).toArray());
    long startNs = System.nanoTime();
    String since = givenSince;
    for (boolean first = true; !Thread.currentThread().isInterrupted(); first = false) {
      try {
        ApiClient desk = ways.best();
        if (cursor.equals(Cursor.NOW) && !first) {
          // The word would mean a later moment by now, and leave out the rows between.
          since = later(since, logTimeAt(startNs, desk));
          cursor = "";
          notes.accept("the stream starts at " + since + ", about when this command began");
        }
        desk.ask(target + query("after", cursor) + query("since", since), null, SILENCE)
            .body()
            .writeTo(new Events());
      } catch (UncheckedIOException output) {
        throw new IOException(Failures.reason(output), output);
      } catch (IOException broken) {
        if (!Failures.reason(broken).equals(trouble)) {
          trouble = Failures.reason(broken);
          notes.accept("the stream broke off, and will be resumed: " + trouble);
        }
      }
      LockSupport.parkNanos(RETRY_NS);
    }
  }

  /** It errs towards the past, by as long as the answer takes. */
  private static long logTimeAt(long ownNs, ApiClient desk) throws IOException {
    long logNs =
        desk.read(desk.ask(StreamRoutes.TIME, null, SILENCE), StreamRoutes.Time.class).timeNs();
    return Math.max(0, logNs - (System.nanoTime() - ownNs));
  }

  private String later(String since, long timeNs) {
    long sinceNs = Filter.parse(table.label(), "", "", "", "", "").since(since).fromNs();
    return Instant.EPOCH.plusNanos(Math.max(sinceNs, timeNs)).toString();
  }

  private static String query(String key, String value) {
    return value.isEmpty()
        ? ""
        : "&" + key + "=" + URLEncoder.encode(value, StandardCharsets.UTF_8);
  }

  /** Takes the bytes of one answer. An event counts only once it is whole. */
  private final class Events extends OutputStream {
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private final Map<String, String> fields = new HashMap<>();

    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      int start = offset;
      for (int at = offset; at < offset + length; at++) {
        if (bytes[at] == '\n') {
          line.write(bytes, start, at - start);
          onLine(line.toString(StandardCharsets.UTF_8));
          line.reset();
          start = at + 1;
        }
      }
      line.write(bytes, start, offset + length - start);
      print(null);
    }

    private void onLine(String text) throws IOException {
      int colon = text.indexOf(": ");
      if (colon > 0) {
        fields.put(text.substring(0, colon), text.substring(colon + 2));
      } else if (text.isEmpty()) {
        onEvent(
            fields.getOrDefault("event", ""),
            fields.getOrDefault("id", cursor),
            fields.getOrDefault("data", ""));
        fields.clear();
      }
    }

    private void onEvent(String event, String id, String data) throws IOException {
      if (event.equals(table.label())) {
        print(cells(data, id));
        trouble = "";
      } else if (event.equals(StreamRoutes.STOPPED)) {
        print(null);
        StreamRoutes.Stop stop =
            Json.parse(data.getBytes(StandardCharsets.UTF_8), StreamRoutes.Stop.class);
        if (stop.retry()) {
          throw new IOException(stop.error());
        }
        throw new BadInputException(stop.error());
      }
      cursor = id;
    }
  }

  private @Nullable Object[] cells(String data, String id) throws IOException {
    @Nullable Object[] cells = new @Nullable Object[columns.size() + 1];
    cells[columns.size()] = id;
    try (JsonParser row = json.createParser(data.getBytes(StandardCharsets.UTF_8))) {
      row.nextToken();
      for (String name; (name = row.nextFieldName()) != null; ) {
        Integer column = columns.get(name);
        boolean isNumber = row.nextToken().isNumeric();
        if (column != null) {

          cells[column] = isNumber ? row.getNumberValueExact() : row.getText();
        }
      }
    }
    return cells;
  }

  /** Prints a row, or with null all that is pending. A failure must not pass for the desk's. */
  private void print(@Nullable Object @Nullable [] cells) {
    try {
      if (cells == null) {
        csv.flush();
      } else {
        csv.write(cells);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
