package dev.twinlane.desk;

import dev.twinlane.admin.audit.Cursor;
import dev.twinlane.admin.audit.Filter;
import dev.twinlane.admin.audit.OrderStream;
import dev.twinlane.admin.audit.Selection;
import dev.twinlane.admin.audit.SymbolHistory;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.StatusMessage.LaneStatus;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;

/** The stream of orders and fills, as server-sent events. */
public record StreamRoutes(Desk desk) {
  /** The event that ends a stream. Its data is a {@link Stop}. */
  public static final String STOPPED = "stopped";

  /** The event that shows a stream to be alive, and moves its cursor on. */
  public static final String ALIVE = "alive";

  /** The query key that asks for splits and renames, and the event that tells of them. */
  private static final String SYMBOLS = "symbols";

  public static final String TIME = "/api/stream/time";

  private static final long ALIVE_EVERY_NS = 500_000_000;

  /** Why a stream ended, and whether it is worth resuming, best at the other desk. */
  public record Stop(String error, boolean retry) {}

  /** The log's time, which a reader's own clock need not agree with. */
  public record Time(long timeNs) {}

  List<Route> routes() {
    return List.of(
        Route.get(TIME, request -> Response.json(time())),
        Route.get(
                "/api/stream",
                this::stream,
                "what",
                Route.AFTER,
                "strategy",
                "outcome",
                "since",
                SYMBOLS)
            .asStream());
  }

  private Time time() throws IOException {
    Survey survey = desk.survey();
    if (!survey.isLed(desk.config().topology().lanes())) {
      throw new IOException("some lane has no leader in reach");
    }
    return new Time(
        survey.lanes().values().stream().mapToLong(LaneStatus::timeNs).max().orElseThrow());
  }

  private Response stream(Request request) throws IOException {
    String what = request.values().getOrDefault("what", "orders,fills,updates");
    Filter filter =
        Filter.parse(what, request.text("strategy"), request.text("outcome"), "", "", "")
            .since(request.text("since"));
    String after = request.text(Route.AFTER);
    if (after.isEmpty() && request.values().containsKey(Route.AFTER)) {
      throw new BadInputException("the cursor is empty; leave it out to read from the start");
    }
    Topology topology = desk.config().topology();
    Cursor.check(after, topology.clusterId(), topology.lanes());
    for (String name : filter.strategies()) {
      desk.views().latest().strategy(name, topology);
    }
    boolean symbols = request.flag(SYMBOLS);

    return new Response(
        200,
        "text/event-stream",
        Response.UNKNOWN,
        out -> serve(after, filter, symbols, out),
        true,
        List.of(),
        "");
  }

  /** If it is the reader that fails, so does the last event, and that ends the answer. */
  private void serve(String after, Filter filter, boolean symbols, OutputStream out)
      throws IOException {
    EventWriter events = new EventWriter(out);
    try (OrderStream stream = desk.openStream(after, filter)) {
      Selection.Rows rows = events.rowsOf(stream, symbols, filter.adjustments());
      for (long aliveAtNs = System.nanoTime(); ; ) {
        if (System.nanoTime() - aliveAtNs >= 0 && stream.hasCursor()) {
          aliveAtNs = System.nanoTime() + ALIVE_EVERY_NS;
          events.other(ALIVE, stream.cursor(), Map.of());
        }
        stream.read(rows, events);
        if (symbols) {
          for (SymbolHistory.Symbol changed : stream.symbols.takeNews()) {
            events.other(SYMBOLS, "", changed);
          }
        }
      }
    } catch (BadInputException | IOException e) {
      events.other(STOPPED, "", new Stop(Failures.reason(e), e instanceof IOException));
      events.flush();
    }
  }
}
