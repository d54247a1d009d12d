package dev.twinlane.desk;

import dev.twinlane.admin.audit.Cursor;
import dev.twinlane.admin.audit.Filter;
import dev.twinlane.admin.audit.OrderStream;
import dev.twinlane.admin.audit.Row;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import dev.twinlane.desk.http.TextTable;
import dev.twinlane.host.Failures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The newest fills, for the dashboard. One stream serves every page, and runs only while some page
 * asks. A stream for each would drown a browser, and use up the connections that a halt needs.
 */
final class LatestFills {
  private static final int KEPT = 100;
  private static final long SHOW_EVERY_NS = 100_000_000;
  private static final long LINGER_NS = 60_000_000_000L;
  private static final Filter FILLS = Filter.parse("fills", "", "", "", "", "");

  /** The newest come first. {@code total} counts all that came {@code since}. */
  record Answer(
      String since, long total, List<Map<String, @Nullable Object>> fills, List<String> gaps) {}

  private final Desk desk;
  private volatile Answer answer = new Answer("", 0, List.of(), List.of());
  private boolean watching;
  private long askedNs;

  LatestFills(Desk desk) {
    this.desk = desk;
  }

  List<Route> routes() {
    return List.of(Route.get("/api/fills", request -> Response.json(ask())));
  }

  private synchronized Answer ask() {
    askedNs = System.nanoTime();
    if (!watching) {
      watching = true;
      answer = new Answer(TextTable.time(System.currentTimeMillis()), 0, List.of(), List.of());
      Thread thread = new Thread(new Watch(), "latest-fills");
      thread.setDaemon(true);
      thread.start();
    }
    return answer;
  }

  private synchronized boolean isWanted() {
    return System.nanoTime() - askedNs < LINGER_NS;
  }

  private synchronized void onEnd() {
    watching = false;
  }

  private final class Watch implements Runnable {
    private final ArrayDeque<Row> newest = new ArrayDeque<>();
    private String cursor = Cursor.NOW;
    private List<String> gaps = List.of();
    private long total;
    private long shownNs = System.nanoTime();

    @Override
    public void run() {
      try {
        while (isWanted()) {
          follow();
        }
      } finally {
        onEnd();
      }
    }

    private void follow() {
      OrderStream stream = desk.openStream(cursor, FILLS);
      try (stream) {
        while (isWanted()) {
          stream.read(this::take, this::show);
          gaps = stream.reachesAll() ? List.of() : gaps;
        }
      } catch (IOException e) {
        cursor = stream.hasCursor() ? stream.cursor() : cursor;
        gaps = List.of(Failures.reason(e));
        LockSupport.parkNanos(SHOW_EVERY_NS);
        show();
      }
    }

    private void take(Row row) {
      newest.addFirst(row);
      if (++total > KEPT) {
        newest.removeLast();
      }
    }

    private void show() {
      if (System.nanoTime() - shownNs >= SHOW_EVERY_NS) {
        shownNs = System.nanoTime();
        answer =
            new Answer(
                answer.since, total, newest.stream().map(LatestFills::byColumn).toList(), gaps);
      }
    }
  }

  private static Map<String, @Nullable Object> byColumn(Row row) {
    Map<String, @Nullable Object> cells = new LinkedHashMap<>();
    for (Object cell : row.cells()) {
      cells.put(row.table().columns().get(cells.size()), cell);
    }
    return cells;
  }
}
