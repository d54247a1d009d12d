package dev.twinlane.desk;

import dev.twinlane.admin.audit.Filter;
import dev.twinlane.admin.audit.Selection;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Route;
import dev.twinlane.desk.http.TextTable;
import dev.twinlane.node.admin.StatusMessage;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** The last orders whose outcome the log holds, from the audit trail. */
record RecentOrders(Desk desk) {
  private static final int MAX_SECONDS = 7 * 86_400;

  List<Route> routes() {
    return List.of(
        Route.report("/api/orders", this::list, "strategy", "outcome", "seconds", "limit"));
  }

  private Reply list(Request request) throws IOException {
    int limit = OrderRows.limit(request);
    Instant from = logTime().minusSeconds(request.number("seconds", 1, MAX_SECONDS, 60));
    Filter filter =
        Filter.parse("orders", request.text("strategy"), request.text("outcome"), "", "", "")
            .since(from.toString());
    Selection selection = desk.audit().select(filter, true);
    OrderRows rows = new OrderRows(selection, limit);
    long total = selection.readLast(limit, rows::add) + rows.offered();
    String since = TextTable.time(from.toEpochMilli());
    return rows.listing()
        .reply(
            "orders",
            Map.of("since", since, "total", total),
            "The last %d of %d since %s.".formatted(rows.size(), total, since));
  }

  /** The exchange's clock need not agree with the desk's. */
  private Instant logTime() throws IOException {
    return Instant.EPOCH.plusNanos(
        desk.views().latest().survey().lanes().values().stream()
            .mapToLong(StatusMessage.LaneStatus::timeNs)
            .max()
            .orElseThrow(() -> new IOException("no log node is in reach")));
  }
}
