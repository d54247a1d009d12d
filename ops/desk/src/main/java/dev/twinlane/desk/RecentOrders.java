package dev.twinlane.desk;

import dev.twinlane.admin.audit.Filter;
import dev.twinlane.admin.audit.Selection;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Route;
import dev.twinlane.desk.http.TextTable;
import dev.twinlane.node.admin.AdminMessage;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The last orders whose outcome the log holds, from the audit trail. */
record RecentOrders(Desk desk) {
  private static final int MAX_SECONDS = 7 * 86_400;
  private static final int MAX_ROWS = 10_000;

  private static final String COLUMNS =
      "causeTime orderId strategy kind symbol side quantity price cause outcome site";
  private static final List<String> SOURCES =
      List.of(
          "cause_time order_id strategy kind symbol side quantity price cause outcome site"
              .split(" "));

  List<Route> routes() {
    return List.of(
        Route.report("/api/orders", this::list, "strategy", "outcome", "seconds", "limit"));
  }

  private Reply list(Request request) throws IOException {
    long limit = request.number("limit", 1, MAX_ROWS, 100);
    Instant from = logTime().minusSeconds(request.number("seconds", 1, MAX_SECONDS, 60));
    Filter filter =
        Filter.parse(
            "orders", request.text("strategy"), request.text("outcome"), "", from.toString(), "");
    Selection selection = desk.audit().select(filter, true);
    int[] places = SOURCES.stream().mapToInt(selection.columns()::indexOf).toArray();
    // Times are all as long, and so sort as text. IDs order the intents of one cause.
    Comparator<@Nullable Object[]> age =
        Comparator.comparing((@Nullable Object[] row) -> String.valueOf(row[places[0]]))
            .thenComparing(row -> String.valueOf(row[places[1]]));
    PriorityQueue<@Nullable Object[]> newest = new PriorityQueue<>(age);
    long[] count = {0};
    selection.read(
        row -> {
          newest.add(row);
          if (++count[0] > limit) {
            newest.remove();
          }
        });
    Listing listing = new Listing(COLUMNS, selection.shortcomings());
    newest.stream()
        .sorted(age)
        .forEach(row -> listing.add(Arrays.stream(places).mapToObj(place -> row[place]).toArray()));
    String since = TextTable.time(from.toEpochMilli());
    return listing.reply(
        "orders",
        Map.of("since", since, "total", count[0]),
        "The last %d of %d since %s.".formatted(newest.size(), count[0], since));
  }

  /** The exchange's clock need not agree with the desk's. */
  private Instant logTime() throws IOException {
    return Instant.EPOCH.plusNanos(
        desk.lookout().latest().survey().lanes().values().stream()
            .mapToLong(AdminMessage.LaneStatus::timeNs)
            .max()
            .orElseThrow(() -> new IOException("no log node is in reach")));
  }
}
